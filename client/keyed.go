package client

import (
	"cmp"
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// keyedAppend delivers an append with an idempotency key. The blob leaves a chain that is full
// or has more than its share only after that chain has logged where it goes, so every attempt of every
// client ends on the same chain. The key's owner then binds it to the receipt (journal/deduplication.md).
type keyedAppend struct {
	*operation
	request *writeRequest
	// chainID is the chain of the current hop.
	chainID     uint32
	isAmbiguous bool
}

func (o *operation) appendKeyed(r *writeRequest) (isAmbiguous bool, err error) {
	k := keyedAppend{operation: o, request: r}
	k.forwardExcessKey()
	if err := k.storeBlob(); err != nil {
		if bound := protocol.AsError(err).BoundBlob; bound != nil {
			return k.isAmbiguous, k.adoptBlob(*bound)
		}
		return k.isAmbiguous, err
	}
	if r.Hop == 0 {
		return false, nil
	}
	redirect := &writeRequest{WriteRequest: protocol.WriteRequest{Record: r.Record}}
	redirect.Kind = record.KindRedirect
	redirect.Name = r.receipt.File
	redirect.Offset = r.receipt.Offset
	_, _, err = o.callSlot(cluster.ComputeSlot(r.Key[:]), redirect)
	if err == nil && !isSameBlob(redirect.receipt, r.receipt) {
		err = k.adoptBlob(redirect.receipt)
	}
	return err != nil, err // The blob is visible even if the owner refused the redirect.
}

// adoptBlob makes the blob that the key is bound to the append's receipt, if it has the same bytes.
func (k *keyedAppend) adoptBlob(bound protocol.Receipt) error {
	comparison := newBlobComparison(bound, k.request.payload)
	comparison.Key = k.request.Key
	err := k.compareBlob(comparison)
	k.request.receipt = comparison.receipt
	if errors.Is(err, ErrWritten) {
		return protocol.Errorf(ErrInvalidArgument, "the idempotency key was used for other bytes with the same length=%d and checksum=%v", bound.Length, bound.Checksum)
	}
	return err
}

func isSameBlob(a, b protocol.Receipt) bool { return a.File == b.File && a.Offset == b.Offset }

// storeBlob follows and creates forwards, from the key's owner to the chain that answers with a receipt.
func (k *keyedAppend) storeBlob() error {
	for ; ; k.request.Hop++ {
		err := k.sendBlob()
		if needsForward(err) {
			if err = k.forwardKey(); errors.Is(err, ErrInvalidArgument) {
				// A competing append has stored a blob, which the head compares with this one, or the slot has another owner.
				err = k.sendBlob()
			}
		}
		if !errors.Is(err, ErrNoSpace) || needsForward(err) || protocol.AsError(err).BoundBlob != nil {
			return err
		}
		k.chainID = *protocol.AsError(err).NextChain
	}
}

// needsForward reports whether err is the refusal of a full chain that names no next chain.
func needsForward(err error) bool {
	return errors.Is(err, ErrNoSpace) && protocol.AsError(err).NextChain == nil
}

func (k *keyedAppend) sendBlob() (err error) {
	var mayBeStored bool
	if k.request.Hop == 0 {
		k.chainID, mayBeStored, err = k.callSlot(cluster.ComputeSlot(k.request.Key[:]), k.request)
	} else {
		mayBeStored, err = k.callChain(k.chainID, k.request)
	}
	k.isAmbiguous = k.isAmbiguous || mayBeStored
	return err
}

// forwardKey asks the full chain k.chainID to forward the key to a chain with space. It
// returns the answer that the append would now get, which a competing attempt may have decided.
func (k *keyedAppend) forwardKey() error {
	var space spaceRequest
	if _, err := k.callChainWithSpace(k.client.topology.clusterMap.Load(), string(k.request.Key[:]), &space); err != nil {
		return err
	}
	_, err := k.callChain(k.chainID, k.newForward(space.chainID))
	return cmp.Or[error](err, protocol.Errorf(ErrUnavailable, "chain %d answered a forward with a receipt", k.chainID))
}

// forwardExcessKey asks the key's owner for a forward if the shares select another chain, and that takes
// blobs now. It advances to hop 1 if the owner has a forward. After any other answer the owner gets the blob.
func (k *keyedAppend) forwardExcessKey() {
	m, router := k.client.topology.clusterMap.Load(), k.client.router
	slot := cluster.ComputeSlot(k.request.Key[:])
	owner := m.SlotOwner(slot)
	target := router.selectKeyChain(m, k.request.Key[:], owner, k.client.runtime.Now())
	if target == owner {
		return
	}
	if !k.tryChain(target, &spaceRequest{}) {
		router.avoidChain(k.client.topology.findChain(target), causeFailure, k.client.runtime.Now())
		return
	}
	_, _, err := k.callSlot(slot, k.newForward(target))
	if errors.Is(err, ErrNoSpace) && !needsForward(err) {
		k.chainID = *protocol.AsError(err).NextChain
		k.request.Hop++
	}
}

func (k *keyedAppend) newForward(target uint32) *writeRequest {
	forward := &writeRequest{WriteRequest: protocol.WriteRequest{Hop: k.request.Hop, IsForward: true, Record: k.request.Record}}
	forward.Kind = record.KindRedirect
	forward.Offset = uint64(target)
	return forward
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
