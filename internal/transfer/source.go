package transfer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ErrSourceChanged reports that a file was modified while it was read.
var ErrSourceChanged = errors.New("file changed while it was read")

// timestampResolution is an upper bound of the kernel tick that stamps files.
const timestampResolution = 20 * time.Millisecond

// fileVersion changes with every modification of a file. A program can restore
// the modification time but not the change time.
type fileVersion struct {
	sizeBytes                    int64
	modificationTime, changeTime unix.Timespec
}

func readVersion(file *os.File) (fileVersion, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return fileVersion{}, &os.PathError{Op: "stat", Path: file.Name(), Err: err}
	}
	return fileVersion{status.Size, status.Mtim, status.Ctim}, nil
}

// stableReader reads a regular file. It returns ErrSourceChanged instead of
// io.EOF unless all of its bytes came from one version of the file.
type stableReader struct {
	file      *os.File
	version   fileVersion
	readBytes int64
}

func newStableReader(file *os.File) (*stableReader, error) {
	version, err := readVersion(file)
	if err != nil {
		return nil, err
	}
	// A second modification within one tick leaves the version unchanged, so
	// reading starts after the tick of the last one.
	age := time.Since(time.Unix(version.changeTime.Unix()))
	time.Sleep(timestampResolution - max(age, 0))
	return &stableReader{file: file, version: version}, nil
}

func (r *stableReader) Read(data []byte) (int, error) {
	count, err := r.file.Read(data)
	r.readBytes += int64(count)
	if !errors.Is(err, io.EOF) && r.readBytes <= r.version.sizeBytes {
		return count, err
	}
	version, err := readVersion(r.file)
	if err != nil {
		return 0, err
	}
	if version != r.version || r.readBytes != version.sizeBytes {
		return 0, fmt.Errorf("%w (%d bytes before, %d after); nothing was stored", ErrSourceChanged, r.version.sizeBytes, version.sizeBytes)
	}
	return 0, io.EOF
}
