//go:build linux

package deploymenttest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	loadClientCount = 4
	// progressAppendCount is the number of appends that WaitForProgress waits for.
	progressAppendCount = 25
)

// Load is a recorded workload of every kind of operation.
type Load struct {
	// Recorder adds the test's own operations to the history.
	Recorder *history.Recorder

	cluster  *Cluster
	workload *history.Workload
	stop     func()

	mutex       sync.Mutex
	operations  []history.Operation
	appendCount int
}

// StartLoad starts a workload and returns once it has stored some data.
func (c *Cluster) StartLoad() *Load {
	c.t.Helper()
	load := &Load{cluster: c, workload: history.NewWorkload(history.WorkloadConfig{
		Runtime: platform.System{}, Prefix: "load", MaxBlobBytes: 64 << 10, Interval: 10 * time.Millisecond,
	})}
	load.Recorder = history.NewRecorder(platform.System{}, load.recordOperation)
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	for index := range loadClientCount {
		recorded := load.NewClient(fmt.Sprint("client-", index))
		group.Go(func() { load.workload.Run(ctx, recorded) })
	}
	load.stop = func() {
		cancel()
		group.Wait()
	}
	load.WaitForProgress()
	return load
}

// NewClient returns a client whose operations are part of the history.
func (l *Load) NewClient(name string) *history.Client {
	return l.Recorder.Wrap(name, l.cluster.NewClient(l.cluster.Directory.AdminTokenFile()))
}

func (l *Load) recordOperation(operation history.Operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations = append(l.operations, operation)
	if operation.Kind == history.KindAppend && operation.Error == "" {
		l.appendCount++
	}
}

func (l *Load) countAppends() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.appendCount
}

// WaitForProgress returns once further appends have succeeded.
func (l *Load) WaitForProgress() {
	l.cluster.t.Helper()
	expected := l.countAppends() + progressAppendCount
	l.cluster.WaitUntil(func() error {
		if actual := l.countAppends(); actual < expected {
			return fmt.Errorf("%d appends have succeeded, expected %d", actual, expected)
		}
		return nil
	})
}

// Finish stops the workload, reads everything back and checks the history
// against the promises. It returns the operations.
func (l *Load) Finish() []history.Operation {
	t := l.cluster.t
	t.Helper()
	l.WaitForProgress()
	l.stop()
	testutil.RequireNoError(t, l.workload.ReadBack(t.Context(), l.NewClient("read-back")))
	report := history.Check(l.operations, 0)
	t.Logf("outcomes: %v", report.Outcomes)
	testutil.RequireNoError(t, report.Err())
	return l.operations
}

// ExpectNoFailedAppend ignores only the failures that the workload provokes:
// single attempts at a chosen server, and a key that is reused with other bytes.
func ExpectNoFailedAppend(t *testing.T, operations []history.Operation) {
	t.Helper()
	for _, operation := range operations {
		isProvoked := operation.Server != "" || operation.Key != "" && operation.Error == protocol.InvalidArgument
		if operation.Kind == history.KindAppend && operation.Error != "" && !isProvoked {
			t.Fatalf("append failed: %s", &operation)
		}
	}
}
