//go:build long

package rules

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *mirrorScript) deleteObjects(fragments ...string) {
	for _, fragment := range fragments {
		for _, key := range s.store.ListKeys(fragment) {
			delete(s.store.Objects, key)
		}
	}
}

// startPartialGeneration starts generation 2, and leaves it with metadata but without logs.
func (s *mirrorScript) startPartialGeneration() {
	s.enableGeneration(2, loadAgentKeys())
	s.mirrorEverything()
	s.deleteObjects("/00000002/chunks/", "/00000002/packs/", "/00000002/verified/", "/00000002/checkpoints/")
}

// loseMirroredBlob rolls the servers back to before a blob that the mirror has, and lets them seal its log.
// It calls beforeRollback, unless nil, once the mirror has the blob.
func (s *mirrorScript) loseMirroredBlob(beforeRollback func()) (kept, lost protocol.Receipt) {
	kept = s.appendBlob("kept blob")
	s.sleep(settleDuration)
	var restorations []func()
	for _, m := range s.machines {
		snapshot := m.disks.Snapshot(dataDirectory)
		restorations = append(restorations, func() { m.disks.RestoreDevice(dataDirectory, snapshot) })
	}
	lost = s.appendBlob("lost blob")
	s.mirrorEverything()
	if beforeRollback != nil {
		beforeRollback()
	}
	s.killAll()
	for index, m := range s.machines {
		restorations[index]()
		m.start()
	}
	s.waitForMembers(s.machines...)
	s.waitForFinalSeals()
	return kept, lost
}

func TestR36RestoreReturnsWhatOnlyAnEarlierGenerationHolds(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"chain", "site"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				sealed := s.appendBlob("in a sealed log")
				s.restartAll()
				s.waitForFinalSeals()
				last := s.appendBlob("in the last log")
				s.sendObjectWrite("object", "confirmed object").expectReceipt()
				s.mirrorEverything()
				s.startPartialGeneration()
				restoreMethods[name](s)
				s.startAgent()
				s.waiveGap()
				s.sendRead(sealed).expectData("in a sealed log")
				s.sendRead(last).expectData("in the last log")
				s.sendObjectRead("object").expectData("confirmed object")
				s.waitForMirror()
			})
		})
	}
}

func TestR36RestoreNamesAnEarlierGenerationWithMoreEpochs(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.restartAll()
		confirmed := s.appendBlob("confirmed blob")
		s.mirrorEverything()
		s.startPartialGeneration()
		s.deleteObjects(fmt.Sprintf("/00000002/projections/0000/%08x-", s.readLatestProjection().Epoch))
		restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
		s.expectSiteRefusal(restore, site, "--generation 1 restores")
		site.Generation = 1
		s.finishSiteRestore(restore, site)
		s.sendRead(confirmed).expectData("confirmed blob")
	})
}

func TestR36RestoreKeepsALossThatANewGenerationHasAccepted(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"chain", "site"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				kept, lost := s.loseMirroredBlob(nil)
				s.startPartialGeneration()
				restoreMethods[name](s)
				s.startAgent()
				s.waiveGap()
				s.sendRead(kept).expectData("kept blob")
				s.sendRead(lost).expectError(protocol.Unwritten)
				s.waitForMirror()
			})
		})
	}
}

func TestR36RestoreRefusesBytesBeyondAFinalSeal(t *testing.T) {
	t.Parallel()
	for _, acceptsDataLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("accepts_data_loss=", acceptsDataLoss), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				cutEpoch := s.readLatestProjection().ID()
				kept, lost := s.loseMirroredBlob(nil)
				history := s.readHistory()
				restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
				_, err := admin.RestoreChain(context.Background(), restore, 0, nil)
				s.expectRefusal(err, "final seal", "--site")
				// A second agent of v0.6 has uploaded the rolled-back epochs.
				for _, projection := range history.Page(cutEpoch.Number+1, int(history.Length())) {
					s.storeProjection(projection)
				}
				s.expectSiteRefusal(restore, site, "final seal", "--last-epoch 0=")
				if restore.AcceptsDataLoss = acceptsDataLoss; !acceptsDataLoss {
					site.LastEpochs = map[uint32]cluster.EpochID{0: cutEpoch}
				}
				s.finishSiteRestore(restore, site)
				s.sendRead(kept).expectData("kept blob")
				if !acceptsDataLoss {
					s.sendRead(lost).expectData("lost blob")
				}
				s.waitForMirror()
			})
		})
	}
}

// abandonRestore restores the site from the store as it is, into a registry that nobody uses. It returns the objects that this adds.
func (s *mirrorScript) abandonRestore() map[string][]byte {
	streams, before, restore, servers := s.registry.streams, maps.Clone(s.store.Objects), s.newRestore(), s.readMap().Chains[0].Servers
	s.killAll()
	s.registry.streams = map[string][]registry.Entry{}
	_, err := admin.RestoreSite(context.Background(), restore, admin.Site{ClusterID: clusterID, Servers: servers})
	s.requireNoError(err)
	added := s.store.Objects
	maps.DeleteFunc(added, func(key string, _ []byte) bool { return before[key] != nil })
	s.registry.streams, s.store.Objects = streams, before
	s.restartAll()
	return added
}

