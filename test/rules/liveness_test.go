//go:build long

package rules

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// recoveryLimit is what P5 leaves for an epoch change after the client's retry.
const recoveryLimit = 13 * time.Second

// expectRecovery checks that exactly members take an append within recoveryLimit, and that no epoch follows.
func (s *script) expectRecovery(members ...*machine) {
	s.Helper()
	s.expectRecoveryWithReasons(nil, members...)
}

// expectRecoveryWithReasons is expectRecovery that lets one epoch follow for each of laterReasons.
func (s *script) expectRecoveryWithReasons(laterReasons []string, members ...*machine) {
	s.Helper()
	start := s.scheduler.Elapsed()
	expected := s.waitForMembers(members...).Epoch
	s.sendRead(s.appendBlob("after the recovery")).expectData("after the recovery")
	if elapsed := s.scheduler.Elapsed() - start; elapsed > recoveryLimit {
		s.Fatalf("recovery took %v, expected at most %v", elapsed, recoveryLimit)
	}
	s.sleep(observationDuration)
	later := s.readHistory().Page(expected+1, len(laterReasons))
	for _, reason := range laterReasons {
		if slices.ContainsFunc(later, func(p *cluster.Projection) bool { return p.Reason == reason }) {
			expected++
		}
	}
	expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, expected)
}

func (s *script) listOthers(excluded *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == excluded })
}

func TestP5MemberThatReachesNobodyIsRemoved(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		member.isRegistryUnreachable = true
		member.filterFrame = func(_ protocol.Type, address string, _ []byte) bool { return address == "" }
		s.expectRecovery(s.listOthers(member)...)
	})
}

func TestP5RestartedServersDoNotWaitForAMemberWithoutTheRegistry(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.isRegistryUnreachable = true
		for _, m := range s.listOthers(s.a) {
			m.kill()
			m.start()
		}
		s.expectRecovery(s.a, s.b, s.c)
	})
}

func TestP5MemberThatLosesLargeFramesIsRemoved(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		s.a.filterFrame = func(_ protocol.Type, _ string, body []byte) bool { return len(body) <= 1500 }
		s.sendWrite(s.newAppend(strings.Repeat("only on the head", 100))).expectPending()
		s.expectRecovery(s.b, s.c)
		s.expectPendingMembers(1)
		s.sendRead(first).expectData("first")
	})
}

func TestP5HeadThatOpensNoConnectionIsRemoved(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.isDialBlocked = true
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.c.start()
		s.sendWrite(s.newAppend("only on the head")).expectPending()
		s.expectRecovery(s.b, s.c)
	})
}

func TestP5ReporterThatSuppliesNoExtensionCountsAsSilent(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		s.appendToHeadOnly(first, "only on the head")
		s.a.isRegistryUnreachable = true
		s.b.dropFrames(protocol.TypeFetch, s.a)
		s.c.dropFrames(protocol.TypeFetch, s.a)
		s.changeMap(func(next *cluster.Map) { next.Chains[0].Servers[0].State = cluster.ServerDrained })
		s.waitForMembers(s.b, s.c)
		s.expectPendingMembers(1)
		s.sendRead(first).expectData("first")
	})
}

func TestP5SealOmitsABatchThatAWitnessCannotFetch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		uncommitted := s.appendToHeadOnly(first, "only on the head")
		s.b.dropFrames(protocol.TypeFetch, s.a)
		s.c.kill()
		s.expectRecovery(s.a, s.b)
		s.expectPendingMembers(1)
		s.sendRead(first).expectData("first")
		s.sendRead(uncommitted).expectError(protocol.Unwritten)
	})
}

func TestP5OnlyWitnessThatSuppliesNoExtensionStaysPending(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		extension := s.appendToHeadOnly(first, "only on the head")
		for _, m := range s.listOthers(s.a) {
			m.dropFrames(protocol.TypeFetch, s.a)
			m.kill()
			m.start()
		}
		s.expectRecovery(s.b, s.c)
		s.expectPendingMembers(1, "a")
		s.sendRead(first).expectData("first")
		s.sendRead(extension).expectError(protocol.Unavailable)

		s.b.filterFrame, s.c.filterFrame = nil, nil
		s.waitForMembers(s.a, s.b, s.c)
		s.expectPendingMembers(1)
		s.sendRead(extension).expectData("only on the head")
	})
}

func TestP5OptionalChangeWaitsWhileTheRegistryRefusesWrites(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.registry.isFull = true
		s.c.start()
		s.sleep(observationDuration)
		s.sendRead(s.appendBlob("at the quota")).expectData("at the quota")
		s.registry.isFull = false
		s.waitForMembers(s.a, s.b, s.c)
	})
}

func TestP5OptionalChangeWaitsWhileTheHeadOpensNoConnection(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.isDialBlocked = true
		s.changeMap(func(next *cluster.Map) { next.Chains[0].Servers[2].State = cluster.ServerDrained })
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)
		s.appendBlob("on the old streams")
		s.a.isDialBlocked = false
		s.waitForMembers(s.a, s.b)
	})
}

