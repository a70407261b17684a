package transfer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	zfsSuperMagic   = 0x2fc12fc1
	ntfs3SuperMagic = 0x7366746e
)

// readFilesystemType returns the magic number of statfs(2), or zero.
func readFilesystemType(file *os.File) uint32 {
	var status unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &status); err != nil {
		return 0
	}
	return uint32(status.Type)
}

func isGeneratedByKernel(file *os.File) bool {
	switch readFilesystemType(file) {
	case unix.PROC_SUPER_MAGIC, unix.SYSFS_MAGIC, unix.CGROUP_SUPER_MAGIC, unix.CGROUP2_SUPER_MAGIC, unix.DEBUGFS_MAGIC, unix.TRACEFS_MAGIC:
		return true
	}
	return false
}

// hasLocalClock reports whether this kernel alone changes file, and stamps it.
func hasLocalClock(file *os.File) bool {
	switch readFilesystemType(file) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfsSuperMagic, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

// hidesMappedWrites reports whether file may lie in memory. A page that was read through
// a shared mapping is then written without a fault, and so without a new timestamp.
func hidesMappedWrites(file *os.File) bool {
	switch readFilesystemType(file) {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

// Flush makes the content of the tree's files durable, as far as their filesystems let a reader do that.
// It does not access a mount point for whose relative path isExcluded is true. Its error may concern any file of those filesystems.
func (t Tree) Flush(isExcluded func(relativePath string) bool) error {
	err := t.syncFilesystem(".", true)
	for _, mountPoint := range t.listMountPoints() {
		if isExcluded(mountPoint) {
			continue
		}
		if entry := t.Stat(mountPoint); entry.Err == nil {
			err = errors.Join(err, t.syncFilesystem(mountPoint, entry.IsDirectory))
		}
	}
	return err
}

func (t Tree) syncFilesystem(relativePath string, isDirectory bool) error {
	file, err := t.openPath(relativePath, isDirectory)
	if err != nil {
		return nil // A walk reports it.
	}
	defer file.Close()
	if err := unix.Syncfs(int(file.Fd())); matchesAny(err, []error{unix.EIO, unix.ENOSPC, unix.EDQUOT}) {
		return &os.PathError{Op: "syncfs", Path: file.Name(), Err: err}
	}
	return nil
}

var mountPointDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// listMountPoints returns the relative paths of the mounts below the root.
func (t Tree) listMountPoints() (relativePaths []string) {
	const mountPointIndex = 4
	// Without /proc no mount is known.
	content, _ := os.ReadFile("/proc/self/mountinfo")
	currentRoot, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(t.root.Fd())))
	for line := range strings.Lines(string(content)) {
		fields := strings.Split(line, " ")
		if len(fields) <= mountPointIndex {
			continue
		}
		relativePath, err := filepath.Rel(currentRoot, mountPointDecoder.Replace(fields[mountPointIndex]))
		if err == nil && relativePath != "." && filepath.IsLocal(relativePath) {
			relativePaths = append(relativePaths, relativePath)
		}
	}
	return relativePaths
}

// readMountID returns zero before Linux 5.8.
func readMountID(path string) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &status) != nil {
		return 0
	}
	return status.Mnt_id
}

// hasLocalWriters reports whether every writer of file runs on this kernel.
func hasLocalWriters(file *os.File) bool {
	switch readFilesystemType(file) {
	case unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC, unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, ntfs3SuperMagic, unix.BCACHEFS_SUPER_MAGIC, unix.UDF_SUPER_MAGIC:
		return true
	}
	return hasLocalClock(file)
}

// isOnRootMount is false before Linux 5.8, which added STATX_MNT_ID.
func isOnRootMount(file *os.File) bool {
	var fileStatus, rootStatus unix.Statx_t
	return unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &fileStatus) == nil &&
		unix.Statx(unix.AT_FDCWD, "/", 0, unix.STATX_MNT_ID, &rootStatus) == nil &&
		fileStatus.Mask&unix.STATX_MNT_ID != 0 && fileStatus.Mnt_id == rootStatus.Mnt_id
}

// takeReadLease makes a writer's open send SIGCONT, so that a stopped process continues and releases the lease.
func takeReadLease(descriptor uintptr) error {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETSIG, int(unix.SIGCONT)) // The Go runtime ignores the default, SIGIO.
	_, err := unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_RDLCK)
	return err
}

// probeWriters takes a read lease, which the kernel refuses while the file is open or
// mapped for writing. It releases the lease at once: a held lease blocks a writer's
// open, and fails a non-blocking one.
func probeWriters(file *os.File) WriterState {
	descriptor := file.Fd()
	// An inherited read-write descriptor would count as a writer itself.
	if flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0); err != nil || flags&unix.O_ACCMODE != unix.O_RDONLY {
		return WritersHidden
	}
	err := takeReadLease(descriptor)
	if err == nil {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_UNLCK) // It fails only if the lease is gone.
	}
	switch filesystemType := readFilesystemType(file); {
	case filesystemType == unix.NFS_SUPER_MAGIC || filesystemType == unix.CIFS_SUPER_MAGIC || filesystemType == unix.SMB2_SUPER_MAGIC:
		// Here EAGAIN also means that the server has granted no delegation or oplock.
		return WritersHidden
	case filesystemType == unix.ISOFS_SUPER_MAGIC || filesystemType == unix.SQUASHFS_MAGIC || filesystemType == unix.EROFS_SUPER_MAGIC_V1:
		// These are read-only, so they need no lease.
		return WritersUnknown
	case errors.Is(err, unix.EAGAIN):
		return WritersPresent
	case filesystemType == unix.OVERLAYFS_SUPER_MAGIC:
		// The lease covers neither a mapping nor a writer that opened the file in its layer.
		// Only the layers of a root filesystem, as in a container, are private to the overlay.
		if state := probeMappings(file); state == WritersPresent || err == nil && isOnRootMount(file) {
			return state
		}
		return WritersHidden
	case err != nil || !hasLocalWriters(file):
		// EACCES: the file has another owner. EINVAL: leases are unsupported or disabled.
		return WritersHidden
	case hasLocalClock(file):
		return WritersAbsent
	}
	return WritersUnknown
}

// writerWatch detects a writer that opens and closes a file between two probes. Its
// writes through a memory mapping need not change the timestamps.
type writerWatch struct{ inotifyDescriptor int }

// startWriterWatch returns nil if the file cannot be watched.
func startWriterWatch(file *os.File) *writerWatch {
	// On overlayfs a mapping refers to the file of the layer below.
	if readFilesystemType(file) == unix.OVERLAYFS_SUPER_MAGIC {
		return nil
	}
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil
	}
	watch := &writerWatch{descriptor}
	if _, err := unix.InotifyAddWatch(descriptor, fmt.Sprintf("/proc/self/fd/%d", file.Fd()), unix.IN_CLOSE_WRITE); err != nil {
		watch.close()
		return nil
	}
	return watch
}

// hasSeenWriter is also true if the watch has failed or ended.
func (w *writerWatch) hasSeenWriter() bool {
	var event [unix.SizeofInotifyEvent]byte
	_, err := unix.Read(w.inotifyDescriptor, event[:])
	return !errors.Is(err, unix.EAGAIN)
}

// close does not wait for the kernel, which takes milliseconds to remove a watch.
func (w *writerWatch) close() { go unix.Close(w.inotifyDescriptor) }
