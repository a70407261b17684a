package embedded

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/registry/stamp"
)

// readLatestSnapshot returns the snapshot from which etcd replays its WAL. Its index is 0 if there is none.
func (d *dataDirectory) readLatestSnapshot() (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(d.etcdPath()))
	if err != nil {
		return nil, fmt.Errorf("read the WAL in %s: %w", d.etcdPath(), err)
	}
	if len(snapshots) == 0 {
		return &walpb.Snapshot{}, nil
	}
	return snapshots[len(snapshots)-1], nil
}

// hasUnusedMember reports whether etcd stopped after it created its WAL, and before it stored
// a term. Such a member has neither voted nor acknowledged an entry, and it knows no
// membership, so it could never campaign. A WAL that cannot be read counts as used.
func (d *dataDirectory) hasUnusedMember() bool {
	if !d.hasData() {
		return false
	}
	snapshot, err := d.readLatestSnapshot()
	if err != nil || snapshot.GetIndex() > 0 {
		return false
	}
	state, err := wal.Verify(zap.NewNop(), datadir.ToWALDir(d.etcdPath()), snapshot)
	return err == nil && state.GetTerm() == 0
}

// prepareResume fails if etcd could not start from the directory. etcd itself would end the process, in
// most cases by a panic or os.Exit, although the node can rejoin once the others have a quorum.
func (d *dataDirectory) prepareResume() error {
	if err := d.recoverMember(); err != nil {
		return fmt.Errorf("directory %s is damaged or unreadable (%w), so %s", d.path, err, stamp.JoinAdvice)
	}
	return nil
}

func (d *dataDirectory) recoverMember() error {
	if _, _, err := d.readWAL(); err != nil {
		return err
	}
	snapshot, err := d.readLatestSnapshot()
	if err != nil {
		return err
	}
	if err := d.installReceivedSnapshot(snapshot); err != nil {
		return err
	}
	return checkDatabase(datadir.ToBackendFileName(d.etcdPath()), snapshot.GetIndex())
}

// installReceivedSnapshot repeats a rename that a power loss has undone.
//
// etcd renames a database from the leader over its own without a sync of the directory, and
// then syncs the new index into the replaced file. If that file returns, etcd takes its
// old keys for current. The received database is then still there under its first name. The WAL
// has every later entry, so that database is a valid starting point in any case.
func (d *dataDirectory) installReceivedSnapshot(snapshot *walpb.Snapshot) error {
	if snapshot.GetIndex() == 0 {
		return nil
	}
	directory := datadir.ToSnapDir(d.etcdPath())
	receivedPath, err := snap.New(zap.NewNop(), directory).DBFilePath(snapshot.GetIndex())
	if errors.Is(err, snap.ErrNoDBSnapshot) {
		return nil
	}
	if err == nil {
		err = filesystem.OS{}.Rename(receivedPath, datadir.ToBackendFileName(d.etcdPath()))
	}
	if err != nil {
		return fmt.Errorf("install the snapshot with index=%d: %w", snapshot.GetIndex(), err)
	}
	return filesystem.OS{}.SyncDirectory(directory)
}
