//go:build long

package rules

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// restoreMethods destroy the chain, and return once it serves again.
var restoreMethods = map[string]func(s *mirrorScript){
	"chain": (*mirrorScript).restoreChain,
	"reinstalled chain": func(s *mirrorScript) {
		s.replaceMachines(true)
		s.startMachines()
		epoch := s.waitForMembers(s.machines...).Epoch
		_, err := admin.RestoreChain(context.Background(), s.newRestore(), 0, nil)
		s.requireNoError(err)
		s.waitUntil("an epoch has the restored seal", func() bool { return s.readLatestProjection().Epoch > epoch })
		s.waitForMembers(s.machines...)
	},
	"site":             func(s *mirrorScript) { s.restoreAndStartSite(false) },
	"reinstalled site": func(s *mirrorScript) { s.restoreAndStartSite(true) },
}

func (s *mirrorScript) restoreAndStartSite(reusesNames bool) {
	s.restoreSite(reusesNames)
	s.startMachines()
	s.waitForMembers(s.machines...)
}

func (s *mirrorScript) sendRangeWrite(target protocol.Receipt) *call {
	return s.sendWrite(s.newWrite(record.KindWrite, target.File, target.Offset, strings.Repeat("x", int(target.Length))))
}

func (s *mirrorScript) sendChunkListing(file string, acceptsLoss bool) *call {
	return s.sendQuery(protocol.Query{Kind: protocol.QueryChunks, Name: file, Range: rangeset.Range{End: record.MaxOffset}}, acceptsLoss)
}

func TestR27AnswersInAGap(t *testing.T) {
	t.Parallel()
	for name, restore := range restoreMethods {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				early := s.sendWrite(func() write { w := s.newAppend("early blob"); w.Name = "other"; return w }()).expectReceipt()
				reservation := s.reserveRange(10)
				s.restartAll()
				s.waitForFinalSeals()
				mirrored := s.appendBlob("mirrored blob")
				s.sendObjectWrite("mirrored", "mirrored object").expectReceipt()
				s.mirrorEverything()
				lost := s.appendBlob("lost blob")
				s.sendRangeWrite(reservation).expectReceipt()
				s.sendObjectWrite("lost", "lost object").expectReceipt()
				restore(s)

				s.sendRead(s.appendBlob("new blob")).expectData("new blob")
				s.sendRead(mirrored).expectError(protocol.Unavailable)
				s.startAgent()
				s.waitForCopies()
				checkBytes := func() {
					s.sendRead(early).expectData("early blob")
					s.sendRead(mirrored).expectData("mirrored blob")
					s.sendObjectRead("mirrored").expectData("mirrored object")
					s.sendObjectWrite("mirrored", "other bytes").expectError(protocol.Written)
					for _, hole := range []protocol.Receipt{lost, reservation} {
						s.sendRead(hole).expectError(protocol.DataLost)
						s.sendRangeWrite(hole).expectError(protocol.DataLost)
					}
					// That file ended in a complete log.
					s.sendRead(locateNext(early, "next")).expectError(protocol.Unwritten)
					s.sendChunkListing(early.File, false).expectReply()
				}
				checkBytes()
				s.sendObjectRead("lost").expectError(protocol.Unavailable)
				s.sendObjectWrite("lost", "other bytes").expectError(protocol.Unavailable)
				s.sendWrite(s.newKeyedAppend("key", "keyed blob")).expectError(protocol.Unavailable)
				s.sendListing().expectError(protocol.Unavailable)
				s.sendChunkListing(lost.File, true).expectError(protocol.Unavailable)
				epoch := s.readLatestProjection().Epoch
				s.sleep(observationDuration)
				expectEqual(s.script, "epoch of the idle chain", s.readLatestProjection().Epoch, epoch)

				s.waiveGap()
				checkBytes()
				s.expectAbsence("lost", true)
				s.sendObjectWrite("lost", "other bytes").expectReceipt()
				s.sendWrite(s.newKeyedAppend("key", "keyed blob")).expectReceipt()
				s.sendChunkListing(lost.File, false).expectError(protocol.DataLost)
				s.sendChunkListing(lost.File, true).expectReply()
				s.sendQuery(protocol.Query{Kind: protocol.QueryObjects}, false).expectError(protocol.DataLost)
				expectEqual(s.script, "omission", s.waitForMirror(), protocol.MirrorOmission{})
			})
		})
	}
}

