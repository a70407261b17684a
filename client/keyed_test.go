package client

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// keyedFixture repeats one keyed append on a mock cluster.
type keyedFixture struct {
	*mockCluster
	// others are the chains apart from owner, in the key's order of preference.
	owner  *mockChain
	others []*mockChain
}

func runKeyedFixture(t *testing.T, steps func(k keyedFixture)) {
	runMock(t, 3, func(m *mockCluster, _ *Client) {
		key := record.ComputeKey("camera", "frame-1")
		k := keyedFixture{mockCluster: m, owner: m.chains[m.clusterMap.SlotOwner(cluster.ComputeSlot(key[:]))]}
		for _, id := range placement.Rank(m.clusterMap.Chains, key[:]) {
			if m.chains[id] != k.owner {
				k.others = append(k.others, m.chains[id])
			}
		}
		steps(k)
	})
}

// appendBlob appends from a new client, while exactly fullChains are full.
func (k keyedFixture) appendBlob(fullChains ...*mockChain) (Receipt, error) {
	for _, chain := range k.chains {
		chain.isFull = slices.Contains(fullChains, chain)
	}
	return k.newClient().Append(k.t.Context(), "camera", []byte("frame"), WithIdempotencyKey("frame-1"))
}

// refuseWrite makes chain answer its write with this number, counted from 1, with code.
func (c *mockChain) refuseWrite(number int, code Code) {
	c.intercept = func(requestType protocol.Type) error {
		if requestType == protocol.TypeWrite && len(c.writes) == number {
			return protocol.Errorf(code, "write %d is refused", number)
		}
		return nil
	}
}

// expectOneBlob checks that retries under any shortage get one receipt, for the only blob.
func (k keyedFixture) expectOneBlob(expected *mockChain, fullChains ...*mockChain) {
	k.t.Helper()
	receipt, err := k.appendBlob(fullChains...)
	k.requireSuccess(err)
	for _, fullChains := range [][]*mockChain{nil, k.chains} {
		if actual, err := k.appendBlob(fullChains...); err != nil || actual != receipt {
			k.t.Errorf("receipt of a retry = %+v, %v; expected %+v", actual, err, receipt)
		}
	}
	if bound := k.owner.entries[len(k.owner.entries)-1]; bound.Name != receipt.File || receipt.Copies != cluster.ReplicaCount {
		k.t.Errorf("owner's last record = %+v and receipt = %+v, expected one file with %d copies", bound, receipt, cluster.ReplicaCount)
	}
	var holders []*mockChain
	for _, chain := range k.chains {
		for _, entry := range chain.entries {
			if entry.Kind == record.KindAppend {
				holders = append(holders, chain)
			}
		}
	}
	if !slices.Equal(holders, []*mockChain{expected}) {
		k.t.Errorf("%d blobs are stored, expected one on chain %d", len(holders), expected.projection.Chain)
	}
	_, err = k.newClient().ReadReceipt(k.t.Context(), receipt)
	k.requireSuccess(err)
}

func TestKeyedAppendSkipsFullChains(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.expectOneBlob(k.others[1], k.owner, k.others[0])
		if actual := k.others[0].entries; len(actual) != 0 {
			t.Errorf("skipped chain has %+v, expected no record", actual)
		}
	})
}

func TestRepeatedKeyFailsWhileItsBlobIsUnreadable(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		expected, err := k.appendBlob(k.owner)
		k.requireSuccess(err)
		for _, server := range k.others[0].servers {
			server.kill()
		}
		start := k.scheduler.Now()
		_, err = k.appendBlob()
		ExpectCode(t, err, ErrUnavailable)
		if duration := k.scheduler.Now() - start; duration > DefaultTimeout+time.Second {
			t.Errorf("the append failed after %v, expected at most the timeout of %v", duration, DefaultTimeout)
		}
		for _, server := range k.others[0].servers {
			server.start()
		}
		if actual, err := k.appendBlob(); err != nil || actual != expected {
			t.Errorf("receipt after the restart = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

func TestBoundKeyIsComparedWithItsBlob(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.owner.isFull = true
		appendData := func(data []byte) (Receipt, error) {
			return k.newClient().Append(t.Context(), "camera", data, WithIdempotencyKey("frame-1"))
		}
		data := []byte("the first frame")
		expected, err := appendData(data)
		k.requireSuccess(err)
		_, err = appendData(testutil.BuildCollision(data, 0))
		ExpectCode(t, err, ErrInvalidArgument)
		if actual, err := appendData(data); err != nil || actual.File != expected.File || actual.Offset != expected.Offset {
			t.Errorf("receipt = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

func TestKeyedAppendOnFullClusterLeavesNoRecord(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		_, err := k.appendBlob(k.chains...)
		ExpectCode(t, err, ErrNoSpace)
		k.expectOneBlob(k.owner)
	})
}

func TestUnboundKeyIsNotStoredAgainWhenSpaceReturns(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.owner.refuseWrite(3, ErrNoSpace) // After the append and the forward.
		_, err := k.appendBlob(k.owner, k.others[0])
		ExpectCode(t, err, ErrUnavailable)
		k.expectOneBlob(k.others[1])
	})
}

func TestKeyedAppendStoresNothingIfTheForwardIsRefused(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.owner.refuseWrite(2, ErrNoSpace)
		_, err := k.appendBlob(k.owner)
		ExpectCode(t, err, ErrNoSpace)
		k.expectOneBlob(k.owner)
	})
}

func TestKeyTakenBeforeItsForwardIsInvalid(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.owner.intercept = func(protocol.Type) error {
			if len(k.owner.writes) >= 2 {
				return protocol.Errorf(ErrInvalidArgument, "the key was used for other bytes")
			}
			return nil
		}
		_, err := k.appendBlob(k.owner)
		ExpectCode(t, err, ErrInvalidArgument)
	})
}

func TestForwardedKeyReturnsToItsOwner(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.others[0].refuseWrite(1, ErrPermissionDenied)
		_, err := k.appendBlob(k.owner)
		ExpectCode(t, err, ErrPermissionDenied)
		k.expectOneBlob(k.owner, k.others...)
	})
}

func TestKeyedAppendFollowsTheWeights(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.clusterMap.Chains[k.owner.projection.Chain].Weight = 0.001
		k.clusterMap.Chains[k.others[0].projection.Chain].Weight = 0.001
		k.expectOneBlob(k.others[1])
	})
}

func TestKeyStaysOnItsOwnerIfTheWeightsSelectAChainThatIsDown(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.clusterMap.Chains[k.owner.projection.Chain].Weight = 0.001
		k.clusterMap.Chains[k.others[0].projection.Chain].Weight = 0.001
		for _, server := range k.others[1].servers {
			server.kill()
		}
		k.expectOneBlob(k.owner)
	})
}

func TestStoredKeyKeepsItsBlobWhenTheWeightsChange(t *testing.T) {
	runKeyedFixture(t, func(k keyedFixture) {
		k.expectOneBlob(k.owner)
		k.clusterMap.Chains[k.owner.projection.Chain].Weight = 0.001
		k.expectOneBlob(k.owner)
	})
}
