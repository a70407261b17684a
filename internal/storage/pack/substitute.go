package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const substituteMagicAndVersion = "CSSB\x01\x00\x00\x00"

// WriteBlocks durably writes the selected file ranges of blocks, which start at fileOffset.
type WriteBlocks = func(blocks *buffer.Buffer, fileOffset uint64, selected rangeset.Set) error

// computeSubstituteChecksum takes the position of the summary that block belongs to, or 0 for the header's block.
func (id ID) computeSubstituteChecksum(block []byte, fileOffset, summaryStart uint64) uint64 {
	suffix := codec.AppendUint64([]byte(substituteMagicAndVersion), summaryStart)
	return uint64(checksum.Sum(newBlockHasher(id).computeChecksum(block, fileOffset)).Extend(suffix))
}

func (id ID) markSubstitute(block []byte, fileOffset, summaryStart uint64) {
	binary.LittleEndian.PutUint64(block[blockContentBytes:], id.computeSubstituteChecksum(block, fileOffset, summaryStart))
}

func (id ID) isSubstitute(block []byte, fileOffset, summaryStart uint64) bool {
	return binary.LittleEndian.Uint64(block[blockContentBytes:]) == id.computeSubstituteChecksum(block, fileOffset, summaryStart)
}

// splitBlocks yields each of blocks, which start at fileOffset, with its file range.
func splitBlocks(blocks []byte, fileOffset uint64) iter.Seq2[rangeset.Range, []byte] {
	return func(yield func(rangeset.Range, []byte) bool) {
		for start := uint64(0); start+BlockBytes <= uint64(len(blocks)); start += BlockBytes {
			if !yield(rangeset.Range{Start: fileOffset + start, End: fileOffset + start + BlockBytes}, blocks[start:][:BlockBytes]) {
				return
			}
		}
	}
}

// FindSubstitutes returns the file ranges of the substitutes for the summary of header among blocks, which start at fileOffset.
func (id ID) FindSubstitutes(header Header, blocks []byte, fileOffset uint64) (substitutes rangeset.Set) {
	for fileRange, block := range splitBlocks(blocks, fileOffset) {
		if id.isSubstitute(block, fileRange.Start, header.summaryStart) {
			substitutes = substitutes.Add(fileRange)
		}
	}
	return substitutes
}

// IsSubstituteHeader reports whether block, which is at fileOffset, is a substitute for the header.
func (id ID) IsSubstituteHeader(block []byte, fileOffset uint64) bool {
	return fileOffset == 0 && id.isSubstitute(block, 0, 0)
}

// readSubstituteHeader returns headerErr if the first block is no substitute.
func (r Reader) readSubstituteHeader(headerErr error) (Header, error) {
	block := buffer.Get(BlockBytes)
	defer block.Release()
	if err := r.ReadBlocks(block.Bytes, 0); err != nil {
		return Header{}, err
	}
	if !r.ID.IsSubstituteHeader(block.Bytes, 0) {
		return Header{}, headerErr
	}
	header, err := decodeHeader(block.Bytes[:headerBytes], r.ID)
	header.isSubstitute = err == nil
	return header, err
}

// summaryBlocks is the part of a file that has the summary.
type summaryBlocks struct {
	// The caller releases blocks, which start at fileOffset.
	blocks     *buffer.Buffer
	fileOffset uint64
	// content is the unverified summary.
	content []byte
	// lost holds the file ranges of the blocks that are neither valid nor substitutes.
	lost rangeset.Set
}

func (r Reader) readSummaryBlocks(header Header) (summaryBlocks, error) {
	positions := rangeset.Range{Start: header.summaryStart, End: header.contentEnd}
	fileRange := LocateBlocks(positions)
	blocks := buffer.Get(int(fileRange.Length()))
	if err := r.ReadBlocks(blocks.Bytes, fileRange.Start); err != nil {
		blocks.Release()
		return summaryBlocks{}, err
	}
	invalid := r.ID.FindInvalidBlocks(blocks.Bytes, fileRange.Start)
	if header.isSubstitute {
		// If the file had been truncated, a valid block that turns up at this offset may hold payloads.
		invalid = rangeset.Set{fileRange}
	}
	content := make([]byte, positions.Length())
	copyContent(content, blocks.Bytes, positions.Start)
	return summaryBlocks{blocks, fileRange.Start, content, invalid.Subtract(r.ID.FindSubstitutes(header, blocks.Bytes, fileRange.Start))}, nil
}