func TestR36RestoreSkipsAnAbandonedOne(t *testing.T) {
	t.Parallel()
	for _, isContinued := range []bool{false, true} {
		t.Run(fmt.Sprint("is_continued=", isContinued), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				s.mirrorEverything()
				beyondLimit := s.appendBlob("beyond the limit")
				abandoned := s.abandonRestore()
				later := s.appendBlob("in a later epoch")
				// The old site's agent has not noticed the new generation yet.
				s.mirrorEverything()
				maps.Copy(s.store.Objects, abandoned)
				if isContinued {
					s.continueGenerationAsEarlierRelease()
				}
				restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
				s.failReads(s.listLogObjects(s.readLatestProjection().Epoch))
				s.expectSiteRefusal(restore, site, "is unreadable")
				s.store.Intercept = nil
				s.finishSiteRestore(restore, site)
				s.sendRead(beyondLimit).expectData("beyond the limit")
				s.sendRead(later).expectData("in a later epoch")
				expectEqual(s.script, "has the old site's revocation", len(s.readMap().RevokedTokens) == 1, isContinued)
			})
		})
	}
}

// continueGenerationAsEarlierRelease revokes a token, and stores the cluster's metadata in generation 2, as v0.6 did after `mirror enable`.
func (s *mirrorScript) continueGenerationAsEarlierRelease() {
	s.changeMap(func(next *cluster.Map) { next.RevokedTokens = []string{strings.Repeat("01", 16)} })
	s.enableGeneration(2, loadAgentKeys())
	s.storeMetadata(2, s.readMap(), s.readHistory())
}

func (s *mirrorScript) storeMetadata(generation uint32, m *cluster.Map, history *cluster.History) {
	ctx := context.Background()
	target, err := repository.Open(ctx, s.store, loadAgentKeys(), layout.Root{ClusterID: clusterID, Generation: generation})
	s.requireNoError(err)
	s.requireNoError(target.Write(ctx, layout.Key{Kind: layout.KindMap, Number: m.Version}, m.Encode()))
	for _, projection := range history.Page(1, protocol.MaxHistoryPage) {
		s.requireNoError(target.Write(ctx, layout.Key{Kind: layout.KindProjection, Log: projection.ID()}, projection.Encoded()))
	}
}

func TestR36RestoreRefusesLogsWhoseMapIsLost(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.startAgent()
		s.waitForMirror()
		earlierMaps := s.store.ListKeys("/maps/")
		recipients := s.handOverAllSlots()
		s.machines = append(s.machines, recipients...)
		s.sendWriteToChain(recipients, s.newAppend("on the added chain")).expectReceipt()
		s.sleep(observationDuration)
		s.stopAgent()
		s.deleteObjects(s.store.ListKeys("/maps/")[len(earlierMaps):]...)
		s.expectSiteRefusal(s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}, "chain 1 has logs that need a later cluster map")
	})
}

// storeAbandonedBranch stores read-only successors of the current epoch, and returns their keys.
func (s *mirrorScript) storeAbandonedBranch() []string {
	earlier := s.store.ListKeys("/projections/")
	branch := s.configureSuccessor()
	branch.Members, branch.Seals[0].PendingMembers = branch.Members[:1], []string{"b", "c"}
	source, err := repository.Open(context.Background(), s.store, loadAgentKeys(), layout.Root{ClusterID: clusterID, Generation: 1})
	s.requireNoError(err)
	// Readers meet the branches in the order of their checksums.
	for cluster.NewProjection(branch).ID().Checksum > 1<<56 {
		branch.Reason += "."
	}
	for range 3 {
		projection := cluster.NewProjection(branch)
		s.requireNoError(source.Write(context.Background(), layout.Key{Kind: layout.KindProjection, Log: projection.ID()}, projection.Encoded()))
		branch.Epoch, branch.Parent = projection.Epoch+1, projection.ID()
	}
	return slices.DeleteFunc(s.store.ListKeys("/projections/"), func(key string) bool { return slices.Contains(earlier, key) })
}

// A rebuild of the registry abandons a read-only epoch that only a lost server knew.
func TestR34AbandonedReadOnlyBranchIsNoRollback(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"chain", "site"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				reservation := s.reserveRange(10)
				s.mirrorEverything()
				s.storeAbandonedBranch()
				s.restartAll()
				s.waitForFinalSeals()
				s.sendRangeWrite(reservation).expectReceipt()
				s.mirrorEverything()
				content, err := s.readFromMirror(reservation)
				s.requireNoError(err)
				restoreMethods[name](s)
				s.startAgent()
				s.waiveGap()
				s.sendRead(reservation).expectData(content)
			})
		})
	}
}

