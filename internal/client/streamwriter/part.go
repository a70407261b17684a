package streamwriter

// This file divides frames into parts. It does no I/O.

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// maxPackedPartBytes bounds a part of several frames. A part of that size costs what its bytes cost.
	maxPackedPartBytes = 1 << 20
	// maxPackedFrames bounds the acknowledgments of a part, which take about 400 bytes each outside of the window.
	maxPackedFrames = record.MaxPartFrames / 8
	// minWindowParts of the largest size fit into a window, so that a piece of a frame has at least record.MinPieceBytes.
	minWindowParts = 8
	// minPackedFrames of the largest size fit into a part of several frames.
	minPackedFrames = 4

	// A part takes partOverheadBytes of the window, and checksumBytes for each frame, until it is acknowledged.
	partOverheadBytes = 256
	checksumBytes     = 8
	// minSpoolBytes is what a part takes of a spool's limit at least, which bounds the headers that a start reads.
	// The parts of a frame that has several are larger.
	minSpoolBytes = 4096
)

// part is one append of a stream.
type part struct {
	spool.Entry
	// payload is released once it is in the spool or has a receipt.
	payload *buffer.Buffer
	// hasChecksum is true once Checksum is set.
	hasChecksum bool
	// isResent is true if an earlier process may have sent the part.
	isResent bool
	// receipt has no Copies until it arrives. frameChecksums then has one checksum for each of Frames.
	receipt        protocol.Receipt
	frameChecksums []checksum.Sum
}

func (p *part) hasReceipt() bool { return p.receipt.Copies > 0 }

func (p *part) measureOverhead() int { return partOverheadBytes + checksumBytes*int(p.CountFrames()) }

func measureSpoolBytes(payloadBytes uint64) int64 { return max(int64(payloadBytes), minSpoolBytes) }

func (p *part) completeChecksum() {
	if !p.hasChecksum {
		p.Checksum, p.hasChecksum = checksum.Compute(p.payload.Bytes), true
	}
}

func (p *part) computeFrameChecksums() {
	if len(p.Frames) == 0 {
		return
	}
	p.frameChecksums = make([]checksum.Sum, p.CountFrames())
	for index, frame := range p.LocateFrames() {
		p.frameChecksums[index] = checksum.Compute(p.payload.Bytes[frame.Start:frame.End])
	}
}

// layout has the sizes that follow from a window.
type layout struct {
	// A frame of up to packedFrameBytes may share a part of up to packedPartBytes.
	partBytes, packedPartBytes, packedFrameBytes int
}

func selectLayout(windowBytes int) layout {
	partBytes := min(windowBytes/minWindowParts, record.MaxBlobBytes)
	packedPartBytes := min(partBytes, maxPackedPartBytes)
	return layout{partBytes, packedPartBytes, packedPartBytes / minPackedFrames}
}

// selectPieceBytes returns the size of the next part of a frame, so that its parts are about equal.
func (l layout) selectPieceBytes(remainingBytes int64) int {
	partCount := (remainingBytes-1)/int64(l.partBytes) + 1
	return int((remainingBytes-1)/partCount + 1)
}

// packer collects small frames in one part. The zero value is closed.
type packer struct {
	// storage has the capacity of the part as its length.
	storage               *buffer.Buffer
	usedBytes, frameCount int
	runs                  []record.FrameRun
}

func (p *packer) isOpen() bool { return p.storage != nil }

// addFrame copies frame, and reports whether it had room.
func (p *packer) addFrame(frame []byte) bool {
	if !p.isOpen() || len(frame) > len(p.storage.Bytes)-p.usedBytes || p.frameCount == min(len(p.storage.Bytes)/checksumBytes+1, maxPackedFrames) {
		return false
	}
	switch last := len(p.runs) - 1; {
	case last >= 0 && int(p.runs[last].Length) == len(frame):
		p.runs[last].Count++
	case len(p.runs) < record.MaxFrameRuns:
		p.runs = append(p.runs, record.FrameRun{Length: uint32(len(frame)), Count: 1})
	default:
		return false
	}
	p.usedBytes += copy(p.storage.Bytes[p.usedBytes:], frame)
	p.frameCount++
	return true
}

// takePart closes p, and returns its frames as a part without a number.
func (p *packer) takePart() *part {
	packed := &part{payload: p.storage}
	if p.frameCount > 1 || p.usedBytes == 0 {
		packed.Frames = p.runs
	} else {
		packed.StartsFrame = true
	}
	if p.usedBytes == 0 {
		p.storage.Bytes[0] = 0
	}
	payload := p.storage.Bytes[:max(p.usedBytes, 1)]
	// The window counts a part's length, so its buffer must not be much larger.
	if 4*len(payload) < 3*len(p.storage.Bytes) {
		packed.payload = buffer.Copy(payload)
		p.storage.Release()
	} else {
		p.storage.Bytes = payload
	}
	*p = packer{}
	return packed
}
