package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// A gap is fetched in about pacedFetchCount requests over pacingDuration, within the bounds on their size. Fetching
// each second's batches at once stalled the server's appends (journal/mirror.md). A long gap is hardly slowed.
const (
	minFetchBytes, maxFetchBytes = 512 << 10, 4 << 20
	pacedFetchCount              = 64
	pacingDuration               = 400 * time.Millisecond
)

// chunkFetch is a range to fetch for one chunk.
type chunkFetch struct {
	protocol.FetchRequest
	// gapBytes is the length that the gap had before its first chunk was fetched.
	gapBytes uint64
}

// errArchived reports that a range is left to the upload of a pack.
var errArchived = errors.New("the range is in a pack")

// runChunkUploads fetches one chunk of c at a time, and uploads each on a task of its own.
func (s *session) runChunkUploads(c *chain) {
	var prepared *position
	var deferralEnd time.Time
	var deferral time.Duration
	// gapBytes is the longest gap of the prepared position. Pacing each chunk by the rest of its gap would take pacingDuration several times.
	var gapBytes uint64
	for s.checkUploadable() == nil {
		var released *position
		var isPaused bool
		s.withMutex(func() {
			released, isPaused = c.released, s.Runtime.Now().Before(c.retryTime) && c.retryTime.Sub(s.Runtime.Now()) <= maxRetryDelay
		})
		if released != prepared && !isPaused {
			gapBytes = 0
			err := s.prepareChain(c)
			s.setProblem(&c.problems, activityMetadata, err)
			if prepared = released; err != nil {
				s.withMutex(func() { c.delayUploads(s.Runtime.Now()) })
				continue
			}
			if remaining := deferralEnd.Sub(s.Runtime.Now()); remaining <= 0 || remaining > deferral {
				deferral = s.endDeferrals(c, deferral)
				deferralEnd = s.Runtime.Now().Add(deferral)
			}
			s.progress.Notify()
		}
		log, missing := s.selectChunk(c)
		if log == nil && !isPaused {
			s.clearChunkProblem(c)
		}
		if log == nil || isPaused {
			c.wakeUp.Wait(s.tasks.Context(), roundInterval)
			continue
		}
		gapBytes = max(gapBytes, missing.Length())
		s.startChunkUpload(c, log, missing, gapBytes)
	}
}

// clearChunkProblem forgets a failed upload once a pack has supplied its range, since no chunk may follow.
func (s *session) clearChunkProblem(c *chain) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.problems[activityChunks].err != nil && !slices.ContainsFunc(c.unfinished, func(log *logState) bool { return len(log.listGaps(log.covered)) > 0 }) {
		c.problems[activityChunks].err = nil
	}
}

func (c *chain) delayUploads(now time.Time) {
	if !now.Before(c.retryTime) {
		c.retryDelay = increaseDelay(c.retryDelay)
	}
	c.retryTime = now.Add(c.retryDelay)
}

// endDeferrals lets the deferred ranges be fetched again, and returns the delay until the next call.
func (s *session) endDeferrals(c *chain, previousDelay time.Duration) time.Duration {
	hasDeferrals := false
	s.withMutex(func() {
		for _, log := range c.unfinished {
			hasDeferrals = hasDeferrals || len(log.deferred) > 0
			log.deferred = nil
		}
	})
	if hasDeferrals {
		return increaseDelay(previousDelay)
	}
	s.setProblem(&c.problems, activityFetch, nil)
	return 0
}

// selectChunk returns the first committed range that nothing else will supply, or a nil log. It starts at a batch boundary.
func (s *session) selectChunk(c *chain) (*logState, rangeset.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, log := range c.unfinished {
		if missing := log.listGaps(log.covered.Union(log.uploadingChunks).Union(log.archived).Union(log.deferred).Union(log.lost)); len(missing) > 0 && c.ready != nil {
			return log, missing[0]
		}
	}
	return nil, rangeset.Range{}
}

// startChunkUpload fetches the first batches of missing, and starts their upload.
func (s *session) startChunkUpload(c *chain, log *logState, missing rangeset.Range, gapBytes uint64) {
	requested := rangeset.Range{Start: missing.Start, End: min(missing.End, missing.Start+layout.MaxChunkBytes)}
	// One copy of the chunk is in memory throughout. Beside it are first another copy, and then the store's buffers.
	uploadMemory := requested.Length() + objectstore.EstimatePutMemory(requested.Length())
	fetchMemory := max(uploadMemory, 2*requested.Length())
	s.chunkMemory.acquire(fetchMemory)
	var batches *buffer.Buffer
	var isArchived bool
	failed := missing
	err := tryEach(s.listSources(c), func(address string) (err error) {
		batches, err = s.fetchChunk(address, log, requested, gapBytes)
		if damaged, isDamaged := errors.AsType[*damagedBatchError](err); isDamaged {
			failed = damaged.batch
		}
		if isArchived = errors.Is(err, errArchived); isArchived {
			return nil
		}
		return addAddress(address, err)
	})
	if err != nil {
		// Later batches do not wait for these.
		s.withMutex(func() { log.deferred = log.deferred.Add(failed) })
		s.setProblem(&c.problems, activityFetch, fmt.Errorf("no server supplies range %v of the log of epoch %d: %w", failed, log.id.Number, err))
	}
	if err != nil || isArchived {
		s.chunkMemory.release(fetchMemory)
		return
	}
	key := s.newKey(layout.Key{Kind: layout.KindChunk, Chain: c.id, Log: log.id, Range: rangeset.Range{Start: requested.Start, End: requested.Start + uint64(len(batches.Bytes))}})
	s.withMutex(func() {
		log.uploadingChunks = log.uploadingChunks.Add(key.Range)
		c.evidence.AddKey(key)
	})
	s.tasks.Go(func() {
		content := repository.CompressChunk(batches.Bytes)
		batches.Release()
		s.chunkMemory.release(fetchMemory - uploadMemory)
		err := s.checkUploadable()
		if err == nil {
			err = s.repository.Write(s.tasks.Context(), key, content.Bytes)
		}
		content.Release()
		s.chunkMemory.release(uploadMemory)
		s.finishChunkUpload(c, log, key, err)
	})
}

