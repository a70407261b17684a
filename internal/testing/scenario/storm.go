package scenario

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
)

// storm is a case in which many clients with TLS wait for one chain at once.
type storm struct {
	// inject gets the members of the chain, in chain order.
	inject          func(t *Testbed, members []string) (undoFunc, error)
	defaultDuration time.Duration
	// maxGap is the target for the time without receipts.
	maxGap time.Duration
}

// maxStormHandshakeCount lets a client connect to each server, and once to the restarted or resumed one.
// A client that closes its connections while it waits needs many more.
const maxStormHandshakeCount = 4

func listStormCases() []Case {
	return []Case{
		{"kill-head", storm{func(t *Testbed, members []string) (undoFunc, error) { return t.Kill(members[0]) }, 8 * time.Second, time.Second}.run},
		{"silent-head", storm{func(t *Testbed, members []string) (undoFunc, error) { return t.Pause(members[0]) }, 9 * time.Second, silentGap}.run},
		{"pause-all", storm{func(t *Testbed, members []string) (undoFunc, error) { return t.Pause(members...) }, 2 * time.Second, 3 * time.Second}.run},
	}
}

func (s storm) run(ctx context.Context, options Options, report *Report) error {
	options.Secure = true
	load := bench.Config{Profile: "4k", Connections: cmp.Or(options.Connections, 1800), Rate: 3000}
	return RunTestbed(ctx, options, Layout{Chains: 1}, func(t *Testbed) error {
		members, _, err := t.ListMembers(ctx, 0)
		if err != nil {
			return err
		}
		var handshakeCount atomic.Int64
		config := t.ClientConfig()
		config.TLS = config.TLS.Clone()
		config.TLS.VerifyConnection = func(tls.ConnectionState) error {
			handshakeCount.Add(1)
			return nil
		}
		load.NewClient = func() (*client.Client, error) { return client.New(config) }
		var faultHandshakeCount int64
		measured, err := t.measureFaults(ctx, report, load, func() error {
			handshakeCount.Store(0)
			undo, err := s.inject(t, members)
			if err != nil {
				return err
			}
			err = errors.Join(platform.SleepContext(ctx, cmp.Or(options.Duration, s.defaultDuration)), undo())
			if err == nil {
				_, err = t.WaitForAppends(ctx)
			}
			faultHandshakeCount = handshakeCount.Load()
			return err
		})
		if err != nil {
			return err
		}
		report.add(newFigure("clients", load.Connections), newFigure("epoch_changes", measured.epochChanges).atMost(epochsPerRemoval),
			newFigure("handshakes_per_client", float64(faultHandshakeCount)/float64(load.Connections)).atMost(maxStormHandshakeCount),
			newFigure("max_gap_ms", measured.MaxGapMilliseconds).atMost(float64(s.maxGap.Milliseconds())).markSpeed(),
			newFigure("slowest_append_s", measured.MaxMilliseconds/1000).atMost(history.RecoveryTimeout.Seconds()))
		return nil
	})
}
