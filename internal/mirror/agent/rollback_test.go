package agent

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/lineage"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (f *uploadFixture) setServerMap(m *cluster.Map, isRegistryDown bool) {
	f.recordMutex.Lock()
	defer f.recordMutex.Unlock()
	f.serverMap, f.isRegistryDown = m, isRegistryDown
}

func TestPollDetectsARollbackOfTheMap(t *testing.T) {
	// Each change is applied to a copy of the mirror's map, which has version 5, two chains, a gap and a revocation.
	for _, testCase := range []struct {
		name                           string
		change                         func(m *cluster.Map)
		needsNewAgent, expectsRollback bool
	}{
		{"same map", func(*cluster.Map) {}, false, false},
		{"later map", func(m *cluster.Map) { m.Version++ }, false, false},
		{"lower version", func(m *cluster.Map) { m.Version-- }, false, true},
		{"other content", func(m *cluster.Map) { m.Chains[0].UsedPercent = 1 }, true, true},
		{"higher version without the revocation", func(m *cluster.Map) { m.Version, m.RevokedTokens = 1005, nil }, false, true},
		{"higher version without a chain", func(m *cluster.Map) { m.Version, m.Chains = 1005, m.Chains[:1] }, false, true},
		{"higher version without the gap", func(m *cluster.Map) { m.Version, m.Chains[0].Gap = 1005, nil }, false, true},
	} {
		for _, isNewAgent := range []bool{true, false} {
			if testCase.needsNewAgent && !isNewAgent {
				continue
			}
			servertest.RunCase(t, testCase.name, func(t *testing.T) {
				f := openFixture(t, cluster.Mirror{Generation: 1})
				mirrored := f.getMap().Next()
				mirrored.AddChain([]cluster.Server{{Name: "b", Address: "b:1"}})
				mirrored.Chains[0].AddGapLog(cluster.GapLog{Epoch: 1})
				mirrored.Version, mirrored.RevokedTokens = 5, []string{"01"}
				current := mirrored.Next()
				current.Version = mirrored.Version
				testCase.change(current)
				testutil.RequireNoError(t, f.repository.Write(t.Context(), layout.Key{Kind: layout.KindMap, Number: mirrored.Version}, mirrored.Encode()))
				f.withMutex(func() {
					if f.clusterMap = mirrored; isNewAgent {
						f.clusterMap = current
					}
					f.chains[0].published = &protocol.MirrorCoverage{}
				})
				testutil.RequireNoError(t, f.loadMetadata(t.Context()))
				for _, isRegistryDown := range []bool{true, false} {
					f.setServerMap(current, isRegistryDown)
					for range maxStaleMapCount + 1 {
						f.runRound(time.Minute)
					}
					var report protocol.MirrorReport
					f.withMutex(func() { report = f.describeChain(f.chains[0]) })
					if report.IsClusterBehind != (testCase.expectsRollback && !isRegistryDown) || (report.Coverage == nil) != testCase.expectsRollback {
						t.Errorf("is_new_agent=%t is_registry_down=%t: report = %+v, expected is_rollback=%t", isNewAgent, isRegistryDown, report, testCase.expectsRollback)
					}
				}
				if testCase.expectsRollback && (f.isRollbackSuperseded(current) || !f.isRollbackSuperseded(withVersion(mirrored, 2000))) {
					t.Error("the rollback must last until a later map contains the mirror's")
				}
			})
		}
	}
}

func withVersion(m *cluster.Map, version uint64) *cluster.Map {
	m = m.Next()
	m.Version = version
	return m
}

func TestSealIsComparedWithWhatOtherAgentsHaveMirrored(t *testing.T) {
	for name, agents := range map[string][]cluster.MirrorAgent{"duplicate agent": nil, "handover of another agent's chain": {{Name: "second", Chains: []uint32{0}}}} {
		servertest.RunCase(t, name, func(t *testing.T) {
			f := openFixture(t, cluster.Mirror{Generation: 1, Agents: agents})
			// The content of an object does not matter.
			key := layout.Key{Kind: layout.KindChunk, Log: f.projections[0].ID(), Range: rangeset.Range{End: 2 * batchBytes}}
			testutil.RequireNoError(t, f.repository.Write(t.Context(), key, nil))
			f.addEpoch(cluster.Seal{Epoch: 1, Length: batchBytes})
			if agents == nil {
				f.mirrorLatestEpoch()
			} else {
				f.clusterMap.Handovers = []cluster.Handover{{Epoch: cluster.EpochID{Number: 2}}}
				_ = f.storeMap(1) // The session records the error.
			}
			f.checkUploads(t, "batches 0 to 2", "projections 1", "projections 1")
			if err := f.checkUploadable(); !errors.Is(err, lineage.ErrNotContained) {
				t.Errorf("checkUploadable = %v, expected a rollback", err)
			}
		})
	}
}

func TestNothingThatFollowsARotationIsUploadedWithTheRetiredKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, cluster.Mirror{Generation: 1})
		f.mirrorLatestEpoch()
		rotated := f.getMap().Next()
		rotated.Mirror.EnableID++
		f.setServerMap(rotated, false)
		f.addEpoch(cluster.Seal{Epoch: 1, Length: batchBytes})
		f.mirrorLatestEpoch()
		f.checkUploads(t, "projections 1", "projections 1", "maps 1", "maps 1")
	})
}

func TestNewListHidesNoLostRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, cluster.Mirror{Generation: 1})
		mirrored, rolledBack := f.getMap().Next(), f.getMap().Next()
		mirrored.RevokedTokens, rolledBack.RevokedTokens = []string{"0000000000000001"}, []string{"0000000000000002"}
		current, lists := rolledBack.CompactRevocations()
		f.withMutex(func() { f.clusterMap, f.storedMap, f.storedLists[lists[0].Name] = current, mirrored, lists[0] })
		if err := f.storeMap(current.Version); !errors.Is(err, lineage.ErrMapNotContained) || f.listedMap != mirrored {
			t.Errorf("storeMap = %v, expected %v, and a comparison at the next poll", err, lineage.ErrMapNotContained)
		}
		f.checkUploads(t)
	})
}
