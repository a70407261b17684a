package placement

import "time"

const (
	budgetCapacity = 8
	// Sustained moves are limited to one per 10 receipts and one per 2 seconds.
	tokensPerReceipt = 0.1
	tokensPerSecond  = 0.5
)

// RetryBudget limits how often a client leaves a failed or overloaded chain, so
// that overload cannot amplify itself. The zero value is a full budget. It is not
// safe for concurrent use.
type RetryBudget struct {
	spentTokens float64
	refillTime  time.Time
}

// Deposit credits one receipt.
func (b *RetryBudget) Deposit() { b.spentTokens = max(0, b.spentTokens-tokensPerReceipt) }

// Withdraw takes one token, or returns false if there is none.
func (b *RetryBudget) Withdraw(now time.Time) bool {
	b.spentTokens = max(0, b.spentTokens-tokensPerSecond*max(0, now.Sub(b.refillTime).Seconds()))
	b.refillTime = now
	if b.spentTokens+1 > budgetCapacity {
		return false
	}
	b.spentTokens++
	return true
}
