package transfer

import (
	"os"

	"golang.org/x/sys/unix"
)

// enableDirectIO has no effect on a filesystem that refuses it.
func enableDirectIO(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) }
