package manifest

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// Layout sets the shape of new objects. Readers accept any.
type Layout struct {
	// InlineBytes is the largest inline content. It is below BlobBytes.
	InlineBytes int
	// BlobBytes is the size of the largest content blob.
	BlobBytes int
	// RootPointers and IndexPointers bound the pointers of the root and of an index blob.
	RootPointers, IndexPointers int
}

// DefaultLayout keeps a manifest that is not inline within the 4 KiB that a full
// chain still accepts. Heights 1, 2 and 3 hold 512 MiB, 512 GiB and 512 TiB.
var DefaultLayout = Layout{InlineBytes: 64 << 10, BlobBytes: record.MaxBlobBytes, RootPointers: 64, IndexPointers: 1024}

// Builder assembles the tree of an object from its content blobs. It holds one
// partial node per height, whatever the object's size.
type Builder struct {
	Layout Layout
	// StoreIndex stores an index blob and returns its pointer, without a Span.
	StoreIndex func(encoded []byte) (BlobPointer, error)
	// levels[i] holds the pointers of height i+1 that are in no index blob yet.
	levels [][]BlobPointer
}

// Add appends the next content blob.
func (b *Builder) Add(pointer BlobPointer) error {
	pointer.Span = pointer.Length
	return b.addToLevel(0, pointer)
}

func (b *Builder) addToLevel(level int, pointer BlobPointer) error {
	if level == len(b.levels) {
		b.levels = append(b.levels, nil)
	}
	if len(b.levels[level]) == b.Layout.IndexPointers {
		if err := b.flushLevel(level); err != nil {
			return err
		}
	}
	b.levels[level] = append(b.levels[level], pointer)
	return nil
}

func (b *Builder) flushLevel(level int) error {
	node := Node{uint8(level + 1), b.levels[level]}
	pointer, err := b.StoreIndex(node.Append(nil))
	if err != nil {
		return err
	}
	pointer.Span = node.Span()
	b.levels[level] = nil
	return b.addToLevel(level+1, pointer)
}

// Finish stores the remaining index blobs and returns the root. At least one blob
// must have been added.
func (b *Builder) Finish() (Node, error) {
	for level := 0; ; level++ {
		if level == len(b.levels)-1 && len(b.levels[level]) <= b.Layout.RootPointers {
			return Node{uint8(level + 1), b.levels[level]}, nil
		}
		if err := b.flushLevel(level); err != nil {
			return Node{}, err
		}
	}
}

// Walk calls visit, in content order, for each content blob that overlaps r, with
// the overlap relative to the start of the blob. It calls loadIndex only for the
// index blobs on the way. These must not overlap, so the work is bounded by the stored bytes.
func (n Node) Walk(r rangeset.Range, loadIndex func(BlobPointer) ([]byte, error), visit func(blob BlobPointer, part rangeset.Range) error) error {
	loaded := map[record.FileName]rangeset.Set{}
	return n.walkSubtree(r, func(pointer BlobPointer) ([]byte, error) {
		blob := rangeset.Range{Start: pointer.Offset, End: pointer.Offset + pointer.Length}
		if loaded[pointer.File].Gaps(blob).Length() < blob.Length() {
			return nil, &MalformedIndexError{Blob: pointer, Cause: errors.New("it overlaps an earlier index blob of the object")}
		}
		loaded[pointer.File] = loaded[pointer.File].Add(blob)
		return loadIndex(pointer)
	}, visit)
}

func (n Node) walkSubtree(r rangeset.Range, loadIndex func(BlobPointer) ([]byte, error), visit func(blob BlobPointer, part rangeset.Range) error) error {
	var start uint64
	for _, pointer := range n.Pointers {
		overlap := r.Intersect(rangeset.Range{Start: start, End: start + pointer.Span})
		part := rangeset.Range{Start: overlap.Start - start, End: overlap.End - start}
		start += pointer.Span
		var err error
		switch {
		case overlap.IsEmpty():
		case n.Height == 1:
			err = visit(pointer, part)
		default:
			var child Node
			if child, err = n.loadChild(pointer, loadIndex); err == nil {
				err = child.walkSubtree(part, loadIndex, visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n Node) loadChild(pointer BlobPointer, loadIndex func(BlobPointer) ([]byte, error)) (Node, error) {
	encoded, err := loadIndex(pointer)
	if err != nil {
		return Node{}, err
	}
	child, err := DecodeNode(encoded)
	if err == nil && (child.Height != n.Height-1 || child.Span() != pointer.Span) {
		err = fmt.Errorf("height=%d span=%d, expected height=%d span=%d", child.Height, child.Span(), n.Height-1, pointer.Span)
	}
	if err != nil {
		return Node{}, &MalformedIndexError{Blob: pointer, Cause: err}
	}
	return child, nil
}

// MalformedIndexError reports an index blob that cannot be decoded or contradicts its parent.
type MalformedIndexError struct {
	Blob  BlobPointer
	Cause error
}

func (e *MalformedIndexError) Error() string {
	return fmt.Sprintf("index blob at offset %d of file %v is malformed: %v", e.Blob.Offset, e.Blob.File, e.Cause)
}
