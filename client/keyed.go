package client

import (
	"errors"
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/buffer"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/placement"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/transport"
)

const (
	// lookupHop is a hop that no append reaches, so a forward at it only looks for the key's blob.
	lookupHop     = math.MaxUint64
	lookupTimeout = time.Second
)

// keyedAppend delivers an append with an idempotency key. The blob leaves a full chain only
// after that chain has logged where it goes, so every attempt of every client ends on the
// same chain. The key's owner then binds it to the receipt (journal/deduplication.md).
type keyedAppend struct {
	*operation
	request *writeRequest
	// chainID is the chain that the blob was last sent to.
	chainID     uint32
	isAmbiguous bool
}

func (o *operation) appendKeyed(m *cluster.Map, r *writeRequest) (isAmbiguous bool, err error) {
	k, owner := keyedAppend{operation: o, request: r}, m.SlotOwner(cluster.ComputeSlot(r.Key[:]))
	if err := k.storeBlob(owner); err != nil {
		return k.isAmbiguous, err
	}
	if k.chainID != owner {
		redirect := &writeRequest{WriteRequest: protocol.WriteRequest{Record: r.Record}}
		redirect.Kind, redirect.Name, redirect.Offset = protocol.KindRedirect, r.receipt.File, r.receipt.Offset
		if _, err := o.callChain(owner, redirect); err != nil {
			return true, err // The blob is visible even if the owner refused the redirect.
		}
		if !isSameBlob(redirect.receipt, r.receipt) {
			r.receipt, k.chainID = redirect.receipt, owner
		}
	}
	// A redirect states only the least number of copies, which stands if the blob's chain does not answer.
	if file, _ := protocol.ParseFileName(r.receipt.File); file.Chain != k.chainID {
		o.deadline = earlierTime(o.deadline, o.client.runtime.Now().Add(lookupTimeout))
		if stored, err := k.sendForward(file.Chain, lookupHop, file.Chain); err == nil && isSameBlob(stored, r.receipt) {
			r.receipt = stored
		}
	}
	return false, nil
}

func isSameBlob(a, b protocol.Receipt) bool { return a.File == b.File && a.Offset == b.Offset }

// storeBlob follows and creates forwards, from chainID to the chain that answers with a receipt.
func (k *keyedAppend) storeBlob(chainID uint32) error {
	for ; ; k.request.Hop++ {
		err := k.sendBlob(chainID)
		if needsForward(err) {
			if err = k.forwardKey(); errors.Is(err, ErrInvalidArgument) {
				// Either a competing append has stored other bytes, or a head is of an older version.
				if err = k.sendBlob(chainID); needsForward(err) {
					return k.storeWithoutForward(err)
				}
			}
		}
		if !errors.Is(err, ErrNoSpace) || needsForward(err) {
			return err
		}
		chainID = *protocol.AsError(err).NextChain
	}
}

// needsForward reports whether err is the refusal of a full chain that names no next chain.
func needsForward(err error) bool {
	return errors.Is(err, ErrNoSpace) && protocol.AsError(err).NextChain == nil
}

func (k *keyedAppend) sendBlob(chainID uint32) error {
	mayBeStored, err := k.callChain(chainID, k.request)
	k.chainID, k.isAmbiguous = chainID, k.isAmbiguous || mayBeStored
	return err
}

// forwardKey asks the full chain k.chainID to forward the key to a chain with space. It
// returns the answer that the append would now get, which a competing attempt may have decided.
func (k *keyedAppend) forwardKey() error {
	var space spaceRequest
	_, err := k.callRanking(k.rankChains(), &space)
	if err == nil {
		k.request.receipt, err = k.sendForward(k.chainID, k.request.Hop, space.chainID)
	}
	return err
}

func (k *keyedAppend) sendForward(chainID uint32, hop uint64, nextChainID uint32) (protocol.Receipt, error) {
	forward := &writeRequest{WriteRequest: protocol.WriteRequest{Hop: hop, IsForward: true, Record: k.request.Record}}
	forward.Kind, forward.Offset = protocol.KindRedirect, uint64(nextChainID)
	_, err := k.callChain(chainID, forward)
	return forward.receipt, err
}

// storeWithoutForward keeps keyed appends working during a rolling upgrade, while a head
// does not know forwards. Only the owner's redirect then deduplicates across chains.
func (k *keyedAppend) storeWithoutForward(err error) error {
	k.request.Hop = 1
	for _, chainID := range k.rankChains() {
		if errors.Is(err, ErrNoSpace) {
			err = k.sendBlob(chainID)
		}
	}
	return err
}

func (k *keyedAppend) rankChains() []uint32 {
	return placement.Rank(k.client.topology.clusterMap.Load().Chains, k.request.Key[:])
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
