//go:build linux && long

package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// fixture is a cluster in which the first servers have small filesystems.
type fixture struct {
	*localcluster.Cluster
	t      *testing.T
	store  *client.Client
	mounts []string
	// Appends with prefix go to chain 0, and receipts holds the successful ones.
	prefix   string
	receipts []client.Receipt
}

func startFixture(t *testing.T, kind string, smallServerCount int, config localcluster.Config) *fixture {
	f := &fixture{t: t}
	config.Directory = t.TempDir()
	config.RegistryNodes = 1
	config.ServerArguments = append(config.ServerArguments, "--segment-size", "2MiB")
	for number := range smallServerCount * config.Disks {
		f.mounts = append(f.mounts, filepath.Join(config.Directory, fmt.Sprintf("server-%d/disk-%d", number/config.Disks, number%config.Disks)))
		mountFileSystem(t, kind, f.mounts[number])
	}
	f.Cluster = clustertest.Start(t, config)
	f.store = clustertest.OpenClient(t, f.ClientConfig())
	// The prefix prefers chain 0 even once the cluster map says that it is full.
	chains := slices.Repeat([]cluster.Chain{{Weight: 1}}, config.Chains)
	chains[0].UsedPercent = 100
	for number := 0; f.prefix == ""; number++ {
		if prefix := fmt.Sprint("prefix-", number); placement.Rank(chains, []byte(prefix))[0] == 0 {
			f.prefix = prefix
		}
	}
	_, err := f.store.Append(t.Context(), f.prefix, []byte(f.prefix), client.Pinned())
	testutil.RequireNoError(t, err)
	return f
}

func generateBlob(number int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%08d", number), 32<<10) }

// errFirstChainFull reports a pinned append that another chain has stored, which needs a no_space from chain 0.
var errFirstChainFull = fmt.Errorf("the pinned append has left chain 0: %w", client.ErrNoSpace)

func (f *fixture) appendBlob() error {
	receipt, err := f.store.Append(f.t.Context(), f.prefix, generateBlob(len(f.receipts)), client.Pinned())
	if err != nil {
		return err
	}
	if name, _ := record.ParseFileName(receipt.File); name.Chain != 0 {
		return errFirstChainFull
	}
	f.receipts = append(f.receipts, receipt)
	return nil
}

func (f *fixture) appendBlobs(blobCount int) {
	f.t.Helper()
	for range blobCount {
		testutil.RequireNoError(f.t, f.appendBlob())
	}
}

func (f *fixture) checkBlobs() {
	f.t.Helper()
	for number, receipt := range f.receipts {
		if actual, err := f.store.ReadReceipt(f.t.Context(), receipt); err != nil || !bytes.Equal(actual, generateBlob(number)) {
			f.t.Fatalf("ReadReceipt(%+v) = %d bytes, %v; expected blob %d", receipt, len(actual), err, number)
		}
	}
}

// checkHealthy also fails if a server has exited.
func (f *fixture) checkHealthy() {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), testutil.WaitTimeout)
	defer cancel()
	testutil.RequireNoError(f.t, f.WaitUntilHealthy(ctx))
	f.checkBlobs()
}

