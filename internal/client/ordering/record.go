package ordering

import (
	"bytes"
	"cmp"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// Record is a visible chunk, with only the fields that order it and locate it.
type Record struct {
	File     string
	Offset   uint64
	Length   uint64
	Checksum checksum.Sum
	Request  record.RequestID
	Key      record.Digest
	// Attributes are empty, or the encoded record.Part.
	Attributes string
	// UnixNanos is the time that the head stored.
	UnixNanos int64
	// SortUnixNanos is set by a Merger. It is UnixNanos, or the time of the writer's next blob if that is earlier.
	SortUnixNanos int64
}

// NewRecord returns the record for a chunk of file.
func NewRecord(file string, e *record.Entry) Record {
	return Record{File: file, Offset: e.Offset, Length: e.Length, Checksum: e.Checksum, Request: e.Request, Key: e.Key, Attributes: string(e.Attributes), UnixNanos: e.UnixNanos}
}

// IsPart reports whether r is a part of a stream. A Merger orders all of its copies, the earliest first, and drops none.
func (r *Record) IsPart() bool { return r.Attributes != "" }

func (r *Record) hasKey() bool { return r.Key != record.Digest{} }

// IsPlainBlob reports whether r has no key and is no part, so that its copies are the records with its Identity.
func (r *Record) IsPlainBlob() bool { return !r.hasKey() && !r.IsPart() }

// Identity is equal for the copies of one blob that has no key.
type Identity struct {
	request  record.RequestID
	length   uint64
	checksum checksum.Sum
}

// Identity returns what r shares with its copies.
func (r *Record) Identity() Identity { return Identity{r.Request, r.Length, r.Checksum} }

// Hash returns i as a key of a spill.Map. Positions store its first bytes, so it must not change.
func (i Identity) Hash() spill.Key {
	fields := codec.AppendUint64(codec.AppendUint64(codec.AppendUint64(nil, i.request.Sequence), i.length), uint64(i.checksum))
	return record.ComputeKey(string(i.request.Writer[:]), string(fields))
}

// computeKeyedIdentity returns what a record with a key shares with its copies.
func (r *Record) computeKeyedIdentity() spill.Key {
	content := codec.AppendUint64(codec.AppendUint64(nil, r.Length), uint64(r.Checksum))
	return record.ComputeKey(string(r.Key[:]), string(content))
}

// compareSequences orders records by writer and sequence.
func compareSequences(a, b *Record) int {
	if a.Request.Writer != b.Request.Writer {
		return bytes.Compare(a.Request.Writer[:], b.Request.Writer[:])
	}
	return cmp.Compare(a.Request.Sequence, b.Request.Sequence)
}

// compareRequests is a total order by descending writer and sequence, in which copies are
// adjacent, the earliest first.
func compareRequests(a, b Record) int {
	if order := compareSequences(&b, &a); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Checksum, b.Checksum), cmp.Compare(a.Length, b.Length), cmp.Compare(a.UnixNanos, b.UnixNanos), CompareLocations(a, b))
}

func compareTimes(a, b Record) int {
	if a.SortUnixNanos != b.SortUnixNanos {
		return cmp.Compare(a.SortUnixNanos, b.SortUnixNanos)
	}
	return cmp.Or(compareSequences(&a, &b), compareRequests(a, b))
}

// CompareLocations orders records by file and offset.
func CompareLocations(a, b Record) int {
	return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset))
}

// NewRecordFormat returns an encoding for temporary files. It keeps the file names in memory.
func NewRecordFormat() spill.Format[Record] {
	const digestBytes = len(record.Digest{})
	var files []string
	fileIndexes := map[string]uint32{}
	return spill.Format[Record]{
		SizeBytes: 2*4 + 5*8 + 2*digestBytes + record.MaxAttributeBytes,
		Append: func(data []byte, r *Record) []byte {
			fileIndex, isKnown := fileIndexes[r.File]
			if !isKnown {
				fileIndex = uint32(len(files))
				files = append(files, r.File)
				fileIndexes[r.File] = fileIndex
			}
			data = codec.AppendUint32(codec.AppendUint32(data, fileIndex), uint32(r.Length))
			for _, field := range [...]uint64{r.Offset, uint64(r.Checksum), r.Request.Sequence, uint64(r.UnixNanos), uint64(r.SortUnixNanos)} {
				data = codec.AppendUint64(data, field)
			}
			return append(append(append(data, r.Request.Writer[:]...), r.Key[:]...), r.Attributes...)
		},
		Decode: func(data []byte) (r Record) {
			d := codec.NewDecoder(data)
			r.File = files[d.ReadUint32()]
			r.Length = uint64(d.ReadUint32())
			r.Offset = d.ReadUint64()
			r.Checksum = checksum.Sum(d.ReadUint64())
			r.Request.Sequence = d.ReadUint64()
			r.UnixNanos = int64(d.ReadUint64())
			r.SortUnixNanos = int64(d.ReadUint64())
			r.Request.Writer = record.Digest(d.Remaining())
			r.Key = record.Digest(d.Remaining()[digestBytes:])
			r.Attributes = string(d.Remaining()[2*digestBytes:])
			return r
		},
	}
}
