//go:build exclusive

package cluster_test

import (
	"context"
	"flag"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/scenario"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestMain(m *testing.M) {
	// The tests mostly wait for timeouts, so more of them than cores can run at once.
	_ = flag.Set("test.parallel", strconv.Itoa(min(2*runtime.GOMAXPROCS(0), 10))) // The command line overrides it.
	os.Exit(m.Run())
}

// newOptions returns options that log to t, which shows the nodes' logs if it fails.
func newOptions(t *testing.T) scenario.Options {
	t.Helper()
	options := scenario.Options{
		Executable: clustertest.BuildExecutable(t), Directory: t.TempDir(), Seed: uint64(rand.Uint32()),
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	t.Logf("seed=%d", options.Seed)
	t.Cleanup(func() {
		directories, _ := filepath.Glob(filepath.Join(options.Directory, "cluster-*"))
		for _, directory := range directories {
			clustertest.LogNodeOutput(t, directory)
		}
	})
	return options
}

// fixture is a testbed whose helpers fail the test on an error.
type fixture struct {
	*scenario.Testbed
	t   *testing.T
	ctx context.Context
	// members are those of chain 0 at the start, in chain order.
	members []string
}

// runCluster calls run on a new cluster.
func runCluster(t *testing.T, layout scenario.Layout, run func(f *fixture)) {
	t.Helper()
	err := scenario.RunTestbed(t.Context(), newOptions(t), layout, func(testbed *scenario.Testbed) (err error) {
		f := &fixture{Testbed: testbed, t: t, ctx: t.Context()}
		if f.members, _, err = testbed.ListMembers(f.ctx, 0); err == nil {
			run(f)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// runUnderWorkload calls injectFaults on one chain under the recorded workload. When
// it returns, appends must succeed within 15 s, the chain must become healthy, the
// history must keep every promise, and every replica must be complete.
func runUnderWorkload(t *testing.T, layout scenario.Layout, injectFaults func(f *fixture)) {
	t.Helper()
	t.Parallel()
	runCluster(t, layout, func(f *fixture) {
		f.check(f.RunWorkload(f.ctx, &scenario.Report{}, func() error {
			injectFaults(f)
			return nil
		}))
		if actual, err := f.VerifyReplicas(f.ctx); actual != 0 || err != nil {
			t.Errorf("VerifyReplicas = %d damaged bytes, %v; expected none", actual, err)
		}
	})
}

var oneChain = scenario.Layout{Chains: 1}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// kill returns the function that restarts the nodes.
func (f *fixture) kill(names ...string) (restart func()) {
	f.t.Helper()
	undo, err := f.Kill(names...)
	f.check(err)
	return func() { f.check(undo()) }
}

// appendBlob appends through the recorded client, so the history's check covers the blob.
func (f *fixture) appendBlob() history.Descriptor {
	f.t.Helper()
	appended, err := f.AppendBlob(f.ctx, "test")
	f.check(err)
	return appended.Result
}

func (f *fixture) waitForAppends() {
	f.t.Helper()
	_, err := f.WaitForAppends(f.ctx)
	f.check(err)
}

func (f *fixture) waitForChain(description string, condition func(client.ChainStatus) bool) client.ChainStatus {
	f.t.Helper()
	status, err := f.WaitForChain(f.ctx, 0, description, condition)
	f.check(err)
	return status
}

func (f *fixture) waitForRemoval(name string) {
	f.t.Helper()
	_, err := f.WaitForRemoval(f.ctx, 0, name)
	f.check(err)
}

// read reads blob through the recorded client, whose history checks the bytes.
func (f *fixture) read(ctx context.Context, blob history.Descriptor) history.Operation {
	return f.Client.Read(ctx, blob.Name, blob.Offset, blob.Length)
}

// limitTime returns a context for an operation that is expected to retry until its timeout.
func (f *fixture) limitTime() context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	f.t.Cleanup(cancel)
	return ctx
}

// expectCode fails the test unless operation ended with expected, which is empty for success.
func (f *fixture) expectCode(operation history.Operation, expected protocol.Code) {
	f.t.Helper()
	if actual := operation.Error; actual != expected {
		f.t.Fatalf("error = %q, expected %q: %v", actual, expected, &operation)
	}
}
