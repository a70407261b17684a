package spool

import "golang.org/x/sys/unix"

// ReadIdentity combines the inode of the marks, which a copy may get again, with their creation time, if the filesystem has one.
// A copy over the existing files keeps both. But no writer modifies the lock, so the time from its creation to its modification shows that copy.
func (d localDirectory) ReadIdentity() (uint64, error) {
	var status unix.Stat_t
	err := unix.Stat(d.locate(marksName), &status)
	var extended, lock unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, d.locate(marksName), 0, unix.STATX_BTIME, &extended)
	_ = unix.Statx(unix.AT_FDCWD, d.locate(lockName), 0, unix.STATX_BTIME|unix.STATX_MTIME, &lock)
	return status.Ino ^ packTimestamp(extended.Btime) ^ (packTimestamp(lock.Mtime) - packTimestamp(lock.Btime)), err
}

func packTimestamp(t unix.StatxTimestamp) uint64 { return uint64(t.Sec)<<32 | uint64(t.Nsec) }
