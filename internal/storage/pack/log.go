package pack

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const (
	// tableStepBytes is the length of log whose part of the batch table is in memory at a time.
	tableStepBytes = 16 << 20
	// maxRunIndexBytes exceeds the index of the longest run of the largest blobs.
	maxRunIndexBytes = 16 << 20
)

// readTable returns the table entries of the batches that overlap logRange, a non-empty part of the pack's range.
func (r Reader) readTable(header Header, logRange rangeset.Range) (batches []tableBatch, err error) {
	return r.decodeTable(header, logRange, r.readRange)
}

func (r Reader) decodeTable(header Header, logRange rangeset.Range, readRange func(rangeset.Range) ([]byte, error)) (batches []tableBatch, err error) {
	if header.isSubstitute {
		return nil, r.ID.newCorruptError("the header and the directory are lost")
	}
	firstNumber := (logRange.Start - r.ID.Start) / directoryStrideBytes
	lastNumber := (logRange.End-1-r.ID.Start)/directoryStrideBytes + 1
	directory, err := readRange(rangeset.Range{
		Start: header.directoryStart + firstNumber*directoryEntryBytes, End: header.directoryStart + (lastNumber+1)*directoryEntryBytes,
	})
	if err != nil {
		return nil, err
	}
	first := decodeDirectoryEntry(directory)
	last := decodeDirectoryEntry(directory[len(directory)-directoryEntryBytes:])
	positions := rangeset.Range{Start: first.positions.Start, End: last.positions.End}
	table := rangeset.Range{Start: header.tableStart, End: header.directoryStart}
	if !table.Contains(positions) || first.logOffset < r.ID.Start || first.logOffset > logRange.Start {
		return nil, r.ID.newCorruptError("directory gives log offset %d and positions %v for log range %v", first.logOffset, positions, logRange)
	}
	encoded, err := readRange(positions)
	if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(encoded)
	for offset := first.logOffset; offset < logRange.End; {
		entry := readTableBatch(decoder, r.ID.Log, offset)
		if slices.ContainsFunc(entry.records, header.isOutsideRuns) {
			decoder.Fail(fmt.Errorf("a record of the batch at offset %d lies outside the runs", offset))
		}
		if err := decoder.Err(); err != nil {
			return nil, r.ID.newCorruptError("batch table: %v", err)
		}
		if entry.logRange().Overlaps(logRange) {
			batches = append(batches, entry)
		}
		offset += entry.lengthBytes
	}
	return batches, nil
}

func (h Header) isOutsideRuns(r tableRecord) bool {
	return r.runIndexBytes > maxRunIndexBytes || max(r.runStart, r.slot.PayloadOffset) > h.tableStart || r.payloadPositions().End > h.tableStart
}

// ReadLog fills destination with the unverified bytes of the log at offset, inside the pack's range.
// A damaged payload is returned as it is stored, and damaged metadata as zeros, so the batches' own
// checksums show both. If a MiB's part of the batch table is in an invalid block, the error matches
// ErrCorrupt, and that MiB has what the block still yields.
//
// It needs up to two requests to the file for each run that has a record in the range.
func (r Reader) ReadLog(header Header, destination []byte, offset uint64) error {
	requested := rangeset.Range{Start: offset, End: offset + uint64(len(destination))}
	if !r.ID.Contains(requested) {
		return fmt.Errorf("log range %v is outside %v", requested, r.ID)
	}
	clear(destination)
	return r.readLogInSteps(header, logBuffer{requested, destination}, tableStepBytes)
}

func (r Reader) readLogInSteps(header Header, output logBuffer, stepBytes uint64) (corruption error) {
	for start := output.Start; start < output.End; {
		end := min(r.ID.Start+FindWindowEnd(start-r.ID.Start, stepBytes), output.End)
		step := logBuffer{rangeset.Range{Start: start, End: end}, output.data[start-output.Start : end-output.Start]}
		batches, err := r.readTable(header, step.Range)
		if err == nil {
			err = r.reproduceBatches(batches, step)
		} else if errors.Is(err, ErrCorrupt) && stepBytes > directoryStrideBytes {
			err = r.readLogInSteps(header, step, directoryStrideBytes)
		} else if errors.Is(err, ErrCorrupt) {
			// The damage may be elsewhere in a block of the table.
			if batches, tableErr := r.decodeTable(header, step.Range, r.readUnverifiedRange); tableErr == nil {
				err = cmp.Or(r.reproduceBatches(batches, step), err)
			} else if !errors.Is(tableErr, ErrCorrupt) {
				err = tableErr
			}
		}
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		corruption = cmp.Or(corruption, err)
		start = end
	}
	return corruption
}

// logBuffer holds a range of the log.
type logBuffer struct {
	rangeset.Range
	data []byte
}

// recordRead is what a call of ReadLog needs of one record.
type recordRead struct {
	*tableRecord
	// entry receives the record's metadata. It is nil if that is not needed.
	entry *record.Entry
	// payload receives the content at payloadStart.
	payload      []byte
	payloadStart uint64
}

