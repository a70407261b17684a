// Package manifest encodes the description of a named object. It does no I/O.
//
// The content of a small object is inline. A larger one is a tree of blob pointers: those
// of height 1 point to content blobs, and higher ones to index blobs, each of which
// is an encoded Node of the height below. All blobs have the prefix NAME/.object-blobs.
// Integers are little-endian or LEB128 varints, and a string follows its length (varint).
//
//	Manifest  Summary, Metadata, then a zero byte and the content, or the root Node
//	Summary   version (1 byte, value 3), size (varint), checksum (8), Unix nanoseconds (8),
//	          SHA-256 (32), flags (1 byte), with bit 0 the source's Unix nanoseconds (8),
//	          tag (string)
//	Metadata  pair count (varint), key and value (strings) of each pair in key order
//	Node      height (1 byte), pointer count (varint), pointers
//	Pointer   chain (varint), epoch (varint), epoch checksum (8), file counter (varint),
//	          offset (varint), length (varint), checksum (8), span (varint)
//
// A Summary without a tag ends before it and has version 2, so that older programs read it.
// In version 1 the Summary ends before the SHA-256, there is no Metadata, and the blobs
// have the object's name as their prefix.
package manifest

import (
	"errors"
	"fmt"
	"math"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	formatVersion = 3
	// MaxTagBytes keeps a Summary within the attributes of a record.
	MaxTagBytes = 56
	// minPointerBytes is the size of a pointer whose varints have one byte each.
	minPointerBytes = 22
)

// ErrNewerVersion reports a manifest that only a later release can decode.
var ErrNewerVersion = errors.New("format version is too new")

// Summary describes an object's content. It is also stored as the attributes of
// the object's record, so that a listing reads no manifest.
type Summary struct {
	Size      uint64
	Checksum  checksum.Sum
	UnixNanos int64
	// SHA256 is what the writer computed; no server checks it. It is zero exactly
	// in version 1, which also lacks the fields below.
	SHA256 checksum.SHA256
	// SourceUnixNanos is the modification time of the source file, if HasSourceTime.
	// It takes no part in the equality of content.
	HasSourceTime   bool
	SourceUnixNanos int64
	// Tag is the writer's own label, of at most MaxTagBytes. It takes no part in the equality
	// of content, and is empty exactly in versions 1 and 2.
	Tag string
}

func (s Summary) isVersion1() bool { return s.SHA256.IsZero() }

// selectVersion returns the oldest version that can hold s.
func (s Summary) selectVersion() byte {
	switch {
	case s.isVersion1():
		return 1
	case s.Tag == "":
		return 2
	}
	return formatVersion
}

// Append appends the binary form of s to data.
func (s Summary) Append(data []byte) []byte {
	data = codec.AppendVarint(append(data, s.selectVersion()), s.Size)
	data = codec.AppendUint64(codec.AppendUint64(data, uint64(s.Checksum)), uint64(s.UnixNanos))
	if s.isVersion1() {
		return data
	}
	data = codec.AppendFlags(append(data, s.SHA256[:]...), s.HasSourceTime)
	if s.HasSourceTime {
		data = codec.AppendUint64(data, uint64(s.SourceUnixNanos))
	}
	if s.Tag != "" {
		data = codec.AppendString(data, s.Tag)
	}
	return data
}

// DecodeSummary decodes the result of Summary.Append.
func DecodeSummary(encoded []byte) (Summary, error) {
	decoder := codec.NewDecoder(encoded)
	return readSummary(decoder), decoder.Finish()
}

func readSummary(decoder *codec.Decoder) Summary {
	version := decoder.ReadUint8()
	if version > formatVersion {
		decoder.Fail(fmt.Errorf("%w: it is %d, expected at most %d", ErrNewerVersion, version, formatVersion))
	} else if version == 0 {
		decoder.Fail(errors.New("format version is 0"))
	}
	s := Summary{Size: decoder.ReadVarint(), Checksum: checksum.Sum(decoder.ReadUint64()), UnixNanos: int64(decoder.ReadUint64())}
	if version > 1 {
		copy(s.SHA256[:], decoder.ReadBytes(uint64(len(s.SHA256))))
		if s.SHA256.IsZero() {
			decoder.Fail(errors.New("SHA-256 is zero"))
		}
		decoder.ReadFlags(&s.HasSourceTime)
	}
	if s.HasSourceTime {
		s.SourceUnixNanos = int64(decoder.ReadUint64())
	}
	if version > 2 {
		s.Tag = decoder.ReadString()
		if s.Tag == "" || len(s.Tag) > MaxTagBytes {
			decoder.Fail(fmt.Errorf("tag has %d bytes, expected 1 to %d", len(s.Tag), MaxTagBytes))
		}
	}
	if s.Size > record.MaxOffset {
		decoder.Fail(fmt.Errorf("size %d exceeds %d", s.Size, uint64(record.MaxOffset)))
	}
	return s
}

