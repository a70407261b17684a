package filesystem

import (
	"io"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

// OwnedReader is a File whose ReadAt reads into a buffer of its own, and then copies that.
type OwnedReader interface {
	// ReadOwned returns that buffer. See the function ReadOwned.
	ReadOwned(length int, offset int64) (*buffer.Buffer, error)
}

// ReadOwned is file.ReadAt into a new buffer, which saves an OwnedReader its copy. The result has the bytes
// that were read and a capacity of length. It may be nil if there is an error other than io.EOF. The caller releases it.
func ReadOwned(file io.ReaderAt, length int, offset int64) (*buffer.Buffer, error) {
	if reader, isOwned := file.(OwnedReader); isOwned {
		return reader.ReadOwned(length, offset)
	}
	return ReadIntoNewBuffer(file, length, offset)
}

// ReadIntoNewBuffer is ReadOwned that always calls file.ReadAt.
func ReadIntoNewBuffer(file io.ReaderAt, length int, offset int64) (*buffer.Buffer, error) {
	data := buffer.Get(length)
	count, err := file.ReadAt(data.Bytes, offset)
	data.Bytes = data.Bytes[:count]
	return data, err
}

func (f *detachedFile) ReadOwned(length int, offset int64) (*buffer.Buffer, error) {
	var data *buffer.Buffer
	var err error
	if refusal := f.detacher.RunRead(func() { data, err = ReadOwned(f.file, length, offset) }, func() { data.Release() }); refusal != nil {
		return nil, refusal
	}
	return data, err
}
