//go:build exclusive

package cluster_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/cli"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/scenario"
)

// runCommand runs a command line, and fails the test unless it has the expected exit code.
func (f *fixture) runCommand(expected int, arguments ...string) (output []byte) {
	f.t.Helper()
	var stdout, stderr bytes.Buffer
	if actual := cli.Run(f.ctx, arguments, nil, &stdout, &stderr); actual != expected {
		f.t.Fatalf("%v: exit code = %d, expected %d\n%s%s", arguments, actual, expected, &stdout, &stderr)
	}
	return stdout.Bytes()
}

func (f *fixture) formatEndpoints() string {
	return "--endpoints=" + strings.Join(f.ClientConfig().Endpoints, ",")
}

func (f *fixture) runBench(flags string) (result bench.Result) {
	f.t.Helper()
	output := f.runCommand(0, slices.Concat([]string{"bench", "--json", f.formatEndpoints()}, strings.Fields(flags))...)
	f.check(json.Unmarshal(output, &result))
	return result
}

func TestBenchMeasuresAndVerifies(t *testing.T) {
	t.Parallel()
	testCases := map[string]func(r bench.Result) bool{
		"--profile 4k --connections 8 --duration 300ms": func(r bench.Result) bool {
			return r.Appends > 0 && r.Verified == r.Appends && r.AppendedBytes == 4096*r.Appends
		},
		"--profile 4k --connections 4 --duration 500ms --rate 200 --large-blob-rate 2": func(r bench.Result) bool {
			return r.Appends == 101 && r.Verified == 101 && r.AppendedBytes == 100*4096+8<<20
		},
		"--bare --profile mixed --connections 8 --duration 500ms --rate 200 --large-blob-rate 2": func(r bench.Result) bool {
			return r.Appends == 101 && r.Verified == 101 && r.DegradedAppends == 0
		},
		"--stream --profile mixed --connections 3 --prefixes 2 --followers 3 --duration 500ms --rate 200": func(r bench.Result) bool {
			return r.Appends == 100 && r.Verified == 100 && r.FollowStatistics != nil && r.FollowMaxMilliseconds > 0
		},
		"--stream --profile 8m --connections 1 --duration 1m --max-bytes 40MiB": func(r bench.Result) bool {
			return r.Appends == 5 && r.Verified == 5 && r.FollowStatistics == nil
		},
		"--profile 8m --connections 2 --in-flight 2 --duration 1m --max-bytes 40MiB --pin": func(r bench.Result) bool {
			return r.Appends == 5 && r.Verified == 5
		},
		"--profile mixed --connections 4 --duration 500ms --rate 200 --prefixes 50 --zipf 1.1 --read-fraction 0.5": func(r bench.Result) bool {
			return r.Reads > 0 && r.Verified == r.Appends
		},
		"--profile 4k --connections 2 --duration 300ms --read-fraction 1 --data-set-bytes 1MiB --read-bytes 64KiB": func(r bench.Result) bool {
			return r.Reads > 0 && r.Appends == 0 && r.Verified == 256
		},
		"--profile 4k --connections 1 --duration 1m --max-bytes 80KiB --verify-every 10": func(r bench.Result) bool {
			return r.Appends == 20 && r.Verified == 2
		},
	}
	runCluster(t, scenario.Layout{Chains: 2}, func(f *fixture) {
		for flags, isExpected := range testCases {
			if actual := f.runBench(flags); !isExpected(actual) {
				t.Errorf("bench %s: unexpected result %+v", flags, actual)
			}
		}
	})
}

