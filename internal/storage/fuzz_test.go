package storage

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func FuzzDecodeMetadata(f *testing.F) {
	f.Add(encodeMetadata(7, []byte("projection")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if number, payload, err := decodeMetadata(data); err == nil && !bytes.Equal(encodeMetadata(number, payload), data) {
			t.Errorf("%x decodes to number=%d payload=%x, which has another encoding", data, number, payload)
		}
	})
}

func FuzzDecodeExtentRow(f *testing.F) {
	s := &Store{disks: []*disk{{knownDisk: knownDisk{ID: "disk"}}}}
	key, value := encodeExtentRow(&extent{Range: rangeset.Range{End: 8192}, segment: segment{disk: s.disks[0], id: 9}, damaged: rangeset.Set{{End: 4096}}}, 4096)
	f.Add(key, value)
	f.Fuzz(func(t *testing.T, key, value []byte) {
		expected, watermark, err := s.decodeExtentRow(key, value)
		if err != nil {
			return
		}
		if actual, _, err := s.decodeExtentRow(encodeExtentRow(expected, watermark)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("extent = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

// FuzzScanSegment checks that a scan of any file yields only the original batches, and
// every one whose bytes are unchanged.
func FuzzScanSegment(f *testing.F) {
	var original []byte
	var ranges []rangeset.Range
	for _, length := range []int{1, 9000, 70_000, 5} {
		item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: "file", Length: uint64(length)}, Payload: bytes.Repeat([]byte{1}, length)}
		item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
		b, _ := batch.Build(batch.Header{Offset: uint64(len(original))}, []batch.Item{item})
		original, ranges = append(original, b.Bytes...), append(ranges, b.Range())
	}
	f.Add(uint32(4096+60), []byte{0, 0xf0})
	f.Add(uint32(8192), original[:100])
	f.Fuzz(func(t *testing.T, offset uint32, replacement []byte) {
		s := &Store{fileSystem: memoryfilesystem.New()}
		view := extentView{Range: rangeset.Range{End: uint64(len(original))}, segment: segment{disk: &disk{}}, isReadable: true}
		damaged := slices.Clone(original)
		copy(damaged[int(offset)%len(damaged):], replacement)
		if err := errors.Join(s.fileSystem.MakeDirectory(view.segment.directory()), filesystem.WriteFileAtomically(s.fileSystem, view.segment.path(), damaged)); err != nil {
			t.Fatalf("writing the segment failed: %v", err)
		}
		var actual []rangeset.Range
		for found := range s.newScanner(view).scanRange(view.Range) {
			if found.isIntact {
				actual = append(actual, found.Range)
			}
		}
		expected := slices.DeleteFunc(slices.Clone(ranges), func(r rangeset.Range) bool { return !bytes.Equal(damaged[r.Start:r.End], original[r.Start:r.End]) })
		if !slices.Equal(actual, expected) {
			t.Errorf("intact batches = %v, expected %v", actual, expected)
		}
	})
}
