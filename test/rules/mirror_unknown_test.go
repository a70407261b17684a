//go:build long

package rules

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var loadRotatedKeys = sync.OnceValue(generateMirrorKeys)

// listLogObjects returns the keys of the chunks and packs of epoch.
func (s *mirrorScript) listLogObjects(epoch uint64) []string {
	return slices.Concat(s.store.ListKeys(fmt.Sprintf("/chunks/0000/%08x-", epoch)), s.store.ListKeys(fmt.Sprintf("/packs/0000/%08x-", epoch)))
}

// failReads makes keys unreadable, as an EIO of a directory does.
func (s *mirrorScript) failReads(keys []string) {
	s.store.Intercept = func(operation, key string) error {
		if operation == "get" && slices.Contains(keys, key) {
			return objectstore.ErrUnreadable
		}
		return nil
	}
}

// verifyReplicas lets each server find its damage.
func (s *mirrorScript) verifyReplicas() {
	for _, m := range s.machines {
		m.verifyReplica()
	}
	s.sleep(observationDuration)
}

// enableGeneration does what `mirror enable` does with keys, which the next agent gets.
func (s *mirrorScript) enableGeneration(generation uint32, keys repository.Keys) {
	enableID := s.control.Uint64()
	startPositions, err := agent.ConfirmStartPositions(context.Background(), agent.Config{Runtime: s.control, Network: s.sockets}, s.readMap())
	s.requireNoError(err)
	s.requireNoError(repository.Initialize(context.Background(), s.store, keys, loadEscrowKeys(), layout.Root{ClusterID: clusterID, Generation: generation}, enableID, startPositions...))
	s.changeMap(func(next *cluster.Map) { next.Mirror = &cluster.Mirror{Generation: generation, EnableID: enableID} })
	s.agentKeys = keys
	s.waitForMap()
}

func (s *mirrorScript) rotateKey() {
	s.enableGeneration(1, slices.Concat(loadRotatedKeys(), loadAgentKeys()))
}

// expectRefusal requires an error with each of fragments.
func (s *mirrorScript) expectRefusal(err error, fragments ...string) {
	s.Helper()
	for _, fragment := range fragments {
		if err == nil || !strings.Contains(err.Error(), fragment) {
			s.Fatalf("error = %v, expected one with %q", err, fragment)
		}
	}
}

// expectSiteRefusal requires that a restore of the site fails with fragments, and changes nothing.
func (s *mirrorScript) expectSiteRefusal(restore admin.Restore, site admin.Site, fragments ...string) {
	s.Helper()
	s.registry.streams = map[string][]registry.Entry{}
	objectCount := len(s.store.Objects)
	_, err := admin.RestoreSite(context.Background(), restore, site)
	s.expectRefusal(err, fragments...)
	expectEqual(s.script, "object count after the refusal", len(s.store.Objects), objectCount)
	expectEqual(s.script, "stream count after the refusal", len(s.registry.streams), 0)
}

// finishSiteRestore restores site, starts its servers and an agent, and waives the gap.
func (s *mirrorScript) finishSiteRestore(restore admin.Restore, site admin.Site) *admin.Plan {
	s.Helper()
	s.registry.streams = map[string][]registry.Entry{}
	plan, err := admin.RestoreSite(context.Background(), restore, site)
	s.requireNoError(err)
	s.startMachines()
	s.waitForMembers(s.machines...)
	s.startAgent()
	s.waiveGap()
	return plan
}

func TestR35UnreadableObjectProvesNoLoss(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.startAgent()
		s.waitForMirror()
		s.failReads(s.listLogObjects(shared.epoch))
		s.destroyEverywhere(destroyPayloadSector)
		s.expectMessage(s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.Unavailable), "is unreadable")
		s.sleep(observationDuration)
		s.expectMessage(s.sendLossRequest().expectError(protocol.Unavailable), "mirror verify --accept-data-loss")

		s.store.Intercept = nil
		s.sleep(observationDuration)
		for _, m := range s.machines {
			s.waitUntilComplete(m)
		}
		s.stopAgent()
		s.expectReadableExcept(shared)
	})
}

func TestR35EarlierDamageIsNoProof(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.startAgent()
		s.waitForMirror()
		intact := maps.Clone(s.store.Objects)
		for _, key := range s.listLogObjects(shared.epoch) {
			s.store.Objects[key] = bytes.Clone(intact[key])
			s.store.Objects[key][len(intact[key])/2] ^= 1
		}
		s.destroyEverywhere(destroyPayloadSector)
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.DataLost)
		s.sleep(observationDuration)

		// An operator takes the objects from an earlier version of the bucket.
		for _, key := range s.listLogObjects(shared.epoch) {
			if intact[key] != nil {
				s.store.Objects[key] = intact[key]
			}
		}
		s.expectMessage(s.sendLossRequest().expectError(protocol.Unavailable), "has not been copied")
		s.expectReadableExcept(shared)
	})
}

