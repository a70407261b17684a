package cluster

import "testing"

func TestDescribeDifferenceNamesChangedValues(t *testing.T) {
	before := NewMap("test", [][]Server{{{Name: "a", State: ServerActive}, {Name: "b", State: ServerActive}}})
	after := before.Next()
	after.Chains[0].Servers[1].State = ServerDrained
	after.RevokedTokens = []string{"0123"}
	const expected = "+chains[0].servers[b].state=drained +revoked_tokens=0123 +version=2 -chains[0].servers[b].state=active -version=1"
	if actual := before.DescribeDifference(after); actual != expected {
		t.Errorf("difference = %q, expected %q", actual, expected)
	}
}
