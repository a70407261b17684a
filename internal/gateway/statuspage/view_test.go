package statuspage

import (
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestTotalFreeSpaceCountsOnlyChainsThatTakeData(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify   func(*client.ChainStatus)
		expected byteTotal
	}{
		"healthy":     {func(*client.ChainStatus) {}, byteTotal{Bytes: 200}},
		"weight 0":    {func(chain *client.ChainStatus) { chain.Weight = 0 }, byteTotal{Bytes: 100}},
		"read-only":   {func(chain *client.ChainStatus) { chain.Members, chain.Writable = chain.Members[:1], false }, byteTotal{Bytes: 100}},
		"unavailable": {func(chain *client.ChainStatus) { chain.Writable = false }, byteTotal{Bytes: 100, UnknownCount: 1}},
	} {
		status, _ := (&fakeSource{chainCount: 2}).Status(t.Context())
		for index := range status.Servers {
			status.Servers[index].Disks = []protocol.DiskStatus{{State: protocol.DiskHealthy, TotalBytes: 100, AvailableBytes: 100}}
			status.Chains[index/3].Members[index%3].Reachable = true
			status.Chains[index/3].Weight = 1
		}
		testCase.modify(&status.Chains[1])
		if actual := newClusterView(sample{}, sample{Status: status}).Free; actual != testCase.expected {
			t.Errorf("%s: Free = %+v, expected %+v", name, actual, testCase.expected)
		}
	}
}
