package replication

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/admission"
)

// clientTurns gives each client an equal share of a writeQueue. A client has at most
// quantumBytes there, plus one write. Its later writes are deferred, in order, and join the
// end of the queue as its earlier ones leave.
//
// Invariant: a client with a deferred write has at least quantumBytes in the queue.
type clientTurns struct {
	quantumBytes int
	// queuedBytes has no zero values, and deferred no empty ones.
	queuedBytes    map[admission.ClientID]int
	deferred       map[admission.ClientID][]Write
	lastSubmission uint64
	// No deferred write has a submission below deferredBound.
	deferredBound uint64
}

func newClientTurns(quantumBytes int) clientTurns {
	return clientTurns{quantumBytes: quantumBytes, queuedBytes: map[admission.ClientID]int{}, deferred: map[admission.ClientID][]Write{}}
}

// admit reports whether write joins the queue now. Otherwise it defers it.
func (t *clientTurns) admit(write *Write) bool {
	t.lastSubmission++
	write.submission = t.lastSubmission
	queuedBytes := t.queuedBytes[write.Client]
	if queuedBytes >= t.quantumBytes {
		t.deferred[write.Client] = append(t.deferred[write.Client], *write)
		return false
	}
	t.queuedBytes[write.Client] = queuedBytes + write.EstimateBytes()
	return true
}

// release records that write has left the queue, and calls enqueue for the writes whose turn has come.
func (t *clientTurns) release(write *Write, enqueue func(Write)) {
	if write.submission == 0 {
		return
	}
	client := write.Client
	queuedBytes := t.queuedBytes[client] - write.EstimateBytes()
	if deferred := t.deferred[client]; deferred != nil {
		for ; len(deferred) > 0 && queuedBytes < t.quantumBytes; deferred = deferred[1:] {
			queuedBytes += deferred[0].EstimateBytes()
			enqueue(deferred[0])
			deferred[0] = Write{}
		}
		t.setDeferred(client, deferred)
	}
	if queuedBytes == 0 {
		delete(t.queuedBytes, client)
	} else {
		t.queuedBytes[client] = queuedBytes
	}
}

func (t *clientTurns) setDeferred(client admission.ClientID, writes []Write) {
	if len(writes) == 0 {
		delete(t.deferred, client)
	} else {
		t.deferred[client] = writes
	}
}

// takeDeferred removes the deferred writes that isMatch accepts, and returns them in the order of submission.
func (t *clientTurns) takeDeferred(isMatch func(Write) bool) (taken []Write) {
	for client, writes := range t.deferred {
		t.setDeferred(client, removeWrites(writes, isMatch, &taken))
	}
	slices.SortFunc(taken, func(a, b Write) int { return cmp.Compare(a.submission, b.submission) })
	return taken
}

// hasDeferredThrough reports whether a write up to submission is deferred.
func (t *clientTurns) hasDeferredThrough(submission uint64) bool {
	if t.deferredBound > submission {
		return false
	}
	t.deferredBound = t.lastSubmission + 1
	for _, writes := range t.deferred {
		t.deferredBound = min(t.deferredBound, writes[0].submission)
	}
	return t.deferredBound <= submission
}