func (r Reader) reproduceBatches(batches []tableBatch, output logBuffer) error {
	var reads []recordRead
	entries := make([][]record.Entry, len(batches))
	for position := range batches {
		b := &batches[position]
		if output.Start < b.Offset+b.metadataBytes {
			entries[position] = make([]record.Entry, len(b.records))
		}
		reads = appendRecordReads(reads, b, entries[position], output)
	}
	slices.SortStableFunc(reads, func(a, b recordRead) int { return cmp.Compare(a.runStart, b.runStart) })
	for len(reads) > 0 {
		count := 1
		for count < len(reads) && reads[count].runStart == reads[0].runStart {
			count++
		}
		if err := errors.Join(r.readEntries(reads[:count]), r.readPayloads(reads[:count])); err != nil {
			return err
		}
		reads = reads[count:]
	}
	var metadata []byte
	for position, b := range batches {
		if entries[position] == nil || !b.matchesLocations(entries[position]) {
			continue
		}
		metadata = batch.EncodeMetadata(metadata, b.Header, int(b.lengthBytes), entries[position])
		if uint64(len(metadata)) == b.metadataBytes && batch.ReadMetadataChecksum(metadata) == b.metadataChecksum {
			start := max(b.Offset, output.Start)
			copy(output.data[start-output.Start:], metadata[start-b.Offset:])
		}
	}
	return nil
}

// matchesLocations checks the fields of entries that the metadata's checksum does not cover, so
// that any damage to an index shows in a batch.
func (b *tableBatch) matchesLocations(entries []record.Entry) bool {
	payloadOffset := b.Offset + b.metadataBytes
	for position := range entries {
		entry := &entries[position]
		if entry.Location.Batch != b.logRange() || entry.Location.Position != payloadOffset || entry.UnixNanos != b.UnixNanos {
			return false
		}
		payloadOffset += entry.PayloadBytes()
	}
	return true
}

// appendRecordReads plans the reads for the part of b in output. entries is nil if that has none of the metadata.
func appendRecordReads(reads []recordRead, b *tableBatch, entries []record.Entry, output logBuffer) []recordRead {
	payload := rangeset.Range{End: b.Offset + b.metadataBytes}
	for position := range b.records {
		read := recordRead{tableRecord: &b.records[position]}
		payload = rangeset.Range{Start: payload.End, End: payload.End + read.payloadBytes}
		if entries != nil {
			read.entry = &entries[position]
		}
		if part := payload.Intersect(output.Range); !part.IsEmpty() {
			read.payload = output.data[part.Start-output.Start : part.End-output.Start]
			read.payloadStart = read.payloadPositions().Start + part.Start - payload.Start
		}
		if read.entry != nil || read.payload != nil {
			reads = append(reads, read)
		}
	}
	return reads
}

// readUnverified returns the content of positions, valid or not.
func (r Reader) readUnverified(positions rangeset.Range) (*buffer.Buffer, error) {
	content := buffer.Get(int(positions.Length()))
	if err := r.ReadContent(content.Bytes, positions.Start); err != nil && !errors.Is(err, ErrCorrupt) {
		content.Release()
		return nil, err
	}
	return content, nil
}

// readEntries decodes the requested records of one run. A damaged one fails the checksum of its batch's metadata.
func (r Reader) readEntries(reads []recordRead) error {
	if !slices.ContainsFunc(reads, func(read recordRead) bool { return read.entry != nil }) {
		return nil
	}
	encoded, err := r.readUnverified(reads[0].indexPositions())
	if err != nil {
		return err
	}
	defer encoded.Release()
	decoder, headerErr := index.NewRunDecoder(encoded.Bytes, r.ID.Log, r.ID.Start)
	for _, read := range reads {
		if read.entry != nil && headerErr == nil {
			_, _ = decoder.DecodeEntry(read.slot, read.entry)
			read.entry.Acknowledged = read.entry.Request.Sequence - read.unacknowledgedCount
		}
	}
	return nil
}

// readPayloads reads the requested payloads of one run, with one request for those that are adjacent.
func (r Reader) readPayloads(reads []recordRead) error {
	for len(reads) > 0 {
		positions := rangeset.Range{Start: reads[0].payloadStart, End: reads[0].payloadStart}
		count := 0
		for ; count < len(reads) && reads[count].payloadStart == positions.End; count++ {
			positions.End += uint64(len(reads[count].payload))
		}
		content, err := r.readUnverified(positions)
		if err != nil {
			return err
		}
		for _, read := range reads[:count] {
			copy(read.payload, content.Bytes[read.payloadStart-positions.Start:])
		}
		content.Release()
		reads = reads[count:]
	}
	return nil
}

// ListAffectedBatches returns the log ranges of the batches that depend on blocks, a set of file
// ranges. All batches depend on the header, the batch table, the directory and the summary.
func (r Reader) ListAffectedBatches(header Header, blocks rangeset.Set) (affected rangeset.Set, err error) {
	isAffected := func(positions rangeset.Range) bool {
		fileRange := LocateBlocks(positions)
		return !positions.IsEmpty() && blocks.Gaps(fileRange).Length() < fileRange.Length()
	}
	if isAffected(rangeset.Range{End: uint64(headerBytes)}) || isAffected(rangeset.Range{Start: header.tableStart, End: header.contentEnd}) {
		return rangeset.Set{r.ID.Range}, nil
	}
	hasAffectedPart := func(r tableRecord) bool { return isAffected(r.indexPositions()) || isAffected(r.payloadPositions()) }
	for start := r.ID.Start; start < r.ID.End; start += tableStepBytes {
		batches, err := r.readTable(header, rangeset.Range{Start: start, End: min(start+tableStepBytes, r.ID.End)})
		if err != nil {
			return nil, err
		}
		for position := range batches {
			if slices.ContainsFunc(batches[position].records, hasAffectedPart) {
				affected = affected.Add(batches[position].logRange())
			}
		}
	}
	return affected, nil
}
