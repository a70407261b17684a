package transfer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// mountFilesystem returns the mount point. It skips the test without the privilege to mount.
func mountFilesystem(t *testing.T, filesystemType, options string) string {
	directory := t.TempDir()
	if err := unix.Mount(filesystemType, directory, filesystemType, 0, options); err != nil {
		t.Skipf("mount %s: %v", filesystemType, err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

// mountShare returns a FUSE view of directory, which stands for a file server. It skips the test without bindfs.
func mountShare(t *testing.T, directory, options string) string {
	share := t.TempDir()
	if os.Geteuid() != 0 {
		t.Skip("unmounting needs root")
	}
	if err := exec.Command("bindfs", "-o", options, directory, share).Run(); err != nil {
		t.Skipf("bindfs: %v", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Unmount(share, unix.MNT_DETACH)) })
	return share
}

func TestVersionBypassesTheAttributeCache(t *testing.T) {
	t.Parallel()
	path := createSource(t, 1)
	writer := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	tree, err := OpenTree(mountShare(t, filepath.Dir(path), "ro,attr_timeout=3600,entry_timeout=3600"))
	testutil.RequireNoError(t, err)
	reader, err := newStableReader(openFile(t, tree.LocalPath("source"), os.O_RDONLY), true)
	testutil.RequireNoError(t, err)
	defer reader.Close()
	testutil.RequireNoError(t, writer.Truncate(2))
	if _, err := io.Copy(io.Discard, reader); !errors.Is(err, ErrSourceChanged) {
		t.Errorf("error = %v, expected ErrSourceChanged", err)
	}
	testutil.RequireNoError(t, writer.Truncate(3))
	if actual := tree.Stat("source").Version.SizeBytes; actual != 3 {
		t.Errorf("listed size = %d, expected 3", actual)
	}
}

func TestEmptyFileWithHiddenWritersIsNotReplaced(t *testing.T) {
	path := createSource(t, 0)
	openFile(t, path, os.O_WRONLY)
	root, err := openDestination(mountShare(t, filepath.Dir(path), "rw"))
	testutil.RequireNoError(t, err)
	defer root.Close()
	info, err := root.Lstat("source")
	testutil.RequireNoError(t, err)
	partial, err := openPartialFile(root.Root, "source", client.Object{})
	testutil.RequireNoError(t, err)
	defer partial.Close()
	if err := root.replaceEmptyFile(partial, "source", info); !errors.Is(err, protocol.Written) {
		t.Errorf("error = %v, expected Written", err)
	}
}

func mountOverlay(t *testing.T, lowerDirectory string) string {
	layers := mountFilesystem(t, "tmpfs", "")
	for _, name := range []string{"upper", "work"} {
		testutil.RequireNoError(t, os.Mkdir(filepath.Join(layers, name), 0o777))
	}
	return mountFilesystem(t, "overlay", fmt.Sprintf("lowerdir=%s,upperdir=%[2]s/upper,workdir=%[2]s/work", lowerDirectory, layers))
}

func TestFileWithWriterInLowerLayerCountsAsOpen(t *testing.T) {
	path := createSource(t, 1)
	openFile(t, path, os.O_WRONLY)
	tree, err := OpenTree(mountOverlay(t, filepath.Dir(path)))
	testutil.RequireNoError(t, err)
	if _, err := tree.ComputeSHA256(t.Context(), tree.Stat("source")); !errors.Is(err, ErrSourceOpen) {
		t.Errorf("error = %v, expected ErrSourceOpen", err)
	}
}

func TestFileOnRootOverlayIsClosedIfEveryProcessIsVisible(t *testing.T) {
	for processFile, expected := range map[string]WriterState{
		"1/maps":            WritersUnknown,
		"2/maps":            WritersHidden,
		"1/maps/unreadable": WritersHidden,
	} {
		root := mountOverlay(t, filepath.Dir(createSource(t, 1)))
		processPath, ownPath := filepath.Join(root, "proc", processFile), filepath.Join(root, "proc/self")
		testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(processPath), 0o777), os.WriteFile(processPath, nil, 0o666),
			os.Mkdir(ownPath, 0o777), unix.Mount("/proc/self", ownPath, "", unix.MS_BIND, "")))
		file := openFile(t, filepath.Join(root, "source"), os.O_RDONLY)
		t.Run(processFile, func(t *testing.T) {
			runtime.LockOSThread() // Only this thread gets another root, and it ends with the subtest.
			testutil.RequireNoError(t, unix.Unshare(unix.CLONE_FS))
			testutil.RequireNoError(t, unix.Chroot(root))
			writableMappings.expiryTime = time.Time{}
			defer func() { writableMappings.expiryTime = time.Time{} }()
			if state := probeWriters(file); state != expected {
				t.Errorf("state = %v, expected %v", state, expected)
			}
		})
	}
}

