package handover

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// hedgeDelay is how long a batch waits for one server before it also goes to the next.
	hedgeDelay = 200 * time.Millisecond
	// silenceTimeout ends a connection whose calls are abandoned, so that it recovers from a partition at once.
	silenceTimeout = 2 * time.Second
)

// link sends the queries for one tenure to whichever server of its chain answers.
type link struct {
	*Resolver
	tenure cluster.Tenure
	// preferredIndex selects the server that last completed a batch.
	preferredIndex atomic.Uint32

	directories *simplelru.LRU[string, directoryState]
	queue       []question
	senderCount int
	// isSenderStarting is true while a sender has yet to take its first batch.
	isSenderStarting bool
}

// findLink creates a link on first use. It needs the mutex.
func (r *Resolver) findLink(tenure cluster.Tenure) *link {
	l := r.links[tenure]
	if l == nil {
		l = &link{Resolver: r, tenure: tenure}
		l.directories, _ = simplelru.NewLRU[string, directoryState](maxCachedDirectories, nil) // The size is valid.
		l.preferredIndex.Store(uint32(r.Runtime.Uint64() % cluster.ReplicaCount))
		r.links[tenure] = l
	}
	return l
}

// question is the part of a consultation that goes to the tenure at index.
type question struct {
	*consultation
	index int
}

func (l *link) runSender() {
	for batch := l.takeBatch(); len(batch) > 0; batch = l.takeBatch() {
		l.sendBatch(batch, false)
	}
}

// takeBatch ends the sender if it returns nothing.
func (l *link) takeBatch() []question {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSenderStarting = false
	l.queue = slices.DeleteFunc(l.queue, func(q question) bool { return q.isEnded })
	count := min(len(l.queue), protocol.MaxFrozenQueries)
	batch := l.queue[:count:count]
	l.queue = l.queue[count:]
	if count == 0 {
		l.queue = nil
		l.senderCount--
	}
	return batch
}

func (l *link) sendBatch(batch []question, needsManifest bool) {
	request := protocol.FrozenRequest{End: l.tenure.End, NeedsManifest: needsManifest, Queries: make([]protocol.FrozenQuery, len(batch))}
	for index, q := range batch {
		request.Queries[index] = q.query
	}
	answers := l.askServers(&request)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, q := range batch {
		q.findings[q.index].FrozenAnswer = answers[index]
		q.progress.Notify()
	}
}

// attempt is a call to the server at index.
type attempt struct {
	*transport.Call
	client *transport.Client
	index  uint32
}

// askServers returns the first proven answer to each query, or else its most definite failure.
func (l *link) askServers(request *protocol.FrozenRequest) []protocol.FrozenAnswer {
	servers := l.Topology.Snapshot().Map.Chains[l.tenure.Chain].UsableServers()
	answers := make([]protocol.FrozenAnswer, len(request.Queries))
	body, first, progress := request.Append(nil), l.preferredIndex.Load(), l.Runtime.NewSignal()
	var attempts []attempt
	defer func() { abandonAttempts(attempts) }()
	for start, startedCount := l.Runtime.Now(), uint32(0); ; {
		if done := slices.IndexFunc(attempts, attempt.IsDone); done >= 0 {
			finished := attempts[done]
			attempts = slices.Delete(attempts, done, done+1)
			if mergeAnswers(answers, finished.collectAnswers(len(answers))) {
				l.preferredIndex.Store(finished.index)
				return answers
			}
			continue
		}
		remaining := consultTimeout - l.Runtime.Now().Sub(start)
		if int(startedCount) < len(servers) {
			index := (first + startedCount) % uint32(len(servers))
			client := l.Topology.FindRemote(servers[index]).Reads
			attempts = append(attempts, attempt{client.Start(protocol.TypeFrozen, body, nil, progress), client, index})
			startedCount++
		}
		if len(attempts) == 0 || remaining <= 0 {
			mergeAnswers(answers, repeatFailure(transport.ErrTimeout, len(answers)))
			return answers
		}
		progress.Wait(context.Background(), min(hedgeDelay, remaining))
	}
}

func (a attempt) collectAnswers(count int) []protocol.FrozenAnswer {
	body, err := a.Finish()
	if err != nil {
		return repeatFailure(err, count)
	}
	defer body.Release()
	answers, err := protocol.DecodeFrozenAnswers(body.Bytes, count)
	if err != nil {
		return repeatFailure(err, count)
	}
	return answers
}

func repeatFailure(err error, count int) []protocol.FrozenAnswer {
	return slices.Repeat([]protocol.FrozenAnswer{{Outcome: protocol.FrozenFailed, Failure: protocol.AsError(err)}}, count)
}

// mergeAnswers completes answers from those of one more server, and reports whether none remains open.
func mergeAnswers(answers, added []protocol.FrozenAnswer) (isComplete bool) {
	isOpen := func(answer protocol.FrozenAnswer) bool {
		// A server reports a loss only after it has heard all the others.
		return answer.Outcome == protocol.FrozenFailed && answer.Failure.Code != protocol.DataLost
	}
	for index := range answers {
		if answers[index].Outcome == 0 || isOpen(answers[index]) && !isOpen(added[index]) {
			answers[index] = added[index]
		}
	}
	return !slices.ContainsFunc(answers, isOpen)
}

func abandonAttempts(attempts []attempt) {
	for _, a := range attempts {
		body, _ := a.Finish()
		body.Release()
		a.client.DisconnectIfSilent(silenceTimeout)
	}
}
