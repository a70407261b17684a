package client

// This file lets the client of a gateway read from the server of its own process, which saves the copies and
// the encryption of a connection. Any other outcome than an answer leaves the read to the usual exchange.

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// A read that has waited this long goes to the members, whose latencies the client compares.
	smallLocalTimeout = 150 * time.Millisecond
	largeLocalTimeout = time.Second
	// localAvoidance is how long reads then stay away from the local server.
	localAvoidance = 2 * time.Second
)

// localReader is safe for concurrent use. A nil localReader serves no read.
type localReader struct {
	transport.LocalServer
	// failureTime is nil, or when the server was last late or unable to answer.
	failureTime atomic.Pointer[time.Time]
}

func newLocalReader(network platform.Network) *localReader {
	if server, isLocal := network.(transport.LocalServer); isLocal {
		return &localReader{LocalServer: server}
	}
	return nil
}

// findLocalProjection returns nil unless the local server may answer r.
func (c *Client) findLocalProjection(chainID uint32, r *readRequest) *cluster.Projection {
	if c.local == nil || c.direct != nil {
		return nil
	}
	if clusterMap := c.topology.clusterMap.Load(); clusterMap == nil || int(chainID) >= len(clusterMap.Chains) {
		return nil
	}
	projection := c.topology.findChain(chainID).projection.Load()
	if projection == nil {
		return nil
	}
	index := projection.FindMember(c.local.ServerName())
	rank := projection.FindMember(projection.Tail().Name) - index
	if index < 0 || rank < 0 {
		return nil
	}
	// With hard disks it takes only its own stripes, so that a long read still uses a disk of each member.
	if r.stripeNumber != 0 && c.local.HasHardDisks() && r.stripeNumber%uint64(countReaders(projection)) != uint64(rank) {
		return nil
	}
	if failureTime := c.local.failureTime.Load(); failureTime != nil && c.runtime.Now().Sub(*failureTime).Abs() < localAvoidance {
		return nil
	}
	return projection
}

// tryLocalRead reports whether the local server has answered r, with its data or with a proof of absence in err.
func (o *operation) tryLocalRead(chainID uint32, r *readRequest) (isAnswered bool, err error) {
	c := o.client
	projection := c.findLocalProjection(chainID, r)
	if projection == nil {
		return false, nil
	}
	now := c.runtime.Now()
	deadline := now.Add(smallLocalTimeout)
	if _, _, sizeBytes := r.describe(); sizeBytes > maxSmallReadBytes {
		deadline = now.Add(largeLocalTimeout)
	}
	if o.checkExpiry(now) != nil {
		return false, nil
	}
	call := c.local.StartLocalRead(admission.ExtractTag(o.ctx), r.encode(projection.ID(), false), o.signal)
	for ; !call.IsDone() && now.Before(deadline) && o.checkExpiry(now) == nil; now = c.runtime.Now() {
		o.wait(deadline)
	}
	data, err := call.Finish()
	switch {
	case err == nil && r.Mode == protocol.ReadCheck:
		data.Release()
		return true, nil
	case err == nil:
		r.data = data
		return true, nil
	case errors.Is(err, ErrNotFound), errors.Is(err, ErrUnwritten):
		return true, err
	case findReferral(err) == nil && o.checkExpiry(now) == nil && isRetryable(classifyError(err).Code):
		c.local.failureTime.Store(&now)
	}
	return false, nil
}