func TestP5SlowLinksPassTheirTests(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const roundTrip = 600 * time.Millisecond
		for _, m := range s.machines {
			m.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
				if frameType == protocol.TypeHeartbeat && len(body) > 1500 {
					s.sleep(6 * roundTrip)
				} else if frameType == protocol.TypeHeartbeat {
					s.sleep(roundTrip)
				}
				return true
			}
		}
		s.sleep(2 * time.Second)
		s.changeMap(func(next *cluster.Map) { next.Chains[0].Servers[2].State = cluster.ServerDrained })
		s.expectRecovery(s.a, s.b)
	})
}

func TestP5ServerWithSlowHandshakesRejoins(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.b.kill()
		s.waitForMembers(s.a, s.c)
		s.b.dialDelay = 1200 * time.Millisecond
		s.b.start()
		s.expectRecovery(s.a, s.b, s.c)
	})
}

func TestP5FailedLinkDoesNotBlockTheDrainOfItsServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.filterFrame = func(_ protocol.Type, address string, body []byte) bool {
			return address != s.c.name+":1" || len(body) <= 1500
		}
		// A stalled commit starts the link tests.
		s.b.isSyncBlocked = true
		s.sendWrite(s.newAppend("during the stall")).expectPending()
		s.sleep(1500 * time.Millisecond)
		s.b.isSyncBlocked = false
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)
		s.changeMap(func(next *cluster.Map) { next.Chains[0].Servers[2].State = cluster.ServerDrained })
		s.expectRecovery(s.a, s.b)
	})
}

func TestHeadWithoutTheRegistryBlocksNoHandover(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		recipients := []*machine{s.addMachine("d"), s.addMachine("e"), s.addMachine("f")}
		s.changeMap(func(next *cluster.Map) { next.AddChain(describeServers(recipients...)) })
		s.waitUntil("the added chain serves", func() bool {
			return !slices.ContainsFunc(recipients, func(m *machine) bool { return !m.getStatus().IsServing })
		})
		s.a.isRegistryUnreachable = true
		s.changeMap(func(next *cluster.Map) { next.Chains[0].Weight = cluster.ZeroWeight })
		s.waitUntil("the map has the handover", func() bool { return len(s.readMap().Handovers) == 1 })
		s.expectRecovery(s.a, s.b, s.c)
	})
}

func TestHeadWithoutTheRegistryBlocksNoReplacement(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.isRegistryUnreachable = true
		spare := s.addMachine("d")
		s.changeMap(func(next *cluster.Map) {
			next.Spares, next.SpareDelaySeconds = describeServers(spare), 1
			next.Spares[0].State = cluster.ServerActive
		})
		s.c.kill()
		s.waitForMembers(s.a, s.b, spare)
		s.waitUntil("c has left the map", func() bool { return s.readMap().Chains[0].FindServer("c") == nil })
	})
}

// The test writes of the server succeed throughout.
func TestP5ServerIsNotReadmittedWhileItsLogWriteHangs(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.appendBlob("first")
		member.isSyncBlocked = true
		s.sendWrite(s.newAppend("second")).expectPending()
		s.expectRecovery(s.listOthers(member)...)
		member.isSyncBlocked = false
		s.waitForMembers(s.machines...)
	})
}

func TestP5SecondMemberReturnsWithoutItsHungLogDisk(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.appendBlob("first")
		segmentPath, _ := s.b.findPayload("first")
		hungDirectory, _, _ := strings.Cut(segmentPath, "/logs/")
		s.b.blockDiskSyncs(hungDirectory)
		s.sendWrite(s.newAppend("second"))
		s.sleep(recoveryLimit)
		expectEqual(s, "copies", s.appendBlob("third").Copies, 2)
	})
}

// blockDiskSyncs makes each later sync of a file with pathPrefix hang permanently.
func (m *machine) blockDiskSyncs(pathPrefix string) {
	m.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
		for operation == memoryfilesystem.OperationSync && strings.HasPrefix(path, pathPrefix) {
			m.script.sleep(time.Second)
		}
		return nil
	}
}

func TestP5ServerWithHungDisksIsNotAdmittedAsTheSecondMember(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		s.b.blockDiskSyncs(dataDirectory)
		s.sendWrite(s.newAppend("second"))
		expected := s.waitForMembers(s.a, s.c).Epoch + 1
		s.c.kill()
		expectEqual(s, "epoch", s.waitForMembers(s.a).Epoch, expected)
		s.sendRead(first).expectData("first")
	})
}

func TestP5ServerWithOneHungSegmentIsAdmittedAsTheSecondMember(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		segmentPath, _ := s.b.findPayload("first")
		s.b.blockDiskSyncs(segmentPath)
		s.sendWrite(s.newAppend("second"))
		s.waitForMembers(s.a, s.c)
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		expectEqual(s, "copies", s.appendBlob("third").Copies, 2)
	})
}
