package transfer

import (
	"os"

	"golang.org/x/sys/unix"
)

// setDirectIO has no effect on a filesystem that refuses it.
func setDirectIO(file *os.File, isEnabled bool) {
	var flags int
	if isEnabled {
		flags = unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
}
