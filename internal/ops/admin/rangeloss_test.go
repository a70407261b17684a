package admin

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestRangeIsDeclaredLostOnlyIfEveryServerStillLacksIt(t *testing.T) {
	testCases := []struct {
		name           string
		change         fault
		expectsRefusal bool
	}{
		{"no change", func(Snapshot) {}, false},
		{"further damage", damageRange("b", 0, 16384), false},
		{"partial repair", damageRange("b", 4096, 8192), true},
		{"complete repair", func(s Snapshot) { s.Statuses["a"].Missing = nil }, true},
		{"stopped server", stopServer("c"), true},
	}
	for _, testCase := range testCases {
		s := buildSnapshot()
		for _, name := range []string{"a", "b", "c"} {
			damageRange(name, 0, 8192)(s)
		}
		plan, err := PlanDeclareRangesLost(s, 0, false)
		testutil.RequireNoError(t, err)
		testCase.change(s)
		if err := s.checkRangesMissing(&s.Map.Chains[0], plan.Next.Chains[0].LostRanges); (err != nil) != testCase.expectsRefusal {
			t.Errorf("%s: error = %v, expected a refusal: %t", testCase.name, err, testCase.expectsRefusal)
		}
	}
}
