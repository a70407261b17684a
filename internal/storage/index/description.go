package index

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// In the catalog, the row of an object can have a description: the attributes of its record, which are all that a listing
// needs. The rows in index files and packs have none, since all releases must write the same packs. See journal/listings.md.

const descriptionVersion = 1

// appendDescription extends descriptor, which ends with a length only if isInPack.
func appendDescription(descriptor []byte, isInPack bool, attributes []byte) []byte {
	if !isInPack {
		descriptor = append(descriptor, 0)
	}
	return append(append(descriptor, descriptionVersion), attributes...)
}

// decodeCatalogValue is decodeDescriptor for a row of the catalog. The description shares memory with value.
func decodeCatalogValue(value []byte) (Run, error) {
	decoder := codec.NewDecoder(value)
	run := readDescriptor(decoder)
	if rest := decoder.Remaining(); len(rest) > 0 && decoder.Err() == nil {
		if rest[0] != descriptionVersion {
			return Run{}, fmt.Errorf("%w: a description has version %d, expected %d", ErrCorrupt, rest[0], descriptionVersion)
		}
		run.description = rest[1:]
	}
	return run, decoder.Err()
}

// findObjectTime returns the time in an object's attributes, or every time if they are malformed.
func findObjectTime(attributes []byte) protocol.TimeSpan {
	summary, err := manifest.DecodeSummary(attributes)
	if err != nil {
		return protocol.EveryTime
	}
	return protocol.TimeSpan{First: summary.UnixNanos, Last: summary.UnixNanos}
}

// readAttributes returns those of the record in encoded, the run of an object, or nil if that is malformed.
func readAttributes(encoded []byte) []byte {
	decoder := codec.NewDecoder(encoded)
	entry := record.Entry{Record: record.Record{Kind: record.Kind(decoder.ReadUint8())}}
	decoder.ReadBytes(decoder.ReadVarint()) // The name.
	decoder.ReadVarint()                    // The offset.
	entry.Length = decoder.ReadVarint()
	if decodeRecordBody(decoder.ReadBytes(decoder.ReadVarint()), &entry, 0) != nil || decoder.Finish() != nil {
		return nil
	}
	return encoded[len(encoded)-len(entry.Attributes):]
}

// iterateObjects yields the name and the run of each row of an object. The run is zero if the row is malformed.
func (s *Summary) iterateObjects() iter.Seq2[[]byte, Run] {
	return func(yield func([]byte, Run) bool) {
		for key, value := range s.Rows() {
			if !isObjectKey(key) {
				continue
			}
			name, _, _ := bytes.Cut(key[1:], []byte{0})
			run, err := decodeDescriptor(value)
			if err != nil {
				run = Run{}
			}
			if !yield(name, run) {
				return
			}
		}
	}
}

func isObjectKey(key []byte) bool { return len(key) > 0 && table(key[0]) == tableObjects }

// findInFile returns nil unless s was decoded from an index file that has run.
func (s *Summary) findInFile(run *Run) []byte {
	if run.Length == 0 || run.Offset+run.Length > uint64(len(s.file)) {
		return nil
	}
	return readAttributes(s.file[run.Offset:][:run.Length])
}

// describe takes the description of each object from find, which returns nil for an unknown one.
func (s *Summary) describe(find func(name []byte, run *Run) []byte) {
	s.descriptions = [][]byte{}
	s.ObjectTimes = protocol.NoTime
	s.IsDescribed = !s.IsPartial
	for name, run := range s.iterateObjects() {
		attributes := find(name, &run)
		s.descriptions = append(s.descriptions, attributes)
		s.ObjectTimes = s.ObjectTimes.Extend(findObjectTime(attributes))
		s.IsDescribed = s.IsDescribed && attributes != nil
	}
}

// Describe finds the descriptions of the objects in the index file of s, or for a pack in
// those of replaced, the extents that have had its records. A second call does nothing.
func (s *Summary) Describe(replaced ...*Summary) {
	if s.descriptions != nil {
		return
	}
	if s.file != nil {
		s.describe(func(_ []byte, run *Run) []byte { return s.findInFile(run) })
		return
	}
	// A batch has at most one object of a name.
	type objectID struct {
		name     string
		batchEnd uint64
	}
	known := map[objectID][]byte{}
	for _, source := range replaced {
		source.Describe()
		descriptions := source.descriptions
		for name, run := range source.iterateObjects() {
			known[objectID{string(name), run.LastBatchEnd}], descriptions = descriptions[0], descriptions[1:]
		}
	}
	s.describe(func(name []byte, run *Run) []byte { return known[objectID{string(name), run.LastBatchEnd}] })
}

// ReleaseFile copies the rows and the descriptions out of the index file of s, most of which is runs.
// s is then only fit for Rows, and for the replaced summaries of Describe.
func (s *Summary) ReleaseFile() {
	s.describe(func(_ []byte, run *Run) []byte { return bytes.Clone(s.findInFile(run)) })
	s.rows, s.file = bytes.Clone(s.rows), nil
}

// DescribeFromRuns is Describe for a pack. It calls readRun in the order of the positions. That returns nil after a failure.
func (s *Summary) DescribeFromRuns(readRun func(*Run) []byte) {
	s.describe(func(_ []byte, run *Run) []byte {
		encoded := readRun(run)
		if len(encoded) == 0 || checksum.Compute(encoded) != run.Checksum {
			return nil
		}
		return bytes.Clone(readAttributes(encoded))
	})
}

// SelectObjects returns s without its other rows.
func (s *Summary) SelectObjects() *Summary {
	selected := *s
	selected.rows = nil
	for key, value := range s.Rows() {
		if isObjectKey(key) {
			selected.rows = appendEncodedRow(selected.rows, key, value)
		}
	}
	return &selected
}

// CatalogRows is Rows with the descriptions that Describe has found. A value is valid until the next one.
func (s *Summary) CatalogRows() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var described []byte
		descriptions := s.descriptions
		for key, value := range s.Rows() {
			if len(descriptions) > 0 && isObjectKey(key) {
				if descriptions[0] != nil {
					described = appendDescription(append(described[:0], value...), s.file == nil, descriptions[0])
					value = described
				}
				descriptions = descriptions[1:]
			}
			if !yield(key, value) {
				return
			}
		}
	}
}
