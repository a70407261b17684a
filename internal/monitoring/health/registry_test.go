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
