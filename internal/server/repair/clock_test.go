package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestPacerDelayIgnoresBackwardClockJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := newPacer(&testutil.ReversedClock{}, nil), time.Now()
		p.waitForTurn(batch.Alignment)
		p.waitForTurn(batch.Alignment)
		if actual := time.Since(start); actual > time.Second {
			t.Errorf("delay = %v, expected at most 1s", actual)
		}
	})
}
