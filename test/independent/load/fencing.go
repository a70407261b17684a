package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

const (
	statusInterval  = 250 * time.Millisecond
	fencingInterval = 30 * time.Millisecond
	// fencingTimeout is long enough for a request to wait at a paused server until it resumes.
	fencingTimeout = 2 * time.Second
)

// epochTable holds each chain's latest known epoch and every server that was ever
// a member of it. It is safe for concurrent use.
type epochTable struct {
	mutex  sync.Mutex
	chains map[int]chainEpochs
}

type chainEpochs struct {
	latestEpoch uint64
	addresses   []string
}

func (t *epochTable) update(status client.ChainStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.chains == nil {
		t.chains = map[int]chainEpochs{}
	}
	known := t.chains[status.ID]
	known.latestEpoch = max(known.latestEpoch, status.Epoch)
	for _, member := range status.Members {
		if !slices.Contains(known.addresses, member.Address) {
			known.addresses = append(known.addresses, member.Address)
		}
	}
	t.chains[status.ID] = known
}

// draw returns any server of chain, and the latest known epoch or one of the two before it.
func (t *epochTable) draw(random *rand.Rand, chain int) (address string, epoch uint64, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.chains[chain]
	if len(known.addresses) == 0 {
		return "", 0, false
	}
	age := random.Uint64N(min(3, known.latestEpoch))
	return known.addresses[random.IntN(len(known.addresses))], known.latestEpoch - age, true
}

// reportEpochs records the epoch of every chain.
func reportEpochs(ctx context.Context, w *worker) {
	for w.sleep(ctx, statusInterval) {
		start := time.Now()
		status, err := w.session.Client.Status(ctx)
		if err != nil {
			continue // No server responds during some faults.
		}
		for _, chain := range status.Chains {
			w.recorder.Add(&history.Operation{
				Kind: history.EpochReport, Start: start, End: time.Now(), Outcome: history.OK, Chain: chain.ID, Epoch: chain.Epoch,
				HasNoSlots: chain.SlotCount == 0, IsFull: chain.Full,
			})
			w.epochs.update(chain)
		}
	}
}

// newFencingRole returns a role that names current and superseded epochs to the servers of the chain of probe.
func newFencingRole(probe *history.Operation) role {
	chain, _ := probe.Receipt.ParseOrigin()
	return func(ctx context.Context, w *worker) {
		for w.sleep(ctx, fencingInterval) {
			address, epoch, ok := w.epochs.draw(w.random, chain)
			if !ok {
				continue
			}
			request := history.Operation{Kind: history.Read, Range: probe.Receipt}
			if w.random.IntN(2) == 0 {
				request = history.Operation{Kind: history.Append, Name: w.Target.BlobRoot() + "/fencing", Payload: payload.New(w.random, payload.MinSize)}
			}
			request.Chain = chain
			request.Epoch = epoch
			w.session.ExecuteDirect(request, address, fencingTimeout)
		}
	}
}
