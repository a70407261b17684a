package index

import (
	"encoding/binary"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// maxRunRecords bounds the bytes that one lookup reads and scans.
const maxRunRecords = 128

// Run describes a run. It is the value of a catalog row.
type Run struct {
	Log cluster.EpochID
	// ExtentStart is the log offset at which the run's index starts.
	ExtentStart uint64
	// PackEnd is the log offset at which the run's pack ends, or 0 if the run is in an index file.
	PackEnd uint64
	// Range is the file range of the records.
	Range rangeset.Range
	// FirstBatchEnd and LastBatchEnd decide which part of the run is visible.
	FirstBatchEnd, LastBatchEnd uint64
	// Offset, Length and Checksum locate and protect the run in its index file or pack.
	Offset, Length uint64
	Checksum       checksum.Sum

	// data is the encoded run if it is in RAM.
	data []byte
	// description is nil unless the run is from a catalog row that has one. It is valid until the iterator moves.
	description []byte
}

func (r *Run) appendDescriptor(data []byte) []byte {
	for _, field := range [...]uint64{
		r.Log.Number, r.ExtentStart / batch.Alignment, r.Range.Start, r.Range.Length(),
		(r.FirstBatchEnd - r.ExtentStart) / batch.Alignment, (r.LastBatchEnd - r.FirstBatchEnd) / batch.Alignment, r.Offset, r.Length,
	} {
		data = codec.AppendVarint(data, field)
	}
	return r.appendPackLength(codec.AppendUint64(codec.AppendUint64(data, r.Log.Checksum), uint64(r.Checksum)))
}

// appendPackLength appends nothing for a run of an index file.
func (r *Run) appendPackLength(data []byte) []byte {
	if r.PackEnd == 0 {
		return data
	}
	return codec.AppendVarint(data, (r.PackEnd-r.ExtentStart)/batch.Alignment)
}

func decodeDescriptor(data []byte) (Run, error) {
	decoder := codec.NewDecoder(data)
	return readDescriptor(decoder), decoder.Finish()
}

func readDescriptor(decoder *codec.Decoder) (r Run) {
	r.Log.Number, r.ExtentStart, r.Range.Start = decoder.ReadVarint(), decoder.ReadVarint()*batch.Alignment, decoder.ReadVarint()
	r.Range.End = r.Range.Start + decoder.ReadVarint()
	r.FirstBatchEnd = r.ExtentStart + decoder.ReadVarint()*batch.Alignment
	r.LastBatchEnd = r.FirstBatchEnd + decoder.ReadVarint()*batch.Alignment
	r.Offset, r.Length = decoder.ReadVarint(), decoder.ReadVarint()
	r.Log.Checksum = decoder.ReadUint64()
	r.Checksum = checksum.Sum(decoder.ReadUint64())
	if len(decoder.Remaining()) > 0 {
		if length := decoder.ReadVarint() * batch.Alignment; length > 0 {
			r.PackEnd = r.ExtentStart + length
		}
	}
	return r
}

// locateLastBlock returns the log range that is all that a row says about the batch of the last record.
func (r *Run) locateLastBlock() rangeset.Range {
	return rangeset.Range{Start: r.LastBatchEnd - batch.Alignment, End: r.LastBatchEnd}
}

func appendRunHeader(data []byte, first *record.Entry) []byte {
	return codec.AppendVarint(codec.AppendString(append(data, byte(first.Kind)), first.Name), first.Offset)
}

// readRunHeader returns the kind, the name and the offset of the run's first record.
func readRunHeader(decoder *codec.Decoder) record.Record {
	return record.Record{Kind: record.Kind(decoder.ReadUint8()), Name: decoder.ReadString(), Offset: decoder.ReadVarint()}
}

// appendRecordBody encodes the fields that a scan of the run can skip.
func appendRecordBody(data []byte, entry *record.Entry, extentStart uint64) []byte {
	location := &entry.Location
	hasKey := entry.Key != record.Digest{}
	data = codec.AppendVarint(data, (location.Batch.Start-extentStart)/batch.Alignment)
	data = codec.AppendVarint(data, location.Batch.Length()/batch.Alignment)
	data = codec.AppendVarint(data, location.Position-location.Batch.Start)
	data = codec.AppendUint64(codec.AppendUint64(data, uint64(entry.UnixNanos)), uint64(entry.Checksum))
	data = codec.AppendVarint(append(data, entry.Request.Writer[:]...), entry.Request.Sequence)
	data = codec.AppendFlags(data, hasKey)
	if hasKey {
		data = append(data, entry.Key[:]...)
	}
	for _, sum := range location.BlockChecksums {
		data = codec.AppendUint64(data, uint64(sum))
	}
	return append(data, entry.Attributes...)
}

func decodeRecordBody(body []byte, entry *record.Entry, extentStart uint64) error {
	var hasKey bool
	decoder := codec.NewDecoder(body)
	location := &entry.Location
	location.Batch.Start = extentStart + decoder.ReadVarint()*batch.Alignment
	location.Batch.End = location.Batch.Start + decoder.ReadVarint()*batch.Alignment
	location.Position = location.Batch.Start + decoder.ReadVarint()
	entry.UnixNanos, entry.Checksum = int64(decoder.ReadUint64()), checksum.Sum(decoder.ReadUint64())
	copy(entry.Request.Writer[:], decoder.ReadBytes(uint64(len(entry.Request.Writer))))
	entry.Request.Sequence = decoder.ReadVarint()
	decoder.ReadFlags(&hasKey)
	if hasKey {
		copy(entry.Key[:], decoder.ReadBytes(uint64(len(entry.Key))))
	}
	for sum := range slices.Chunk(decoder.ReadBytes(8*record.CountBlocks(entry.PayloadBytes())), 8) {
		location.BlockChecksums = append(location.BlockChecksums, checksum.Sum(binary.LittleEndian.Uint64(sum)))
	}
	entry.Attributes = append([]byte(nil), decoder.Remaining()...)
	return decoder.Err()
}

// appendEntries appends the records of data, the encoded run, that overlap bounds
// and are visible in a log of visibleLength bytes.
func (r *Run) appendEntries(entries []record.Entry, data []byte, bounds rangeset.Range, visibleLength uint64) ([]record.Entry, error) {
	decoder := codec.NewDecoder(data)
	first := readRunHeader(decoder)
	offset := first.Offset
	for len(decoder.Remaining()) > 0 && offset < bounds.End {
		length, body := decoder.ReadVarint(), decoder.ReadBytes(decoder.ReadVarint())
		if offset+length > bounds.Start {
			entry := record.Entry{Record: record.Record{Kind: first.Kind, Name: first.Name, Offset: offset, Length: length}, Location: record.Location{Log: r.Log}}
			if err := decodeRecordBody(body, &entry, r.ExtentStart); err != nil {
				return nil, err
			}
			if entry.Location.Batch.End > visibleLength {
				break
			}
			if r.PackEnd != 0 {
				entry.Location.PackPosition = r.LocatePayload(offset)
			}
			entries = append(entries, entry)
		}
		offset += length
	}
	return entries, decoder.Err()
}
