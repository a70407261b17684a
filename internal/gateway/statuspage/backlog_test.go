package statuspage

import (
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/monitoring/health"
)

func TestBacklogIsUnknownWhileAServerIsAbsent(t *testing.T) {
	complete := new(uint64(0))
	status := client.ChainStatus{Epoch: 1, Absent: []string{"c"}, Members: []client.MemberStatus{{Name: "a", MissingBytes: complete}, {Name: "b", MissingBytes: complete}}}
	if actual := newChainView(health.AssessChain(status, nil)).Missing; actual.UnknownCount != 1 {
		t.Errorf("Missing = %+v, expected it to be unknown", actual)
	}
}