// BlobPointer points to one blob.
type BlobPointer struct {
	// File has no Prefix, since that follows from the object's name.
	File           record.FileName
	Offset, Length uint64
	Checksum       checksum.Sum
	// Span is the number of content bytes under the pointer. At height 1 it is Length.
	Span uint64
}

// Node is a sequence of pointers in content order.
type Node struct {
	Height   uint8
	Pointers []BlobPointer
}

// Span returns the number of content bytes under n.
func (n Node) Span() (span uint64) {
	for _, pointer := range n.Pointers {
		span += pointer.Span
	}
	return span
}

// Append appends the binary form of n to data.
func (n Node) Append(data []byte) []byte {
	data = codec.AppendVarint(append(data, n.Height), uint64(len(n.Pointers)))
	for _, e := range n.Pointers {
		data = codec.AppendVarint(codec.AppendVarint(data, uint64(e.File.Chain)), e.File.Epoch.Number)
		data = codec.AppendVarint(codec.AppendUint64(data, e.File.Epoch.Checksum), uint64(e.File.Counter))
		data = codec.AppendVarint(codec.AppendVarint(data, e.Offset), e.Length)
		data = codec.AppendVarint(codec.AppendUint64(data, uint64(e.Checksum)), e.Span)
	}
	return data
}

// DecodeNode decodes an index blob.
func DecodeNode(encoded []byte) (Node, error) {
	decoder := codec.NewDecoder(encoded)
	height := decoder.ReadUint8()
	count := decoder.ReadVarint()
	if height == 0 || count == 0 || count > uint64(len(encoded))/minPointerBytes {
		return Node{}, fmt.Errorf("node of %d bytes has height=%d pointer_count=%d", len(encoded), height, count)
	}
	n := Node{height, make([]BlobPointer, count)}
	var span uint64
	for index := range n.Pointers {
		e := &n.Pointers[index]
		chain := decoder.ReadVarint()
		epoch := cluster.EpochID{Number: decoder.ReadVarint(), Checksum: decoder.ReadUint64()}
		counter := decoder.ReadVarint()
		e.File = record.FileName{Chain: uint32(chain), Epoch: epoch, Counter: uint32(counter)}
		e.Offset = decoder.ReadVarint()
		e.Length = decoder.ReadVarint()
		e.Checksum = checksum.Sum(decoder.ReadUint64())
		e.Span = decoder.ReadVarint()
		isFileValid := chain < cluster.MaxChainCount && epoch.Number <= math.MaxUint32 && counter <= math.MaxUint32
		isBlobValid := e.Length <= record.MaxBlobBytes && record.ValidateRange(e.Offset, e.Length) == nil
		isSpanValid := record.ValidateRange(span, e.Span) == nil && (height > 1 || e.Span == e.Length)
		if !isFileValid || !isBlobValid || !isSpanValid {
			decoder.Fail(fmt.Errorf("pointer %d is out of range: chain=%d epoch=%d counter=%d offset=%d length=%d span=%d",
				index, chain, epoch.Number, counter, e.Offset, e.Length, e.Span))
		}
		span += e.Span
	}
	return n, decoder.Finish()
}

// Manifest is the payload of an object's record.
type Manifest struct {
	Summary
	// Metadata must be valid. Version 1 has none.
	Metadata Metadata
	// Inline is the content if Root.Height is zero.
	Inline []byte
	Root   Node
}

// Encode returns the binary form of m.
func (m *Manifest) Encode() []byte {
	encoded := m.Append(make([]byte, 0, 80+len(m.Inline)))
	if !m.isVersion1() {
		encoded = m.Metadata.appendTo(encoded)
	}
	if m.Root.Height == 0 {
		return append(append(encoded, 0), m.Inline...)
	}
	return m.Root.Append(encoded)
}

// Decode decodes the result of Manifest.Encode. Inline shares memory with encoded.
func Decode(encoded []byte) (*Manifest, error) {
	decoder := codec.NewDecoder(encoded)
	m := &Manifest{Summary: readSummary(decoder)}
	if !m.isVersion1() {
		m.Metadata = readMetadata(decoder)
	}
	body := decoder.Remaining()
	err := decoder.Err()
	var span uint64
	switch {
	case err != nil:
	case len(body) == 0:
		err = errors.New("the content is missing")
	case body[0] == 0:
		m.Inline = body[1:]
		span = uint64(len(body) - 1)
	default:
		m.Root, err = DecodeNode(body)
		span = m.Root.Span()
	}
	if err != nil {
		return nil, err
	}
	if span != m.Size {
		return nil, fmt.Errorf("content has %d bytes, expected %d", span, m.Size)
	}
	return m, nil
}
