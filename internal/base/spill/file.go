// Package spill provides collections that move to a temporary file in os.TempDir
// once they exceed a number of entries. They are not safe for concurrent use.
//
// After the first I/O failure a collection's content is undefined and Err reports
// the failure, so a caller checks Err before it relies on a result.
package spill

import (
	"errors"
	"fmt"
	"os"
)

// temporaryFile is created by the first write, and has no name, so that it also
// disappears when the process is killed.
type temporaryFile struct {
	file *os.File
	err  error
}

func (f *temporaryFile) writeAt(data []byte, offset int64) {
	if f.err == nil && f.file == nil {
		if f.file, f.err = os.CreateTemp("", "chainstore-*"); f.err == nil {
			_ = os.Remove(f.file.Name()) // Windows refuses to remove an open file; Close repeats it.
		}
	}
	if f.err == nil {
		_, f.err = f.file.WriteAt(data, offset)
	}
	if f.err == nil {
		processBudget.Load().recordWrite(f.file, uint64(offset)+uint64(len(data)))
	}
}

// readAt fills data, with zeros after a failure.
func (f *temporaryFile) readAt(data []byte, offset int64) {
	if f.err == nil {
		_, f.err = f.file.ReadAt(data, offset)
	}
	if f.err != nil {
		clear(data)
	}
}

// Err returns the first I/O failure.
func (f *temporaryFile) Err() error {
	cause := f.err
	if cause == nil {
		return nil
	}
	if errors.Is(cause, os.ErrClosed) {
		cause = ErrOverBudget
	}
	return fmt.Errorf("temporary file (TMPDIR selects its directory): %w", cause)
}

// Close deletes the file. Only Err and Close may be called afterwards.
func (f *temporaryFile) Close() {
	if f.file != nil {
		_ = f.file.Close()
		processBudget.Load().removeFile(f.file)
		_ = os.Remove(f.file.Name()) // The content is no longer needed.
		f.file = nil
	}
}
