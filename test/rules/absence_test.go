//go:build long

package rules

import (
	"bytes"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR8IncompleteTailNeedsAPeerToProveAbsence(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		var receipt protocol.Receipt
		s.runWithoutC(func() {
			receipt = s.appendBlob("missed")
			s.sendWrite(s.newWrite(record.KindObject, "name", 0, "manifest")).expectReceipt()
		})
		s.reorderMembers(s.a, s.b, s.c)
		restoreLookups := s.c.dropFrames(protocol.TypeLookup)
		for _, unproven := range []*call{s.sendRead(receipt), s.sendObjectRead("name"), s.sendListing()} {
			unproven.expectError(protocol.Unavailable)
		}
		restoreLookups()
		s.sendRead(receipt).expectData("missed")
		s.sendObjectRead("name").expectData("manifest")
		s.sendRead(locateNext(receipt, "absent")).expectError(protocol.Unwritten)
		s.sendObjectRead("absent").expectError(protocol.NotFound)
	})
}

func TestR8IncompleteHeadNeedsAPeerToProveAbsence(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		file := s.reserveRange(100).File
		newWrites := func() []write {
			return []write{s.newWrite(record.KindWrite, file, 0, "range"), s.newWrite(record.KindObject, "name", 0, "manifest")}
		}
		s.runWithoutC(func() {
			for _, w := range newWrites() {
				s.sendWrite(w).expectReceipt()
			}
		})
		s.reorderMembers(s.c, s.a, s.b)
		restoreLookups := s.c.dropFrames(protocol.TypeLookup)
		for _, w := range newWrites() {
			s.sendWrite(w).expectError(protocol.Unavailable)
		}
		s.sendWrite(s.newAppend("needs no proof").asRetry()).expectReceipt()
		restoreLookups()
		for _, w := range newWrites() {
			s.sendWrite(w).expectError(protocol.Written)
		}
	})
}

func TestR8MissingReservationNeedsProof(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		var file string
		s.runWithoutC(func() { file = s.reserveRange(100).File })
		s.reorderMembers(s.c, s.a, s.b)
		dropRepair := s.c.filterFrame
		s.c.filterFrame = func(frameType protocol.Type, address string, body []byte) bool {
			return dropRepair(frameType, address, body) && !bytes.Contains(body, []byte(protocol.QueryReservations))
		}
		s.sendWrite(s.newWrite(record.KindWrite, file, 0, "range")).expectError(protocol.Unavailable)
	})
}

func TestR8FileOfAnotherHistoryIsNeverUnwritten(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		file := record.FileName{Prefix: "prefix", Epoch: s.readLatestProjection().ID(), Counter: 1}
		s.sendRead(protocol.Receipt{File: file.String(), Length: 1}).expectError(protocol.Unwritten)
		file.Epoch.Checksum++
		s.sendRead(protocol.Receipt{File: file.String(), Length: 1}).expectError(protocol.InvalidArgument)
	})
}

func TestR8DamagedBlockIsReadFromAPeerAndRepaired(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("intact")
		s.c.corruptPayload("intact")
		s.sendRead(receipt).expectData("intact")
		s.waitUntil("c holds the record again", func() bool { return s.c.holdsPayload("intact") })
	})
}

func TestR8AddedChainNeedsOnlyTheOlderChainsThatHaveAnEpoch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		destroyed := []*machine{s.addMachine("d"), s.addMachine("e"), s.addMachine("f")}
		for _, m := range destroyed {
			m.kill()
		}
		s.changeMap(func(next *cluster.Map) { next.AddChain(describeServers(destroyed...)) })
		added := describeServers(s.addMachine("g"), s.addMachine("h"), s.addMachine("i"))
		s.changeMap(func(next *cluster.Map) { next.AddChain(added) })
		s.waitUntil("chain 2 has an epoch", func() bool { return len(s.registry.streams[registry.ChainStream(2)]) > 0 })
		expectEqual(s, "map version of chain 0", s.readLatestProjection().MapVersion, s.readMap().ChainsVersion)
	})
}

func TestR8AddedChainWaitsWhileNoOlderChainHasAnEpoch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.killAll()
		delete(s.registry.streams, registry.ChainStream(0))
		added := describeServers(s.addMachine("d"), s.addMachine("e"), s.addMachine("f"))
		s.changeMap(func(next *cluster.Map) { next.AddChain(added) })
		s.sleep(observationDuration)
		expectEqual(s, "epoch count of chain 1", len(s.registry.streams[registry.ChainStream(1)]), 0)
	})
}

func TestR8AddedChainStartsOnlyOnceOlderChainsRefuseListingsWithoutIt(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		added := describeServers(s.addMachine("d"), s.addMachine("e"), s.addMachine("f"))
		s.changeMap(func(next *cluster.Map) { next.AddChain(added) })
		hasStarted := func() bool { return len(s.registry.streams[registry.ChainStream(1)]) > 0 }
		s.sleep(observationDuration)
		expectEqual(s, "chain 1 has an epoch", hasStarted(), false)

		s.a.isRegistryUnreachable = false
		s.waitUntil("chain 1 has an epoch", hasStarted)
		epoch := s.waitForMembers(s.a, s.b, s.c).ID()
		expectEqual(s, "map version in the refusal", s.sendListingTo(s.c, epoch, 1).expectError(protocol.WrongEpoch).MapVersion, 2)
		s.sendListingTo(s.c, epoch, 2).expectReply()
	})
}
