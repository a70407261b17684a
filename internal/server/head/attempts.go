package head

import (
	"cmp"
	"hash/maphash"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/cpu"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// attemptHistorySize is the number of retries, and of writers, that a head remembers.
const attemptHistorySize = 128 << 10

const (
	// Every append updates both tables of this file, so they have many locks.
	attemptShardCount = 64
	// The margin of a quarter is 11 standard deviations of a shard's share of attemptHistorySize entries.
	attemptShardSize = attemptHistorySize / attemptShardCount * 5 / 4
)

// attemptHistory orders the first attempt of a request, which is not looked up, against its retries. The
// attempts that it compares name the same epoch, so one head process sees both. It is safe for concurrent use.
//
// A client states its own request IDs, and can learn others from listings. What it states
// therefore affects only its own prefix.
type attemptHistory struct {
	// seed hashes the prefixes, so that an entry has a fixed size, and keeps a client from choosing a shard.
	seed   maphash.Seed
	shards [attemptShardCount]attemptShard
}

type attemptShard struct {
	mutex sync.Mutex
	// retried holds the IDs of retries, after which no first attempt may be stored. The value is true if
	// the request is fenced: its client may have sent it to another chain, so no retry is stored either.
	retried *simplelru.LRU[prefixedRequest, bool]
	// pending holds the first attempts that are admitted and not completed.
	pending map[prefixedRequest]pendingAttempts
	_       cpu.CacheLinePad
}

type prefixedRequest struct {
	request    record.RequestID
	prefixHash uint64
}

// pendingAttempts are the first attempts of one request. Only a faulty client sends several.
type pendingAttempts struct {
	count int
	// completed is nil until a retry waits.
	completed *platform.Condition
}

// firstAttempt is one of the pendingAttempts of id. The zero value is none.
type firstAttempt struct {
	shard *attemptShard
	id    prefixedRequest
}

func newAttemptHistory() *attemptHistory {
	h := &attemptHistory{seed: maphash.MakeSeed()}
	for index := range h.shards {
		h.shards[index].retried, _ = simplelru.NewLRU[prefixedRequest, bool](attemptShardSize, nil) // The size is valid.
		h.shards[index].pending = map[prefixedRequest]pendingAttempts{}
	}
	return h
}

// lockShard returns the ID of w, and its shard, which the caller unlocks.
func (h *attemptHistory) lockShard(w *Write) (*attemptShard, prefixedRequest) {
	id := prefixedRequest{w.Record.Request, maphash.String(h.seed, w.Name)}
	shard := &h.shards[maphash.Comparable(h.seed, id)%attemptShardCount]
	shard.mutex.Lock()
	return shard, id
}

// admitFirstAttempt returns false if a retry of w has arrived. Otherwise retries wait until w.firstAttempt is released.
func (h *attemptHistory) admitFirstAttempt(w *Write) bool {
	shard, id := h.lockShard(w)
	defer shard.mutex.Unlock()
	if shard.retried.Contains(id) {
		return false
	}
	attempts := shard.pending[id]
	attempts.count++
	shard.pending[id] = attempts
	w.firstAttempt = firstAttempt{shard, id}
	return true
}

// release may be repeated.
func (a *firstAttempt) release() {
	shard := a.shard
	if shard == nil {
		return
	}
	a.shard = nil
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	attempts := shard.pending[a.id]
	attempts.count--
	if attempts.count > 0 {
		shard.pending[a.id] = attempts
		return
	}
	delete(shard.pending, a.id)
	if attempts.completed != nil {
		attempts.completed.Broadcast()
	}
}

// fenceFirstAttempts refuses the later first attempts of the retry w, and waits until the admitted ones are released.
func (h *attemptHistory) fenceFirstAttempts(runtime platform.Runtime, w *Write) {
	shard, id := h.lockShard(w)
	defer shard.mutex.Unlock()
	isFenced, _ := shard.retried.Peek(id)
	shard.retried.Add(id, isFenced)
	for attempts := shard.pending[id]; attempts.count > 0; attempts = shard.pending[id] {
		attempts.completed = cmp.Or(attempts.completed, new(platform.Condition))
		shard.pending[id] = attempts
		attempts.completed.WaitUntil(runtime, &shard.mutex, platform.NoTimeout, func() bool { return shard.pending[id].completed != attempts.completed })
	}
}

// fenceRetries reports whether the retry w is fenced, which it is from the first call with isFull on.
func (h *attemptHistory) fenceRetries(w *Write, isFull bool) bool {
	shard, id := h.lockShard(w)
	defer shard.mutex.Unlock()
	wasFenced, _ := shard.retried.Peek(id)
	shard.retried.Add(id, isFull || wasFenced)
	return isFull || wasFenced
}

// acknowledgmentTable holds each writer's highest acknowledged sequence. The index forgets the IDs up to it,
// so a miss proves nothing about them. What a client states affects only the tokens with its own scopes.
// It is safe for concurrent use.
type acknowledgmentTable struct {
	// seed hashes the scopes, so that an entry has a fixed size, and keeps a client from choosing a shard.
	seed   maphash.Seed
	shards [attemptShardCount]acknowledgmentShard
}

type acknowledgmentShard struct {
	mutex sync.Mutex
	// Once current has attemptShardSize writers, it replaces previous. An update of an LRU list would touch five more cache lines.
	current, previous map[scopedWriter]uint64
	_                 cpu.CacheLinePad
}

type scopedWriter struct {
	writer     record.Digest
	scopesHash uint64
}

func newAcknowledgmentTable() *acknowledgmentTable {
	t := &acknowledgmentTable{seed: maphash.MakeSeed()}
	for index := range t.shards {
		t.shards[index].current = map[scopedWriter]uint64{}
	}
	return t
}

func (t *acknowledgmentTable) selectShard(writer scopedWriter) *acknowledgmentShard {
	return &t.shards[maphash.Comparable(t.seed, writer)%attemptShardCount]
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
	shard.current[writer] = max(shard.findSequence(writer), w.Acknowledged)
	if len(shard.current) >= attemptShardSize {
		shard.current, shard.previous = map[scopedWriter]uint64{}, shard.current
	}
}

// findSequence returns zero for an unknown writer. The caller holds mutex.
func (s *acknowledgmentShard) findSequence(writer scopedWriter) uint64 {
	if sequence, isKnown := s.current[writer]; isKnown {
		return sequence
	}
	return s.previous[writer]
}

func (t *acknowledgmentTable) isAcknowledged(w *Write) bool {
	writer := t.identifyWriter(w)
	shard := t.selectShard(writer)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return w.Record.Request.Sequence <= shard.findSequence(writer)
}
