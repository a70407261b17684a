package head

import (
	"hash/maphash"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

// attemptHistorySize is the number of retries, and of writers, that a head remembers.
const attemptHistorySize = 128 << 10

// attemptHistory recognizes delayed attempts, which the index cannot deduplicate. The
// attempts that it compares name the same epoch, so one head process sees both. Only isFenced
// and isRetried may be called concurrently.
//
// A client states its own request IDs, and can learn others from listings. What it states
// therefore affects only its own prefix.
type attemptHistory struct {
	// seed hashes the prefixes, so that an entry has a fixed size.
	seed maphash.Seed
	// retried holds the IDs of retries. A first attempt is not looked up, so it must not
	// be stored after its retry. The value is true if the request is fenced: its client may
	// have sent it to another chain, so no retry is stored either.
	retried *simplelru.LRU[prefixedRequest, bool]
}

type prefixedRequest struct {
	request    record.RequestID
	prefixHash uint64
}

func newAttemptHistory() attemptHistory {
	retried, _ := simplelru.NewLRU[prefixedRequest, bool](attemptHistorySize, nil) // The size is valid.
	return attemptHistory{maphash.MakeSeed(), retried}
}

func (h *attemptHistory) identifyRequest(w *Write) prefixedRequest {
	return prefixedRequest{w.Record.Request, maphash.String(h.seed, w.Name)}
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

// acknowledgmentTable holds each writer's highest acknowledged sequence. The index forgets the IDs up to it,
// so a miss proves nothing about them. What a client states affects only the tokens with its own scopes.
// It is safe for concurrent use.
type acknowledgmentTable struct {
	// seed hashes the scopes, so that an entry has a fixed size.
	seed      maphash.Seed
	mutex     sync.Mutex
	sequences *simplelru.LRU[scopedWriter, *uint64]
}

type scopedWriter struct {
	writer     record.Digest
	scopesHash uint64
}

func newAcknowledgmentTable() *acknowledgmentTable {
	sequences, _ := simplelru.NewLRU[scopedWriter, *uint64](attemptHistorySize, nil) // The size is valid.
	return &acknowledgmentTable{seed: maphash.MakeSeed(), sequences: sequences}
}

func (t *acknowledgmentTable) identifyWriter(w *Write) scopedWriter {
	id := scopedWriter{writer: w.Record.Request.Writer}
	for _, scope := range w.Scopes {
		id.scopesHash += maphash.String(t.seed, scope)
	}
	return id
}

func (t *acknowledgmentTable) recordAcknowledgment(w *Write) {
	if w.Acknowledged == 0 {
		return
	}
	writer := t.identifyWriter(w)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sequence, isKnown := t.sequences.Get(writer); isKnown {
		*sequence = max(*sequence, w.Acknowledged)
	} else {
		t.sequences.Add(writer, new(w.Acknowledged))
	}
}

func (t *acknowledgmentTable) isAcknowledged(w *Write) bool {
	writer := t.identifyWriter(w)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sequence, isKnown := t.sequences.Peek(writer)
	return isKnown && w.Record.Request.Sequence <= *sequence
}
