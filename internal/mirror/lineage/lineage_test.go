package lineage

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestLaterMapMustHaveTheMirroredRevocations(t *testing.T) {
	mirrored := &cluster.Map{Version: 5, RevokedTokens: []string{"recent"}, RevocationLists: []string{"first"}}
	for name, testCase := range map[string]struct {
		tokenIDs, lists []string
		expected        error
	}{
		"further token": {[]string{"recent", "later"}, []string{"first"}, nil},
		"compacted":     {nil, []string{"first", "second"}, nil},
		"lost token":    {[]string{"later"}, []string{"first"}, ErrMapNotContained},
		"lost list":     {[]string{"recent"}, []string{"other", "second"}, ErrMapNotContained},
	} {
		current := &cluster.Map{Version: 6, RevokedTokens: testCase.tokenIDs, RevocationLists: testCase.lists}
		if err := CheckMap(current, mirrored); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: CheckMap = %v, expected %v", name, err, testCase.expected)
		}
	}
}
