//go:build long

package registry_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// appendUnrelatedEntries stores more Raft entries than a leader keeps for a follower, through the nodes at indexes.
func (g *nodeGroup) appendUnrelatedEntries(indexes ...int) {
	const streamCount, entriesPerStream = 100, 60
	client := g.openClient(indexes...)
	var group errgroup.Group
	for stream := range streamCount {
		group.Go(func() error {
			for number := range uint64(entriesPerStream) {
				if _, err := client.Append(fmt.Sprint("unrelated-", stream), formatEntry(number+1), callTimeout); err != nil {
					return err
				}
			}
			return nil
		})
	}
	testutil.RequireNoError(g.t, group.Wait())
}

func TestPowerLossThatUndoesTheInstallationOfASnapshotLosesNoEntry(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	etcdPath := filepath.Join(g.formatDataPath(0), "etcd")
	databasePath, replacedPath := datadir.ToBackendFileName(etcdPath), filepath.Join(g.directory, "replaced-db")
	testutil.RequireNoError(t, os.Link(databasePath, replacedPath))
	g.signal(0, syscall.SIGSTOP)
	g.appendUnrelatedEntries(1, 2)
	g.appendEntries()
	g.signal(0, syscall.SIGCONT)
	testutil.WaitUntil(t, "etcd has replaced and closed its database", func() error {
		lock, err := filesystem.OS{}.Lock(replacedPath)
		if err != nil {
			return err
		}
		return lock.Close()
	})
	g.kill(0, 1, 2)

	// The rename was not durable.
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(etcdPath))
	testutil.RequireNoError(t, err)
	receivedPath := filepath.Join(datadir.ToSnapDir(etcdPath), fmt.Sprintf("%016x.snap.db", snapshots[len(snapshots)-1].GetIndex()))
	testutil.RequireNoError(t, errors.Join(os.Rename(databasePath, receivedPath), os.Rename(replacedPath, databasePath)))

	g.start(0, 1)
	g.appendEntries()
	g.checkLastStartMode(0, "resume")
	g.start(2)
	g.checkEntries()
}

func TestInterruptedCreationOfTheRegistryIsRepeated(t *testing.T) {
	t.Parallel()
	g := newNodeGroup(t, 3)
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(filepath.Join(g.formatDataPath(0), "etcd")), nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Close())
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(g.formatDataPath(0), "name"), make([]byte, len(formatNodeName(0))), 0o600))
	g.start(0, 1, 2)
	g.appendEntries()
	g.checkEntries()
}