// fillDisk takes the last byte of a mount, and then the space of its main reserve. A server keeps
// that reserve while it has other space, such as that of a spare file that it has just deleted.
func (f *fixture) fillDisk(mount string) (release func()) {
	var releases []func()
	testutil.WaitUntil(f.t, "the main reserve is deleted", func() error {
		releases = append(releases, consumeSpace(f.t, mount, 0))
		if _, err := os.Stat(filepath.Join(mount, "ballast")); err == nil {
			return errors.New("main reserve exists")
		}
		return nil
	})
	releases = append(releases, consumeSpace(f.t, mount, 0))
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

func (f *fixture) restartChain() {
	for _, server := range f.Nodes()[:cluster.ReplicaCount] {
		testutil.RequireNoError(f.t, f.Restart(server.Name))
	}
}

func (f *fixture) checkAppendsMoveOrAreRefused() {
	f.t.Helper()
	err := f.appendBlob()
	for err == nil {
		err = f.appendBlob()
	}
	// The outcome of an append that was in flight when the disk filled is unknown.
	if errors.Is(err, client.ErrUnavailable) {
		err = f.appendBlob()
	}
	if !errors.Is(err, errFirstChainFull) {
		f.t.Fatalf("pinned append %d: error = %v, expected %v", len(f.receipts), err, errFirstChainFull)
	}
	receipt, err := f.store.Append(f.t.Context(), f.prefix, generateBlob(0))
	if name, _ := record.ParseFileName(receipt.File); err != nil || name.Chain != 1 {
		f.t.Fatalf("Append = %+v, %v; expected a receipt of chain 1", receipt, err)
	}
}

func runOnFileSystems(t *testing.T, kinds []string, test func(t *testing.T, kind string)) {
	t.Parallel()
	for _, kind := range kinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

func TestChainOnFullDisks(t *testing.T) {
	runOnFileSystems(t, []string{"tmpfs", "ext4", "xfs"}, func(t *testing.T, kind string) {
		f := startFixture(t, kind, cluster.ReplicaCount, localcluster.Config{Chains: 2, Disks: 1})
		var releases []func()
		for _, mount := range f.mounts {
			releases = append(releases, consumeSpace(t, mount, 32<<20))
		}
		f.checkAppendsMoveOrAreRefused()
		f.checkBlobs()
		testutil.RequireNoError(t, f.Restart("server-0"))
		f.checkHealthy()

		t.Log("Another program takes the last byte, and again whenever a server frees some.")
		for _, mount := range f.mounts {
			releases = append(releases, f.fillDisk(mount))
		}
		f.checkAppendsMoveOrAreRefused()
		f.checkBlobs()
		testutil.RequireNoError(t, f.Kill("server-2"))
		f.checkBlobs()
		for number, mount := range f.mounts {
			testutil.RequireNoError(t, f.Kill(f.Nodes()[number].Name))
			releases = append(releases, consumeSpace(t, mount, 0))
		}
		f.restartChain()
		f.checkHealthy()
		f.checkAppendsMoveOrAreRefused()

		t.Log("Space returns.")
		for _, release := range releases {
			release()
		}
		f.checkHealthy()
		testutil.WaitUntil(t, "the chain takes appends", f.appendBlob)
		f.appendBlobs(20)
		for _, mount := range f.mounts {
			testutil.WaitUntil(t, "the main reserve is recreated", func() error {
				_, err := os.Stat(filepath.Join(mount, "ballast"))
				return err
			})
		}
		f.restartChain()
		f.checkHealthy()
	})
}

func TestServerOutlivesTheDiskOfItsCatalog(t *testing.T) {
	faults := map[string]func(f *fixture, mount string){
		"full":   func(f *fixture, mount string) { f.fillDisk(mount) },
		"failed": func(f *fixture, mount string) { failFileSystem(f.t, mount) },
	}
	t.Parallel()
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runOnFileSystems(t, []string{"ext4", "xfs"}, func(t *testing.T, kind string) {
				f := startFixture(t, kind, 1, localcluster.Config{Chains: 1, Disks: 2})
				f.appendBlobs(30)
				catalogDisk := slices.IndexFunc(f.mounts, func(mount string) bool { return len(listFiles(t, mount, "catalog-*")) > 0 })
				injectFault(f, f.mounts[catalogDisk])
				for range 30 {
					f.appendBlobs(1)
					if name == "full" {
						// XFS frees blocks in the background, and a few suffice for the catalog's flushes.
						consumeSpace(t, f.mounts[catalogDisk], 0)
					}
				}
				waitForLogMessage(t, f.Cluster, "server-0", "rebuilding the catalog")
				f.checkHealthy()
				history, err := f.store.Epochs(t.Context(), 0)
				testutil.RequireNoError(t, err)
				for _, projection := range history[1:] {
					t.Logf("epoch %d: %s", projection.Epoch, projection.Reason)
				}

				// The restarted server becomes the tail, so it serves the reads.
				testutil.RequireNoError(t, f.Restart("server-0"))
				f.appendBlobs(10)
				f.checkHealthy()
				if catalogs := listFiles(t, f.mounts[1-catalogDisk], "catalog-*"); len(catalogs) != 1 {
					t.Errorf("catalogs on the healthy disk = %q, expected one", catalogs)
				}
			})
		})
	}
}
