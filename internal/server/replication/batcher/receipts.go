package batcher

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// The task that commits a batch sends up to inlineReceiptCount receipts itself.
	inlineReceiptCount = 4
	receiptsPerTask    = 12
)

// Receipts are the batches whose commit is recorded, and whose writes are not completed yet.
type Receipts []pendingBatch

// receipt is a committed write.
type receipt struct {
	waiter     Waiter
	entry      *record.Entry
	connection admission.ClientID
}

// receiptGroup holds the receipts that one task sends.
type receiptGroup struct {
	// loop may be nil.
	loop     *platform.EventLoop
	receipts []receipt
}

func (g receiptGroup) send() {
	for _, next := range g.receipts {
		next.waiter.Complete(next.entry, nil)
	}
}

// takeTaskReceipts removes receiptsPerTask receipts, and the following ones of the last one's connection, which can share its system call.
func (g *receiptGroup) takeTaskReceipts() []receipt {
	count := min(receiptsPerTask, len(g.receipts))
	connection := g.receipts[count-1].connection
	for connection != 0 && count < len(g.receipts) && g.receipts[count].connection == connection {
		count++
	}
	taken := g.receipts[:count]
	g.receipts = g.receipts[count:]
	return taken
}

// Send divides the writes among their event loops and new tasks, since each receipt costs a system call.
func (r Receipts) Send(runtime platform.Runtime) {
	groups, writeCount := r.groupByLoop()
	for _, group := range groups {
		switch {
		case writeCount <= inlineReceiptCount:
			group.send()
		case group.loop != nil:
			group.loop.Post(group.send)
		default:
			for len(group.receipts) > 0 {
				receipts := group.takeTaskReceipts()
				runtime.Go(func() {
					platform.GrowStack()
					receiptGroup{receipts: receipts}.send()
				})
			}
		}
	}
}

func (r Receipts) groupByLoop() (groups []receiptGroup, writeCount int) {
	for _, pending := range r {
		writeCount += len(pending.writes)
	}
	for _, pending := range r {
		for index, write := range pending.writes {
			groupIndex := slices.IndexFunc(groups, func(group receiptGroup) bool { return group.loop == write.Loop })
			if groupIndex < 0 {
				groupIndex = len(groups)
				groups = append(groups, receiptGroup{write.Loop, make([]receipt, 0, writeCount/(groupIndex+1))})
			}
			groups[groupIndex].receipts = append(groups[groupIndex].receipts, receipt{write.Waiter, &pending.Entries[index], write.Connection})
		}
	}
	return groups, writeCount
}

func failWrites(writes []*Write, err error) {
	for index := range writes {
		writes[index].Waiter.Complete(nil, err)
	}
}
