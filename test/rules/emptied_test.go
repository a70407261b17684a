//go:build long

package rules

import (
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (m *machine) startEmptied() {
	m.disks.Delete(dataDirectory)
	m.startWithFormat()
}

// declareMissingDisksLost waits until m has started.
func (s *script) declareMissingDisksLost(m *machine) {
	s.waitUntil("the server has started", func() bool { return m.server != nil })
	s.changeMap(func(next *cluster.Map) {
		server := next.Chains[0].FindServer(m.name)
		for _, disk := range m.getStatus().Disks {
			if disk.State == protocol.DiskMissing {
				server.LostDisks = append(server.LostDisks, disk.ID)
			}
		}
	})
}

func TestR12SealOfEmptiedMembersNeedsAWaiver(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name    string
		restart func(s *script, m *machine)
	}{
		{"format", func(_ *script, m *machine) { m.startEmptied() }},
		{"lost disk", func(s *script, m *machine) {
			m.unmountDisk("lost payload")
			m.start()
			s.declareMissingDisksLost(m)
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			runScript(t, func(s *script) {
				s.c.kill()
				lostEpoch := s.waitForMembers(s.a, s.b).Epoch
				receipt := s.appendBlob("lost payload")
				s.a.kill()
				s.b.kill()
				s.c.start()
				testCase.restart(s, s.a)
				testCase.restart(s, s.b)
				s.sleep(observationDuration)
				expected := s.readLatestProjection().ID()
				s.sleep(observationDuration)
				expectEqual(s, "epoch", s.readLatestProjection().ID(), expected)
				s.expectPendingMembers(lostEpoch, "a", "b")
				s.sendRead(receipt).expectError(protocol.Unavailable)
				expectEqual(s, "lost epochs", fmt.Sprint(s.c.getStatus().LostEpochs), fmt.Sprint([]uint64{lostEpoch}))
				s.appendBlob("later")

				s.changeMap(func(next *cluster.Map) { next.Chains[0].WaivedEpochs = []uint64{lostEpoch} })
				s.waitForFinalSeals()
				s.sendRead(receipt).expectError(protocol.DataLost)
				s.expectAbsence("absent", true)
				expectEqual(s, "lost epoch count", len(s.c.getStatus().LostEpochs), 0)
			})
		})
	}
}

func TestR12OneIntactMemberCompletesTheSealOfEmptiedOnes(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("one copy")
		s.killAll()
		s.a.startEmptied()
		s.b.startEmptied()
		s.sleep(observationDuration)
		s.sendRead(receipt).expectError(protocol.Unavailable)
		expectEqual(s, "lost epoch count", len(s.a.getStatus().LostEpochs), 0)
		s.c.start()
		s.waitForFinalSeals()
		s.sleep(observationDuration)
		s.sendRead(receipt).expectData("one copy")
	})
}

func TestVerificationWaitsForTheReportOfAnEmptiedMember(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("lost payload")
		s.killAll()
		s.a.startEmptied()
		s.sleep(settleDuration)
		s.sendJSON(s.a, protocol.TypeVerify, protocol.VerifyRequest{}).expectError(protocol.Unavailable)
	})
}

func TestVerificationFailsWhileEveryMemberLacksALogDisk(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		receipt := s.appendBlob("unmounted payload")
		for _, m := range []*machine{s.a, s.b} {
			m.kill()
			m.unmountDisk("unmounted payload")
		}
		for _, m := range s.machines {
			m.start()
		}
		s.waitForMembers(s.a, s.b, s.c)
		s.sendRead(receipt).expectError(protocol.Unavailable)
		s.sendJSON(s.a, protocol.TypeVerify, protocol.VerifyRequest{}).expectError(protocol.Unavailable)
	})
}