func TestMappedWriterOnOverlayIsFound(t *testing.T) {
	path := filepath.Join(mountOverlay(t, mountFilesystem(t, "tmpfs", "")), "source")
	testutil.RequireNoError(t, os.WriteFile(path, []byte{0}, 0o666))
	mapping := mapFile(t, path)
	writableMappings.expiryTime = time.Time{} // Another test's scan lacks the mapping.
	file := openFile(t, path, os.O_RDONLY)
	if _, err := newStableReader(file, true); !errors.Is(err, ErrSourceOpen) {
		t.Errorf("error with a mapping = %v, expected ErrSourceOpen", err)
	}
	modifyMapping(t, mapping)
	if _, err := newStableReader(file, true); err != nil {
		t.Errorf("error without a mapping = %v, expected none", err)
	}
}

func TestReadOnlyMappingIsAWriterIfItCanBecomeWritable(t *testing.T) {
	for flags, expected := range map[int]bool{os.O_RDONLY: false, os.O_RDWR: true} {
		path := createSource(t, 1)
		file := openFile(t, path, flags)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
		testutil.RequireNoError(t, err)
		writableMappings.expiryTime = time.Time{}
		if actual := probeMappings(file) == WritersPresent; actual != expected {
			t.Errorf("flags=%d: has a writer = %t, expected %t", flags, actual, expected)
		}
		writableMappings.expiryTime = time.Time{}
		testutil.RequireNoError(t, unix.Munmap(mapping))
	}
}

func TestMappingIsFoundAfterTheMainThreadExits(t *testing.T) {
	root := t.TempDir()
	for path, content := range map[string]string{"7/maps": "", "7/task/7/maps": "", "7/task/8/maps": "1000-2000 rw-s 00000000 00:2a 5 /frames\n"} {
		path = filepath.Join(root, path)
		testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, []byte(content), 0o666)))
	}
	fileIDs := mappingsByFile{}
	testutil.RequireNoError(t, fileIDs.addProcess(filepath.Join(root, "7")))
	if len(fileIDs[[2]string{"00:2a", "5"}]) != 1 {
		t.Errorf("files = %v, expected inode 5 of device 00:2a", fileIDs)
	}
}

// ramfs stands for a file server: it is not known to have this host's clock.
func TestQuietPeriodIgnoresTheChangeTimeOfAnotherClock(t *testing.T) {
	t.Parallel()
	tree, err := OpenTree(mountFilesystem(t, "ramfs", ""))
	testutil.RequireNoError(t, err)
	tree.AssumesClosed = true // Like a file server, ramfs may grant no lease.
	testutil.RequireNoError(t, os.WriteFile(tree.LocalPath("source"), nil, 0o666))
	time.Sleep(quietPeriod)
	start := time.Now()
	_, err = tree.ComputeSHA256(t.Context(), tree.Stat("source"))
	if elapsed := time.Since(start); err != nil || elapsed < quietPeriod {
		t.Errorf("read after %v with error %v, expected a wait of %v", elapsed, err, quietPeriod)
	}
}

func TestTreeOfAnotherMountNamespaceIsRefused(t *testing.T) {
	process := exec.Command("sleep", "60")
	process.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := process.Start(); err != nil {
		t.Skipf("create a mount namespace: %v", err)
	}
	defer func() { _, _ = process.Process.Kill(), process.Wait() }()
	directory := mountFilesystem(t, "tmpfs", "")
	if tree, err := OpenTree(fmt.Sprintf("/proc/%d/root%s", process.Process.Pid, directory)); err == nil {
		t.Errorf("root = %q, expected an error", tree.Root)
	}
}