func TestRepeatedRestoreOfAChainLeavesTheEpochOfItsSilentServers(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.mirrorEverything()
		s.restoreChain()
		s.killAll()
		plan, err := admin.RestoreChain(context.Background(), s.newRestore(), 0, describeServers(s.machines...))
		s.requireNoError(err)
		expectEqual(s.script, "the repetition changes the map", plan.Next != nil, false)
	})
}

func TestWaiverOutlastsASlowListing(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		mirrored := s.appendBlob("mirrored blob")
		s.mirrorEverything()
		epoch := s.readLatestProjection().Epoch
		s.restoreChain()
		s.startAgent()
		s.waitForCopies()
		s.store.Intercept = func(operation, key string) error {
			if operation == "list" && strings.Contains(key, fmt.Sprintf("/packs/0000/%08x-", epoch)) {
				s.sleep(12 * time.Second)
			}
			return nil
		}
		s.waiveGap()
		s.sendRead(mirrored).expectData("mirrored blob")
	})
}

func TestR28SiteNeedsAnotherAuthorityWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.authorities = []string{"0a"}
		s.mirrorEverything()
		epochTime := s.readLatestProjection().Time
		restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
		// The second pass starts from the generation of the first restore.
		for range 2 {
			site.Authorities, site.AuthorityTime = []string{"0b", "0a"}, epochTime.Add(time.Hour)
			s.expectSiteRefusal(restore, site, "rotate-authority")
			site.Authorities, site.AuthorityTime = []string{"0b"}, epochTime.Add(-time.Hour)
			_, err := admin.RestoreSite(context.Background(), restore, site)
			s.requireNoError(err)
		}
	})
}

func TestCheckpointFromAClockThatWasAheadIsSuperseded(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		for _, offset := range []time.Duration{24 * time.Hour, 0} {
			s.startAgent()
			s.agent.ClockOffset = offset
			s.appendBlob("blob")
			s.sleep(observationDuration)
			s.stopAgent()
		}
		expected := "checkpoint is from " + s.control.Now().UTC().Format(time.DateOnly)
		if effects := strings.Join(s.restoreSite(true).Effects, "\n"); !strings.Contains(effects, expected) {
			s.Fatalf("effects = %s, expected %q", effects, expected)
		}
	})
}

func TestRestoredChainKeepsTheSpaceThatItsCopyNeeds(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		const capacityBytes, blobBytes = 8 << 20, 200 << 10
		limitArchives := func() {
			for _, m := range s.machines {
				for _, directory := range archiveDirectories {
					m.disks.SetCapacity(directory, capacityBytes/uint64(len(archiveDirectories)))
				}
			}
			s.sleep(observationDuration)
		}
		appendUntilFull := func(limit int) (receipts []protocol.Receipt) {
			for ; len(receipts) < limit && !s.findHead().getStatus().IsFull; s.sleep(time.Second) {
				receipts = append(receipts, s.appendBlob(strings.Repeat("x", blobBytes)))
			}
			return receipts
		}
		s.addArchiveDisks(testPackBytes, s.machines...)
		for _, m := range s.machines {
			addArchive := m.configureStore
			m.configureStore = func(config *storage.Config) {
				addArchive(config)
				config.SegmentBytes = testPackBytes
			}
		}
		receipts := appendUntilFull(capacityBytes / 2 / blobBytes)
		s.mirrorEverything()
		s.restoreChain()
		limitArchives()
		if count := len(appendUntilFull(capacityBytes / blobBytes)); count == 0 || count > capacityBytes/2/blobBytes {
			s.Fatalf("the restored chain has taken %d blobs, expected some, and at most %d", count, capacityBytes/2/blobBytes)
		}
		s.sleep(time.Second)
		s.sendWrite(s.newAppend(strings.Repeat("x", blobBytes))).expectError(protocol.NoSpace)
		s.startAgent()
		s.waitForCopies()
		s.sendRead(receipts[len(receipts)-1]).expectData(strings.Repeat("x", blobBytes))
	})
}

// The times are virtual.
func TestWaiverTakesNoLongerWithSeveralGenerations(t *testing.T) {
	t.Parallel()
	measureWaiver := func(generationCount uint32) (duration time.Duration) {
		runMirrorScriptWithSeeds(t, 0, 1, func(s *mirrorScript) {
			s.mirrorEverything()
			for generation := uint32(2); generation <= generationCount; generation++ {
				s.enableGeneration(generation, loadAgentKeys())
			}
			s.mirrorEverything()
			for range 6 {
				s.appendBlob("lost blob")
				s.restartAll()
				s.waitForFinalSeals()
			}
			s.restoreChain()
			s.store.Intercept = func(operation, _ string) error {
				if operation == "list" {
					s.sleep(40 * time.Millisecond)
				}
				return nil
			}
			start := s.control.Now()
			s.startAgent()
			s.waiveGap()
			duration = s.control.Now().Sub(start)
		})
		return duration
	}
	one, five := measureWaiver(1), measureWaiver(5)
	if t.Logf("one=%v five=%v", one, five); five > one*3/2 {
		t.Errorf("the waiver took %v with 5 generations, expected at most 1.5 times the %v with one", five, one)
	}
}
