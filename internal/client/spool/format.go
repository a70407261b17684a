package spool

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	segmentMagic  = "CSSP"
	formatVersion = 1
	// maxSegmentHeaderBytes exceeds a header with the longest prefix.
	maxSegmentHeaderBytes = 4096

	partMagic = "CSPT"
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
func (p Position) addPart(part *record.Part) Position {
	p.Next.Sequence++
	p.NextFrame += part.CountFrames()
	return p
}

// segmentHeader starts a segment.
type segmentHeader struct {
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

// readChecksum reads the checksum of the bytes of data that decoder has consumed, and returns the length of both.
func readChecksum(decoder *codec.Decoder, data []byte, seed checksum.Sum) (lengthBytes int) {
	expected := seed.Extend(data[:len(data)-len(decoder.Remaining())])
	if checksum.Sum(decoder.ReadUint64()) != expected {
		decoder.Fail(errors.New("checksum mismatch"))
	}
	return len(data) - len(decoder.Remaining())
}

func (h *segmentHeader) encode() []byte {
	data := codec.AppendUint32([]byte(segmentMagic), formatVersion)
	data = codec.AppendString(codec.AppendString(data, h.clusterID), h.prefix)
	data = appendRequestID(appendRequestID(data, h.start.Next), h.start.Predecessor)
	data = codec.AppendVarint(data, h.start.NextFrame)
	return codec.AppendUint64(data, uint64(checksum.Compute(data)))
}

// decodeSegmentHeader decodes the header at the start of data.
func decodeSegmentHeader(data []byte) (h segmentHeader, lengthBytes int, err error) {
	decoder := codec.NewDecoder(data)
	if string(decoder.ReadBytes(uint64(len(segmentMagic)))) != segmentMagic {
		return h, 0, fmt.Errorf("%w: the header has no magic", ErrCorrupt)
	}
	if version := decoder.ReadUint32(); version != formatVersion {
		return h, 0, fmt.Errorf("%w, or from a later release: the format version is %d, expected %d", ErrCorrupt, version, formatVersion)
	}
	h.clusterID = decoder.ReadString()
	h.prefix = decoder.ReadString()
	h.start.Next = readRequestID(decoder)
	h.start.Predecessor = readRequestID(decoder)
	h.start.NextFrame = decoder.ReadVarint()
	lengthBytes = readChecksum(decoder, data, 0)
	if err := decoder.Err(); err != nil {
		return h, 0, fmt.Errorf("%w: header: %w", ErrCorrupt, err)
	}
	return h, lengthBytes, nil
}

// partHeader precedes the payload of a part.
type partHeader struct {
	// syncedBytes of the segment were durable when the part was written.
	syncedBytes int64
	length      uint64
	checksum    checksum.Sum
	attributes  []byte
}

// computeSeed ties a part's header to its location, so that no payload or stale sector passes for one.
func computeSeed(writer record.Digest, segmentNumber uint64, offset int64) checksum.Sum {
	return checksum.Compute(codec.AppendUint64(codec.AppendUint64(writer[:], segmentNumber), uint64(offset)))
}

func (h *partHeader) encode(seed checksum.Sum) []byte {
	data := codec.AppendVarint(codec.AppendVarint([]byte(partMagic), uint64(h.syncedBytes)), h.length)
	data = codec.AppendString(codec.AppendUint64(data, uint64(h.checksum)), string(h.attributes))
	return codec.AppendUint64(data, uint64(seed.Extend(data)))
}

// decodePartHeader decodes the header at the start of data. h.attributes is part of data.
func decodePartHeader(data []byte, seed checksum.Sum) (h partHeader, lengthBytes int, isValid bool) {
	if !bytes.HasPrefix(data, []byte(partMagic)) {
		return h, 0, false
	}
	decoder := codec.NewDecoder(data[len(partMagic):])
	h.syncedBytes = int64(decoder.ReadVarint())
	h.length = decoder.ReadVarint()
	h.checksum = checksum.Sum(decoder.ReadUint64())
	h.attributes = decoder.ReadBytes(decoder.ReadVarint())
	lengthBytes = readChecksum(decoder, data, seed)
	return h, lengthBytes, decoder.Err() == nil && h.length > 0 && h.length <= record.MaxBlobBytes
}
