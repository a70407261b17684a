package capacity

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestChainOfAnOlderReleaseCountsWithItsPeak(t *testing.T) {
	rates := make([]uint32, protocol.RateWindowsPerDay)
	rates[7] = 60
	if actual := ComputeSimultaneousRate([]ChainPeak{{BytesPerSecond: 60, WindowRates: rates}, {BytesPerSecond: 50}}); actual != 110 {
		t.Errorf("rate = %d, expected 110", actual)
	}
}
