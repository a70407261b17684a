package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

const (
	prefixCount = 64
	// maxShortTimeout bounds the timeout of a request that is abandoned on purpose.
	maxShortTimeout = 30 * time.Millisecond
)

// mixedActions are drawn in proportion to their weights.
var mixedActions = []struct {
	weight int
	run    func(*worker)
}{
	{45, (*worker).appendBlob},
	{25, (*worker).readBlob},
	{6, (*worker).raceOnKey},
	{4, (*worker).repeatKey},
	{4, (*worker).raceOnReservation},
	{1, (*worker).overwriteBlob},
	{3, (*worker).raceOnObject},
	{2, (*worker).repeatPut},
	{4, (*worker).getObject},
	{1, (*worker).listObjects},
	{2, (*worker).listFiles},
	{1, (*worker).readStream},
}

func runMixedWorkload(ctx context.Context, w *worker) {
	var actions []func(*worker)
	for _, action := range mixedActions {
		for range action.weight {
			actions = append(actions, action.run)
		}
	}
	for w.sleep(ctx, w.Interval) {
		actions[w.random.IntN(len(actions))](w)
	}
}

// drawPrefix returns a prefix from a Zipf distribution, so a few are far busier than the rest.
func (w *worker) drawPrefix() string {
	return w.formatPrefix(rand.NewZipf(w.random, 1.2, 1, prefixCount-1).Uint64())
}

func (w *worker) formatPrefix(rank uint64) string {
	return fmt.Sprintf("%s/mixed/%d", w.Target.BlobRoot(), rank)
}

// drawInterface seldom returns the CLI, whose every request costs a process.
func (w *worker) drawInterface() history.Interface {
	percent := w.random.IntN(100)
	switch {
	case percent < 70:
		return history.GoClient
	case percent < 98:
		return history.HTTP
	default:
		return history.CLI
	}
}

// execute sends request, through a random interface if it names none.
func (w *worker) execute(request history.Operation) *history.Operation {
	return w.executeConcurrently(request)[0]
}

// executeConcurrently is execute for racing requests. One in ten has a short timeout,
// and half of the puts through HTTP or S3 are exclusive.
func (w *worker) executeConcurrently(requests ...history.Operation) []*history.Operation {
	results := make([]*history.Operation, len(requests))
	var group sync.WaitGroup
	for index, request := range requests {
		if request.Interface == "" {
			request.Interface = w.drawInterface()
		}
		if request.Kind == history.Put && (request.Interface == history.HTTP || request.Interface == history.S3) {
			request.IsExclusive = w.random.IntN(2) == 0
		}
		if w.random.IntN(10) == 0 {
			timeout := w.drawDuration(maxShortTimeout)
			group.Go(func() { results[index] = w.session.ExecuteWithTimeout(request, timeout) })
		} else {
			group.Go(func() { results[index] = w.session.Execute(request) })
		}
	}
	group.Wait()
	return results
}

// publish offers the acknowledged ones of results to all workers.
func (w *worker) publish(destination *sample[*history.Operation], results ...*history.Operation) {
	for _, result := range results {
		if result.Outcome == history.OK {
			destination.add(w.random, result)
		}
	}
}

// drawCompetitor returns original, or other bytes with the same size and checksum.
func (w *worker) drawCompetitor(original payload.Payload) payload.Payload {
	if w.random.IntN(2) == 0 {
		return original
	}
	return payload.NewColliding(w.random, w.budget.limitSize(original.Size))
}
