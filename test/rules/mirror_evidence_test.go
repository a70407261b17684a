//go:build long

package rules

// These tests damage or withhold what shows the history of a mirror: projections, and earlier generations.

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *mirrorScript) deleteLatestProjection(generation uint32) {
	s.deleteObjects(fmt.Sprintf("/%08x/projections/0000/%08x-", generation, s.readLatestProjection().Epoch))
}

func TestR36RestoreRefusesALogWhoseProjectionIsLost(t *testing.T) {
	t.Parallel()
	for _, generation := range []uint32{1, 2} {
		t.Run(fmt.Sprint("generation=", generation), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				s.restartAll()
				s.waitForFinalSeals()
				s.appendBlob("confirmed blob")
				s.mirrorEverything()
				// The generation of a restore inherits that log.
				if generation == 2 {
					s.restoreSite(true)
				}
				s.deleteLatestProjection(generation)
				s.expectSiteRefusal(s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}, "the mirror lacks it", "mirror read")
			})
		})
	}
}

func (s *mirrorScript) expectAgentReportsRollback() {
	s.Helper()
	s.startAgent()
	s.sleep(observationDuration)
	if status := s.fetchMirrorPosition(nil).Mirror; !status.IsClusterBehind {
		s.Fatalf("mirror status = %+v, expected that the cluster is behind", status)
	}
	s.stopAgent()
}

func TestR34RollbackToBeforeTheStartOfAGenerationIsReported(t *testing.T) {
	t.Parallel()
	for _, replacesKeys := range []bool{false, true} {
		t.Run(fmt.Sprint("replaces_keys=", replacesKeys), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				s.mirrorEverything()
				rollBack := (&rollbackModel{mirrorScript: s}).copyCluster()
				if replacesKeys {
					s.agentKeys = loadRotatedKeys()
				}
				s.enableGeneration(2, s.agentKeys)
				s.appendBlob("lost blob")
				s.mirrorEverything()
				rollBack()
				s.expectAgentReportsRollback()
				_, err := agent.Verify(context.Background(), s.newAgentConfig(s.control), agent.Verification{Timeout: time.Minute})
				s.expectRefusal(err, "the cluster is behind its mirror", "had generation 2")
				s.enableGeneration(3, s.agentKeys)
				s.mirrorEverything()
			})
		})
	}
}

func TestR34RollbackAfterTheStartOfAGenerationIsNotAccepted(t *testing.T) {
	t.Parallel()
	for _, losesEpoch := range []bool{false, true} {
		t.Run(fmt.Sprint("loses_epoch=", losesEpoch), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				cutEpoch := s.readLatestProjection().ID()
				rollBack := (&rollbackModel{mirrorScript: s}).copyCluster()
				var lost protocol.Receipt
				if losesEpoch {
					s.restartAll()
					s.waitForFinalSeals()
					lost = s.appendBlob("lost blob")
					s.mirrorEverything()
					s.enableGeneration(2, loadAgentKeys())
					mirror := s.readMap().Mirror
					rollBack()
					s.changeMap(func(next *cluster.Map) { next.Mirror = mirror })
					s.waitForMap()
				} else {
					_, lost = s.loseMirroredBlob(func() { s.enableGeneration(2, loadAgentKeys()) })
				}
				s.expectAgentReportsRollback()
				history, m := s.readHistory(), s.readMap()
				restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
				_, err := admin.RestoreChain(context.Background(), restore, 0, nil)
				s.expectRefusal(err, "the cluster has lost", "--site")
				// An agent of v0.6 has uploaded the rolled-back history.
				s.storeMetadata(2, m, history)
				if losesEpoch {
					s.expectSiteRefusal(restore, site, "--generation 1 restores")
					site.Generation = 1
				} else {
					s.expectSiteRefusal(restore, site, "final seal", "--last-epoch 0=")
					site.LastEpochs = map[uint32]cluster.EpochID{0: cutEpoch}
				}
				s.finishSiteRestore(restore, site)
				s.sendRead(lost).expectData("lost blob")
				s.waitForMirror()
			})
		})
	}
}

func TestR35FailedProjectionOfAnAbandonedBranchIsNoRollback(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("is_damaged=", isDamaged), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				s.mirrorEverything()
				keys := s.storeAbandonedBranch()
				if isDamaged {
					s.store.Objects[keys[0]] = s.store.Objects[keys[0]][:100]
				} else {
					s.failReads(keys)
				}
				s.restartAll()
				s.waitForFinalSeals()
				confirmed := s.appendBlob("confirmed blob")
				s.mirrorEverything()
				s.restoreChain()
				s.startAgent()
				s.waiveGap()
				s.sendRead(confirmed).expectData("confirmed blob")
			})
		})
	}
}

