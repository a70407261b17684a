package record

// This file defines the attributes of an append that is a part of a stream. Logs, indexes, packs
// and listings of every release carry a record's attributes unchanged.
//
//	flags (1)    bit 0 the writer's sequence is dense, always set; bit 1 the frame continues in the next
//	             part; bit 2 has predecessor. Another bit belongs to a later version, and is an error
//	varint       the part's sequence minus the writer's count of parts with contiguous receipts. If the part
//	             starts a frame, it may be padded with a last byte of zero, which v0.6 accepts and ignores
//	predecessor  writer (16), sequence (varint); optional
//	frame runs   each: 2 * frame length + 1 and a count, or 2 * frame length for one frame (varints)

import (
	"errors"
	"fmt"
	"iter"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

const (
	// MaxPartFrames bounds the frames of one part.
	MaxPartFrames = 1 << 16
	// MaxFrameRuns bounds Part.Frames, so that every encoding has at most MaxAttributeBytes.
	MaxFrameRuns = 13
	// MaxAttributeBytes bounds Record.Attributes.
	MaxAttributeBytes = 128
	// MinPieceBytes is the length of the shortest part that a writer of any release cuts from a frame.
	MinPieceBytes = 4096
)

// varintContinuation is set in each byte of a varint but the last.
const varintContinuation = 0x80

// FrameRun describes consecutive frames of equal length.
type FrameRun struct {
	Length, Count uint32
}

// Part describes an append of a stream writer, whose sequences have no gaps.
type Part struct {
	// ReceiptCount says that the writer had the receipts of its parts 1 to ReceiptCount when it sent this one.
	ReceiptCount uint64
	// Continues is true if the frame continues in the next part.
	Continues bool
	// StartsFrame is true if the writer states that no earlier part has a piece of this part's frame.
	// It is unset with Frames, and in every part of v0.6.
	StartsFrame bool
	// Predecessor, only in part 1, is the last part of the writer whose spool this writer continues.
	// All parts up to it had receipts.
	Predecessor RequestID
	// Frames divides the payload into whole frames. If they are all empty, the payload is one byte of padding.
	// Without Frames, the payload is one frame or a piece of one.
	Frames []FrameRun
}

// IsStreamPart reports whether the Attributes of r are an encoded Part.
func (r *Record) IsStreamPart() bool { return r.Kind == KindAppend && len(r.Attributes) > 0 }

// Append appends the attributes of the part with sequence, which exceeds p.ReceiptCount, to data.
func (p *Part) Append(data []byte, sequence uint64) []byte {
	hasPredecessor := p.Predecessor != RequestID{}
	data = codec.AppendVarint(codec.AppendFlags(data, true, p.Continues, hasPredecessor), sequence-p.ReceiptCount)
	if p.StartsFrame {
		data[len(data)-1] |= varintContinuation
		data = append(data, 0)
	}
	if hasPredecessor {
		data = codec.AppendVarint(append(data, p.Predecessor.Writer[:]...), p.Predecessor.Sequence)
	}
	for _, run := range p.Frames {
		if run.Count == 1 {
			data = codec.AppendVarint(data, 2*uint64(run.Length))
		} else {
			data = codec.AppendVarint(codec.AppendVarint(data, 2*uint64(run.Length)+1), uint64(run.Count))
		}
	}
	return data
}

// DecodePart decodes the attributes of r, and checks them against its other fields.
func DecodePart(r *Record) (Part, error) {
	var p Part
	var isDense, hasPredecessor bool
	decoder := codec.NewDecoder(r.Attributes)
	decoder.ReadFlags(&isDense, &p.Continues, &hasPredecessor)
	distance := decoder.ReadVarint()
	// A distance is not zero, so only padding ends it with a zero.
	p.StartsFrame = decoder.Err() == nil && r.Attributes[len(r.Attributes)-len(decoder.Remaining())-1] == 0
	p.ReceiptCount = r.Request.Sequence - distance
	if hasPredecessor {
		copy(p.Predecessor.Writer[:], decoder.ReadBytes(uint64(len(p.Predecessor.Writer))))
		p.Predecessor.Sequence = decoder.ReadVarint()
	}
	p.Frames = readFrameRuns(decoder, r.Length)
	switch {
	case !isDense || r.Key != Digest{}:
		decoder.Fail(errors.New("the sequence is not dense, or the record has a key"))
	case distance == 0 || distance > r.Request.Sequence:
		decoder.Fail(fmt.Errorf("the receipt count is %d below the sequence", distance))
	case hasPredecessor && (r.Request.Sequence != 1 || p.Predecessor.Sequence == 0 || p.Predecessor.Writer == r.Request.Writer):
		decoder.Fail(fmt.Errorf("it cannot follow part %d of writer %x", p.Predecessor.Sequence, p.Predecessor.Writer))
	case p.Continues && len(p.Frames) > 0:
		decoder.Fail(errors.New("whole frames cannot continue in the next part"))
	}
	if err := decoder.Err(); err != nil {
		return Part{}, fmt.Errorf("attributes of stream part %d of writer %x: %w", r.Request.Sequence, r.Request.Writer, err)
	}
	return p, nil
}

// readFrameRuns reads the rest of the attributes of a part whose payload has payloadBytes.
func readFrameRuns(decoder *codec.Decoder, payloadBytes uint64) (runs []FrameRun) {
	var frameCount, frameBytes uint64
	for decoder.Err() == nil && len(decoder.Remaining()) > 0 {
		field, count := decoder.ReadVarint(), uint64(1)
		if field%2 == 1 {
			count = decoder.ReadVarint()
		}
		if field/2 > MaxBlobBytes || count == 0 || count > MaxPartFrames-frameCount || len(runs) == MaxFrameRuns {
			decoder.Fail(fmt.Errorf("run %d has %d frames of %d bytes", len(runs), count, field/2))
		}
		runs = append(runs, FrameRun{Length: uint32(field / 2), Count: uint32(count)})
		frameCount += count
		frameBytes += count * (field / 2)
	}
	if len(runs) > 0 && max(frameBytes, 1) != payloadBytes {
		decoder.Fail(fmt.Errorf("the frames have %d bytes, and the payload has %d", frameBytes, payloadBytes))
	}
	return runs
}

// IsFrameStart reports whether p, which has payloadBytes, is proven to start a frame without a look at the previous part.
func (p *Part) IsFrameStart(payloadBytes uint64) bool {
	return p.StartsFrame || len(p.Frames) > 0 || payloadBytes < MinPieceBytes
}

// CountFrames returns the number of frames that end in p.
func (p *Part) CountFrames() (count uint64) {
	if len(p.Frames) == 0 && !p.Continues {
		return 1
	}
	for _, run := range p.Frames {
		count += uint64(run.Count)
	}
	return count
}

// LocateFrames yields the index of each of p.Frames, and its range in the payload.
func (p *Part) LocateFrames() iter.Seq2[uint64, rangeset.Range] {
	return func(yield func(uint64, rangeset.Range) bool) {
		var index uint64
		var frame rangeset.Range
		for _, run := range p.Frames {
			for range run.Count {
				frame = rangeset.Range{Start: frame.End, End: frame.End + uint64(run.Length)}
				if !yield(index, frame) {
					return
				}
				index++
			}
		}
	}
}
