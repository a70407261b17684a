package transfer

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// readCurrentStatus is readCachedStatus without the attribute cache of NFS, SMB or FUSE, which can outlast quietPeriod.
func readCurrentStatus(descriptor int, name string) (FileVersion, uint64, error) {
	var status unix.Statx_t
	const flags = unix.AT_EMPTY_PATH | unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT | unix.AT_STATX_FORCE_SYNC
	err := unix.Statx(descriptor, name, flags, unix.STATX_BASIC_STATS, &status)
	// Linux before 4.11 and old container runtimes have no statx.
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		return readCachedStatus(descriptor, name)
	}
	modificationTime := time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec))
	changeTime := time.Unix(status.Ctime.Sec, int64(status.Ctime.Nsec))
	return FileVersion{int64(status.Size), convertToUnixNanos(modificationTime), changeTime.UnixNano(), status.Ino}, uint64(status.Mode), err
}
