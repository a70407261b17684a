//go:build unix && !linux

package spool

import "golang.org/x/sys/unix"

// ReadIdentity returns the inode of the marks. A copy on macOS may keep their creation time, but APFS reuses no inode.
func (d localDirectory) ReadIdentity() (uint64, error) {
	var status unix.Stat_t
	err := unix.Stat(d.locate(marksName), &status)
	return status.Ino, err
}
