package health

import (
	"errors"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestMirrorProblems(t *testing.T) {
	current := &protocol.MirrorLag{UnmirroredBytes: 4096, Seconds: 2}
	for _, testCase := range []struct {
		mirror      protocol.MirrorStatus
		expected    string
		expectedErr error
	}{
		{protocol.MirrorStatus{Lag: current}, "", nil},
		{protocol.MirrorStatus{SilenceSeconds: 5}, "", nil},
		{protocol.MirrorStatus{Agent: "default", Lag: current, SilenceSeconds: 100}, `the mirror of chain 0, 1 has had no report from agent "default" for 100 s`, nil},
		{protocol.MirrorStatus{Lag: &protocol.MirrorLag{UnmirroredBytes: 2e9, Seconds: 600}}, "the mirror of chain 0, 1 lags by 10 min, or 2.0 GB", nil},
		{protocol.MirrorStatus{MirrorHealth: protocol.MirrorHealth{Problem: "store is\nfull"}}, "the mirror of chain 0, 1 has a problem: store is full", nil},
		{protocol.MirrorStatus{MirrorHealth: protocol.MirrorHealth{Problem: "damage", DamagedObjects: 1}}, "the mirror of chain 0, 1 has a problem: damage", protocol.Unavailable},
		{protocol.MirrorStatus{MirrorHealth: protocol.MirrorHealth{Problem: "epoch 3", IsClusterBehind: true}}, "the cluster is behind its mirror: epoch 3; stop all writers, and see 'chainstore mirror restore --help'", protocol.DataLost},
	} {
		// Server b has restarted, and has no report yet.
		status := client.Status{
			Chains: []client.ChainStatus{{ID: 0, MapServers: []client.MapServer{{Name: "b"}, {Name: "a"}}}, {ID: 1, MapServers: []client.MapServer{{Name: "c"}}}},
			Servers: []client.ServerStatus{
				{Name: "a", IsServing: true, Mirror: &testCase.mirror}, {Name: "b", Mirror: &protocol.MirrorStatus{}}, {Name: "c", IsServing: true, Mirror: &testCase.mirror},
			},
		}
		var lines []string
		for _, problem := range findMirrorProblems(status) {
			line, _, _ := strings.Cut(problem.Text, "\n")
			lines = append(lines, line)
		}
		if actual, err := strings.Join(lines, "|"), CheckMirror(ListMirrors(status)); actual != testCase.expected || !errors.Is(err, testCase.expectedErr) {
			t.Errorf("problems = %q, error = %v; expected %q and %v", actual, err, testCase.expected, testCase.expectedErr)
		}
	}
}
