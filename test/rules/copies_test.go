//go:build long

package rules

import (
	"encoding/json"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *script) countCopies() int {
	var response protocol.CopiesResponse
	s.requireNoError(json.Unmarshal(s.sendJSON(s.findTail(), protocol.TypeCopies, s.readLatestProjection().ID()).expectReply(), &response))
	return response.CopyCount
}

func (s *script) isEpochConfirmed(m *machine) bool {
	var status protocol.ServerStatus
	s.requireNoError(json.Unmarshal(s.sendJSON(m, protocol.TypeStatus, protocol.StatusRequest{ConfirmsEpoch: true}).expectReply(), &status))
	return status.IsEpochConfirmed
}

func TestR14OnlyTheLatestEpochIsConfirmedInAStatus(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		expectEqual(s, "confirmation in the latest epoch", s.isEpochConfirmed(s.c), true)
		s.isolate(s.c)
		s.waitForMembers(s.a, s.b)
		expectEqual(s, "c is serving", s.c.getStatus().IsServing, true)
		expectEqual(s, "confirmation in an old epoch", s.isEpochConfirmed(s.c), false)

		s.b.kill()
		s.waitForMembers(s.a)
		expectEqual(s, "confirmation in a one-member epoch", s.isEpochConfirmed(s.a), true)
	})
}

func TestR14MemberThatLacksBytesIsNoCopy(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.appendBlob("first")
		expectEqual(s, "copies", s.countCopies(), 3)
		resumeRepair := member.dropFrames(protocol.TypeHoldings)
		member.dropFrames(protocol.TypeFetch)
		member.corruptPayload("first")
		s.sendJSON(member, protocol.TypeVerify, protocol.VerifyRequest{})
		s.sleep(observationDuration)
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, 1)
		expectEqual(s, "copies during the repair", s.countCopies(), 2)
		resumeRepair()
		s.waitUntil("3 copies are counted", func() bool { return s.countCopies() == 3 })
	})
}

// planDiskLoss returns the effects of declaring the disk of m at directory lost.
func (s *script) planDiskLoss(m *machine, directory string) string {
	snapshot := admin.Snapshot{Map: s.readMap(), Statuses: map[string]*protocol.ServerStatus{}}
	for _, member := range s.machines {
		snapshot.Statuses[member.name] = new(member.getStatus())
	}
	plan, err := admin.PlanDeclareDiskLost(snapshot, m.name, directory, false)
	s.requireNoError(err)
	return strings.Join(plan.Effects, "\n")
}

func TestR14MemberWithAFailedDiskIsNoCopyUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.appendBlob("first")
		path, _ := member.findPayload("first")
		directory, _, _ := strings.Cut(path, "/logs/")
		expectCopies := func(expected string) {
			if actual := s.planDiskLoss(member, directory); !strings.Contains(actual, expected) {
				s.Fatalf("effects = %q, expected %q in them", actual, expected)
			}
		}
		resumeRepair := member.dropFrames(protocol.TypeHoldings)
		member.dropFrames(protocol.TypeFetch)
		member.injectDiskError = func(_ memoryfilesystem.Operation, path string) error {
			if strings.HasPrefix(path, directory) {
				return syscall.EIO
			}
			return nil
		}
		s.waitUntil("the disk is failed", func() bool {
			s.appendBlob("later")
			return slices.ContainsFunc(member.getStatus().Disks, func(disk protocol.DiskStatus) bool { return disk.State == protocol.DiskFailed })
		})
		expectCopies("2 complete copies")
		s.sleep(observationDuration)
		expectCopies("2 complete copies")
		resumeRepair()
		s.waitUntilComplete(member)
		expectCopies("3 complete copies")
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, 1)
	})
}

func TestR14RetiringServerStaysWithoutItsReplacement(t *testing.T) {
	t.Parallel()
	for _, state := range []cluster.ServerState{cluster.ServerDrained, cluster.ServerLost} {
		t.Run(string(state), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.appendBlob("first")
				s.replaceC().kill()
				s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("d").State = state })
				s.sleep(observationDuration)
				expectEqual(s, "c has left the map", s.hasCLeftTheMap(), false)
			})
		})
	}
}
