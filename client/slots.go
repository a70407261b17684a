package client

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// promptReferralCount covers a stale map, and the owner's referral to an earlier one. More
// referrals mean that a handover is in progress, so each is followed after a backoff.
const promptReferralCount = 2

// callSlot delivers r to the chain that answers for a name or key of slot, and returns that chain.
func (o *operation) callSlot(slot uint32, r request) (chainID uint32, isAmbiguous bool, err error) {
	m, err := o.waitForMap(0)
	if err != nil {
		return 0, false, err
	}
	chainID = m.SlotOwner(slot)
	// mapVersion is that of the map that selected chainID: this client's, or a referring server's.
	mapVersion := m.Version
	backoff := minBackoff
	for referralCount := 1; ; referralCount++ {
		// Any owner may be asked again, since each looks the name or key up in the earlier ones.
		o.route = route{mapVersion, o.client.runtime.Now(), func(_ *operation, current *cluster.Map) bool { return current.SlotOwner(slot) != chainID }}
		mayBeStored, err := o.callChain(chainID, r)
		o.route = route{}
		isAmbiguous = isAmbiguous || mayBeStored
		if errors.Is(err, errRerouted) {
			m = o.client.topology.clusterMap.Load()
			chainID, mapVersion = m.SlotOwner(slot), m.Version
			continue
		}
		referral := findReferral(err)
		if referral == nil || o.client.direct != nil {
			return chainID, isAmbiguous, err
		}
		if referral.MapVersion > o.client.topology.clusterMap.Load().Version {
			o.client.topology.mapPoller.refresh()
		}
		if referralCount > promptReferralCount {
			if cause := o.pause(addJitter(o.client.runtime, backoff)); cause != nil {
				return chainID, isAmbiguous, newExpiryError(cause, protocol.Errorf(ErrUnavailable, "slot %d is being handed over between chains %d and %d", slot, chainID, *referral.SlotChain))
			}
			backoff = min(2*backoff, recheckInterval)
		}
		chainID, mapVersion = *referral.SlotChain, referral.MapVersion
	}
}

// findReferral returns the refusal in err if it names the chain to ask instead, or nil.
func findReferral(err error) *Error {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && refusal.SlotChain != nil {
		return refusal
	}
	return nil
}
