package health

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// newArchiveFailureStatus returns one chain whose member b is full and has a failed archive disk.
func newArchiveFailureStatus() client.Status {
	status := client.Status{Chains: []client.ChainStatus{{Epoch: 1, Weight: 1, Full: true, SlotCount: cluster.SlotCount}}}
	for _, name := range []string{"a", "b", "c"} {
		status.Chains[0].Members = append(status.Chains[0].Members, client.MemberStatus{Name: name, Reachable: true})
		status.Servers = append(status.Servers, client.ServerStatus{
			Name: name, Projection: cluster.NewProjection(cluster.Configuration{}), UnarchivedBytes: new(uint64),
			Disks: []protocol.DiskStatus{{IsArchive: true, State: protocol.DiskHealthy}}, PeakRates: []protocol.PeakRate{{BytesPerSecond: 20e6}},
		})
	}
	status.Servers[1].IsFull, status.Servers[1].Disks[0].State = true, protocol.DiskFailed
	return status
}

func TestRemedyForAFullMemberWithoutArchiveDisk(t *testing.T) {
	const drain, stop, addChain = "admin drain b", "stop b", "admin add-chain"
	for name, testCase := range map[string]struct {
		edit     func(*client.Status)
		expected string
	}{
		"failed disk":      {func(*client.Status) {}, drain},
		"lost disk":        {func(s *client.Status) { s.Servers[1].Disks = nil }, drain},
		"no slots":         {func(s *client.Status) { s.Chains[0].SlotCount = 0 }, drain},
		"replaced server":  {func(s *client.Status) { s.Chains[0].MapServers = []client.MapServer{{Name: "b", State: "retiring"}} }, stop},
		"full disk":        {func(s *client.Status) { s.Servers[1].Disks[0].State = protocol.DiskFull }, addChain},
		"only log disks":   {func(s *client.Status) { s.Servers[1].Disks, s.Servers[1].UnarchivedBytes = nil, nil }, addChain},
		"two full members": {func(s *client.Status) { s.Servers[2].IsFull = true }, addChain},
		"incomplete peer":  {func(s *client.Status) { s.Chains[0].Members[2].Role = "repairing" }, addChain},
	} {
		status := newArchiveFailureStatus()
		testCase.edit(&status)
		actual := joinProblems(status.Chains[0], status.Servers...)
		for _, problem := range findCapacityProblems(status) {
			actual += problem.Text
		}
		for _, remedy := range []string{drain, stop, addChain} {
			if strings.Contains(actual, remedy) != (remedy == testCase.expected) {
				t.Errorf("%s: problems = %q, expected only the remedy %q", name, actual, testCase.expected)
			}
		}
	}
}
