//go:build linux

package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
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

func waitForProofOfAbsence(t *testing.T, store *client.Client) {
	testutil.WaitUntilTrue(t, "an absent object is not found", func() bool {
		_, err := store.StatObject(t.Context(), "absent")
		return errors.Is(err, client.ErrNotFound)
	})
}

// TestWaiverOfAnEarlierFormatApplies starts servers on a partial pack, a salvage checkpoint and a bundle of projections.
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
			store := newClient(t, processes)
			testutil.WaitUntilTrue(t, "every seal is final", func() bool {
				_, err := store.StatObject(t.Context(), "absent")
				if errors.Is(err, client.ErrNotFound) {
					t.Fatal("a partial pack proved absence without a waiver")
				}
				return errors.Is(err, client.ErrDataLost)
			})
			// A salvage needs every server, so only its stored result can make the waiver apply.
			testutil.RequireNoError(t, processes.Kill("server-2"))
			declareLostRanges(t, processes, store, expected.LostRanges)
			waitForProofOfAbsence(t, store)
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

// TestWriteLossArchive destroys the end of a pack with its last run, waives that pack and rebuilds the catalogs.
func TestWriteLossArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip("set -write-archive to add an archive")
	}
	processes := clustertest.Start(t, localcluster.Config{Chains: 1, ArchiveDisks: 1, RegistryNodes: 1, ServerArguments: []string{"--segment-size", "64KiB", "--pack-size", "1MiB"}})
	store := newClient(t, processes)
	description := archiveDescription{ClusterID: processes.ClusterID(), Receipts: map[string]client.Receipt{"intact": appendKeyed(t, store, "intact")}}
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
		testutil.RequireNoError(t, processes.WaitUntilHealthy(t.Context()))
	}
	for len(listFiles(t, processes.Directory(), "server-*/disk-0/projections/*.bundle")) < len(lossArchiveServers) {
		restartServers(func() {})
	}
	waitUntilPacked(t, store)
	for _, path := range listFiles(t, processes.Directory(), "server-*/archive-0/logs/*/*.pack") {
		data, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		clear(data[len(data)-2*pack.BlockBytes:])
		testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
		lost := cluster.LostRange{WaiveProof: true}
		var checksum, id uint64
		_, err = fmt.Sscanf(filepath.Base(filepath.Dir(path))+"/"+filepath.Base(path), "%d-%x/%x-%x-%x.pack", &lost.Epoch, &checksum, &lost.Range.Start, &id, &lost.Range.End)
		testutil.RequireNoError(t, err)
		description.LostRanges = []cluster.LostRange{lost}
	}
	declareLostRanges(t, processes, store, description.LostRanges)
	restartServers(func() {
		for _, path := range listFiles(t, processes.Directory(), "server-*/disk-0/catalog-*") {
			testutil.RequireNoError(t, os.RemoveAll(path))
		}
	})
	waitForProofOfAbsence(t, store)
	time.Sleep(5 * time.Second) // The other servers record their salvage too.
	processes.Stop()
	writeArchive(t, processes.Directory(), description)
}
