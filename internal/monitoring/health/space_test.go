package health

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// layout returns the host and the filesystem of server 0 to 5. Servers 0 to 2 form chain 0.
type layout func(serverIndex int) (host, filesystem int)

func newTwoChainStatus(locate layout, silentMask uint) (status client.Status) {
	status.Chains = []client.ChainStatus{{ID: 0, Weight: 1}, {ID: 1, Weight: 1}}
	for index := range 6 {
		host, filesystem := locate(index)
		name := fmt.Sprint("server-", index)
		chain := &status.Chains[index/3]
		chain.MapServers = append(chain.MapServers, client.MapServer{Name: name, Host: fmt.Sprint("host-", host)})
		chain.Members = append(chain.Members, client.MemberStatus{Name: name})
		if silentMask>>index&1 == 0 {
			disk := protocol.DiskStatus{State: protocol.DiskHealthy, AvailableBytes: 1200, Filesystem: fmt.Sprint(filesystem)}
			status.Servers = append(status.Servers, client.ServerStatus{Name: name, Projection: cluster.NewProjection(cluster.Configuration{}), Disks: []protocol.DiskStatus{disk, disk}})
		}
	}
	return status
}

func TestFreeSpaceNeverRisesWhenServersAreSilent(t *testing.T) {
	for name, locate := range map[string]layout{
		"one filesystem":            func(int) (int, int) { return 0, 0 },
		"containers":                func(index int) (int, int) { return index, 0 },
		"a filesystem per host":     func(index int) (int, int) { return index % 3, index % 3 },
		"a filesystem per server":   func(index int) (int, int) { return index % 3, index },
		"a server on each own host": func(index int) (int, int) { return index, index },
	} {
		expected := *AssessChains(newTwoChainStatus(locate, 0))[0].FreeBytes
		for silentMask := range uint(1 << 6) {
			// The last server of the containers looks like one with its own host.
			if name == "containers" && bits.OnesCount(silentMask) == 5 {
				continue
			}
			for _, chain := range AssessChains(newTwoChainStatus(locate, silentMask)) {
				if chain.FreeBytes != nil && (*chain.FreeBytes > expected || *chain.FreeBytes < expected && !chain.IsFreeLowerBound) {
					t.Errorf("%s, silent_mask=%06b: FreeBytes = %d, is_lower_bound=%t; expected %d or a lower bound", name, silentMask, *chain.FreeBytes, chain.IsFreeLowerBound, expected)
				}
				if chain.IsFreeLowerBound && (silentMask == 0 || name == "a server on each own host") {
					t.Errorf("%s, silent_mask=%06b: FreeBytes is a lower bound, expected the exact value", name, silentMask)
				}
			}
		}
	}
}

func TestChainWithWeightZeroHasNoShareOfAFilesystem(t *testing.T) {
	status := newTwoChainStatus(func(int) (int, int) { return 0, 0 }, 1<<5)
	status.Chains[1].Weight = 0
	if actual := AssessChains(status)[0]; *actual.FreeBytes != 400 || actual.IsFreeLowerBound {
		t.Errorf("FreeBytes = %d, is_lower_bound=%t; expected exactly 400", *actual.FreeBytes, actual.IsFreeLowerBound)
	}
}
