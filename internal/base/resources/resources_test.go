package resources

import (
	"fmt"
	"strings"
	"testing"
)

func TestCheckServerNamesTheLimitThatIsTooLow(t *testing.T) {
	for _, testCase := range []struct {
		limits   Limits
		expected string
	}{
		{Limits{256 << 20, 1024}, "<nil>"},
		{Limits{Unlimited, 1 << 20}, "<nil>"},
		{Limits{255 << 20, 1024}, "memory limit is 255 MiB"},
		{Limits{Unlimited, 1023}, "RLIMIT_NOFILE is 1023"},
	} {
		if actual := fmt.Sprint(testCase.limits.CheckServer()); !strings.Contains(actual, testCase.expected) {
			t.Errorf("CheckServer of %+v = %q, expected %q", testCase.limits, actual, testCase.expected)
		}
	}
}

func TestBudgetsFollowTheLimits(t *testing.T) {
	type budgets struct{ serverMiB, clientMiB, connectionCount int }
	for _, testCase := range []struct {
		limits   Limits
		expected budgets
	}{
		{Limits{Unlimited, 20_000}, budgets{96, 96, 19_300}},
		{Limits{Unlimited, 1024}, budgets{96, 96, 512}},
		{Limits{3 << 30, 1 << 20}, budgets{96, 96, 23_296}},
		{Limits{1536 << 20, 1 << 20}, budgets{45, 96, 11_008}},
		{Limits{256 << 20, 1 << 20}, budgets{18, 64, 768}},
	} {
		limits := testCase.limits
		actual := budgets{limits.ScaleServerBytes(96<<20, 18<<20) >> 20, limits.LimitClientBytes(96<<20) >> 20, limits.ComputeConnectionLimit()}
		if actual != testCase.expected {
			t.Errorf("budgets of %+v = %+v, expected %+v", limits, actual, testCase.expected)
		}
	}
}
