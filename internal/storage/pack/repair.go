package pack

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// ListBlocks returns the file ranges that hold the records of the batches in logRange, a
// part of the pack's range.
func (r Reader) ListBlocks(header Header, logRange rangeset.Range) (blocks rangeset.Set, err error) {
	batches, err := r.readTable(header, logRange)
	if err != nil {
		return nil, err
	}
	var parts []rangeset.Range
	for _, b := range batches {
		for position := range b.records {
			parts = append(parts, b.records[position].indexPositions(), b.records[position].payloadPositions())
		}
	}
	slices.SortFunc(parts, func(a, b rangeset.Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, positions := range parts {
		if !positions.IsEmpty() {
			blocks = blocks.Add(LocateBlocks(positions))
		}
	}
	return blocks, nil
}

// ListRecordBlocks returns the file ranges that hold the index and the payload of each record
// whose payload is the log range payload, in the batch at batchOffset. It fails if there is none.
func (r Reader) ListRecordBlocks(batchOffset uint64, payload rangeset.Range) (blocks rangeset.Set, err error) {
	header, err := r.ReadHeader()
	if err != nil {
		return nil, err
	}
	batches, err := r.readTable(header, rangeset.Range{Start: batchOffset, End: batchOffset + 1})
	if err != nil {
		return nil, err
	}
	b := &batches[0]
	stored := rangeset.Range{End: b.Offset + b.metadataBytes}
	for position := range b.records {
		candidate := &b.records[position]
		stored = rangeset.Range{Start: stored.End, End: stored.End + candidate.payloadBytes}
		if stored == payload {
			blocks = blocks.Add(LocateBlocks(candidate.indexPositions())).Add(LocateBlocks(candidate.payloadPositions()))
		}
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("no record of the batch at offset %d of %v has the payload %v", batchOffset, r.ID, payload)
	}
	return blocks, nil
}

// LocatePayload returns the positions of logRange, which lies in one payload.
func (r Reader) LocatePayload(header Header, logRange rangeset.Range) (positions rangeset.Range, err error) {
	if logRange.IsEmpty() || !r.ID.Contains(logRange) {
		return positions, fmt.Errorf("log range %v is empty or outside %v", logRange, r.ID)
	}
	batches, err := r.readTable(header, logRange)
	if err != nil {
		return positions, err
	}
	for _, read := range appendRecordReads(nil, &batches[0], nil, logBuffer{logRange, make([]byte, logRange.Length())}) {
		if uint64(len(read.payload)) == logRange.Length() {
			return rangeset.Range{Start: read.payloadStart, End: read.payloadStart + logRange.Length()}, nil
		}
	}
	return positions, fmt.Errorf("log range %v is not inside one payload of %v", logRange, r.ID)
}

// PatchBlocks puts data, the known content at position, into the invalid ones of blocks, which start with
// the block of position. It returns the file ranges that changed. A block that also has other content
// keeps its checksum, so it becomes valid only if that content and the checksum are intact.
func (id ID) PatchBlocks(blocks, data []byte, position uint64) (changed rangeset.Set) {
	fileOffset := position / blockContentBytes * BlockBytes
	for skippedBytes := position % blockContentBytes; len(data) > 0; skippedBytes = 0 {
		block := blocks[:BlockBytes]
		part := data[:min(uint64(len(data)), blockContentBytes-skippedBytes)]
		isCovered := len(part) == blockContentBytes
		if len(id.FindInvalidBlocks(block, fileOffset)) > 0 && (isCovered || !bytes.HasPrefix(block[skippedBytes:], part)) {
			copy(block[skippedBytes:], part)
			if isCovered {
				id.encodeBlocks(block, part, fileOffset)
			}
			changed = changed.Add(rangeset.Range{Start: fileOffset, End: fileOffset + BlockBytes})
		}
		data = data[len(part):]
		blocks = blocks[BlockBytes:]
		fileOffset += BlockBytes
	}
	return changed
}

// LocateRunBlocks returns the file range of the blocks that hold the index of run.
func LocateRunBlocks(run index.Run) rangeset.Range {
	return LocateBlocks(rangeset.Range{Start: run.Offset, End: run.Offset + run.Length})
}

// ExtractRun is ReadRun for blocks, an unverified copy of the file range LocateRunBlocks(run).
func ExtractRun(run index.Run, blocks []byte) []byte {
	if uint64(len(blocks)) != LocateRunBlocks(run).Length() {
		return nil
	}
	encoded := make([]byte, run.Length)
	copyContent(encoded, blocks, run.Offset)
	if checksum.Compute(encoded) != run.Checksum {
		return nil
	}
	return encoded
}

// WriteRun stores encoded, the verified index of run, in the invalid ones of its blocks. A substitute stays a substitute.
func (r Reader) WriteRun(run index.Run, encoded []byte, write WriteBlocks) error {
	header, err := r.RecoverHeader()
	if err != nil {
		return err
	}
	fileRange := LocateRunBlocks(run)
	blocks := buffer.Get(int(fileRange.Length()))
	defer blocks.Release()
	if err := r.ReadBlocks(blocks.Bytes, fileRange.Start); err != nil {
		return err
	}
	hasSubstituteHeader := r.ID.IsSubstituteHeader(blocks.Bytes, fileRange.Start)
	substitutes := r.ID.FindSubstitutes(header, blocks.Bytes, fileRange.Start)
	changed := r.ID.PatchBlocks(blocks.Bytes, encoded, run.Offset)
	if hasSubstituteHeader {
		r.ID.markSubstitute(blocks.Bytes, 0, 0)
	}
	for blockRange, block := range splitBlocks(blocks.Bytes, fileRange.Start) {
		if substitutes.Contains(blockRange) {
			r.ID.markSubstitute(block, blockRange.Start, header.summaryStart)
		}
	}
	return write(blocks, fileRange.Start, changed)
}
