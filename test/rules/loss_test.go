//go:build long

package rules

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// replaceC makes a new machine the replacement of c.
func (s *script) replaceC() *machine {
	d := s.addMachine("d")
	s.changeMap(func(next *cluster.Map) { s.requireNoError(next.ReplaceServer("c", describeServers(d)[0])) })
	return d
}

func (s *script) hasCLeftTheMap() bool { return s.readMap().FindChain("c") == nil }

func TestR14RetiringServerStaysUntilTheOthersHoldEverything(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		resumeRepair := s.replaceC().dropFrames(protocol.TypeHoldings)
		s.sleep(observationDuration)
		expectEqual(s, "c has left the map", s.hasCLeftTheMap(), false)
		resumeRepair()
		s.waitUntil("c has left the map", s.hasCLeftTheMap)
	})
}

func TestR14RetiringServerStaysWhileAProvisionalSealListsIt(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.killAll()
		s.a.start()
		s.b.start()
		s.waitForMembers(s.a, s.b, s.replaceC())
		s.sleep(observationDuration)
		expectEqual(s, "c has left the map", s.hasCLeftTheMap(), false)
		s.c.start()
		s.waitUntil("c has left the map", s.hasCLeftTheMap)
	})
}

func TestR14ServerOutsideTheEpochSuppliesTheLastCopy(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("last copy")
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("c").State = cluster.ServerDrained })
		s.waitForMembers(s.a, s.b)
		s.a.corruptPayload("last copy")
		s.b.corruptPayload("last copy")
		s.sendRead(receipt).expectData("last copy")
	})
}

func TestR14DamagedBlockIsLostOnlyOnceEveryDiskIsAccountedFor(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("damaged")
		s.b.corruptPayload("damaged")
		s.c.corruptPayload("damaged")
		s.a.kill()
		s.waitForMembers(s.b, s.c)
		s.sendRead(receipt).expectError(protocol.Unavailable)

		s.a.unmountDisk("damaged")
		s.a.start()
		s.sleep(observationDuration)
		s.sendRead(receipt).expectError(protocol.Unavailable)

		s.a.kill()
		s.a.startWithFormat()
		s.sleep(observationDuration)
		s.sendRead(receipt).expectError(protocol.DataLost)
	})
}

func TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		var receipt protocol.Receipt
		s.runWithoutC(func() { receipt = s.appendBlob("missed") })
		s.a.kill()
		s.b.kill()
		s.a.disks.Delete(dataDirectory)
		s.a.startWithFormat()
		s.waitForMembers(s.a, s.c)
		s.sendRead(receipt).expectError(protocol.Unavailable)

		s.b.unmountDisk("missed")
		for _, path := range s.b.disks.ListFiles(dataDirectory) {
			if strings.Contains(path, "/catalog") {
				s.b.disks.Delete(path)
			}
		}
		s.b.start()
		s.sleep(observationDuration)
		s.sendRead(receipt).expectError(protocol.Unavailable)

		s.b.kill()
		s.b.startWithFormat()
		s.sleep(observationDuration)
		s.sendRead(receipt).expectError(protocol.DataLost)

		lost := cluster.LostRange{Epoch: 2, Range: rangeset.Range{End: s.readHistory().FindSeal(2).Bytes}}
		s.changeMap(func(next *cluster.Map) { next.Chains[0].LostRanges = []cluster.LostRange{lost} })
		s.sleep(observationDuration)
		s.sendRead(receipt).expectError(protocol.DataLost)
		s.sendObjectRead("absent").expectError(protocol.DataLost)

		s.waiveLosses()
		s.sendRead(receipt).expectError(protocol.DataLost)
		s.expectAbsence("absent", true)
	})
}

func TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		last := s.appendBlob("destroyed")
		s.killAll()
		for _, m := range s.machines {
			path, offset := m.findPayload("destroyed")
			m.disks.Overwrite(path, offset-offset%batch.Alignment, make([]byte, batch.Alignment))
			m.start()
		}
		s.waitForMembers(s.a, s.b, s.c)
		s.sendRead(last).expectError(protocol.DataLost)
	})
}

// rollBackRegistry makes the registry forget every epoch after the first.
func (s *script) rollBackRegistry() {
	stream := registry.ChainStream(0)
	s.registry.streams[stream] = s.registry.streams[stream][:1]
}

func TestR16ServersRestoreWhatTheRegistryLost(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("c").State = cluster.ServerDrained })
		expected := s.waitForMembers(s.a, s.b).ID()
		receipt := s.appendBlob("first")
		s.rollBackRegistry()
		s.registry.streams[registry.MapStream] = s.registry.streams[registry.MapStream][:1]
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch in the registry", s.readLatestProjection().ID(), expected)
		expectEqual(s, "map version in the registry", s.readMap().Version, 2)
		s.sendRead(receipt).expectData("first")
	})
}

func TestR16RestartedServerStopsAStaleTailAfterARollback(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		stale := s.readLatestProjection().ID()
		s.suspendEpochChanges()
		s.c.dropFrames(protocol.TypeHeartbeat)
		s.sleep(settleDuration)
		next := s.configureSuccessor()
		next.Members = next.Members[:2]
		projection := s.commitProjection(next)
		for _, m := range []*machine{s.a, s.b} {
			s.sendJSON(m, protocol.TypeAdopt, projection).expectReply()
			m.kill()
			m.start() // Only the projection store remembers that epoch 1 is over.
		}
		s.sleep(settleDuration)
		s.rollBackRegistry()
		s.c.isRegistryUnreachable = false
		s.sendListingTo(s.c, stale, 1).expectError(protocol.WrongEpoch)
	})
}

func TestR16EmptyRegistryIsNotUsed(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		clear(s.registry.streams)
		s.c.kill()
		s.sleep(observationDuration)
		expectEqual(s, "stream count", len(s.registry.streams), 0)
	})
}

func (s *script) expectHalted(m *machine) {
	s.Helper()
	if status := m.getStatus(); status.IsServing || len(status.Alarms) == 0 {
		s.Fatalf("%s has is_serving=%t alarms=%q, expected it to halt with an alarm", m.name, status.IsServing, status.Alarms)
	}
}

func TestR16ConflictWithTheRegistryHaltsTheChain(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		fork := s.configureSuccessor()
		fork.Reason = "fork"
		s.reorderMembers(s.a, s.b, s.c)
		s.rollBackRegistry()
		s.commitProjection(fork)
		s.sleep(observationDuration)
		for _, m := range s.machines {
			s.expectHalted(m)
		}
	})
}

func TestR16ConflictWithAPeerHaltsTheChain(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		reconnect := s.isolate(s.a)
		for _, m := range s.machines[:2] {
			fork := s.configureSuccessor()
			fork.Reason = "fork of " + m.name
			s.sendJSON(m, protocol.TypeAdopt, cluster.NewProjection(fork)).expectReply()
		}
		reconnect()
		s.suspendEpochChanges()
		s.sleep(observationDuration)
		s.expectHalted(s.a)
		s.expectHalted(s.b)
	})
}

func TestR16FrozenServerStopsServing(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		s.sendJSON(s.a, protocol.TypeFreeze, protocol.FreezeRequest{ClusterID: clusterID, MapFormat: cluster.LatestFormat}).expectReply()
		s.sendWrite(s.newAppend("frozen")).expectError(protocol.WrongEpoch)
	})
}
