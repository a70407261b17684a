package placement

import (
	"testing"
	"time"
)

// countDials returns how many answered dials budget admits at now.
func countDials(budget *Budget, now time.Time) (count int) {
	for ; budget.Withdraw(Dial, now, now).IsZero(); count++ {
		budget.RecordAnswer()
	}
	return count
}

func TestBudgetRefills(t *testing.T) {
	var budget Budget
	now := time.Unix(1000, 0)
	expectDials := func(expected int) {
		t.Helper()
		if actual := countDials(&budget, now); actual != expected {
			t.Errorf("dials = %d, expected %d", actual, expected)
		}
	}
	expectDials(queuedLimit + 1)
	for range 25 {
		budget.Deposit()
	}
	expectDials(2)
	now = now.Add(3 * DialInterval)
	expectDials(3)
}

func TestUnansweredDialDelaysTheNext(t *testing.T) {
	for isAccepted, interval := range map[bool]time.Duration{true: DialInterval, false: unreachableInterval} {
		var budget Budget
		start := time.Unix(1000, 0)
		budget.Withdraw(Dial, start, start)
		if isAccepted {
			budget.RecordAccept()
		}
		now := start
		for retryTime := now; !retryTime.IsZero(); retryTime = budget.Withdraw(Dial, start, now) {
			now = retryTime
		}
		if actual := now.Sub(start); actual != interval {
			t.Errorf("is_accepted=%t: the second dial started after %v, expected %v", isAccepted, actual, interval)
		}
	}
}

func TestCheapExpensesDoNotStarveADial(t *testing.T) {
	var budget Budget
	start := time.Unix(1000, 0)
	countDials(&budget, start)
	for now := start; !budget.Withdraw(Dial, start, now).IsZero(); now = now.Add(100 * time.Millisecond) {
		for later := now.Add(time.Millisecond); budget.Withdraw(Trial, later, later).IsZero(); {
		}
		if now.Sub(start) > 2*DialInterval {
			t.Fatalf("no dial within %v, expected one", now.Sub(start))
		}
	}
}

func TestBackgroundExpensePassesAnExhaustedBudgetOnlyAfterItsMaximumDelay(t *testing.T) {
	var budget Budget
	start := time.Unix(1000, 0)
	now := start
	for countDials(&budget, now); !budget.WithdrawBackground(Dial, now).IsZero() && now.Sub(start) < time.Minute; countDials(&budget, now) {
		now = now.Add(time.Second)
	}
	if actual := now.Sub(start); actual != maxBackgroundDelay {
		t.Errorf("admitted after %v, expected %v", actual, maxBackgroundDelay)
	}
}