// denyGeneration makes every request for an object of generation fail.
func (s *mirrorScript) denyGeneration(generation uint32) {
	s.store.Intercept = func(_, key string) error {
		if strings.Contains(key, fmt.Sprintf("%s/%08x/", clusterID, generation)) {
			return protocol.Errorf(protocol.PermissionDenied, "the policy denies %s", key)
		}
		return nil
	}
}

func TestR35InaccessibleGenerationBlocksOnlyAProof(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		earlier := s.appendBlob("earlier blob")
		s.mirrorEverything()
		s.enableGeneration(2, loadAgentKeys())
		s.denyGeneration(1)
		later := s.appendBlob("later blob")
		s.mirrorEverything()
		restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
		s.expectSiteRefusal(restore, site, "/00000001/chunks/", "--accept-data-loss")
		restore.AcceptsDataLoss = true
		s.finishSiteRestore(restore, site)
		s.sendRead(earlier).expectData("earlier blob")
		s.sendRead(later).expectData("later blob")
		s.waitForMirror()
	})
}

func TestR35InaccessibleGenerationProvesNoLoss(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.mirrorEverything()
		s.startPartialGeneration()
		s.denyGeneration(1)
		s.destroyEverywhere(destroyPayloadSector)
		s.startAgent()
		s.expectMessage(s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.Unavailable), "is unreadable")
		s.sleep(observationDuration)
		s.expectMessage(s.sendLossRequest().expectError(protocol.Unavailable), "mirror verify --accept-data-loss")
		s.verifyReplicas()
		_, err := agent.Verify(context.Background(), s.newAgentConfig(s.control), agent.Verification{AcceptsDataLoss: true, Timeout: time.Minute})
		s.expectRefusal(err, "were given up")
		s.sleep(observationDuration)
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.DataLost)
	})
}

func TestR28SiteRefusesTheAuthorityOfAnyEarlierGeneration(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.authorities = []string{"0a"}
		s.mirrorEverything()
		s.enableGeneration(2, loadAgentKeys())
		s.authorities = []string{"0b"}
		s.mirrorEverything()
		s.authorities = []string{"0c"}
		s.finishSiteRestore(s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true), Authorities: s.authorities})
		s.waitForMirror()
		s.stopAgent()
		servers := s.replaceMachines(true)
		for _, fingerprint := range []string{"0a", "0b", "0c"} {
			s.expectSiteRefusal(s.newRestore(), admin.Site{ClusterID: clusterID, Servers: servers, Authorities: []string{fingerprint}}, "rotate-authority")
		}
	})
}

func (s *mirrorScript) mirrorPackWithDamage(isAtEnd bool) sharedBatch {
	s.addArchiveDisks(testPackBytes, s.machines...)
	shared := s.appendSharedBatch()
	s.mirrorEverything()
	s.deleteObjects(fmt.Sprintf("/chunks/0000/%08x-", shared.epoch))
	content, offset := s.store.Objects[s.listLogObjects(shared.epoch)[0]], 200
	if isAtEnd {
		offset = len(content) - 100
	}
	content[offset] ^= 1
	return shared
}

func TestRestoreReturnsAPackWhoseStartOrEndIsDamaged(t *testing.T) {
	t.Parallel()
	for _, isAtEnd := range []bool{false, true} {
		t.Run(fmt.Sprint("is_at_end=", isAtEnd), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				shared := s.mirrorPackWithDamage(isAtEnd)
				s.restoreAndStartSite(true)
				s.startAgent()
				s.waiveGap()
				s.expectReadableExcept(shared)
			})
		})
	}
}

// A record of v0.6 has no copy of those parts either.
func TestRestoreNamesAPackWhoseStartOrEndIsDamaged(t *testing.T) {
	t.Parallel()
	for _, isAtEnd := range []bool{false, true} {
		t.Run(fmt.Sprint("is_at_end=", isAtEnd), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				shared := s.mirrorPackWithDamage(isAtEnd)
				for _, key := range s.store.ListKeys(fmt.Sprintf("/verified/0000/%08x-", shared.epoch)) {
					s.store.Objects[key][len(s.store.Objects[key])-1] ^= 1
				}
				expected := fmt.Sprintf(") of the log of epoch %d is lost", shared.epoch)
				if effects := strings.Join(s.restoreSite(true).Effects, "\n"); !strings.Contains(effects, expected) {
					s.Fatalf("effects = %s, expected a range with %q", effects, expected)
				}
			})
		})
	}
}