func TestR35MissingKeyProvesNoLoss(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.mirrorEverything()
		s.rotateKey()
		s.destroyEverywhere(destroyPayloadSector)
		s.agentKeys = loadRotatedKeys()
		s.startAgent()
		s.expectMessage(s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.Unavailable), "wrong key")
		s.sleep(observationDuration)
		s.expectMessage(s.sendLossRequest().expectError(protocol.Unavailable), "wrong key")
		s.stopAgent()
		s.agentKeys = slices.Concat(loadRotatedKeys(), loadAgentKeys())
		s.startAgent()
		s.expectReadableExcept(shared)
	})
}

func TestR35VerificationGivesUpOnlyTheUnreadableObjectsThatAreNeeded(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.mirrorEverything()
		unreadable := s.listLogObjects(shared.epoch)
		s.failReads(unreadable)
		s.destroyEverywhere(destroyPayloadSector)
		s.startAgent()
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.Unavailable)
		s.verifyReplicas()
		results, err := agent.Verify(context.Background(), s.newAgentConfig(s.control), agent.Verification{AcceptsDataLoss: true, Timeout: time.Minute})
		if !errors.Is(err, protocol.DataLost) || len(results[0].AbandonedObjects) != 1 || len(s.store.ListKeys("/abandoned/")) != 1 {
			s.Fatalf("results = %+v, %v; expected that one of %q is given up", results, err, unreadable)
		}
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.DataLost)
		s.sendLossRequest().expectReply()
		// An object that recovers is used all the same.
		s.store.Intercept = nil
		s.expectReadableExcept(shared)
	})
}

func TestR35SalvageWaitsForTheMirror(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		shared := s.appendSharedBatch()
		s.destroyEverywhere(destroyPayloadSector)
		s.startAgent()
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.DataLost)
		s.verifyReplicas()
		s.stopAgent()
		plan, err := admin.PlanDeclareRangesLost(s.takeSnapshot(s.readMap()), 0, false)
		s.requireNoError(err)
		s.changeMap(func(next *cluster.Map) { next.Chains = plan.Next.Chains })
		s.sleep(observationDuration)
		if missingBytes := s.findTail().getStatus().MissingBytes; missingBytes == nil || *missingBytes == 0 {
			s.Fatalf("the range counts as salvaged, although the mirror has not reported what it has of it")
		}
		s.startAgent()
		s.waitUntilComplete(s.findTail())
	})
}

func TestR35RestoreNeedsEveryKey(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.mirrorEverything()
		s.rotateKey()
		later := s.appendBlob("after the rotation")
		s.mirrorEverything()
		// The metadata is uploaded again, so that only the earlier log needs the retired key.
		for _, key := range s.store.ListKeys("/projections/") {
			delete(s.store.Objects, key)
		}
		s.mirrorEverything()
		restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
		restore.Keys = loadAgentKeys()
		s.expectSiteRefusal(restore, site, "wrong key")
		restore.Keys = loadRotatedKeys()
		s.expectSiteRefusal(restore, site, "wrong key", "--accept-data-loss", s.listLogObjects(shared.epoch)[0])
		restore.Keys = s.agentKeys
		s.finishSiteRestore(restore, site)
		s.expectReadableExcept(shared)
		s.sendRead(later).expectData("after the rotation")
	})
}

func TestR35RestoreGivesUpAnUnreadableObjectOnlyOnRequest(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		epoch := s.readLatestProjection().Epoch
		readable := s.appendBlob("readable blob")
		s.mirrorEverything()
		earlier := s.listLogObjects(epoch)
		unreadable := s.appendBlob("unreadable blob")
		s.mirrorEverything()
		keys := slices.DeleteFunc(s.listLogObjects(epoch), func(key string) bool { return slices.Contains(earlier, key) })
		restore, site := s.newRestore(), admin.Site{ClusterID: clusterID, Servers: s.replaceMachines(true)}
		s.failReads(keys)
		_, err := admin.RestoreChain(context.Background(), restore, 0, nil)
		s.expectRefusal(err, keys[0], "--accept-data-loss")
		s.expectSiteRefusal(restore, site, keys[0], "--accept-data-loss")
		restore.AcceptsDataLoss = true
		if effects := strings.Join(s.finishSiteRestore(restore, site).Effects, "\n"); !strings.Contains(effects, keys[0]) {
			s.Fatalf("effects = %s, expected the name of %s", effects, keys[0])
		}
		s.sendRead(readable).expectData("readable blob")
		s.sendRead(unreadable).expectError(protocol.DataLost)
	})
}

func TestR35RestoreUsesAPackWithoutItsRecord(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		shared := s.appendSharedBatch()
		s.mirrorEverything()
		for _, key := range s.store.ListKeys("/verified/") {
			delete(s.store.Objects, key)
		}
		s.restoreChain()
		s.startAgent()
		s.waiveGap()
		s.expectReadableExcept(shared)
	})
}