// ListLostSummaryBlocks returns the file ranges of the summary's blocks that are neither valid nor substitutes.
func (r Reader) ListLostSummaryBlocks(header Header) (rangeset.Set, error) {
	stored, err := r.readSummaryBlocks(header)
	stored.blocks.Release()
	return stored.lost, err
}

// WriteSubstitutes stores rows, which locate every run, in the lost blocks of the summary. If no header
// can be recovered, it appends the summary to the file, which has fileBytes, and then writes a substitute header.
func (r Reader) WriteSubstitutes(rows index.PackRows, fileBytes uint64, write WriteBlocks) error {
	header, err := r.RecoverHeader()
	if err == nil {
		return r.writeSubstituteRows(header, rows.Encoded, write)
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	header = Header{tableStart: max(rows.RunsEnd, uint64(headerBytes)), isSubstitute: true}
	header.directoryStart = LocateContent(rangeset.Range{End: max(fileBytes, LocateBlocks(rangeset.Range{End: header.tableStart}).End)}).End
	header.summaryStart = header.directoryStart + countDirectoryEntries(r.ID)*directoryEntryBytes
	header.contentEnd = header.summaryStart
	for _, row := range rows.Encoded {
		header.contentEnd += uint64(len(row))
	}
	if err := r.writeSubstituteRows(header, rows.Encoded, write); err != nil {
		return err
	}
	return r.WriteSubstituteHeader(header, write)
}

// WriteSubstituteHeader stores header in the invalid first block, and keeps the other content of that block.
func (r Reader) WriteSubstituteHeader(header Header, write WriteBlocks) error {
	block := buffer.Get(BlockBytes)
	defer block.Release()
	if err := r.ReadBlocks(block.Bytes, 0); err != nil {
		return err
	}
	copy(block.Bytes, header.encode(r.ID))
	r.ID.markSubstitute(block.Bytes, 0, 0)
	return write(block, 0, rangeset.Set{{End: BlockBytes}})
}

// writeSubstituteRows ends the rows before the first one that differs from a block that stays,
// because a row in two blocks would otherwise consist of parts of two rows.
func (r Reader) writeSubstituteRows(header Header, rows [][]byte, write WriteBlocks) error {
	stored, err := r.readSummaryBlocks(header)
	if err != nil {
		return err
	}
	defer stored.blocks.Release()
	content := make([]byte, len(stored.content))
	offset := 0
	for _, row := range rows {
		if !stored.canHaveRow(header, offset, row) {
			break
		}
		offset += copy(content[offset:], row)
	}
	for fileRange, block := range splitBlocks(stored.blocks.Bytes, stored.fileOffset) {
		start := max(LocateContent(fileRange).Start, header.summaryStart)
		copy(block[start%blockContentBytes:blockContentBytes], content[start-header.summaryStart:])
		r.ID.markSubstitute(block, fileRange.Start, header.summaryStart)
	}
	return write(stored.blocks, stored.fileOffset, stored.lost)
}

// canHaveRow reports whether row fits at offset of the summary, and equals what is stored there outside the lost blocks.
func (s summaryBlocks) canHaveRow(header Header, offset int, row []byte) bool {
	if offset+len(row) > len(s.content) {
		return false
	}
	for len(row) > 0 {
		position := header.summaryStart + uint64(offset)
		part := row[:min(len(row), int(blockContentBytes-position%blockContentBytes))]
		block := LocateBlocks(rangeset.Range{Start: position, End: position + 1})
		if !slices.ContainsFunc(s.lost, block.Overlaps) && !bytes.HasPrefix(s.content[offset:], part) {
			return false
		}
		row = row[len(part):]
		offset += len(part)
	}
	return true
}
