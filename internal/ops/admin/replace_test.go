package admin

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestReplaceDoesNotIgnoreASecondSpare(t *testing.T) {
	s := buildSnapshot()
	s.Map.Spares = buildServers("s", "x")
	first, err := PlanReplace(s, "a", "s")
	testutil.RequireNoError(t, err)
	s.Map = first.Next
	stopServer("s")(s)
	if repeated, err := PlanReplace(s, "a", "s"); err != nil || repeated.Next != nil {
		t.Errorf("repeated plan = %+v, %v; expected no change", repeated, err)
	}
	const expected = "`chainstore admin replace SERVER --with x`"
	if _, err := PlanReplace(s, "a", "x"); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected one with %q", err, expected)
	}
	if plan, err := PlanReplace(s, "s", "x"); err != nil || plan.Next.FindChain("x") == nil {
		t.Errorf("plan for the first spare = %+v, %v; expected x in the chain", plan, err)
	}
}
