package spool

import "golang.org/x/sys/unix"

// ReadIdentity combines the inode of the marks, which a copy may get again, with their creation time, if the filesystem has one.
func (d localDirectory) ReadIdentity() (uint64, error) {
	var status unix.Stat_t
	err := unix.Stat(d.locate(marksName), &status)
	var extended unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, d.locate(marksName), 0, unix.STATX_BTIME, &extended)
	return status.Ino ^ (uint64(extended.Btime.Sec)<<32 | uint64(extended.Btime.Nsec)), err
}
