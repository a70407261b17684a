//go:build long

package ingest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestRunBeyondTheMemoryLimitIsStoredWhole(t *testing.T) {
	const fileCount = 100
	limitMemoryFiles(t, pageFileCount)
	cluster := clustertest.Start(t, localcluster.Config{Chains: 1, RegistryNodes: 1})
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
	testutil.RequireNoError(t, err)
	defer store.Close()
	directory := t.TempDir()
	for index := range fileCount {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), fmt.Append(nil, index), 0o666))
	}
	for name, config := range map[string]SyncConfig{"marker": {Marker: "7"}, "pass": {}, "watch": {IsWatching: true}} {
		ctx, cancel := context.WithCancel(t.Context())
		storedCount := 0
		copier := &transfer.Copier{Client: store, StateDirectory: t.TempDir()}
		config.Config = Config{Copier: copier, Directory: directory, Name: name, OnResult: func(FileResult) {
			if storedCount++; config.IsWatching && storedCount == fileCount {
				cancel()
			}
		}}
		config.SettleTime, config.OnNotice = 10*time.Millisecond, func(string) {}
		summary, err := Sync(ctx, config)
		cancel()
		if err != nil && !config.IsWatching || summary.Counts[StatusStored] != fileCount {
			t.Errorf("%s: summary = %+v, %v; expected %d stored files", name, summary, err, fileCount)
		}
		config.OnResult = func(FileResult) {}
		if summary, err := Compare(t.Context(), config.Config, 1); err != nil || summary.Counts[StatusEqual] != fileCount {
			t.Errorf("%s: comparison = %+v, %v; expected %d equal files", name, summary, err, fileCount)
		}
	}
}
