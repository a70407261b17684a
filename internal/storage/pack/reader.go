package pack

import (
	"errors"
	"fmt"
	"io"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// maxReadBytes bounds the content of one request to the file. It exceeds the longest read of a client.
const maxReadBytes = 2560 * blockContentBytes

// Reader decodes the pack ID from File. It has no state, and its reads are aligned for direct I/O.
// The missing end of a truncated file counts as invalid blocks.
type Reader struct {
	ID   ID
	File io.ReaderAt
}

// InvalidBlocksError reports blocks whose checksums do not match. It matches ErrCorrupt.
type InvalidBlocksError struct {
	ID ID
	// Blocks holds ranges of the file.
	Blocks rangeset.Set
}

func (e *InvalidBlocksError) Error() string {
	return fmt.Sprintf("%v: %v: checksum mismatch in %d bytes of the file, first in %v", ErrCorrupt, e.ID, e.Blocks.Length(), e.Blocks[0])
}

func (e *InvalidBlocksError) Unwrap() error { return ErrCorrupt }

// ReadBlocks fills blocks with the unverified bytes at fileOffset, and with zeros beyond the file's end.
func (r Reader) ReadBlocks(blocks []byte, fileOffset uint64) error {
	count, err := r.File.ReadAt(blocks, int64(fileOffset))
	if errors.Is(err, io.EOF) {
		clear(blocks[count:])
		return nil
	}
	return err
}

// ReadOwnedBlocks is ReadBlocks into a new buffer, which saves a filesystem.OwnedReader its copy. The caller releases it.
func (r Reader) ReadOwnedBlocks(blocks rangeset.Range) (*buffer.Buffer, error) {
	data, err := filesystem.ReadOwned(r.File, int(blocks.Length()), int64(blocks.Start))
	if err != nil && !errors.Is(err, io.EOF) {
		data.Release()
		return nil, err
	}
	count := len(data.Bytes)
	data.Bytes = data.Bytes[:blocks.Length()]
	clear(data.Bytes[count:])
	return data, nil
}

// AreBlocksInvalid reports whether the file has no valid block in the range blocks. It reads up to the first valid one.
func (r Reader) AreBlocksInvalid(blocks rangeset.Range) (bool, error) {
	const stepBytes = 256 * BlockBytes
	data := buffer.Get(stepBytes)
	defer data.Release()
	for offset := blocks.Start; offset < blocks.End; offset += stepBytes {
		count, err := r.File.ReadAt(data.Bytes[:min(stepBytes, blocks.End-offset)], int64(offset))
		if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		}
		count -= count % BlockBytes
		if r.ID.FindInvalidBlocks(data.Bytes[:count], offset).Length() < uint64(count) {
			return false, nil
		}
		if err != nil {
			break
		}
	}
	return true, nil
}

// ReadContent fills destination with the verified content at position. After an
// InvalidBlocksError, destination has what the file holds.
func (r Reader) ReadContent(destination []byte, position uint64) error {
	var invalid rangeset.Set
	for len(destination) > 0 {
		part := destination[:min(len(destination), maxReadBytes)]
		fileRange := LocateBlocks(rangeset.Range{Start: position, End: position + uint64(len(part))})
		blocks := buffer.Get(int(fileRange.Length()))
		if err := r.ReadBlocks(blocks.Bytes, fileRange.Start); err != nil {
			blocks.Release()
			return err
		}
		invalid = invalid.Union(r.ID.FindInvalidBlocks(blocks.Bytes, fileRange.Start))
		copyContent(part, blocks.Bytes, position)
		blocks.Release()
		destination = destination[len(part):]
		position += uint64(len(part))
	}
	if len(invalid) > 0 {
		return &InvalidBlocksError{r.ID, invalid}
	}
	return nil
}

// readRange returns the verified content of positions. Its memory grows with what has been verified.
func (r Reader) readRange(positions rangeset.Range) (data []byte, err error) {
	for position := positions.Start; position < positions.End && err == nil; position += maxReadBytes {
		start := len(data)
		data = append(data, make([]byte, min(maxReadBytes, positions.End-position))...)
		err = r.ReadContent(data[start:], position)
	}
	return data, err
}

// ReadHeader reads the first block.
func (r Reader) ReadHeader() (Header, error) {
	data, err := r.readRange(rangeset.Range{End: uint64(headerBytes)})
	if err != nil {
		return Header{}, err
	}
	return decodeHeader(data, r.ID)
}

// ReadSummary returns the pack's catalog rows.
func (r Reader) ReadSummary(header Header) (*index.Summary, error) {
	rows, err := r.readRange(rangeset.Range{Start: header.summaryStart, End: header.contentEnd})
	if err != nil {
		return nil, err
	}
	return index.NewSummary(r.ID.Log, r.ID.Range, header.Watermark, rows), nil
}
