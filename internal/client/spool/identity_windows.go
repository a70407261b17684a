package spool

import (
	"os"
	"syscall"
)

// ReadIdentity returns the creation time of the marks.
func (d localDirectory) ReadIdentity() (uint64, error) {
	info, err := os.Stat(d.locate(marksName))
	if err != nil {
		return 0, err
	}
	return uint64(info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()), nil
}