func (s *session) finishChunkUpload(c *chain, log *logState, key layout.Key, err error) {
	s.withMutex(func() {
		log.uploadingChunks = log.uploadingChunks.Subtract(rangeset.Set{key.Range})
		// The next listing finds any other object that a failed upload has left.
		if (err == nil || repository.IsObjectFailure(err)) && !slices.Contains(log.chunks, key) {
			log.chunks = append(log.chunks, key)
		}
		if err != nil {
			c.delayUploads(s.Runtime.Now())
			return
		}
		c.retryDelay = 0
		log.addCoverage(rangeset.Set{key.Range})
	})
	s.setProblem(&c.problems, activityChunks, err)
	s.progress.Notify()
}

// fetchChunk returns the whole, valid batches at the start of requested, of which there is at least one.
func (s *session) fetchChunk(address string, log *logState, requested rangeset.Range, gapBytes uint64) (*buffer.Buffer, error) {
	request := chunkFetch{protocol.FetchRequest{LogRange: protocol.LogRange{Log: log.id, Range: requested}, Mode: protocol.FetchRaw, AvoidsPacks: true}, gapBytes}
	batches, err := s.fetchBatches(address, request)
	if _, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal {
		return batches, err
	}
	packs, listErr := s.fetchPackList(address, log, rangeset.Set{{Start: requested.Start, End: 1 << 62}})
	if listErr != nil || len(packs) == 0 || !packs[0].Overlaps(requested) {
		return nil, err
	}
	s.withMutex(func() {
		for _, r := range packs {
			if log.acceptsPack(r) && !log.headerlessPacks.Contains(r) {
				log.archived = log.archived.Add(r)
			}
		}
		if slices.ContainsFunc(log.archived, requested.Overlaps) {
			err = errArchived
		}
	})
	if errors.Is(err, errArchived) {
		return nil, err
	}
	// A hard disk reproduces batches from a pack slowly, but no upload of this pack will supply them.
	request.AvoidsPacks = false
	return s.fetchBatches(address, request)
}

// damagedBatchError reports a batch whose metadata is valid, so that its end is known.
type damagedBatchError struct {
	error
	batch rangeset.Range
}

func (s *session) fetchBatches(address string, request chunkFetch) (*buffer.Buffer, error) {
	data, err := s.fetchPrefix(address, request)
	length := 0
	for length < len(data.Bytes) {
		next, decodeErr := batch.DecodeMetadata(data.Bytes[length:], request.Log, request.Range.Start+uint64(length))
		if decodeErr == nil {
			if decodeErr = next.VerifyPayloads(); decodeErr != nil {
				decodeErr = &damagedBatchError{decodeErr, next.Range()}
			}
		}
		if decodeErr != nil {
			err = cmp.Or(err, decodeErr)
			break
		}
		length += len(next.Bytes)
	}
	if length == 0 {
		data.Release()
		return nil, cmp.Or(err, errors.New("the response is empty"))
	}
	data.Bytes = data.Bytes[:length]
	return data, nil
}

// fetchPrefix returns the unverified prefix of the range that the server supplies, and the failure that ended it, if any.
func (s *session) fetchPrefix(address string, request chunkFetch) (data *buffer.Buffer, err error) {
	requested := request.Range
	findClient := func(index int) *transport.Client {
		return s.servers.findClient(address, selectLane(laneChunks, uint64(index)))
	}
	fetchBytes := min(max(request.gapBytes/pacedFetchCount/batch.Alignment*batch.Alignment, minFetchBytes), maxFetchBytes)
	interval := pacingDuration * time.Duration(fetchBytes) / time.Duration(request.gapBytes)
	var calls []*transport.Call
	for start := requested.Start; start < requested.End; start += fetchBytes {
		request.Range = rangeset.Range{Start: start, End: min(start+fetchBytes, requested.End)}
		if start > requested.Start {
			s.tasks.Sleep(interval)
		}
		calls = append(calls, findClient(len(calls)).Start(protocol.TypeFetch, transport.EncodeJSON(request.FetchRequest), nil, s.Runtime.NewSignal()))
	}
	data = buffer.Get(int(requested.Length()))
	length := 0
	for index, call := range calls {
		isContiguous := err == nil && length == index*int(fetchBytes)
		if isContiguous && !call.Wait(s.tasks.Context(), fetchTimeout) {
			findClient(index).DisconnectIfSilent(fetchTimeout)
		}
		body, callErr := call.Finish()
		if isContiguous && callErr == nil {
			length += copy(data.Bytes[length:min(length+int(fetchBytes), len(data.Bytes))], body.Bytes)
		} else if isContiguous {
			err = callErr
		}
		body.Release()
	}
	// The bytes are charged afterwards, so that a range which the server refuses costs nothing.
	s.limiter.waitForTurn(laneChunks, uint64(length))
	data.Bytes = data.Bytes[:length]
	return data, err
}
