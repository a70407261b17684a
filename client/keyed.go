package client

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/buffer"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/placement"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/transport"
)

// appendKeyed appends on the chain that owns r.Key. The blob leaves a full chain only
// after that chain has logged where it goes, so every attempt of every client ends on the
// same chain. The owner then binds the key to the receipt (journal/deduplication.md).
func (o *operation) appendKeyed(m *cluster.Map, r *writeRequest) (isAmbiguous bool, err error) {
	owner := m.SlotOwner(cluster.ComputeSlot(r.Key[:]))
	chainID := owner
	for ; ; r.Hop++ {
		var mayBeStored bool
		mayBeStored, err = o.callChain(chainID, r)
		isAmbiguous = isAmbiguous || mayBeStored
		if errors.Is(err, ErrNoSpace) && protocol.AsError(err).NextChain == nil {
			err = o.forwardKey(chainID, r, err)
		}
		if !errors.Is(err, ErrNoSpace) || protocol.AsError(err).NextChain == nil {
			break
		}
		chainID = *protocol.AsError(err).NextChain
	}
	if err != nil || chainID == owner {
		return isAmbiguous, err
	}
	redirect := &writeRequest{WriteRequest: protocol.WriteRequest{Record: r.Record}}
	redirect.Kind, redirect.Name, redirect.Offset = protocol.KindRedirect, r.receipt.File, r.receipt.Offset
	_, err = o.callChain(owner, redirect)
	r.receipt = redirect.receipt
	return true, err // The blob is visible even if the owner refused the redirect.
}

// forwardKey asks the chain that answered r with refusal to forward r.Key to a chain with
// space. It returns the answer that r would now get, which a competing attempt may have decided.
func (o *operation) forwardKey(chainID uint32, r *writeRequest, refusal error) error {
	var space spaceRequest
	_, err := o.callRanking(placement.Rank(o.client.topology.clusterMap.Load().Chains, r.Key[:]), &space)
	if err == nil {
		forward := &writeRequest{WriteRequest: r.WriteRequest}
		forward.Kind, forward.IsForward, forward.Offset = protocol.KindRedirect, true, uint64(space.chainID)
		_, err = o.callChain(chainID, forward)
		r.receipt = forward.receipt
	}
	if errors.Is(err, ErrInvalidArgument) {
		return refusal // During a rolling upgrade a head may not know these requests yet.
	}
	return err
}

// spaceRequest succeeds on a chain that takes blobs.
type spaceRequest struct {
	chainID uint32
}

func (*spaceRequest) describe() (protocol.Type, *buffer.Buffer, int) {
	return protocol.TypeSpace, nil, 0
}

func (*spaceRequest) encode(epoch cluster.EpochID, _ bool) []byte { return transport.EncodeJSON(epoch) }

func (r *spaceRequest) accept(body *buffer.Buffer) error { return decodeJSON(body, &r.chainID) }
