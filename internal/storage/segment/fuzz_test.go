package segment

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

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
		fileSystem := memoryfilesystem.New()
		view := Slice{Range: rangeset.Range{End: uint64(len(original))}, Segment: Segment{Disk: &disk.Disk{FileSystem: fileSystem}}, IsReadable: true}
		damaged := slices.Clone(original)
		copy(damaged[int(offset)%len(damaged):], replacement)
		if err := errors.Join(fileSystem.MakeDirectory(view.Segment.Directory()), filesystem.WriteFileAtomically(fileSystem, view.Segment.Path(), damaged)); err != nil {
			t.Fatalf("writing the segment failed: %v", err)
		}
		var actual []rangeset.Range
		for found := range NewScanner(view).ScanRange(view.Range) {
			if found.IsIntact {
				actual = append(actual, found.Range)
			}
		}
		expected := slices.DeleteFunc(slices.Clone(ranges), func(r rangeset.Range) bool { return !bytes.Equal(damaged[r.Start:r.End], original[r.Start:r.End]) })
		if !slices.Equal(actual, expected) {
			t.Errorf("intact batches = %v, expected %v", actual, expected)
		}
	})
}
