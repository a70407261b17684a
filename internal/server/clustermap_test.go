package server

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

func TestSelectMapFor(t *testing.T) {
	m := &cluster.Map{RevokedTokens: []string{"id"}, RevocationLists: []string{"name"}}
	testCases := []struct {
		name                   string
		principal              access.Principal
		mapFormat              int
		hasMap, hasRevocations bool
	}{
		{"server", access.Principal{Role: access.RoleMember}, cluster.LatestFormat, true, true},
		{"older server", access.Principal{Role: access.RoleMember}, 0, false, false},
		{"admin", access.Principal{Role: access.RoleAdmin}, cluster.LatestFormat, true, true},
		{"older client with an admin token", access.Principal{Role: access.RoleAdmin}, 0, true, true},
		{"older mirror agent", access.Principal{Role: access.RoleMirror}, 0, false, false},
		{"scoped admin", access.Principal{Role: access.RoleAdmin, Scopes: []string{"lab"}}, cluster.LatestFormat, true, false},
		{"older client", access.Principal{Role: access.RoleAppend}, 0, true, false},
	}
	for _, testCase := range testCases {
		actual := selectMapFor(testCase.principal, testCase.mapFormat, m)
		if (actual != nil) != testCase.hasMap || (actual == m) != testCase.hasRevocations {
			t.Errorf("%s: map = %+v, expected has_map=%t has_revocations=%t", testCase.name, actual, testCase.hasMap, testCase.hasRevocations)
		}
	}
}

func TestScopedMapHasNoUsageOfOtherLabs(t *testing.T) {
	m := &cluster.Map{Chains: []cluster.Chain{{Gap: &cluster.Gap{HasUnknownEpochs: true, QuotaBytes: map[string]uint64{"secret": 1}}}, {}}}
	actual := selectMapFor(access.Principal{Role: access.RoleRead, Scopes: []string{"lab"}}, cluster.LatestFormat, m).Chains[0].Gap
	if actual.QuotaBytes != nil || !actual.HasUnknownEpochs || m.Chains[0].Gap.QuotaBytes == nil {
		t.Errorf("gap = %+v, expected a copy without quota_bytes", actual)
	}
}
