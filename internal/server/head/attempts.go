package head

import (
	"hash/maphash"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

// attemptHistorySize is the number of retries, and of writers, that a head remembers.
const attemptHistorySize = 128 << 10

// attemptHistory recognizes delayed attempts, which the index cannot deduplicate. The
// attempts that it compares name the same epoch, so one head process sees both. It is not
// safe for concurrent use.
//
// A client states its own request IDs, and can learn others from listings. What it states
// therefore affects only its own prefix, or the tokens with its own scopes.
type attemptHistory struct {
	// seed hashes the prefixes and scopes, so that an entry has a fixed size.
	seed maphash.Seed
	// retried holds the IDs of retries. A first attempt is not looked up, so it must not
	// be stored after its retry. The value is true if the request is fenced: its client may
	// have sent it to another chain, so no retry is stored either.
	retried *simplelru.LRU[prefixedRequest, bool]
	// acknowledged holds each writer's highest acknowledged sequence. The index forgets
	// the IDs up to it, so a miss proves nothing about them.
	acknowledged *simplelru.LRU[scopedWriter, uint64]
}

type prefixedRequest struct {
	request    record.RequestID
	prefixHash uint64
}

type scopedWriter struct {
	writer     record.Digest
	scopesHash uint64
}

func newAttemptHistory() attemptHistory {
	// The size is valid.
	retried, _ := simplelru.NewLRU[prefixedRequest, bool](attemptHistorySize, nil)
	acknowledged, _ := simplelru.NewLRU[scopedWriter, uint64](attemptHistorySize, nil)
	return attemptHistory{maphash.MakeSeed(), retried, acknowledged}
}

func (h *attemptHistory) identifyRequest(w *Write) prefixedRequest {
	return prefixedRequest{w.Record.Request, maphash.String(h.seed, w.Name)}
}

func (h *attemptHistory) identifyWriter(w *Write) scopedWriter {
	id := scopedWriter{writer: w.Record.Request.Writer}
	for _, scope := range w.Scopes {
		id.scopesHash += maphash.String(h.seed, scope)
	}
	return id
}

func (h *attemptHistory) recordRetry(w *Write) { h.retried.Add(h.identifyRequest(w), h.isFenced(w)) }

func (h *attemptHistory) recordFence(w *Write) { h.retried.Add(h.identifyRequest(w), true) }

func (h *attemptHistory) isFenced(w *Write) bool {
	isFenced, _ := h.retried.Peek(h.identifyRequest(w))
	return isFenced
}

func (h *attemptHistory) isRetried(w *Write) bool {
	return h.retried.Len() > 0 && h.retried.Contains(h.identifyRequest(w))
}

func (h *attemptHistory) recordAcknowledgment(w *Write) {
	writer := h.identifyWriter(w)
	sequence, _ := h.acknowledged.Peek(writer)
	if w.Acknowledged > sequence {
		h.acknowledged.Add(writer, w.Acknowledged)
	}
}

func (h *attemptHistory) isAcknowledged(w *Write) bool {
	sequence, _ := h.acknowledged.Peek(h.identifyWriter(w))
	return w.Record.Request.Sequence <= sequence
}
