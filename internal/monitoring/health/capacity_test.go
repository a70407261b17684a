package health

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestTooFewChainsForRecentPeak(t *testing.T) {
	open := client.ChainStatus{Weight: 1}
	for name, testCase := range map[string]struct {
		last     client.ChainStatus
		rate     uint64
		dayStep  int64
		expected string
	}{
		"all have space":      {open, 100e6, 0, ""},
		"one is full":         {client.ChainStatus{Weight: 1, Full: true}, 100e6, 0, "peak of 300 MB/s needs 3 chains with space, but 2"},
		"one is nearly full":  {client.ChainStatus{Weight: 1, UsedPercent: 90}, 100e6, 0, "Add 1"},
		"one is closed":       {client.ChainStatus{}, 400e6, 0, "Add 1"},
		"low peak":            {client.ChainStatus{}, 60e6, 0, ""},
		"peaks on other days": {client.ChainStatus{}, 400e6, 1, ""},
	} {
		status := client.Status{Chains: []client.ChainStatus{open, open, testCase.last}}
		for index := range 3 * cluster.ReplicaCount {
			chain := uint32(index / cluster.ReplicaCount)
			status.Servers = append(status.Servers, client.ServerStatus{
				Projection: cluster.NewProjection(cluster.Configuration{Chain: chain}),
				PeakRates:  []protocol.PeakRate{{Day: int64(chain) * testCase.dayStep, BytesPerSecond: testCase.rate}},
			})
		}
		var actual string
		for _, problem := range findCapacityProblems(status) {
			actual += problem.Text
		}
		if !strings.Contains(actual, testCase.expected) || (actual == "") != (testCase.expected == "") {
			t.Errorf("%s: problem = %q, expected %q", name, actual, testCase.expected)
		}
	}
}
