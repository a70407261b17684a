package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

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

// teeBytes leaves the producer three quarters of a pipe of pipeBytes.
const teeBytes = pipeBytes / 4

// pipeReader reads a pipe without holding its lock during the copy, so that the producer copies at the same time.
// That is up to 1.5 times as fast (journal/streams.md). It duplicates the references to the pipe's pages into a private
// pipe, reads that, and only then discards them: a producer that uses vmsplice reuses its pages once they have left.
type pipeReader struct {
	input syscall.RawConn
	// private has the read and the write end.
	private [2]int
	null    int
}

// openFrameInput returns a reader of stdin, which lasts as long as the process.
func openFrameInput(stdin io.Reader) (io.Reader, error) {
	file, isFile := stdin.(*os.File)
	if !isFile {
		return stdin, nil
	}
	if info, err := file.Stat(); err != nil || info.Mode().Type() != fs.ModeNamedPipe {
		return stdin, err
	}
	enlargePipe(file)
	r := &pipeReader{}
	var inputError, nullError error
	r.input, inputError = file.SyscallConn()
	r.null, nullError = unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err := errors.Join(inputError, nullError, unix.Pipe2(r.private[:], unix.O_CLOEXEC)); err != nil {
		return nil, fmt.Errorf("prepare to read stdin: %w", err)
	}
	_, _ = unix.FcntlInt(uintptr(r.private[0]), unix.F_SETPIPE_SZ, teeBytes) // A smaller one is only slower.
	return r, nil
}

func (r *pipeReader) Read(data []byte) (count int, err error) {
	if len(data) == 0 {
		return 0, nil
	}
	waitError := r.input.Read(func(descriptor uintptr) bool {
		count, err = r.copyPages(int(descriptor), data[:min(len(data), teeBytes)])
		return !errors.Is(err, unix.EAGAIN)
	})
	if err := cmp.Or(waitError, err); err != nil {
		return 0, fmt.Errorf("read stdin: %w", err)
	}
	if count == 0 {
		return 0, io.EOF
	}
	return count, nil
}

// copyPages blocks, if at all, only in tee. The other calls find their bytes in a pipe.
func (r *pipeReader) copyPages(input int, data []byte) (int, error) {
	count, err := unix.Tee(input, r.private[1], len(data), 0)
	for errors.Is(err, unix.EINTR) {
		count, err = unix.Tee(input, r.private[1], len(data), 0)
	}
	for rest := data[:max(count, 0)]; err == nil && len(rest) > 0; {
		var readBytes int
		readBytes, err = unix.Read(r.private[0], rest)
		rest = rest[max(readBytes, 0):]
	}
	for remainingBytes := int(count); err == nil && remainingBytes > 0; {
		discardedBytes, spliceError := unix.Splice(input, nil, r.null, nil, remainingBytes, 0)
		remainingBytes, err = remainingBytes-int(discardedBytes), spliceError
	}
	return int(count), err
}
