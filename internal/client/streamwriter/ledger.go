package streamwriter

// This file decides what is sent and acknowledged. It does no I/O.

import (
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ledger holds the parts that may be sent, in order, until they are acknowledged.
//
// Invariant: receiptCount <= sentCount <= len(parts). The first receiptCount parts have receipts, and the next has none.
type ledger struct {
	parts                   []*part
	receiptCount, sentCount int
}

// peekUnsent returns the next part to send, or nil. The first part of a writer states that all parts
// of its predecessor have receipts, so it waits for those.
func (l *ledger) peekUnsent() *part {
	if l.sentCount == len(l.parts) {
		return nil
	}
	next := l.parts[l.sentCount]
	if next.Request.Sequence == 1 && l.receiptCount < l.sentCount {
		return nil
	}
	return next
}

// markSent gives the result of peekUnsent its writer's count of contiguous receipts.
func (l *ledger) markSent() {
	l.parts[l.sentCount].ReceiptCount = l.parts[l.receiptCount].Request.Sequence - 1
	l.sentCount++
}

func (l *ledger) recordReceipt(p *part, receipt protocol.Receipt) {
	p.receipt = receipt
	for l.receiptCount < l.sentCount && l.parts[l.receiptCount].hasReceipt() {
		l.receiptCount++
	}
}

// takeComplete removes the first part if it has a receipt, or returns nil.
func (l *ledger) takeComplete() *part {
	if l.receiptCount == 0 {
		return nil
	}
	first := l.parts[0]
	l.parts[0] = nil
	l.parts = l.parts[1:]
	l.receiptCount--
	l.sentCount--
	return first
}

// Acknowledgment says that a frame and all before it are stored.
type Acknowledgment struct {
	Frame uint64
	// Receipts cover the frame's bytes in order. An empty frame has none.
	Receipts []protocol.Receipt
}

// frameCollector turns the receipts of consecutive parts into those of frames.
type frameCollector struct {
	nextFrame uint64
	// openReceipts are those of a frame that continues.
	openReceipts []protocol.Receipt
	// The results of collect share these.
	frames   []Acknowledgment
	receipts []protocol.Receipt
}

// collect returns the frames that end in p. They are valid until the next call.
func (c *frameCollector) collect(p *part) []Acknowledgment {
	c.frames = c.frames[:0]
	c.receipts = c.receipts[:0]
	if len(p.Frames) == 0 {
		c.openReceipts = append(c.openReceipts, p.receipt)
		if !p.Continues {
			c.addFrame(c.openReceipts)
			c.openReceipts = c.openReceipts[:0]
		}
	}
	for index, frame := range p.LocateFrames() {
		start := len(c.receipts)
		if !frame.IsEmpty() {
			receipt := p.receipt
			receipt.Offset += frame.Start
			receipt.Length = frame.Length()
			receipt.Checksum = p.frameChecksums[index]
			c.receipts = append(c.receipts, receipt)
		}
		c.addFrame(c.receipts[start:])
	}
	return c.frames
}

func (c *frameCollector) addFrame(receipts []protocol.Receipt) {
	c.frames = append(c.frames, Acknowledgment{c.nextFrame, receipts})
	c.nextFrame++
}
