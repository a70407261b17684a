package head

import (
	"hash/maphash"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/cpu"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

// attemptHistorySize is the number of retries, and of writers, that a head remembers.
const attemptHistorySize = 128 << 10

const (
	// Every append updates the acknowledgments, so they have many locks.
	acknowledgmentShardCount = 64
	// The margin of a quarter is 11 standard deviations of a shard's share of attemptHistorySize writers.
	acknowledgmentShardSize = attemptHistorySize / acknowledgmentShardCount * 5 / 4
)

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
	// seed hashes the scopes, so that an entry has a fixed size, and keeps a client from choosing a shard.
	seed   maphash.Seed
	shards [acknowledgmentShardCount]acknowledgmentShard
}

type acknowledgmentShard struct {
	mutex     sync.Mutex
	sequences *simplelru.LRU[scopedWriter, *uint64]
	_         cpu.CacheLinePad
}

type scopedWriter struct {
	writer     record.Digest
	scopesHash uint64
}

func newAcknowledgmentTable() *acknowledgmentTable {
	t := &acknowledgmentTable{seed: maphash.MakeSeed()}
	for index := range t.shards {
		t.shards[index].sequences, _ = simplelru.NewLRU[scopedWriter, *uint64](acknowledgmentShardSize, nil) // The size is valid.
	}
	return t
}

func (t *acknowledgmentTable) selectShard(writer scopedWriter) *acknowledgmentShard {
	return &t.shards[maphash.Comparable(t.seed, writer)%acknowledgmentShardCount]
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
	shard := t.selectShard(writer)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if sequence, isKnown := shard.sequences.Get(writer); isKnown {
		*sequence = max(*sequence, w.Acknowledged)
	} else {
		shard.sequences.Add(writer, new(w.Acknowledged))
	}
}

func (t *acknowledgmentTable) isAcknowledged(w *Write) bool {
	writer := t.identifyWriter(w)
	shard := t.selectShard(writer)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	sequence, isKnown := shard.sequences.Peek(writer)
	return isKnown && w.Record.Request.Sequence <= *sequence
}
