package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// enlargePipe gives a standard stream that is a pipe pipeBytes, which saves most of the switches between its two processes.
func enlargePipe(stream any) {
	file, isFile := stream.(*os.File)
	if !isFile {
		return
	}
	if raw, err := file.SyscallConn(); err == nil {
		// Other files, and a user who is at the limit for pipes, get an error and keep their size.
		_ = raw.Control(func(descriptor uintptr) {
			if sizeBytes, err := unix.FcntlInt(descriptor, unix.F_GETPIPE_SZ, 0); err == nil && sizeBytes < pipeBytes {
				_, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, pipeBytes)
			}
		})
	}
}
