package manifest

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const indexStride = record.MaxBlobBytes

// memoryTree is a tree whose content blobs have Offset equal to their content offset,
// and whose index blobs have Offset equal to indexStride times their index in indexBlobs.
type memoryTree struct {
	root       Node
	indexBlobs [][]byte
	loadCount  int
}

func buildTree(t testing.TB, layout Layout, blobCount int) *memoryTree {
	tree := &memoryTree{}
	builder := Builder{Layout: layout, StoreIndex: func(encoded []byte) (BlobPointer, error) {
		tree.indexBlobs = append(tree.indexBlobs, encoded)
		return BlobPointer{Offset: uint64(len(tree.indexBlobs)-1) * indexStride, Length: uint64(len(encoded))}, nil
	}}
	var err error
	for index := range blobCount {
		err = errors.Join(err, builder.Add(BlobPointer{Offset: uint64(index * layout.BlobBytes), Length: uint64(layout.BlobBytes)}))
	}
	if err == nil {
		tree.root, err = builder.Finish()
	}
	if err != nil {
		t.Fatal(err)
	}
	return tree
}

func (tree *memoryTree) loadIndex(pointer BlobPointer) ([]byte, error) {
	tree.loadCount++
	return tree.indexBlobs[pointer.Offset/indexStride], nil
}

func (tree *memoryTree) checkWalk(t *testing.T, r rangeset.Range) {
	t.Helper()
	next := r.Start
	err := tree.root.Walk(r, tree.loadIndex, func(blob BlobPointer, part rangeset.Range) error {
		if blob.Offset+part.Start != next || part.IsEmpty() || part.End > blob.Length {
			t.Fatalf("range %v: visited %v of %+v, expected offset %d", r, part, blob, next)
		}
		next += part.Length()
		return nil
	})
	if err != nil || next != r.End {
		t.Fatalf("range %v: walk ended at %d with %v", r, next, err)
	}
}

func TestWalkVisitsEveryRangeOfEveryShape(t *testing.T) {
	layout := Layout{BlobBytes: 2, RootPointers: 2, IndexPointers: 3}
	for blobCount := 1; blobCount <= 30; blobCount++ {
		tree, size := buildTree(t, layout, blobCount), uint64(2*blobCount)
		if len(tree.root.Pointers) > layout.RootPointers || tree.root.Span() != size {
			t.Fatalf("%d blobs: root = %+v", blobCount, tree.root)
		}
		for start := range size {
			for end := start; end <= size; end++ {
				tree.checkWalk(t, rangeset.Range{Start: start, End: end})
			}
		}
	}
}

func TestSmallReadOfTerabytesLoadsTwoIndexBlobs(t *testing.T) {
	tree := buildTree(t, DefaultLayout, 4<<40/DefaultLayout.BlobBytes)
	tree.checkWalk(t, rangeset.Range{Start: 3 << 40, End: 3<<40 + 100})
	if tree.loadCount != 2 {
		t.Errorf("loaded %d index blobs, expected 2", tree.loadCount)
	}
}

func TestLargestRootFitsFullChain(t *testing.T) {
	summary := Summary{Size: record.MaxOffset, SHA256: [32]byte{1}, HasSourceTime: true}
	file := record.FileName{Chain: cluster.MaxChainCount - 1, Epoch: cluster.EpochID{Number: math.MaxUint32}, Counter: math.MaxUint32}
	pointers := []BlobPointer{{file, record.MaxOffset, record.MaxBlobBytes, 0, record.MaxOffset}}
	for pointerCount, metadata := range map[int]Metadata{DefaultLayout.RootPointers: nil, 32: {"k": strings.Repeat("v", MaxMetadataBytes-5)}} {
		m := Manifest{Summary: summary, Metadata: metadata, Root: Node{9, slices.Repeat(pointers, pointerCount)}}
		if actual := len(m.Encode()); actual > 4<<10 {
			t.Errorf("manifest with %d pointers has %d bytes, expected at most 4096", pointerCount, actual)
		}
	}
}

func TestWalkRejectsIndexBlobOfAnotherSpan(t *testing.T) {
	tree := buildTree(t, Layout{BlobBytes: 2, RootPointers: 2, IndexPointers: 3}, 4)
	tree.indexBlobs[0] = tree.indexBlobs[1]
	if err := tree.root.Walk(rangeset.Range{End: 1}, tree.loadIndex, nil); !errors.As(err, new(*MalformedIndexError)) {
		t.Errorf("error = %v, expected a MalformedIndexError", err)
	}
}

func TestWalkRejectsOverlappingIndexBlobs(t *testing.T) {
	for _, shiftBytes := range []uint64{0, 1} {
		tree := buildTree(t, Layout{BlobBytes: 2, RootPointers: 2, IndexPointers: 3}, 6)
		tree.root.Pointers[1].Offset = tree.root.Pointers[0].Offset + shiftBytes
		err := tree.root.Walk(rangeset.Range{End: 12}, tree.loadIndex, func(BlobPointer, rangeset.Range) error { return nil })
		if !errors.As(err, new(*MalformedIndexError)) {
			t.Errorf("shift=%d: error = %v, expected a MalformedIndexError", shiftBytes, err)
		}
	}
}

func listExamples(t testing.TB) []*Manifest {
	return []*Manifest{
		{Inline: []byte{}},
		{Summary: Summary{Size: 1, SHA256: [32]byte{1}, HasSourceTime: true}, Metadata: Metadata{"key": "value"}, Inline: []byte("A")},
		{Summary: Summary{Size: 4, Checksum: 5, UnixNanos: -6}, Inline: []byte("ACGT")},
		{Summary: Summary{Size: 8 * record.MaxBlobBytes}, Root: buildTree(t, DefaultLayout, 8).root},
		{Summary: Summary{Size: 65 * record.MaxBlobBytes}, Root: buildTree(t, DefaultLayout, 65).root},
	}
}

func TestDecodeAcceptsOnlyCompleteManifests(t *testing.T) {
	for _, expected := range listExamples(t) {
		encoded := expected.Encode()
		if actual, err := Decode(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
		if actual, err := DecodeSummary(expected.Append(nil)); err != nil || actual != expected.Summary {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected.Summary)
		}
		damaged := [][]byte{append([]byte{formatVersion + 1}, encoded[1:]...), append(expected.Encode(), 0)}
		for length := range encoded {
			damaged = append(damaged, encoded[:length])
		}
		for _, input := range damaged {
			if _, err := Decode(input); err == nil {
				t.Errorf("decoded %x, expected an error", input)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, example := range listExamples(f) {
		f.Add(example.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = DecodeSummary(encoded)
		expected, err := Decode(encoded)
		if err != nil {
			return
		}
		if actual, err := Decode(expected.Encode()); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("round trip gave %+v, %v; expected %+v", actual, err, expected)
		}
	})
}
