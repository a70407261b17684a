package client

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// optionalCountTimeout bounds the count that follows a successful upload. It covers the removal of a silent member.
	optionalCountTimeout = 10 * time.Second
	countConcurrency     = 16
)

// copiesRequest asks a chain for its number of complete copies.
type copiesRequest struct{ response protocol.CopiesResponse }

func (*copiesRequest) describe() (protocol.Type, *buffer.Buffer, int) {
	return protocol.TypeCopies, nil, 0
}

func (*copiesRequest) encode(epoch cluster.EpochID, _ bool) []byte {
	return transport.EncodeJSON(epoch)
}

func (r *copiesRequest) accept(body *buffer.Buffer) error { return decodeJSON(body, &r.response) }

// addBlobChain records that a content blob or an index blob of the object is on chainID.
func (u *upload) addBlobChain(chainID uint32) {
	if !slices.Contains(u.blobChains, chainID) {
		u.blobChains = append(u.blobChains, chainID)
	}
}

// reportNewCopies implements ReportCopies for an object that this upload has created with receipt.
func (u *upload) reportNewCopies(ctx context.Context, receipt Receipt) {
	if u.copyCount == nil {
		return
	}
	owner := u.client.topology.clusterMap.Load().SlotOwner(cluster.ComputeSlot([]byte(u.name)))
	// The object is stored, so a failure only leaves the count at 0.
	lowest, _, _ := u.startCount(ctx).countCopies(append([]uint32{owner}, u.blobChains...))
	// The receipt covers a new owner that the map does not show yet.
	*u.copyCount = min(lowest, receipt.Copies)
}

// reportExistingCopies implements ReportCopies for an object that existed. Only a comparison can fail.
func (u *upload) reportExistingCopies(ctx context.Context) (err error) {
	if u.copyCount == nil {
		return nil
	}
	*u.copyCount, err = u.startCount(ctx).countObjectCopies(u.name, u.blobChains)
	if u.isReadOnly {
		return err
	}
	return nil
}

func (u *upload) startCount(ctx context.Context) *operation {
	o := u.client.startOperation(ctx)
	if !u.isReadOnly {
		o.deadline = earlierTime(o.deadline, o.startTime.Add(optionalCountTimeout))
		o.isDeadlineFixed = true
	}
	return o
}

// countObjectCopies returns the lowest count among blobChains and the chains that can hold the
// manifest: the owner of its slot and the earlier ones, in a map as new as theirs.
func (o *operation) countObjectCopies(name string, blobChains []uint32) (int, error) {
	for minimumVersion := uint64(0); ; {
		m, err := o.waitForMap(minimumVersion)
		if err != nil {
			return 0, err
		}
		owner, earlier := m.TraceSlot(cluster.ComputeSlot([]byte(name)))
		chainIDs := append([]uint32{owner}, blobChains...)
		for _, tenure := range earlier {
			chainIDs = append(chainIDs, tenure.Chain)
		}
		lowest, mapVersion, err := o.countCopies(chainIDs)
		if err != nil || mapVersion <= m.Version {
			return lowest, err
		}
		minimumVersion = mapVersion
	}
}

// countCopies asks each of chainIDs, which it reorders. It returns their lowest count, or 0
// with an error, and the newest version of their maps.
func (o *operation) countCopies(chainIDs []uint32) (lowest int, mapVersion uint64, err error) {
	slices.Sort(chainIDs)
	chainIDs = slices.Compact(chainIDs)
	requests, failures := o.requestCopies(chainIDs)
	lowest = math.MaxInt
	for index, failure := range failures {
		if failure != nil {
			return 0, 0, failure
		}
		lowest = min(lowest, requests[index].response.CopyCount)
		mapVersion = max(mapVersion, requests[index].response.MapVersion)
	}
	return lowest, mapVersion, nil
}

func (o *operation) requestCopies(chainIDs []uint32) (requests []copiesRequest, failures []error) {
	requests, failures = make([]copiesRequest, len(chainIDs)), make([]error, len(chainIDs))
	platform.RunParallel(o.client.runtime, len(chainIDs), countConcurrency, func(index int) {
		attempt := *o
		attempt.signal = o.client.runtime.NewSignal()
		_, failures[index] = attempt.callChain(chainIDs[index], &requests[index])
	})
	return requests, failures
}

// UnreadableBytes describes the bytes that all of a chain's servers are known to lack, and whose loss is not declared.
type UnreadableBytes struct {
	// Count is an upper bound.
	Count uint64
	// Digest changes with their ranges. It is empty if the chain cannot tell those.
	Digest string
}

// ListUnreadableBytes returns them by chain ID. It omits the chains that have none or do not answer. Any token will do.
func (c *Client) ListUnreadableBytes(ctx context.Context) map[uint32]UnreadableBytes {
	o := c.startOperation(ctx)
	m, err := o.waitForMap(0)
	if err != nil {
		return nil
	}
	chainIDs := make([]uint32, len(m.Chains))
	for index := range m.Chains {
		chainIDs[index] = m.Chains[index].ID
	}
	unreadable := map[uint32]UnreadableBytes{}
	requests, failures := o.requestCopies(chainIDs)
	for index, request := range requests {
		if failures[index] == nil && request.response.UnreadableBytes > 0 {
			unreadable[chainIDs[index]] = UnreadableBytes{request.response.UnreadableBytes, request.response.UnreadableDigest}
		}
	}
	return unreadable
}
