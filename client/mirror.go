package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// A chain is polled after a quarter of the time that a wait has lasted, within these bounds.
const minMirrorPollInterval, maxMirrorPollInterval = 200 * time.Millisecond, 10 * time.Second

// ErrMirrorIncomplete accompanies ErrDataLost if WaitUntilMirrored has found everything in the mirror
// except ranges that were lost together with their index before they were mirrored.
var ErrMirrorIncomplete = errors.New("the mirror may lack blobs that the cluster can still read")

// mirrorRequest asks a chain's tail for its confirmed position.
type mirrorRequest struct {
	target   *protocol.ChainPosition
	response protocol.MirrorPosition
}

func (*mirrorRequest) describe() (protocol.Type, *buffer.Buffer, int) {
	return protocol.TypeMirrorPosition, nil, 0
}

func (r *mirrorRequest) encode(epoch cluster.EpochID, _ bool) []byte {
	return transport.EncodeJSON(protocol.MirrorPositionRequest{Epoch: epoch, Target: r.target})
}

func (r *mirrorRequest) accept(body *buffer.Buffer) error {
	r.response = protocol.MirrorPosition{}
	return decodeJSON(body, &r.response)
}

// WaitUntilMirrored returns once the off-site mirror holds everything that was acknowledged to any client
// before the call, and its agent has read that back. It waits until the deadline of ctx, or else for
// Config.Timeout. It fails with ErrInvalidArgument if the cluster has no mirror, and with ErrDataLost
// if the cluster is behind its mirror or loses data meanwhile. Of earlier losses it awaits only what is left. See also ErrMirrorIncomplete.
func (c *Client) WaitUntilMirrored(ctx context.Context) error {
	o := c.startOperation(ctx)
	m, err := c.ClusterMap(ctx)
	if err != nil {
		return err
	}
	if m.Mirror == nil {
		return protocol.Errorf(ErrInvalidArgument, "cluster %s has no mirror; see 'chainstore mirror enable --help'", m.ClusterID)
	}
	initial := m
	// A chain that m lacks can have receipts only if the servers of every other chain have a map with it.
	var requests []*mirrorRequest
	for len(requests) < len(m.Chains) {
		firstID := len(requests)
		for range m.Chains[firstID:] {
			requests = append(requests, &mirrorRequest{})
		}
		err := o.runPerChain(firstID, len(requests), func(o *operation, chainID uint32) error {
			_, err := o.callChain(chainID, requests[chainID])
			return err
		})
		if err != nil {
			return err
		}
		var mapVersion uint64
		for _, request := range requests {
			mapVersion = max(mapVersion, request.response.MapVersion)
		}
		if m, err = o.waitForMap(mapVersion); err != nil {
			return err
		}
	}
	err = o.runPerChain(0, len(requests), func(o *operation, chainID uint32) error { return o.waitForMirror(chainID, requests[chainID]) })
	if err == nil {
		err = o.checkNoNewLoss(initial, requests)
	}
	if err != nil {
		return err
	}
	// This comes last, since a caller may accept ErrMirrorIncomplete.
	for chainID, request := range requests {
		if omission := request.response.Omission; omission.TotalBytes > 0 {
			return fmt.Errorf("%w: %w", protocol.Errorf(ErrDataLost, "%d bytes of chain %d were lost together with their index before they were mirrored, first range %v of the log of epoch %d",
				omission.TotalBytes, chainID, omission.FirstRange, omission.FirstEpoch), ErrMirrorIncomplete)
		}
	}
	return nil
}

// checkNoNewLoss fails if a range or the end of a log was declared lost since the map initial.
// The confirmed position passes those, although they may have had receipts.
func (o *operation) checkNoNewLoss(initial *cluster.Map, requests []*mirrorRequest) error {
	for chainID, request := range requests {
		current, err := o.waitForMap(request.response.MapVersion)
		if err != nil {
			return err
		}
		var earlier cluster.Chain
		if chainID < len(initial.Chains) {
			earlier = initial.Chains[chainID]
		}
		chain := &current.Chains[chainID]
		if len(chain.LostRanges) > len(earlier.LostRanges) || len(chain.WaivedEpochs) > len(earlier.WaivedEpochs) {
			return protocol.Errorf(ErrDataLost, "a range of chain %d was declared lost during the wait, so some of the acknowledged data may be gone", chainID)
		}
	}
	return nil
}

// runPerChain calls run for the chains [firstID, endID) in parallel, each with a copy of o, and returns the first error.
func (o *operation) runPerChain(firstID, endID int, run func(o *operation, chainID uint32) error) error {
	failures := make([]error, endID-firstID)
	platform.RunParallel(o.client.runtime, len(failures), len(failures), func(index int) {
		attempt := *o
		attempt.signal = o.client.runtime.NewSignal()
		failures[index] = run(&attempt, uint32(firstID+index))
	})
	return cmp.Or(failures...)
}

// waitForMirror polls a chain until the position in request's first response is mirrored.
func (o *operation) waitForMirror(chainID uint32, request *mirrorRequest) error {
	request.target = new(request.response.Committed)
	for {
		previous := request.response
		if _, err := o.callChain(chainID, request); err != nil {
			if cause := o.checkExpiry(o.client.runtime.Now()); cause != nil && previous.Mirror != nil {
				return newExpiryError(cause, describeMirrorLag(previous))
			}
			return err
		}
		status := request.response.Mirror
		if status != nil && status.IsClusterBehind {
			return protocol.Errorf(ErrDataLost, "the cluster is behind its mirror: %s", status.Problem)
		}
		if request.response.IsTargetMirrored {
			return nil
		}
		interval := min(max(o.client.runtime.Now().Sub(o.startTime)/4, minMirrorPollInterval), maxMirrorPollInterval)
		if cause := o.pause(interval); cause != nil {
			return newExpiryError(cause, describeMirrorLag(request.response))
		}
	}
}

func describeMirrorLag(position protocol.MirrorPosition) *Error {
	var reason string
	switch status := position.Mirror; {
	case status == nil:
		reason = "its tail knows no mirror"
	case status.Problem != "":
		reason = status.Problem
	case status.Lag == nil:
		reason = fmt.Sprintf("agent %q has not reported for %.0f s", status.Agent, status.SilenceSeconds)
	case position.HasProvisionalSeal:
		reason = "a provisional seal may hide acknowledged appends"
	default:
		reason = fmt.Sprintf("%d bytes remain, and agent %q last reported %.0f s ago", status.Lag.UnmirroredBytes, status.Agent, status.SilenceSeconds)
	}
	return protocol.Errorf(ErrUnavailable, "chain %d is not mirrored yet: %s", position.Chain, reason)
}
