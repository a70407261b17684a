package scenario

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

// prepareUnequal offers loadFraction of what 6 chains take, whose links have the given rates.
func prepareUnequal(megabits []float64, zipf, loadFraction float64) runFunc {
	return func(ctx context.Context, options Options, report *Report) error {
		options.Rate = 0
		return RunTestbed(ctx, options, Layout{Chains: len(megabits), HasSlowLinks: true, HasDirectPeers: true, HasLightWorkload: true}, func(t *Testbed) error {
			capacity := 0.0
			for chain, rate := range megabits {
				capacity += rate * 29.7
				for _, name := range t.listServers(chain) {
					t.limitLink([]string{OrdinaryClients}, []string{name}, faultproxy.NewLink(rate*bytesPerMegabit, 0))
				}
			}
			appends := &timeline{testbed: t}
			config := bench.Config{Profile: "4k", Prefix: loadPrefix + "/u", Connections: 300, Rate: loadFraction * capacity, Zipf: zipf, VerifyEvery: verifyInterval,
				OnAppend: func(ended bench.Append) { appends.addAppend(ended, false) }}
			var start time.Time
			_, err := t.RunLoad(ctx, config, func(*bench.Load) error { start = time.Now(); return platform.SleepContext(ctx, 40*time.Second) })
			for name, quantile := range map[string]float64{"p50_ms": 0.5, "p90_ms": 0.9, "p99_ms": 0.99, "p999_ms": 0.999} {
				report.add(newFigure(name, appends.computeLatency(start, time.Now(), quantile).Seconds()*1000))
			}
			report.add(newFigure("failed", appends.countFailures()))
			if err != nil {
				return err
			}
			return appends.reportCopies(ctx, report, 100)
		})
	}
}

func listUnequalCases() []Case {
	return []Case{
		{"links", prepareUnequal([]float64{8, 12, 14, 16, 18, 22}, 0, 0.85)},
		{"zipf", prepareUnequal([]float64{15, 15, 15, 15, 15, 15}, 1, 0.75)},
	}
}
