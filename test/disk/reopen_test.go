//go:build linux && long

package disk

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// Every server starts without a disk, so some batches have no readable copy until the disks return.
func TestChainReopensDisksThatAreMountedLate(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "", 0, localcluster.Config{Chains: 1, Disks: 2})
	f.appendBlobs(100)
	var directories []string
	for _, server := range f.Nodes()[:cluster.ReplicaCount] {
		testutil.RequireNoError(t, f.Kill(server.Name))
		// The disk with the last segment has the end of the log.
		segments := listFiles(t, server.DataDirectories[0], "../disk-*/logs/*/*.log")
		last := slices.MaxFunc(segments, func(a, b string) int {
			return strings.Compare(a[strings.Index(a, "/logs/"):], b[strings.Index(b, "/logs/"):])
		})
		directories = append(directories, last[:strings.Index(last, "/logs/")])
	}
	for number, directory := range directories {
		testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
		testutil.RequireNoError(t, f.Restart(f.Nodes()[number].Name, "--format-empty=false"))
	}
	f.waitForSeals(true)
	for _, directory := range directories {
		testutil.RequireNoError(t, os.Rename(directory+".unmounted", directory))
	}
	f.waitForSeals(false)
	f.checkHealthy()
	f.appendBlobs(10)
	f.restartChain()
	f.checkHealthy()
}

// waitForSeals waits until the latest epoch has a provisional seal, or has none.
func (f *fixture) waitForSeals(isProvisional bool) {
	f.t.Helper()
	testutil.WaitUntil(f.t, fmt.Sprintf("is_provisional=%t", isProvisional), func() error {
		history, err := f.store.Epochs(f.t.Context(), 0)
		if err != nil {
			return err
		}
		if seals := history[len(history)-1].Seals; slices.ContainsFunc(seals, func(seal cluster.Seal) bool { return !seal.IsFinal() }) != isProvisional {
			return fmt.Errorf("seals = %v", seals)
		}
		return nil
	})
}