func TestR27ChainLosesEpochsThatOnlyTheRegistryHas(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		mirrored := s.appendBlob("mirrored blob")
		s.mirrorEverything()
		sealed := s.appendBlob("lost below a final seal")
		s.restartAll()
		s.waitForFinalSeals()
		last := s.appendBlob("lost in the last epoch")
		s.restoreChain()
		s.startAgent()
		s.waitForCopies()
		for _, isWaived := range []bool{false, true} {
			if isWaived {
				s.waiveGap()
				s.expectAbsence("name", true)
			} else {
				s.sendObjectRead("name").expectError(protocol.Unavailable)
			}
			s.sendRead(mirrored).expectData("mirrored blob")
			s.sendRead(sealed).expectError(protocol.DataLost)
			s.sendRead(last).expectError(protocol.DataLost)
		}
	})
}

func TestR26UploadAfterTheDeclarationOfItsRangeIsCopied(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.mirrorEverything()
		atDisaster := maps.Clone(s.store.Objects)
		late := s.appendBlob("late blob")
		s.sendObjectWrite("late", "late object").expectReceipt()
		s.restartAll()
		s.waitForFinalSeals()
		s.mirrorEverything()
		uploaded := s.store.Objects
		s.store.Objects = atDisaster
		s.restoreChain()
		s.startAgent()
		s.waiveGap()
		s.sendRead(late).expectError(protocol.DataLost)
		s.expectAbsence("late", true)

		maps.Copy(s.store.Objects, uploaded)
		s.sleep(observationDuration)
		s.sendRead(late).expectData("late blob")
		s.sendObjectRead("late").expectData("late object")
	})
}

func TestR27GapOfAnEpochWithoutALogBlocksAbsence(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		reservation := s.reserveRange(10)
		s.sleep(settleDuration)
		// An epoch of one member follows a final seal only in a rebuilt history, so the script commits one.
		next := s.configureSuccessor()
		next.Seals[0].Length = s.fetchMirrorPosition(nil).Committed.Bytes
		next.Members = next.Members[:1]
		s.mirrorEverything()
		s.storeProjection(s.commitProjection(next))
		s.restartAll()
		lost := s.appendBlob("in an epoch that the mirror lacks")
		s.sendRangeWrite(reservation).expectReceipt()
		s.restoreAndStartSite(false)
		s.startAgent()
		s.waitForCopies()
		s.sendObjectRead("name").expectError(protocol.Unavailable)
		s.sendRead(lost).expectError(protocol.DataLost)
		s.sendRead(reservation).expectError(protocol.DataLost)
		s.waiveGap()
		s.expectAbsence("name", true)
		s.sendRead(lost).expectError(protocol.DataLost)
		s.sendRangeWrite(reservation).expectError(protocol.DataLost)
	})
}

func (s *mirrorScript) storeProjection(projection *cluster.Projection) {
	source, err := repository.Open(context.Background(), s.store, loadAgentKeys(), layout.Root{ClusterID: clusterID, Generation: 1})
	s.requireNoError(err)
	s.requireNoError(source.Write(context.Background(), layout.Key{Kind: layout.KindProjection, Log: projection.ID()}, projection.Encoded()))
}

func TestR26WaiverRefusesWhileTheMirrorHoldsBytesBeyondTheSeal(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		mirrored := s.appendBlob("mirrored blob")
		s.mirrorEverything()
		s.replaceMachines(true)
		s.startMachines()
		s.waitForMembers(s.machines...)
		s.sendLossRequest().expectError(protocol.Unavailable)
		s.startAgent()
		s.expectMessage(s.sendLossRequest().expectError(protocol.Unavailable), "chainstore mirror restore --chain 0")
		s.sendRead(mirrored).expectError(protocol.Unavailable)
	})
}

func TestWaitFailsForAPositionThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.mirrorEverything()
		s.appendBlob("lost blob")
		target := s.fetchMirrorPosition(nil).Committed
		s.restoreChain()
		s.startAgent()
		s.waiveGap()
		s.waitForMirror()
		s.sendJSON(s.findTail(), protocol.TypeMirrorPosition, protocol.MirrorPositionRequest{Target: &target}).expectError(protocol.DataLost)
	})
}

func TestR27PackOfAReturningAgentSuppliesTheRestoredLog(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		mirrored := s.appendBlob("mirrored blob")
		s.mirrorEverything()
		atDisaster := maps.Clone(s.store.Objects)
		lost := s.appendBlob("lost blob")
		s.archiveEverything()
		s.mirrorEverything()
		afterReturn := s.store.Objects
		s.store.Objects = atDisaster
		s.restoreSite(false)

		// The old site's agent has replaced the chunks by a pack that has both blobs.
		maps.DeleteFunc(s.store.Objects, func(key string, _ []byte) bool { return strings.Contains(key, "/00000001/") })
		maps.Copy(s.store.Objects, afterReturn)
		file, err := record.ParseFileName(mirrored.File)
		s.requireNoError(err)
		expectEqual(s.script, "chunk count", len(s.store.ListKeys(fmt.Sprintf("/chunks/0000/%08x-", file.Epoch.Number))), 0)
		s.startMachines()
		s.waitForMembers(s.machines...)
		s.startAgent()
		s.waiveGap()
		s.sendRead(mirrored).expectData("mirrored blob")
		s.sendRead(lost).expectError(protocol.DataLost)
		expectEqual(s.script, "omission", s.waitForMirror(), protocol.MirrorOmission{})
	})
}

func TestR27LogEndsBeforeAnObjectOfAnUnmirroredHandover(t *testing.T) {
	t.Parallel()
	for _, hasGivingEpoch := range []bool{false, true} {
		t.Run(fmt.Sprint("has_giving_epoch=", hasGivingEpoch), func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				s.startAgent()
				recipients := s.handOverAllSlots()
				s.machines = append(s.machines, recipients...)
				earlier := s.sendWriteToChain(recipients, s.newAppend("earlier blob")).expectReceipt()
				s.sleep(settleDuration)
				s.sendWriteToChain(recipients, s.newWrite(record.KindObject, "object", 0, "first bytes")).expectReceipt()
				s.sleep(3 * time.Second)
				s.stopAgent()

				// The store is as if chain 0 and the map had lagged.
				published := s.readMap()
				for key := range s.store.Objects {
					parsed, _ := layout.ParseKey(strings.SplitN(key, "/", 3)[2])
					isLaterEpoch := parsed.Chain == 0 && parsed.Log.Number >= published.Handovers[0].Epoch.Number && !hasGivingEpoch
					if isLaterEpoch || parsed.Kind == layout.KindCheckpoint || parsed.Kind == layout.KindMap && parsed.Number >= s.findHandoverVersion() {
						delete(s.store.Objects, key)
					}
				}
				effects := strings.Join(s.restoreSite(true).Effects, "\n")
				expectEqual(s.script, "a log is reported as ended", strings.Contains(effects, "a handover that the mirror lacks"), !hasGivingEpoch)
				expectEqual(s.script, "the map has the handover", len(s.readMap().Handovers) == 1, hasGivingEpoch)
				s.startMachines()
				s.startAgent()
				s.sleep(observationDuration)
				projection := recipients[0].getStatus().Projection
				tail := s.findMachine(projection.Tail())
				s.sendReadTo(tail, projection.ID(), earlier).expectData("earlier blob")
				expectEqual(s.script, "chain 1 has the object", tail.holdsPayload("first bytes"), hasGivingEpoch)
			})
		})
	}
}

