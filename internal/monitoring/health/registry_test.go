package health

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestRegistryProblems(t *testing.T) {
	for name, testCase := range map[string]struct {
		node     client.RegistryNode
		expected string
	}{
		"unknown quota":  {client.RegistryNode{SizeBytes: 100}, ""},
		"below 80%":      {client.RegistryNode{SizeBytes: 79, QuotaBytes: 100}, ""},
		"at 80%":         {client.RegistryNode{SizeBytes: 80, QuotaBytes: 100}, "near its quota: r (80 B of 100 B)"},
		"different keys": {client.RegistryNode{HasDifferentKeys: true}, "have different keys"},
		"full":           {client.RegistryNode{SizeBytes: 100, QuotaBytes: 100, IsFull: true}, "has reached its quota"},
		"empty":          {client.RegistryNode{IsEmpty: true}, "has no cluster map"},
		"certificate":    {client.RegistryNode{CertificateError: "expired"}, "renew-certificates r"},
		"no leader":      {client.RegistryNode{IsLeaderless: true}, "no registry quorum"},
	} {
		testCase.node.Name = "r"
		testCase.node.Role = "voter"
		actual := FindClusterProblems(client.Status{Registry: []client.RegistryNode{testCase.node}})
		if len(actual) != min(len(testCase.expected), 1) || len(actual) == 1 && !strings.Contains(actual[0].Text, testCase.expected) {
			t.Errorf("%s: problems = %v, expected %q", name, actual, testCase.expected)
		}
	}
}

func TestChainIsNotHealthyWithoutAUsableRegistry(t *testing.T) {
	voter, empty, expired := client.RegistryNode{Role: "voter"}, client.RegistryNode{Role: "voter", IsEmpty: true}, client.RegistryNode{Role: "voter", CertificateError: "expired"}
	member := client.MemberStatus{Reachable: true}
	chain := client.ChainStatus{Epoch: 1, Writable: true, Members: []client.MemberStatus{member, member, member}}
	for _, testCase := range []struct {
		nodes    []client.RegistryNode
		expected string
	}{
		{[]client.RegistryNode{voter, voter, empty}, StateHealthy},
		{[]client.RegistryNode{voter, voter, expired}, StateHealthy},
		{[]client.RegistryNode{voter, empty, empty}, StateDegraded},
		{[]client.RegistryNode{voter, expired, {Role: "unreachable"}}, StateDegraded},
	} {
		if actual := AssessChains(client.Status{Registry: testCase.nodes, Chains: []client.ChainStatus{chain}})[0].State.Label; actual != testCase.expected {
			t.Errorf("nodes=%+v: state = %s, expected %s", testCase.nodes, actual, testCase.expected)
		}
	}
}

func TestChainWhoseServersLackTheRegistryIsNotHealthy(t *testing.T) {
	for isolatedCount, expected := range []string{StateHealthy, StateHealthy, StateDegraded} {
		status := client.Status{Registry: []client.RegistryNode{{Role: "voter"}}, Chains: []client.ChainStatus{{Epoch: 1, Writable: true}}}
		for index, name := range []string{"a", "b", "c"} {
			status.Chains[0].Members = append(status.Chains[0].Members, client.MemberStatus{Name: name, Reachable: true})
			status.Servers = append(status.Servers, client.ServerStatus{Name: name, LacksRegistry: index < isolatedCount})
		}
		if actual := AssessChains(status)[0]; actual.State.Label != expected || len(actual.Problems) != min(isolatedCount, 1) {
			t.Errorf("isolated_count=%d: state = %s, problems = %v; expected %s", isolatedCount, actual.State.Label, actual.Problems, expected)
		}
	}
}
