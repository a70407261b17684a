package head

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

// attemptHistorySize is the number of retries, and of writers, that a head remembers.
const attemptHistorySize = 128 << 10

// attemptHistory recognizes delayed attempts, which the index cannot deduplicate. The
// attempts that it compares name the same epoch, so one head process sees both. It is not
// safe for concurrent use.
type attemptHistory struct {
	// retried holds the IDs of retries. A first attempt is not looked up, so it must not
	// be stored after its retry.
	retried *simplelru.LRU[record.RequestID, struct{}]
	// acknowledged holds each writer's highest acknowledged sequence. The index forgets
	// the IDs up to it, so a miss proves nothing about them.
	acknowledged *simplelru.LRU[record.Digest, uint64]
}

func newAttemptHistory() attemptHistory {
	// The size is valid.
	retried, _ := simplelru.NewLRU[record.RequestID, struct{}](attemptHistorySize, nil)
	acknowledged, _ := simplelru.NewLRU[record.Digest, uint64](attemptHistorySize, nil)
	return attemptHistory{retried, acknowledged}
}

func (h *attemptHistory) recordAcknowledgment(logRecord *record.Record) {
	sequence, _ := h.acknowledged.Peek(logRecord.Request.Writer)
	if logRecord.Acknowledged > sequence {
		h.acknowledged.Add(logRecord.Request.Writer, logRecord.Acknowledged)
	}
}

func (h *attemptHistory) isAcknowledged(id record.RequestID) bool {
	sequence, _ := h.acknowledged.Peek(id.Writer)
	return id.Sequence <= sequence
}
