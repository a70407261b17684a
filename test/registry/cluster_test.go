//go:build long

package registry_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var registryNames = []string{"registry-0", "registry-1", "registry-2"}

// checkAppendAndRead appends within the recovery timeout, reads the blob back, and returns its receipt.
func checkAppendAndRead(t *testing.T, store *client.Client) client.Receipt {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), history.RecoveryTimeout)
	defer cancel()
	receipt, err := store.Append(ctx, "probe", []byte("probe"))
	testutil.RequireNoError(t, err)
	checkRead(t, store, receipt)
	return receipt
}

func checkRead(t *testing.T, store *client.Client, receipt client.Receipt) {
	t.Helper()
	if actual, err := store.ReadReceipt(t.Context(), receipt); err != nil || string(actual) != "probe" {
		t.Fatalf("ReadReceipt(%+v) = %q, %v; expected \"probe\"", receipt, actual, err)
	}
}

// loadedCluster is one chain under a recorded random workload.
type loadedCluster struct {
	*localcluster.Cluster
	t        *testing.T
	store    *client.Client
	registry *etcdregistry.Client
	recorder *history.Recorder
}

// runUnderLoad calls injectFaults, and then checks recovery and the recorded history.
func runUnderLoad(t *testing.T, config localcluster.Config, injectFaults func(*loadedCluster)) {
	config.Chains = 1
	c := &loadedCluster{Cluster: clustertest.Start(t, config), t: t}
	c.store = clustertest.OpenClient(t, c.ClientConfig())
	c.registry = openRegistry(t, c.RegistryConfig())
	var mutex sync.Mutex
	var operations []history.Operation
	c.recorder = history.NewRecorder(platform.System{}, func(operation history.Operation) {
		mutex.Lock()
		defer mutex.Unlock()
		operations = append(operations, operation)
	})
	workload := history.NewWorkload(history.WorkloadConfig{Runtime: platform.System{}, Prefix: "load", MaxBlobBytes: 16 << 10, Interval: 20 * time.Millisecond})
	ctx, stopLoad := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stopLoad()
	for index := range 3 {
		recorded := c.recorder.Wrap(fmt.Sprint("client-", index), clustertest.OpenClient(t, c.ClientConfig()))
		group.Go(func() { workload.Run(ctx, recorded) })
	}

	receipt := checkAppendAndRead(t, c.store)
	endFault := c.recorder.StartFault(t.Name())
	injectFaults(c)
	endFault()
	checkAppendAndRead(t, c.store)
	checkRead(t, c.store, receipt)
	c.waitUntilHealthy()
	waitForVoters(t, c.registry)

	stopLoad()
	group.Wait()
	testutil.RequireNoError(t, workload.ReadBack(t.Context(), c.recorder.Wrap("reader", c.store)))
	report := history.Check(operations, 0)
	testutil.RequireNoError(t, report.Err())
	t.Logf("outcomes: %v", report.Outcomes)
}

func (c *loadedCluster) waitUntilHealthy() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testutil.WaitTimeout)
	defer cancel()
	testutil.RequireNoError(c.t, c.WaitUntilHealthy(ctx))
}

func (c *loadedCluster) killNodes(names ...string) {
	c.t.Helper()
	for _, name := range names {
		testutil.RequireNoError(c.t, c.Kill(name))
	}
}

func (c *loadedCluster) restartNodes(names ...string) {
	c.t.Helper()
	for _, name := range names {
		testutil.RequireNoError(c.t, c.Restart(name))
	}
}

func (c *loadedCluster) findDirectory(name string) string {
	for _, node := range c.Nodes() {
		if node.Name == name {
			return node.DataDirectories[0]
		}
	}
	panic("no node " + name)
}

// fetchEpoch returns the latest epoch that a server knows.
func (c *loadedCluster) fetchEpoch() uint64 {
	c.t.Helper()
	status, err := c.store.Status(c.t.Context())
	testutil.RequireNoError(c.t, err)
	c.recorder.RecordEpoch(0, status.Chains[0].Epoch)
	return status.Chains[0].Epoch
}

// changeEpoch restarts a server, which re-enters through a new epoch, and
// checks that the registry holds the servers' whole history.
func (c *loadedCluster) changeEpoch(serverName string) {
	c.t.Helper()
	previous := c.fetchEpoch()
	c.restartNodes(serverName)
	checkAppendAndRead(c.t, c.store)
	c.waitUntilHealthy()
	projections, err := c.store.Epochs(c.t.Context(), 0)
	testutil.RequireNoError(c.t, err)
	entries, err := c.registry.Read(registry.ChainStream(0), 0, len(projections), callTimeout)
	testutil.RequireNoError(c.t, err)
	if len(entries) != len(projections) || c.fetchEpoch() <= previous {
		c.t.Fatalf("registry has %d epochs and servers %d, expected the same number above %d", len(entries), len(projections), previous)
	}
	for _, projection := range projections {
		if actual := entries[projection.Epoch-1].Value; string(actual) != string(projection.Encoded()) {
			c.t.Fatalf("registry has %s, expected %s", actual, projection.Encoded())
		}
	}
}

