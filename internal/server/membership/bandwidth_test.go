package membership

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestBandwidthIsTestedOnlyWhileASlowFirstLinkDelaysReceipts(t *testing.T) {
	for name, testCase := range map[string]struct {
		server            string
		bytesPerSecond    float64
		stall             time.Duration
		headAvailability  float64
		expectedTestCount int
	}{
		"head":                     {"a", 1 << 20, minFirstLagStall, 0, 5},
		"middle member":            {"b", 1 << 20, minFirstLagStall, 0, 5},
		"tail":                     {"c", 1 << 20, minFirstLagStall, 0, 0},
		"prompt receipts":          {"a", 1 << 20, minFirstLagStall - 1, 0, 0},
		"fast link":                {"a", 2 * maxSlowBytesPerSecond, minFirstLagStall, 0, 0},
		"middle member of v0.6":    {"a", 0, minFirstLagStall, 0, 0},
		"head without enough time": {"b", 1 << 20, minFirstLagStall, 0.1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testCase.server, serverNames...)
			start := f.now
			f.adjust = func(heartbeat *protocol.Heartbeat) {
				heartbeat.ReceiptStall, heartbeat.HasPartialBatch = testCase.stall, heartbeat.Name != "a"
				heartbeat.ArrivedBytes = uint64(f.now.Sub(start).Seconds() * testCase.bytesPerSecond)
				if heartbeat.Name == "a" {
					heartbeat.CPUAvailability = testCase.headAvailability
				}
			}
			testCount := 0
			for range time.Minute / step {
				f.expectNoPlan(step)
				if test := f.monitor.StartBandwidthTest(); test != nil {
					testCount++
					if ratio := float64(test.SizeBytes) / test.Timeout.Seconds() / testCase.bytesPerSecond; test.Peer != "c" || ratio < 0.99*slowLinkFactor {
						t.Errorf("test = %+v, expected one of c at %d times the rate of the log", test, slowLinkFactor)
					}
				}
			}
			if testCount != testCase.expectedTestCount {
				t.Errorf("test count = %d, expected %d", testCount, testCase.expectedTestCount)
			}
		})
	}
}
