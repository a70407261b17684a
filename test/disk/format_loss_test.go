//go:build linux && long

package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var lossArchiveServers = []string{"server-0", "server-1", "server-2"}

func declareLostRanges(t *testing.T, processes *localcluster.Cluster, store *client.Client, ranges []cluster.LostRange) {
	current, err := store.ClusterMap(t.Context())
	testutil.RequireNoError(t, err)
	next := current.Next()
	next.Chains[0].LostRanges = ranges
	entries, err := etcdregistry.New(processes.RegistryConfig())
	testutil.RequireNoError(t, err)
	_, err = entries.Append(registry.MapStream, registry.Entry{Number: next.Version, Value: next.Encode()}, time.Minute)
	testutil.RequireNoError(t, errors.Join(err, entries.Close()))
}

func waitForLookupError(t *testing.T, store *client.Client, expected error) {
	testutil.WaitUntilTrue(t, fmt.Sprintf("the lookup of an absent object fails with %q", expected), func() bool {
		_, err := store.StatObject(t.Context(), "absent")
		if errors.Is(err, client.ErrNotFound) && (!errors.Is(err, expected) || !client.HasUnidentifiedLoss(err)) {
			t.Fatalf("error = %v, expected no absence before a waiver, and none without its flag", err)
		}
		return errors.Is(err, expected)
	})
}

func waiveLosses(t *testing.T, processes *localcluster.Cluster) {
	session, err := admin.NewSession(processes.ClientConfig())
	testutil.RequireNoError(t, err)
	defer session.Close()
	plan, err := session.Apply(t.Context(), admin.Change{Plan: func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanDeclareRangesLost(s, 0, true) }})
	testutil.RequireNoError(t, err)
	_, err = session.WaiveLosses(t.Context(), plan, 0, 2*time.Minute, func(string) {})
	testutil.RequireNoError(t, err)
}

// TestWaiverOfAnEarlierFormatApplies starts servers on a partial pack, a salvage checkpoint and a bundle of projections.
// A waiver in the cluster map applies once it is repeated.
func TestWaiverOfAnEarlierFormatApplies(t *testing.T) {
	t.Parallel()
	paths := listFiles(t, "testdata/loss/*.zip")
	if len(paths) == 0 {
		t.Fatal("testdata/loss has no archive")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory, expected := extractArchive(t, path)
			processes := clustertest.Start(t, localcluster.Config{Directory: directory})
			store := clustertest.OpenClient(t, processes.ClientConfig())
			// Without a declaration no salvage runs, so only the stored digest can make a waiver apply.
			if !expected.HasWaiver {
				declareLostRanges(t, processes, store, expected.LostRanges)
				testutil.WaitUntilTrue(t, "the status asks for the waiver", func() bool {
					status, err := store.Status(t.Context())
					return err == nil && strings.Contains(fmt.Sprint(status.Chains[0].Alarms), "is from an earlier release")
				})
				waitForLookupError(t, store, client.ErrDataLost)
				waiveLosses(t, processes)
			}
			waitForLookupError(t, store, client.ErrNotFound)
			testutil.RequireNoError(t, processes.Kill("server-2"))
			waitForLookupError(t, store, client.ErrNotFound)
			for key, receipt := range expected.Receipts {
				if actual, err := store.ReadReceipt(t.Context(), receipt); err != nil || string(actual) != key {
					t.Errorf("blob of key %q = %q, %v; expected the key", key, actual, err)
				}
			}
			for _, name := range lossArchiveServers {
				if output, err := os.ReadFile(processes.LogPath(name)); err != nil || bytes.Contains(output, []byte("rebuilding")) {
					t.Errorf("%s rebuilt a file: %v", name, err)
				}
			}
		})
	}
}

// TestWriteLossArchive destroys the end of a pack with its last run, rebuilds the catalogs and waives that pack.
func TestWriteLossArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip("set -write-archive to add an archive")
	}
	processes := clustertest.Start(t, localcluster.Config{Chains: 1, ArchiveDisks: 1, RegistryNodes: 1, ServerArguments: []string{"--segment-size", "64KiB", "--pack-size", "1MiB"}})
	store := clustertest.OpenClient(t, processes.ClientConfig())
	description := archiveDescription{ClusterID: processes.ClusterID(), HasWaiver: true, Receipts: map[string]client.Receipt{"intact": appendKeyed(t, store, "intact")}}
	for _, sizeBytes := range []int{5 * pack.BlockBytes, 100} {
		_, err := store.PutObject(t.Context(), fmt.Sprint("object-", 1_000_000-sizeBytes), bytes.NewReader(make([]byte, sizeBytes)))
		testutil.RequireNoError(t, err)
	}
	restartServers := func(whileStopped func()) {
		for _, name := range lossArchiveServers {
			testutil.RequireNoError(t, processes.Kill(name))
		}
		whileStopped()
		for _, name := range lossArchiveServers {
			testutil.RequireNoError(t, processes.Restart(name))
		}
	}
	for len(listFiles(t, processes.Directory(), "server-*/disk-0/projections/*.bundle")) < len(lossArchiveServers) {
		restartServers(func() {})
		testutil.RequireNoError(t, processes.WaitUntilHealthy(t.Context()))
	}
	waitUntilPacked(t, store)
	for _, path := range listFiles(t, processes.Directory(), "server-*/archive-0/logs/*/*.pack") {
		data, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		clear(data[len(data)-2*pack.BlockBytes:])
		testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
		var lost cluster.LostRange
		var checksum, id uint64
		_, err = fmt.Sscanf(filepath.Base(filepath.Dir(path))+"/"+filepath.Base(path), "%d-%x/%x-%x-%x.pack", &lost.Epoch, &checksum, &lost.Range.Start, &id, &lost.Range.End)
		testutil.RequireNoError(t, err)
		description.LostRanges = []cluster.LostRange{lost}
	}
	restartServers(func() {
		for _, path := range listFiles(t, processes.Directory(), "server-*/disk-0/catalog-*") {
			testutil.RequireNoError(t, os.RemoveAll(path))
		}
	})
	testutil.WaitUntilTrue(t, "a server answers", func() bool {
		_, err := store.ClusterMap(t.Context())
		return err == nil
	})
	declareLostRanges(t, processes, store, description.LostRanges)
	testutil.RequireNoError(t, processes.WaitUntilHealthy(t.Context()))
	waiveLosses(t, processes)
	waitForLookupError(t, store, client.ErrNotFound)
	processes.Stop()
	writeArchive(t, processes.Directory(), description)
}
