package pack

import (
	"bytes"
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// maxRecoveredBytes bounds the search for the directory from the end of the file. It exceeds the summary of a full pack.
const maxRecoveredBytes = 4 * MaxIndexBytes

// RecoverHeader is ReadHeader that derives a damaged header from the valid blocks at the end of the file,
// or else reads its substitute. Its success therefore does not show that the first block is valid.
func (r Reader) RecoverHeader() (Header, error) {
	header, headerErr := r.ReadHeader()
	if !errors.Is(headerErr, ErrCorrupt) {
		return header, headerErr
	}
	blockCount, err := r.countBlocks()
	if err != nil {
		return Header{}, err
	}
	end := blockCount * blockContentBytes
	for sizeBytes := uint64(blockContentBytes); sizeBytes <= maxRecoveredBytes; sizeBytes *= 2 {
		start := end - min(sizeBytes, end)
		content := make([]byte, end-start)
		err := r.ReadContent(content, start)
		if invalid, isInvalid := errors.AsType[*InvalidBlocksError](err); isInvalid {
			start = invalid.Blocks[len(invalid.Blocks)-1].End / BlockBytes * blockContentBytes
			content = content[uint64(len(content))-(end-start):]
		} else if err != nil {
			return Header{}, err
		}
		if header, isFound := r.ID.deriveHeader(content, start); isFound {
			return r.addWatermark(header)
		}
		if err != nil || start == 0 {
			break
		}
	}
	return r.readSubstituteHeader(headerErr)
}

// LocateEnd returns the blocks that RecoverHeader may read. Those of a truncated or zeroed end follow them.
func (r Reader) LocateEnd() (rangeset.Range, error) {
	blockCount, err := r.countBlocks()
	end := blockCount * blockContentBytes
	return LocateBlocks(rangeset.Range{Start: end - min(maxRecoveredBytes, end), End: end}), err
}

// countBlocks finds the end of the file by bisection, because a valid block is not all zeros.
func (r Reader) countBlocks() (uint64, error) {
	block := buffer.Get(BlockBytes)
	defer block.Release()
	low, high := uint64(0), (2*r.ID.Length()+3*maxSectionBytes)/blockContentBytes
	for high-low > 1 {
		middle := (low + high) / 2
		if err := r.ReadBlocks(block.Bytes, middle*BlockBytes); err != nil {
			return 0, err
		}
		if bytes.Count(block.Bytes, []byte{0}) == BlockBytes {
			high = middle
		} else {
			low = middle
		}
	}
	return high, nil
}

// deriveHeader finds the directory in content, which is the end of the pack from position start on. Its first
// entry names the pack's start and the table's, and its last one ends where the directory begins.
func (id ID) deriveHeader(content []byte, start uint64) (header Header, isFound bool) {
	directoryBytes := int(countDirectoryEntries(id) * directoryEntryBytes)
	for offset := len(content) - directoryBytes; offset >= 0; offset-- {
		directory := content[offset : offset+directoryBytes]
		last := decodeDirectoryEntry(directory[directoryBytes-directoryEntryBytes:])
		if last.positions.End != start+uint64(offset) {
			continue
		}
		first := decodeDirectoryEntry(directory)
		header = Header{tableStart: first.positions.Start, directoryStart: last.positions.End, summaryStart: last.positions.End + uint64(directoryBytes)}
		// No row has an empty key, and zeros fill the last block.
		rows := codec.NewDecoder(content[offset+directoryBytes:])
		for len(rows.Remaining()) > 0 && rows.Remaining()[0] != 0 && rows.Err() == nil {
			rows.ReadBytes(rows.ReadVarint())
			rows.ReadBytes(rows.ReadVarint())
		}
		header.contentEnd = start + uint64(len(content)-len(rows.Remaining()))
		_, err := decodeHeader(header.encode(id), id)
		if err == nil && rows.Err() == nil && first.logOffset == id.Start && LocateBlocks(rangeset.Range{End: header.contentEnd}) == LocateBlocks(rangeset.Range{End: start + uint64(len(content))}) {
			return header, true
		}
	}
	return Header{}, false
}

// addWatermark takes the watermark of the last batch, or leaves it 0 if the table is damaged there.
func (r Reader) addWatermark(header Header) (Header, error) {
	batches, err := r.readTable(header, rangeset.Range{Start: r.ID.End - 1, End: r.ID.End})
	if errors.Is(err, ErrCorrupt) {
		return header, nil
	} else if err != nil {
		return Header{}, err
	}
	header.Watermark = batches[0].Watermark
	return header, nil
}

// GuessHeader is RecoverHeader that falls back on the unverified first block. The result is
// fit only for ReadLog, whose batches have their own checksums.
func (r Reader) GuessHeader() (Header, error) {
	header, err := r.RecoverHeader()
	if !errors.Is(err, ErrCorrupt) {
		return header, err
	}
	data, err := r.readUnverifiedRange(rangeset.Range{End: uint64(headerBytes)})
	if err != nil {
		return Header{}, err
	}
	return decodeHeader(data, r.ID)
}

// readUnverifiedRange is readRange that also returns up to maxReadBytes from invalid blocks.
func (r Reader) readUnverifiedRange(positions rangeset.Range) ([]byte, error) {
	data, err := r.readRange(positions)
	if errors.Is(err, ErrCorrupt) && uint64(len(data)) == positions.Length() {
		return data, nil
	}
	return data, err
}
