package transfer

import (
	"context"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestUnavailableChainPausesTheNameCheck(t *testing.T) {
	checker := &nameChecker{}
	requestCount := 0
	for range 3 {
		checker.prove(t.Context(), func(context.Context) (bool, error) {
			requestCount++
			return false, protocol.Errorf(protocol.Unavailable, "the deadline has passed")
		})
	}
	if requestCount != 1 {
		t.Errorf("requestCount = %d, expected 1", requestCount)
	}
}
