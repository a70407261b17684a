package statuspage

import (
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestBacklogIsUnknownWhileAServerIsAbsent(t *testing.T) {
	complete := new(uint64(0))
	status := client.ChainStatus{Epoch: 1, Absent: []string{"c"}, Members: []client.MemberStatus{{Name: "a", MissingBytes: complete}, {Name: "b", MissingBytes: complete}}}
	if actual := newChainView(status, nil).Missing; actual.UnknownCount != 1 {
		t.Errorf("Missing = %+v, expected it to be unknown", actual)
	}
}
