package client

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// chainFaults stop the writes of a chain. Some of its servers still answer topology requests.
var chainFaults = map[string]func(m *mockCluster, chainID int){
	"one member": func(m *mockCluster, chainID int) { m.changeEpoch(chainID, 0) },
	"dead head":  func(m *mockCluster, chainID int) { m.chains[chainID].servers[0].kill() },
	"silent head": func(m *mockCluster, chainID int) {
		m.network.Block(m.clientHost, m.chains[chainID].servers[0].host)
	},
}

// handOverSlots publishes a map in which recipientID owns the initial slots of ownerID.
func (m *mockCluster) handOverSlots(ownerID, recipientID int) {
	m.changeEpoch(ownerID, 0, 1, 2)
	m.clusterMap = m.clusterMap.Next()
	grant := cluster.Grant{SlotRange: m.clusterMap.Chains[ownerID].Slots, To: uint32(recipientID)}
	m.clusterMap.Handovers = []cluster.Handover{{Chain: uint32(ownerID), Epoch: m.chains[ownerID].projection.ID(), Grants: []cluster.Grant{grant}}}
	m.requireSuccess(m.clusterMap.Validate())
}

func TestRequestLeavesTheFormerOwnerOfItsSlot(t *testing.T) {
	key := record.ComputeKey("camera", "key")
	for name, injectFault := range chainFaults {
		t.Run(name+"/key", func(t *testing.T) {
			runMock(t, 2, func(m *mockCluster, c *Client) {
				ownerID := int(m.clusterMap.SlotOwner(cluster.ComputeSlot(key[:])))
				m.appendText(c, "camera", "frame")
				m.handOverSlots(ownerID, 1-ownerID)
				injectFault(m, ownerID)
				if actual, _ := m.appendText(c, "camera", "frame", WithIdempotencyKey("key")); actual != 1-ownerID {
					t.Errorf("chain = %d, expected %d", actual, 1-ownerID)
				}
			})
		})
		t.Run(name+"/object", func(t *testing.T) {
			runMock(t, 2, func(m *mockCluster, c *Client) {
				ownerID := int(m.clusterMap.SlotOwner(cluster.ComputeSlot([]byte("object"))))
				m.appendText(c, "camera", "frame")
				m.handOverSlots(ownerID, 1-ownerID)
				injectFault(m, ownerID)
				if _, err := c.PutObject(t.Context(), "object", bytes.NewReader([]byte("content"))); err != nil || m.chains[1-ownerID].findObject("object") < 0 {
					t.Errorf("PutObject: error=%v, expected an object on chain %d", err, 1-ownerID)
				}
			})
		})
	}
}

func TestAppendFailsOverToAChainThatItsMapLacked(t *testing.T) {
	for name, injectFault := range chainFaults {
		t.Run(name, func(t *testing.T) {
			for chainCount := 1; chainCount <= 2; chainCount++ {
				runMock(t, chainCount, func(m *mockCluster, c *Client) {
					m.appendText(c, "camera", "frame")
					m.addChain()
					for chainID := range chainCount {
						injectFault(m, chainID)
					}
					if actual, _ := m.appendText(c, "camera", "frame"); actual != chainCount {
						t.Errorf("chain = %d, expected %d", actual, chainCount)
					}
				})
			}
		})
	}
}

func TestAppendReturnsToAChainThatIsNoLongerFull(t *testing.T) {
	for name, injectFault := range chainFaults {
		t.Run(name, func(t *testing.T) {
			for fullID := range 2 {
				runMock(t, 2, func(m *mockCluster, c *Client) {
					m.appendText(c, "camera", "frame")
					injectFault(m, 1-fullID)
					recoveryTime := m.scheduler.Now() + 4*time.Second
					m.chains[fullID].intercept = interceptWrites(func() error {
						if m.scheduler.Now() < recoveryTime {
							return protocol.Errorf(ErrNoSpace, "the disks are full")
						}
						return nil
					})
					if actual, _ := m.appendText(c, "camera", "frame"); actual != fullID {
						t.Errorf("chain = %d, expected %d", actual, fullID)
					}
					if delay := m.scheduler.Now() - recoveryTime; delay > 10*time.Second {
						t.Errorf("the append succeeded %v after chain %d had space, expected at most 10 s", delay, fullID)
					}
				})
			}
		})
	}
}

func TestPinnedAppendIgnoresAnAddedChain(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		m.addChain()
		m.setWeights(0, 1)
		m.changeEpoch(0, 0)
		_, err := c.Append(t.Context(), "camera", []byte("frame"), Pinned())
		expectCode(t, err, ErrUnavailable)
	})
}

func TestReroutedAppendRemainsARetry(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		m.addChain()
		recoveryTime := m.scheduler.Now() + 4*time.Second
		for _, chain := range m.chains {
			chain.intercept = interceptWrites(func() error {
				if m.scheduler.Now() < recoveryTime {
					return protocol.Errorf(ErrUnavailable, "the outcome is unknown")
				}
				return nil
			})
		}
		m.appendText(c, "camera", "frame")
		if index := slices.IndexFunc(m.chains[0].writes[2:], func(write protocol.WriteRequest) bool { return !write.IsRetry }); index >= 0 {
			t.Errorf("attempt %d on chain 0 has IsRetry=false, expected true", index+2)
		}
	})
}

func TestReroutedPartOfAnEarlierProcessRemainsARetry(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		m.addChain()
		chainFaults["dead head"](m, 0)
		platform.Sleep(m.process, time.Second) // The client notices the closed connection, and so sends no attempt there.
		part := m.chains[0].writes[0].Record
		payload := buffer.Copy([]byte("frame"))
		defer payload.Release()
		sender := &partSender{client: c, clusterID: m.clusterMap.ClusterID}
		_, err := sender.sendPart(t.Context(), part, payload, true)
		if writes := m.chains[1].writes; err != nil || len(writes) != 1 || !writes[0].IsRetry {
			t.Errorf("error=%v writes=%+v, expected one write with IsRetry=true on the added chain", err, writes)
		}
	})
}

func TestRequestReturnsToAnOwnerWhoseMapWasOutdated(t *testing.T) {
	key := record.ComputeKey("camera", "key")
	runMock(t, 2, func(m *mockCluster, c *Client) {
		formerID := int(m.clusterMap.SlotOwner(cluster.ComputeSlot(key[:])))
		referral := &Error{Code: ErrInvalidArgument, SlotChain: new(uint32(formerID)), MapVersion: m.clusterMap.Version}
		m.handOverSlots(formerID, 1-formerID)
		m.changeEpoch(formerID, 0)
		owner := m.chains[1-formerID]
		owner.intercept = interceptWrites(func() error {
			if len(owner.writes) == 1 {
				return referral
			}
			return nil
		})
		if actual, _ := m.appendText(c, "camera", "frame", WithIdempotencyKey("key")); actual != 1-formerID {
			t.Errorf("chain = %d, expected %d", actual, 1-formerID)
		}
	})
}