func TestEpochChangeWaitsForRegistry(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, localcluster.Config{}, func(c *loadedCluster) {
		c.killNodes(registryNames...)
		for range 50 {
			checkAppendAndRead(t, c.store)
		}
		status, err := c.store.Status(t.Context())
		if err != nil || !status.Chains[0].Writable || len(status.Registry) != 3 || status.Registry[0] != (client.RegistryNode{Name: "registry-0", Role: "unreachable"}) {
			t.Fatalf("status without a registry = %+v, %+v, %v; expected a writable chain and 3 unreachable nodes", status.Chains, status.Registry, err)
		}

		c.killNodes("server-1")
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if receipt, err := c.store.Append(ctx, "probe", []byte("probe")); err == nil {
			t.Fatalf("got receipt %+v without a member and without the registry", receipt)
		}
		if actual, expected := c.fetchEpoch(), status.Chains[0].Epoch; actual != expected {
			t.Fatalf("epoch is %d without the registry, expected %d", actual, expected)
		}

		c.restartNodes(registryNames...)
		if actual := checkAppendAndRead(t, c.store).Copies; actual != 2 {
			t.Fatalf("copies = %d, expected 2", actual)
		}
		c.restartNodes("server-1")
	})
}

// rejoinAndRequireVote restarts the node rejoining, and then changes the epoch while the
// node stopped is down, so that the quorum needs the former.
func (c *loadedCluster) rejoinAndRequireVote(rejoining, stopped string) {
	c.restartNodes(rejoining)
	waitForVoters(c.t, c.registry)
	c.killNodes(stopped)
	c.changeEpoch("server-0")
	c.restartNodes(stopped)
}

func TestRegistryNodeWithEmptyDisk(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, localcluster.Config{Secure: true}, func(c *loadedCluster) {
		c.killNodes("registry-0")
		emptyDirectory(t, c.findDirectory("registry-0"))
		c.rejoinAndRequireVote("registry-0", "registry-1")
	})
}

func TestRegistryNodeWithOldDisk(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, localcluster.Config{}, func(c *loadedCluster) {
		c.killNodes("registry-1")
		restore := clustertest.SnapshotRegistry(t, c.findDirectory("registry-1"))
		c.restartNodes("registry-1")
		waitForVoters(t, c.registry)
		c.changeEpoch("server-2")

		c.killNodes("registry-1")
		restore()
		c.rejoinAndRequireVote("registry-1", "registry-2")
	})
}

func TestWholeRegistryRolledBack(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, localcluster.Config{}, func(c *loadedCluster) {
		c.killNodes(registryNames...)
		var restores []func()
		for _, name := range registryNames {
			restores = append(restores, clustertest.SnapshotRegistry(t, c.findDirectory(name)))
		}
		c.restartNodes(registryNames...)
		c.changeEpoch("server-0")

		c.killNodes(registryNames...)
		for _, restore := range restores {
			restore()
		}
		c.restartNodes(registryNames...)
		c.changeEpoch("server-1")
	})
}

func TestServersIgnoreEmptiedRegistry(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, localcluster.Config{}, func(c *loadedCluster) {
		c.killNodes(registryNames...)
		var restores []func()
		for _, name := range registryNames {
			restores = append(restores, clustertest.SnapshotRegistry(t, c.findDirectory(name)))
			emptyDirectory(t, c.findDirectory(name))
		}
		c.restartNodes(registryNames...)
		waitForVoters(t, c.registry)
		checkAppendAndRead(t, c.store)

		c.restartNodes("server-2")
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if receipt, err := c.store.Append(ctx, "probe", []byte("probe")); err == nil {
			t.Fatalf("got receipt %+v, which needs an epoch from an uninitialized registry", receipt)
		}
		for _, stream := range []string{registry.MapStream, registry.ChainStream(0)} {
			if actual, err := c.registry.LatestNumber(stream, callTimeout); err != nil || actual != 0 {
				t.Fatalf("LatestNumber(%s) = %d, %v; expected 0", stream, actual, err)
			}
		}

		// The directories were only missing, as after a failed mount.
		c.killNodes(registryNames...)
		for _, restore := range restores {
			restore()
		}
		c.restartNodes(registryNames...)
	})
}
