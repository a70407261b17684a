package packfile

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// ErrNoValidBlock interrupts a transfer. Its file stays for the next attempt.
var ErrNoValidBlock = errors.New("no peer supplied a valid block")

// Fetch yields, one peer at a time, unverified copies of a range of whole blocks of a pack's file.
// The consumer releases them. It is called concurrently, and may be after a transfer has abandoned a hung disk.
type Fetch = func(blocks rangeset.Range) iter.Seq[*buffer.Buffer]

// FetchValidBlocks returns a range of a pack's file, with each block from the first peer whose copy is
// valid. A block's checksum covers the log, the pack's range and its own offset. A block that is invalid in every
// copy is a substitute header, or has the first bytes that are not all zeros, since records in it have their own checksums.
// The caller releases data.
func FetchValidBlocks(id pack.ID, blocks rangeset.Range, fetch Fetch) (data *buffer.Buffer, invalid rangeset.Set) {
	invalid = rangeset.Set{blocks}
	for copied := range fetch(blocks) {
		if uint64(len(copied.Bytes)) != blocks.Length() {
			copied.Release()
			continue
		}
		if data == nil {
			data = copied
		} else {
			for _, r := range invalid {
				for offset := r.Start; offset < r.End; offset += pack.BlockBytes {
					current := data.Bytes[offset-blocks.Start:][:pack.BlockBytes]
					candidate := copied.Bytes[offset-blocks.Start:][:pack.BlockBytes]
					if len(id.FindInvalidBlocks(candidate, offset)) == 0 || id.IsSubstituteHeader(candidate, offset) || bytes.Count(current, []byte{0}) == pack.BlockBytes {
						copy(current, candidate)
					}
				}
			}
			copied.Release()
		}
		if invalid = id.FindInvalidBlocks(data.Bytes, blocks.Start); len(invalid) == 0 {
			break
		}
	}
	return data, invalid
}

// NewNoValidBlockError wraps ErrNoValidBlock. invalid is not empty.
func NewNoValidBlockError(id pack.ID, invalid rangeset.Set) error {
	return fmt.Errorf("%w for range %v of the file of %v", ErrNoValidBlock, invalid[0], id)
}

// FetchHeader returns the header of the pack id, which it derives from other blocks if no copy is valid.
func FetchHeader(id pack.ID, fetch Fetch) (pack.Header, error) {
	header, err := pack.Reader{ID: id, File: fetchedPack{id, fetch}}.RecoverHeader()
	if errors.Is(err, pack.ErrCorrupt) {
		err = errors.Join(ErrNoValidBlock, err)
	}
	return header, err
}

// fetchedPack reads whole blocks of the file of a pack that peers have.
type fetchedPack struct {
	id    pack.ID
	fetch Fetch
}

func (p fetchedPack) ReadAt(destination []byte, offset int64) (count int, err error) {
	for part := range slices.Chunk(destination, ReceiveChunkBytes) {
		start := uint64(offset) + uint64(count)
		data, invalid := FetchValidBlocks(p.id, rangeset.Range{Start: start, End: start + uint64(len(part))}, p.fetch)
		if data == nil {
			return count, NewNoValidBlockError(p.id, invalid)
		}
		count += copy(part, data.Bytes)
		data.Release()
	}
	return count, nil
}
