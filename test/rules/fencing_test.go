//go:build long

package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR6EveryRequestInAnOlderEpochIsRefused(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("first")
		older := s.readLatestProjection().ID()
		s.reorderMembers(s.a, s.b, s.c)
		for _, refused := range []*call{
			s.sendWriteTo(s.a, older, s.newAppend("second")),
			s.sendReadTo(s.c, older, receipt),
			s.sendListingTo(s.c, older, 1),
			s.send(s.b, protocol.TypeReplicate, protocol.AppendEpoch(nil, older)),
			s.sendJSON(s.b, protocol.TypeSeal, protocol.SealRequest{ClusterID: clusterID, MapFormat: cluster.LatestFormat, Epoch: older}),
		} {
			expectEqual(s, "epoch in the refusal", refused.expectError(protocol.WrongEpoch).Projection.ID(), s.readLatestProjection().ID())
		}
		lookup := protocol.LookupRequest{Epoch: older, Query: protocol.Query{Kind: protocol.QueryFiles, Limit: 1}}
		s.sendJSON(s.b, protocol.TypeLookup, lookup).expectError(protocol.WrongEpoch)
		for _, m := range s.machines {
			expectEqual(s, "wedge count of "+m.name, m.getStatus().Counters.Wedges, 0)
		}
	})
}

func TestR6UnknownEpochWedgesUntilOneConfirmation(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		current := s.readLatestProjection().ID()
		for _, unknown := range []cluster.EpochID{{Number: current.Number + 1}, {Number: current.Number, Checksum: ^current.Checksum}} {
			restoreConfirmations := s.a.dropFrames(protocol.TypeConfirm)
			s.appendBlob("needs no confirmation")
			s.sendWriteTo(s.a, unknown, s.newAppend("unknown epoch")).expectError(protocol.WrongEpoch)
			s.sendWrite(s.newAppend("wedged")).expectError(protocol.WrongEpoch)
			restoreConfirmations()
			s.appendBlob("confirmed")
		}
		expectEqual(s, "wedge count", s.a.getStatus().Counters.Wedges, 2)
	})
}

func TestR6WriteInFlightDoesNotCommitAfterASeal(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.suspendEpochChanges()
		// The middle has no part in a commit once it has announced its sync.
		s.b.isSyncBlocked = member == s.b
		s.c.isSyncBlocked = true
		pending := s.sendWrite(s.newAppend("in flight")).expectPending()
		sealing := s.sendSeal(member)
		s.sleep(settleDuration)
		s.b.isSyncBlocked = false
		s.c.isSyncBlocked = false
		report := sealing.expectReport().Logs[0]
		expectEqual(s, "the report includes the write in flight", report.Held.Length() > 0, true)
		pending.expectError(selectUncommittedError(s, member))
		expectEqual(s, "watermark after the seal", s.sealServer(member).Logs[0].Watermark, 0)
	})
}

func TestR6WriteInFlightFailsWhenANewerEpochIsAdopted(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		s.c.isSyncBlocked = true
		pending := s.sendWrite(s.newAppend("in flight")).expectPending()
		next := s.configureSuccessor()
		next.Members = next.Members[1:]
		s.sendJSON(s.a, protocol.TypeAdopt, s.commitProjection(next)).expectReply()
		s.c.isSyncBlocked = false
		pending.expectError(protocol.WrongEpoch)
	})
}

func TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                           string
		silentCount                    int
		hasRegistry, isSealed, isStale bool
		isServed                       bool
	}{
		{name: "all members", isServed: true},
		{name: "majority of the members", silentCount: 1},
		{name: "registry and one member", silentCount: 1, hasRegistry: true, isServed: true},
		{name: "registry alone", silentCount: 2, hasRegistry: true},
		{name: "registry and one sealed member", silentCount: 1, hasRegistry: true, isSealed: true},
		{name: "registry with a newer epoch and one member", silentCount: 1, hasRegistry: true, isStale: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runScript(t, func(s *script) {
				receipt := s.appendBlob("first")
				epoch := s.readLatestProjection().ID()
				s.suspendEpochChanges()
				s.c.isRegistryUnreachable = !testCase.hasRegistry
				for _, silent := range s.machines[:testCase.silentCount] {
					s.c.dropFrames(protocol.TypeConfirm, silent)
				}
				if testCase.isSealed {
					s.sealServer(s.b)
				}
				if testCase.isStale {
					s.commitProjection(s.configureSuccessor())
				}
				for _, read := range []*call{s.sendReadTo(s.c, epoch, receipt), s.sendListingTo(s.c, epoch, 1)} {
					if testCase.isServed {
						read.expectReply()
					} else {
						read.expectError(protocol.WrongEpoch)
					}
				}
			})
		})
	}
}

func TestR7ReadDoesNotUseAConfirmationThatStartedEarlier(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("first")
		s.suspendEpochChanges()
		// a confirms for the early read. Its answer arrives only after a was sealed.
		unblock := s.network.Block(s.a.host, s.c.host)
		early := s.sendRead(receipt).expectPending()
		s.sealServer(s.a)
		late := s.sendRead(receipt).expectPending()
		unblock()
		early.expectData("first")
		late.expectError(protocol.WrongEpoch)
	})
}

func TestR9RestartedServerDoesNotServeInItsOldEpoch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		s.suspendEpochChanges()
		s.a.kill()
		s.a.disks.Delete(dataDirectory)
		s.a.isRegistryUnreachable = false
		s.a.startWithFormat()
		s.waitUntil("a knows epoch 1", func() bool { return s.a.getStatus().Projection != nil })
		expectEqual(s, "is_serving", s.a.getStatus().IsServing, false)
		s.sendWrite(s.newAppend("second")).expectError(protocol.WrongEpoch)
	})
}
