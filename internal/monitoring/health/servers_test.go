package health

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestServerWithoutALogDiskDoesNotRejoinByItself(t *testing.T) {
	status := client.ChainStatus{Epoch: 2, Writable: true, Members: []client.MemberStatus{{Name: "a", Reachable: true}, {Name: "b", Reachable: true}}, Absent: []string{"c"}}
	const expected = "c answers, but needs a working log disk"
	if actual := joinProblems(status, client.ServerStatus{Name: "c"}); !strings.Contains(actual, expected) {
		t.Errorf("problems = %q, expected %q", actual, expected)
	}
}
