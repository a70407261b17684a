package spool

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	segmentMagic = "CSSP"
	// A segment of legacyVersion is read, but not written.
	legacyVersion = 1
	formatVersion = 2
	// maxSegmentHeaderBytes exceeds a header with the longest prefix.
	maxSegmentHeaderBytes = 4096

	partMagic       = "CSP2"
	legacyPartMagic = "CSPT"
	// maxPartHeaderBytes exceeds a header with the longest attributes.
	maxPartHeaderBytes = 256
)

// ErrCorrupt is wrapped by every error that reports invalid bytes in a spool.
var ErrCorrupt = errors.New("the spool is damaged")

// Position is the state of a writer between two frames.
type Position struct {
	// Next identifies the next part.
	Next record.RequestID
	// NextFrame is the number of the next frame. It continues across writers.
	NextFrame uint64
	// Predecessor is the last part of the previous writer that had any, or zero.
	Predecessor record.RequestID
}

// startWriter returns the position of the writer that continues p.
func (p Position) startWriter(writer record.Digest) Position {
	if p.Next.Sequence > 1 {
		p.Predecessor = record.RequestID{Writer: p.Next.Writer, Sequence: p.Next.Sequence - 1}
	}
	p.Next = record.RequestID{Writer: writer, Sequence: 1}
	return p
}

// addPart returns the position after part.
func (p Position) addPart(part *Entry) Position {
	p.Next = record.RequestID{Writer: part.Request.Writer, Sequence: part.Request.Sequence + 1}
	p.NextFrame = part.Frame + part.CountFrames()
	return p
}

// segmentHeader starts a segment.
type segmentHeader struct {
	version           uint32
	clusterID, prefix string
	start             Position
}

func appendRequestID(data []byte, id record.RequestID) []byte {
	return codec.AppendVarint(append(data, id.Writer[:]...), id.Sequence)
}

func readRequestID(decoder *codec.Decoder) (id record.RequestID) {
	copy(id.Writer[:], decoder.ReadBytes(uint64(len(id.Writer))))
	id.Sequence = decoder.ReadVarint()
	return id
}

func appendPosition(data []byte, p Position) []byte {
	return codec.AppendVarint(appendRequestID(appendRequestID(data, p.Next), p.Predecessor), p.NextFrame)
}

func readPosition(decoder *codec.Decoder) (p Position) {
	p.Next = readRequestID(decoder)
	p.Predecessor = readRequestID(decoder)
	p.NextFrame = decoder.ReadVarint()
	return p
}

func appendChecksum(data []byte, seed checksum.Sum) []byte {
	return codec.AppendUint64(data, uint64(seed.Extend(data)))
}

// readChecksum reads the checksum of the bytes of data that decoder has consumed, and returns the length of both.
func readChecksum(decoder *codec.Decoder, data []byte, seed checksum.Sum) (lengthBytes int) {
	expected := seed.Extend(data[:len(data)-len(decoder.Remaining())])
	if checksum.Sum(decoder.ReadUint64()) != expected {
		decoder.Fail(errors.New("checksum mismatch"))
	}
	return len(data) - len(decoder.Remaining())
}

func (h *segmentHeader) encode() []byte {
	data := codec.AppendUint32([]byte(segmentMagic), h.version)
	data = codec.AppendString(codec.AppendString(data, h.clusterID), h.prefix)
	return appendChecksum(appendPosition(data, h.start), 0)
}

// decodeSegmentHeader decodes the header at the start of data.
func decodeSegmentHeader(data []byte) (h segmentHeader, lengthBytes int, err error) {
	decoder := codec.NewDecoder(data)
	if string(decoder.ReadBytes(uint64(len(segmentMagic)))) != segmentMagic {
		return h, 0, fmt.Errorf("%w: the header has no magic", ErrCorrupt)
	}
	h.version = decoder.ReadUint32()
	if h.version != formatVersion && h.version != legacyVersion {
		return h, 0, fmt.Errorf("%w, or from a later release: the format version is %d, expected %d", ErrCorrupt, h.version, formatVersion)
	}
	h.clusterID = decoder.ReadString()
	h.prefix = decoder.ReadString()
	h.start = readPosition(decoder)
	lengthBytes = readChecksum(decoder, data, 0)
	if err := decoder.Err(); err != nil {
		return h, 0, fmt.Errorf("%w: header: %w", ErrCorrupt, err)
	}
	return h, lengthBytes, nil
}

// computeSeed ties a part's header to its location, so that no payload or stale sector passes for one.
func computeSeed(writer record.Digest, segmentNumber uint64, offset int64) checksum.Sum {
	return checksum.Compute(codec.AppendUint64(codec.AppendUint64(writer[:], segmentNumber), uint64(offset)))
}

// encodeHeader returns the header of e at offset of the segment segmentNumber.
func (e *Entry) encodeHeader(segmentNumber uint64, offset int64) []byte {
	data := codec.AppendVarint(appendRequestID([]byte(partMagic), e.Request), e.Frame)
	data = codec.AppendUint64(codec.AppendVarint(data, e.Length), uint64(e.Checksum))
	data = codec.AppendString(data, string(e.Append(nil, e.Request.Sequence)))
	return appendChecksum(data, computeSeed(e.Request.Writer, segmentNumber, offset))
}

// partHeader precedes the payload of a part.
type partHeader struct {
	Entry
	// syncedBytes of a legacy segment were durable when the part was written.
	syncedBytes int64
}

// decodePartHeader decodes the header at the start of data, which is at offset of s. A legacy header lacks the
// request ID and the frame number, and gets those of position. If that is zero, its layout is not decoded.
func (s *segment) decodePartHeader(data []byte, offset int64, position Position) (h partHeader, isValid bool) {
	magic := s.selectPartMagic()
	if !bytes.HasPrefix(data, magic) {
		return h, false
	}
	decoder := codec.NewDecoder(data[len(magic):])
	if s.isLegacy {
		h.Request, h.Frame = position.Next, position.NextFrame
		h.syncedBytes = int64(decoder.ReadVarint())
	} else {
		h.Request = readRequestID(decoder)
		h.Frame = decoder.ReadVarint()
	}
	h.Length = decoder.ReadVarint()
	h.Checksum = checksum.Sum(decoder.ReadUint64())
	attributes := decoder.ReadBytes(decoder.ReadVarint())
	writer := cmp.Or(s.start.Next.Writer, h.Request.Writer)
	h.payloadOffset = offset + int64(readChecksum(decoder, data, computeSeed(writer, s.number, offset)))
	if decoder.Err() != nil || h.Length == 0 || h.Length > record.MaxBlobBytes {
		return h, false
	}
	if h.Request.Sequence == 0 {
		return h, s.isLegacy
	}
	var err error
	h.Part, err = record.DecodePart(&record.Record{Request: h.Request, Length: h.Length, Attributes: attributes})
	return h, err == nil
}

func (s *segment) selectPartMagic() []byte {
	if s.isLegacy {
		return []byte(legacyPartMagic)
	}
	return []byte(partMagic)
}
