//go:build long

package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
)

const revokedTokenID = "0001020304050607"

// damageObjects flips a bit in the first copyCount objects whose key has fragment, or in all if there are fewer.
func (s *mirrorScript) damageObjects(fragment string, copyCount int) {
	s.Helper()
	keys := s.store.ListKeys(fragment)
	if len(keys) == 0 {
		s.Fatalf("no key has %q", fragment)
	}
	for _, key := range keys[:min(copyCount, len(keys))] {
		s.store.Objects[key][len(s.store.Objects[key])-1] ^= 1
	}
}

// mirrorRevocation returns the fragment of the keys of the map that revokes a token.
func (s *mirrorScript) mirrorRevocation() string {
	s.mirrorEverything()
	s.changeMap(func(next *cluster.Map) { next.RevokedTokens = []string{revokedTokenID} })
	s.waitForMap()
	s.appendBlob("after the revocation")
	s.mirrorEverything()
	return fmt.Sprintf("/maps/%016x.", s.readMap().Version)
}

func TestR36RestoreNeedsOneCopyOfEachMapAndProjection(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.damageObjects(s.mirrorRevocation(), 1)
		s.damageObjects(fmt.Sprintf("/projections/0000/%08x-", s.readLatestProjection().Epoch), 1)
		if actual := s.restoreSite(true).Next.RevokedTokens; !slices.Contains(actual, revokedTokenID) {
			s.Fatalf("revoked tokens = %v, expected %s", actual, revokedTokenID)
		}
	})
}

func TestR36RestoreRefusesToUndoALostMap(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint("is_deleted=", isDeleted), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				fragment := s.mirrorRevocation()
				if isDeleted {
					s.deleteObjects("/checkpoints/")
					s.startAgent()
					s.waitUntil("the mirror has a checkpoint", func() bool { return len(s.store.ListKeys("/checkpoints/")) > 0 })
					s.stopAgent()
					s.deleteObjects(fragment)
				} else {
					s.deleteObjects("/checkpoints/")
					s.damageObjects(fragment, 2)
				}
				restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
				s.expectSiteRefusal(restore, site, "revocations", "--accept-data-loss")
				restore.AcceptsDataLoss = true
				if effects := strings.Join(s.finishSiteRestore(restore, site).Effects, "\n"); !strings.Contains(effects, "would be undone") {
					s.Fatalf("effects = %s, expected the lost map", effects)
				}
				s.stopAgent()
				s.restoreSite(true)
			})
		})
	}
}

func TestR36RestoreGivesUpALostRevocationListOnlyIfAccepted(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.mirrorRevocation()
		compacted, _ := s.readMap().CompactRevocations()
		s.storeMetadata(1, compacted, s.readHistory())
		restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
		s.expectSiteRefusal(restore, site, "would be valid again", "--accept-data-loss")
		restore.AcceptsDataLoss = true
		expectEqual(s.script, "restored lists", len(s.finishSiteRestore(restore, site).Next.RevocationLists), 0)
	})
}

// An agent of v0.6 stores the map that disables the mirror.
func TestSiteIsRestoredFromAMapWithoutAMirror(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		blob := s.appendBlob("blob")
		s.mirrorEverything()
		disabled := s.readMap().Next()
		disabled.Mirror = nil
		s.storeMetadata(1, disabled, s.readHistory())
		s.finishSiteRestore(s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)})
		s.sendRead(blob).expectData("blob")
	})
}

func TestRepeatedSiteRestoreSucceedsOnlyWithTheSameSelection(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		earlier := map[uint32]cluster.EpochID{0: s.readLatestProjection().ID()}
		s.mirrorEverything()
		s.enableGeneration(2, loadAgentKeys())
		s.restartAll()
		s.appendBlob("blob")
		s.mirrorEverything()
		last := map[uint32]cluster.EpochID{0: s.readLatestProjection().ID()}
		s.restoreSite(true)
		repeat := func(generation uint32, lastEpochs map[uint32]cluster.EpochID) error {
			_, err := admin.RestoreSite(t.Context(), s.newRestore(), admin.Site{ClusterID: clusterID, Generation: generation, LastEpochs: lastEpochs})
			return err
		}
		s.requireNoError(repeat(2, last))
		s.expectRefusal(repeat(1, nil), "another --generation")
		s.expectRefusal(repeat(0, earlier), "--last-epoch")
	})
}

func TestR36RestoreAdvisesTheGenerationThatTheClusterUsedLast(t *testing.T) {
	t.Parallel()
	for _, isAbandoned := range []bool{false, true} {
		t.Run(fmt.Sprint("is_second_an_abandoned_restore=", isAbandoned), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				expected, other := 2, 1
				s.appendBlob("in generation 1")
				s.mirrorEverything()
				if isAbandoned {
					expected, other = 1, 2
					abandoned := s.abandonRestore()
					maps.Copy(s.store.Objects, abandoned)
				} else {
					s.enableGeneration(2, loadAgentKeys())
					s.restartAll()
					s.appendBlob("in generation 2")
					s.mirrorEverything()
				}
				s.enableGeneration(3, loadAgentKeys())
				s.mirrorEverything()
				s.deleteObjects("/00000003/chunks/", "/00000003/packs/", "/00000003/verified/", "/00000003/checkpoints/", "/00000003/projections/")
				restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
				restore.IsDryRun = true
				_, err := admin.RestoreSite(t.Context(), restore, site)
				s.expectRefusal(err, fmt.Sprintf("--generation %d restores", expected))
				if strings.Contains(err.Error(), fmt.Sprintf("--generation %d restores", other)) {
					s.Fatalf("error = %v, expected no advice for generation %d", err, other)
				}
			})
		})
	}
}