// findHandoverVersion returns the first version of the map that has a handover.
func (s *mirrorScript) findHandoverVersion() uint64 {
	entries := s.registry.streams[registry.MapStream]
	return entries[slices.IndexFunc(entries, func(entry registry.Entry) bool { return strings.Contains(string(entry.Value), `"handovers"`) })].Number
}

func TestR28RestoreNeedsSilentServersAndTheDeclaration(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.mirrorEverything()
		ctx, restore, site := context.Background(), s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.readMap().Chains[0].Servers}
		expectRefusal := func(fragment string) {
			s.Helper()
			_, chainErr := admin.RestoreChain(ctx, restore, 0, nil)
			streams := s.registry.streams
			s.registry.streams = map[string][]registry.Entry{}
			_, siteErr := admin.RestoreSite(ctx, restore, site)
			s.registry.streams = streams
			for _, err := range []error{chainErr, siteErr} {
				if err == nil || !strings.Contains(err.Error(), fragment) {
					s.Fatalf("error = %v, expected one with %q", err, fragment)
				}
			}
		}
		s.suspendEpochChanges()
		s.a.kill()
		s.b.kill()
		expectRefusal("server c still answers")
		s.c.kill()
		restore.IsPoweredOff = false
		expectRefusal("--powered-off")
		restore.IsPoweredOff = true
		s.store.Intercept = func(string, string) error {
			return protocol.Errorf(protocol.PermissionDenied, "the store refuses the credentials")
		}
		expectRefusal("refuses the credentials")
		s.store.Intercept = nil
		s.registry.streams = map[string][]registry.Entry{}
		site.AuthorityTime = time.Unix(1, 0)
		if _, err := admin.RestoreSite(ctx, restore, site); err == nil || !strings.Contains(err.Error(), "rotate-authority") {
			s.Fatalf("error = %v, expected the refusal of the old authority", err)
		}
	})
}

func TestSiteRestoreRefusesAForkedOrDamagedHistory(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.restartAll()
		s.appendBlob("blob")
		s.mirrorEverything()
		latest := s.readLatestProjection()
		restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
		restore.IsDryRun = true
		intact := maps.Clone(s.store.Objects)

		copies := s.store.ListKeys(fmt.Sprintf("/projections/0000/%08x-", latest.Epoch))
		for _, key := range copies {
			s.store.Objects[key] = s.store.Objects[key][:100]
		}
		key := copies[0]
		if _, err := admin.RestoreSite(context.Background(), restore, site); !errors.Is(err, protocol.ChecksumMismatch) || !strings.Contains(err.Error(), key) {
			s.Fatalf("error = %v, expected one that names the damaged object %s", err, key)
		}
		s.store.Objects = intact
		branch := latest.Configuration
		branch.Reason = "another branch"
		s.storeProjection(cluster.NewProjection(branch))
		if _, err := admin.RestoreSite(context.Background(), restore, site); err == nil || !strings.Contains(err.Error(), "is forked") {
			s.Fatalf("error = %v, expected the refusal of a fork", err)
		}
		restore.IsDryRun, site.LastEpochs, s.registry.streams = false, map[uint32]cluster.EpochID{0: latest.ID()}, map[string][]registry.Entry{}
		_, err := admin.RestoreSite(context.Background(), restore, site)
		s.requireNoError(err)
		expectEqual(s.script, "last epoch", s.readLatestProjection().ID(), latest.ID())
	})
}

func TestRestoreOfAChainWithoutAnEpochCanBeRepeated(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		servers := s.replaceMachines(false)
		delete(s.registry.streams, registry.ChainStream(0))
		s.startMachines()
		s.waitForMap()
		for range 2 {
			_, err := admin.RestoreChain(context.Background(), s.newRestore(), 0, servers)
			s.requireNoError(err)
			s.waitForMembers(s.machines...)
		}
	})
}
