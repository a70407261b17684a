package load

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

const (
	probeInterval = 100 * time.Millisecond
	// maxPrefixesPerChain bounds the search for a prefix that is pinned to each chain.
	maxPrefixesPerChain = 50
)

// findProbes returns, for each chain, an acknowledged append whose prefix is pinned to it.
func (w *worker) findProbes(ctx context.Context) ([]*history.Operation, error) {
	status, err := w.session.Client.Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("get status: %w", err)
	}
	probes := make([]*history.Operation, len(status.Chains))
	missingCount := len(probes)
	for range maxPrefixesPerChain * len(probes) {
		result := w.session.Execute(w.newPinnedAppend(w.Target.BlobRoot() + "/probes/" + w.newName()))
		if result.Outcome != history.OK {
			return nil, fmt.Errorf("append before the load: %v", result)
		}
		chain, _ := result.Receipt.ParseOrigin()
		if probes[chain] == nil {
			probes[chain] = result
			missingCount--
		}
		if missingCount == 0 {
			return probes, nil
		}
	}
	return nil, fmt.Errorf("found no prefix for %d of %d chains", missingCount, len(probes))
}

// newProbeRole returns a role that shows when the chain of probe takes appends.
func newProbeRole(probe *history.Operation) role {
	return func(ctx context.Context, w *worker) {
		for w.sleep(ctx, probeInterval) {
			request := w.newPinnedAppend(probe.Name)
			request.IsProbe = true
			w.session.Execute(request)
		}
	}
}

func (w *worker) newPinnedAppend(prefix string) history.Operation {
	request := w.newAppend(history.GoClient, prefix, payload.MinSize)
	request.IsPinned = true
	return request
}
