package head

import (
	"context"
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
	// Every append updates the acknowledgments, so they have many locks.
	acknowledgmentShardCount = 64
	// The margin of a quarter is 11 standard deviations of a shard's share of attemptHistorySize writers.
	acknowledgmentShardSize = attemptHistorySize / acknowledgmentShardCount * 5 / 4
	// attemptBucketCount is about the number of small writes that fill a head's memory.
	attemptBucketCount = 16 << 10
)

// attemptHistory orders the first attempt of a request, which is not looked up, against its retries. The
// attempts that it compares name the same epoch, so one head process sees both. It is safe for concurrent use.
//
// A client states its own request IDs, and can learn others from listings. What it states
// therefore affects only its own prefix.
type attemptHistory struct {
	// seed hashes the prefixes, so that an entry has a fixed size, and keeps a client from choosing a bucket.
	seed maphash.Seed
	// buckets is a hash table of the first attempts that are admitted and not completed. An append touches
	// one of its cache lines, and would touch five of a sharded map. See journal/head-cost.md.
	buckets [attemptBucketCount]attemptBucket

	// mutex guards retried, and is taken after that of a bucket.
	mutex sync.RWMutex
	// retried holds the IDs of retries, after which no first attempt may be stored. The value is true if
	// the request is fenced: its client may have sent it to another chain, so no retry is stored either.
	retried *simplelru.LRU[prefixedRequest, bool]
}

type attemptBucket struct {
	// mutex also guards the attempts of the list, which starts at newest.
	mutex  sync.Mutex
	newest *firstAttempt
	// hasRetry is true if retried may have an ID of this bucket.
	hasRetry bool
}

type prefixedRequest struct {
	request    record.RequestID
	prefixHash uint64
}

// firstAttempt is in the list of bucket, unless that is nil.
type firstAttempt struct {
	bucket   *attemptBucket
	id       prefixedRequest
	previous *firstAttempt
	// link is the pointer of the list to this attempt.
	link **firstAttempt
	// released is nil until a retry waits. Retries of one ID exclude each other by their claims.
	released platform.Signal
}

func newAttemptHistory() *attemptHistory {
	retried, _ := simplelru.NewLRU[prefixedRequest, bool](attemptHistorySize, nil) // The size is valid.
	return &attemptHistory{seed: maphash.MakeSeed(), retried: retried}
}

func (h *attemptHistory) identifyRequest(w *Write) prefixedRequest {
	return prefixedRequest{w.Record.Request, maphash.String(h.seed, w.Name)}
}

func (h *attemptHistory) selectBucket(id prefixedRequest) *attemptBucket {
	return &h.buckets[maphash.Comparable(h.seed, id)%attemptBucketCount]
}

// admitFirstAttempt returns false if a retry of w has arrived. Otherwise retries wait until w.firstAttempt is released.
func (h *attemptHistory) admitFirstAttempt(w *Write) bool {
	id := h.identifyRequest(w)
	bucket := h.selectBucket(id)
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	if bucket.hasRetry && h.isRetried(id) {
		return false
	}
	w.firstAttempt = firstAttempt{bucket: bucket, id: id, previous: bucket.newest, link: &bucket.newest}
	if bucket.newest != nil {
		bucket.newest.link = &w.firstAttempt.previous
	}
	bucket.newest = &w.firstAttempt
	return true
}

func (h *attemptHistory) isRetried(id prefixedRequest) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.retried.Contains(id)
}

// release may be repeated.
func (a *firstAttempt) release() {
	bucket := a.bucket
	if bucket == nil {
		return
	}
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	*a.link = a.previous
	if a.previous != nil {
		a.previous.link = a.link
	}
	if a.released != nil {
		a.released.Notify()
	}
	*a = firstAttempt{}
}

// fenceFirstAttempts refuses the later first attempts of the retry w, and waits until the admitted
// ones are released. Only a faulty client has several. The caller holds the claim of w.
func (h *attemptHistory) fenceFirstAttempts(runtime platform.Runtime, w *Write) {
	h.recordRetry(w, false)
	id := h.identifyRequest(w)
	bucket := h.selectBucket(id)
	for released := bucket.watchAttempt(runtime, id); released != nil; released = bucket.watchAttempt(runtime, id) {
		released.Wait(context.Background(), platform.NoTimeout)
	}
}

// watchAttempt records a retry of id, and returns the signal of one of its first attempts, or nil if none is left.
func (b *attemptBucket) watchAttempt(runtime platform.Runtime, id prefixedRequest) platform.Signal {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasRetry = true
	for attempt := b.newest; attempt != nil; attempt = attempt.previous {
		if attempt.id == id {
			attempt.released = runtime.NewSignal()
			return attempt.released
		}
	}
	return nil
}

// recordRetry reports whether the request of w is fenced, which it is from the first call with mustFence on.
func (h *attemptHistory) recordRetry(w *Write, mustFence bool) (isFenced bool) {
	id := h.identifyRequest(w)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	wasFenced, _ := h.retried.Peek(id)
	h.retried.Add(id, mustFence || wasFenced)
	return mustFence || wasFenced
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
	mutex sync.Mutex
	// Once current has acknowledgmentShardSize writers, it replaces previous. An update of an LRU list would touch five more cache lines.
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
	shard.current[writer] = max(shard.findSequence(writer), w.Acknowledged)
	if len(shard.current) >= acknowledgmentShardSize {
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
