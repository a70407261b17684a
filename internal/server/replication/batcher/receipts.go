package batcher

import "github.com/rivenmoor/chainstore/internal/base/platform"

const (
	// The task that commits a batch sends up to inlineReceiptCount receipts itself.
	inlineReceiptCount = 4
	receiptsPerTask    = 12
)

// Receipts are the batches whose commit is recorded, and whose writes are not completed yet.
type Receipts []pendingBatch

// Send divides the writes among tasks, since each receipt costs a system call.
func (r Receipts) Send(runtime platform.Runtime) {
	for _, pending := range r {
		for start := 0; start < len(pending.writes); start += receiptsPerTask {
			completeGroup := func() {
				for index := start; index < min(start+receiptsPerTask, len(pending.writes)); index++ {
					pending.writes[index].Waiter.Complete(&pending.Entries[index], nil)
				}
			}
			if len(pending.writes) <= inlineReceiptCount {
				completeGroup()
			} else {
				runtime.Go(func() {
					platform.GrowStack()
					completeGroup()
				})
			}
		}
	}
}

func failWrites(writes []*Write, err error) {
	for index := range writes {
		writes[index].Waiter.Complete(nil, err)
	}
}
