//go:build linux && long

package disk

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// appendLoad appends numbered blobs to several prefixes, and reads each one back at once.
type appendLoad struct {
	group    errgroup.Group
	stop     context.CancelFunc
	count    atomic.Int64
	receipts []client.Receipt
}

func generateSmallBlob(number int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d,", number), 1+number%1000)
}

func checkBlob(ctx context.Context, store *client.Client, number int, receipt client.Receipt) error {
	actual, err := store.Read(ctx, receipt.File, receipt.Offset, receipt.Length)
	if err == nil && !bytes.Equal(actual, generateSmallBlob(number)) {
		return fmt.Errorf("blob %d at %+v has other bytes", number, receipt)
	}
	return err
}

func startAppendLoad(t *testing.T, store *client.Client) *appendLoad {
	const prefixCount = 16
	load := &appendLoad{}
	var running context.Context
	running, load.stop = context.WithCancel(t.Context())
	load.group.Go(func() error {
		for number := 0; running.Err() == nil; number++ {
			receipt, err := store.Append(t.Context(), fmt.Sprint("load/", number%prefixCount), generateSmallBlob(number))
			if err != nil {
				return err
			}
			load.receipts = append(load.receipts, receipt)
			// Half of the blobs are older than this one, and most of those are archived.
			if err := checkBlob(t.Context(), store, number/2, load.receipts[number/2]); err != nil {
				return err
			}
			load.count.Add(1)
			_ = platform.SleepContext(running, 2*time.Millisecond) // The loop tests running.
		}
		return nil
	})
	return load
}

func (l *appendLoad) waitForProgress(t *testing.T) {
	t.Helper()
	expected := l.count.Load() + 50
	testutil.WaitUntil(t, "appends succeed", func() error {
		if actual := l.count.Load(); actual < expected {
			return fmt.Errorf("%d appends have succeeded, expected %d", actual, expected)
		}
		return nil
	})
}

// Chain 0 gets new archive disks. Chain 1 gets new log disks, and its data directories become archive disks.
func TestFormat1IsArchivedInARollingUpgrade(t *testing.T) {
	t.Parallel()
	directory, expected := extractArchive(t, "testdata/format-1.zip")
	originalSegments := listFiles(t, directory, "server-*/disk-0/logs/*/*.log")
	processes := clustertest.Start(t, localcluster.Config{Directory: directory})
	store := clustertest.OpenClient(t, processes.ClientConfig())
	upgradeServer := func(index int) {
		name := fmt.Sprint("server-", index)
		logDirectory := filepath.Join(directory, name, "disk-0")
		archiveDirectory := filepath.Join(directory, name, "new")
		if index >= cluster.ReplicaCount {
			logDirectory, archiveDirectory = archiveDirectory, logDirectory
		}
		testutil.RequireNoError(t, processes.Restart(name, "--data-dir", logDirectory, "--archive-dir", archiveDirectory, "--pack-size", "1MiB"))
		testutil.RequireNoError(t, processes.WaitUntilHealthy(t.Context()))
	}
	load := startAppendLoad(t, store)
	for index := range 2 * cluster.ReplicaCount {
		load.waitForProgress(t)
		upgradeServer(index)
	}
	load.waitForProgress(t)
	load.stop()
	testutil.RequireNoError(t, load.group.Wait())

	// A new epoch seals the logs, so their last windows are archived too.
	upgradeServer(0)
	upgradeServer(cluster.ReplicaCount)
	testutil.WaitUntil(t, "everything is archived", func() error {
		status, err := store.Status(t.Context())
		for _, chain := range status.Chains {
			for _, member := range chain.Members {
				if member.UnarchivedBytes == nil || *member.UnarchivedBytes > 0 {
					return fmt.Errorf("%s has unarchived bytes, or does not report them", member.Name)
				}
			}
		}
		// Only a batch beyond a seal stays in a segment, and the fixture has none.
		for _, path := range originalSegments {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("segment %s remains", path)
			}
		}
		return err
	})
	if difference := cmp.Diff(expected.Content, readContent(t, store)); difference != "" {
		t.Errorf("content differs (-expected +actual):\n%s", difference)
	}
	for number, receipt := range load.receipts {
		testutil.RequireNoError(t, checkBlob(t.Context(), store, number, receipt))
	}
	expectWritableAndIntact(t, store, expected)
}
