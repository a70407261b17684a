package audit

import (
	"errors"
	"log/slog"
	"os"
	"time"
)

// reopenInterval is how long a file that was renamed or deleted still takes records.
const reopenInterval = time.Second

// File is an output with one JSON value per line. It follows a rotation without a signal.
type File struct {
	path     string
	file     *os.File
	openTime time.Time
}

// OpenFile appends to path, which it creates with mode 0600.
func OpenFile(path string) (*File, error) {
	f := &File{path: path}
	return f, f.reopen()
}

func (f *File) reopen() error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	f.openTime = time.Now()
	if err != nil {
		return err
	}
	previous := f.file
	f.file = file
	if previous == nil {
		return nil
	}
	return previous.Close()
}

// NewHandler returns the only handler that may write to f. It serializes the calls of Write.
func (f *File) NewHandler() slog.Handler { return slog.NewJSONHandler(f, nil) }

// Write implements io.Writer.
func (f *File) Write(line []byte) (int, error) {
	if time.Since(f.openTime) >= reopenInterval {
		_ = f.reopen() // After a failure the previous file takes the line.
	}
	return f.file.Write(line)
}

// Close syncs and closes the file.
func (f *File) Close() error { return errors.Join(f.file.Sync(), f.file.Close()) }