func TestOpenLoopCountsTheWaitBeforeSending(t *testing.T) {
	t.Parallel()
	runCluster(t, oneChain, func(f *fixture) {
		const pause = 1500 * time.Millisecond
		load, err := bench.Start(f.ctx, bench.Config{
			NewClient: f.NewClient, Profile: "4k", Connections: 1, InFlight: 1, Rate: 50, Duration: time.Second,
			BeforeTiming: func(context.Context) error {
				resume, err := f.Pause(f.members[0])
				time.AfterFunc(pause, func() { _ = resume() })
				return err
			},
		})
		f.check(err)
		result, err := load.Finish(f.ctx)
		f.check(err)
		// Only the first append was sent during the pause, but all 50 were due in it.
		if result.Appends != 50 || result.P50Milliseconds < 500 || result.MaxGapMilliseconds < 1000 {
			t.Errorf("result = %+v, expected 50 appends that waited for the pause", result)
		}
	})
}

func TestBenchFailsWhenAppendsFail(t *testing.T) {
	t.Parallel()
	runCluster(t, oneChain, func(f *fixture) {
		config := bench.Config{Profile: "4k", Connections: 1, Duration: 100 * time.Millisecond}
		config.NewClient = func() (*client.Client, error) { return f.OpenClient(scenario.OrdinaryClients, 2*time.Second) }
		config.BeforeTiming = func(context.Context) error {
			f.kill(f.members...)
			return nil
		}
		load, err := bench.Start(f.ctx, config)
		if err != nil {
			t.Fatal(err)
		}
		result, err := load.Finish(f.ctx)
		if err != nil || result.Errors == 0 || result.Err() == nil {
			t.Errorf("Finish = %+v, %v; expected a result with errors", result, err)
		}
	})
}

func TestBareConnectionReportsAFailureAndFindsTheNextHead(t *testing.T) {
	t.Parallel()
	runCluster(t, oneChain, func(f *fixture) {
		config := bench.Config{
			NewClient: f.NewClient, Bare: &bench.BareConfig{Network: platform.TCP{}}, Profile: "4k", Connections: 1, Duration: time.Minute,
			BeforeTiming: func(context.Context) error {
				f.kill(f.members[0])
				return nil
			},
		}
		degraded := make(chan struct{}, 1)
		config.OnAppend = func(result bench.Append) {
			if result.Receipt.Copies == 2 && len(degraded) == 0 {
				degraded <- struct{}{}
			}
		}
		load, err := bench.Start(f.ctx, config)
		f.check(err)
		select {
		case <-degraded:
		case <-load.Done():
		}
		load.Stop()
		if result, err := load.Finish(f.ctx); err != nil || result.Errors == 0 || result.Verified == 0 || result.Mismatches > 0 {
			t.Errorf("Finish = %+v, %v; expected errors, and then verified appends", result, err)
		}
	})
}

func TestCheckAcceptsRecordedHistoriesAndFindsAnOverlap(t *testing.T) {
	t.Parallel()
	runCluster(t, scenario.Layout{Chains: 2}, func(f *fixture) {
		recorded := filepath.Join(t.TempDir(), "record.jsonl")
		benched := filepath.Join(t.TempDir(), "bench.jsonl")
		record := []string{"record", recorded, f.formatEndpoints(), "--duration=1s", "--clients=4", "--prefix=recorded"}
		f.runCommand(0, record...)
		f.runCommand(2, record...) // The prefix is no longer unused.
		// --pin keeps the receipts adjacent, which the edit below relies on.
		f.runBench("--profile 4k --connections 1 --duration 1m --max-bytes 40KiB --pin --history " + benched)

		var report history.Report
		f.check(json.Unmarshal(f.runCommand(0, "check", "--json", recorded, benched), &report))
		if report.Outcomes["append ok"] <= 10 || report.Outcomes["read ok"] == 0 {
			t.Errorf("outcomes = %v, expected the appends of both files and reads", report.Outcomes)
		}

		content, err := os.ReadFile(benched)
		f.check(err)
		f.check(os.WriteFile(benched, bytes.Replace(content, []byte(`"offset":8192`), []byte(`"offset":8191`), 1), 0o600))
		f.runCommand(1, "check", recorded, benched)
	})
}
