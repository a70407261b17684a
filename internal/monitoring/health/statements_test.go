package health

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestStoppedEarlierOwnerIsCalledUnreadable(t *testing.T) {
	status := client.ChainStatus{Epoch: 1, IsEarlierOwner: true, Members: []client.MemberStatus{{Name: "a"}, {Name: "b"}}}
	if actual := AssessChain(status, nil).Problems[0].Text; !strings.Contains(actual, "cannot be read") || !strings.Contains(actual, "handed over") {
		t.Errorf("problem = %q, expected it to name the unreadable data and the slots", actual)
	}
}

func TestLostQuorumPromisesNoAppends(t *testing.T) {
	if actual := findRegistryProblems(nil)[0].Text; !strings.Contains(actual, "until a member fails or restarts") {
		t.Errorf("problem = %q, expected it to say when a chain stops", actual)
	}
}
