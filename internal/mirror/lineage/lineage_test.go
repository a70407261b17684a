package lineage

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestLaterMapMustHaveTheMirroredRevocations(t *testing.T) {
	const listed, recent, later = "0000000000000001", "0000000000000002", "0000000000000003"
	compacted, added := (&cluster.Map{RevokedTokens: []string{listed}}).CompactRevocations()
	first := compacted.RevocationLists[0]
	// A token can be revoked again after it has moved to a list.
	mirrored := &cluster.Map{Version: 5, RevokedTokens: []string{listed, recent}, RevocationLists: []string{first}}
	for name, testCase := range map[string]struct {
		tokenIDs, lists []string
		expected        error
	}{
		"further token":    {[]string{listed, recent, later}, []string{first}, nil},
		"repeated dropped": {[]string{recent}, []string{first}, nil},
		"compacted":        {nil, []string{first, "second"}, nil},
		"lost token":       {[]string{later}, []string{first}, ErrMapNotContained},
		"lost list":        {[]string{listed, recent}, []string{"other", "second"}, ErrMapNotContained},
	} {
		current := &cluster.Map{Version: 6, RevokedTokens: testCase.tokenIDs, RevocationLists: testCase.lists}
		if err := CheckMap(current, mirrored, map[string]*cluster.RevocationList{first: added[0]}); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: CheckMap = %v, expected %v", name, err, testCase.expected)
		}
	}
}

func TestCopyOfV06WithoutQuotaBytesIsNoRollback(t *testing.T) {
	buildMap := func(gap cluster.Gap) *cluster.Map {
		return &cluster.Map{Version: 5, Chains: []cluster.Chain{{Gap: &gap}}}
	}
	mirrored := buildMap(cluster.Gap{QuotaBytes: map[string]uint64{"lab": 1}})
	if err := CheckMap(buildMap(cluster.Gap{}), mirrored, nil); err != nil {
		t.Errorf("CheckMap without quota_bytes = %v, expected nil", err)
	}
	if err := CheckMap(buildMap(cluster.Gap{HasUnknownEpochs: true}), mirrored, nil); !errors.Is(err, ErrMapNotContained) {
		t.Errorf("CheckMap with another gap = %v, expected %v", err, ErrMapNotContained)
	}
}
