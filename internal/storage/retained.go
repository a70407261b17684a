package storage

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/task"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A rebuild of the catalog drops each row that no file reproduces. Before the store discards a working
// catalog, it therefore retains the names and keys of those rows in a file. No waiver applies to them.

const (
	retainedCheckpointName = "names"
	retainedPageNameCount  = 4096
)

type retainedLogs = map[cluster.EpochID]*index.RetainedNames

// retainedState holds the content of the file.
type retainedState struct {
	// logs is copied on write, and has no empty set.
	logs atomic.Pointer[retainedLogs]
	// lock is held for a change of logs and number.
	lock   platform.Lock
	number uint64
}

// retainedLog is one element of the file.
type retainedLog struct {
	Log   cluster.EpochID         `json:"log"`
	Names []protocol.RetainedName `json:"names"`
}

func (s *Store) getRetainedLogs() retainedLogs {
	if logs := s.retained.logs.Load(); logs != nil {
		return *logs
	}
	return nil
}

// loadRetainedNames ignores an invalid file. No waiver of its names applies until a peer has supplied them.
func (s *Store) loadRetainedNames() {
	var stored []retainedLog
	number, encoded := s.loadCheckpoint(retainedCheckpointName)
	s.retained.number = max(s.retained.number, number)
	if json.Unmarshal(encoded, &stored) != nil {
		return
	}
	logs := retainedLogs{}
	for _, log := range stored {
		logs[log.Log] = index.NewRetainedNames(log.Names)
	}
	s.retained.logs.Store(&logs)
}

// saveRetainedNames durably replaces the sets of the logs in changed. It needs retainedState.lock.
func (s *Store) saveRetainedNames(changed retainedLogs) error {
	logs := retainedLogs{}
	maps.Copy(logs, s.getRetainedLogs())
	maps.Copy(logs, changed)
	maps.DeleteFunc(logs, func(_ cluster.EpochID, names *index.RetainedNames) bool { return names == nil })
	var stored []retainedLog
	for _, log := range slices.SortedFunc(maps.Keys(logs), extent.CompareLogs) {
		stored = append(stored, retainedLog{log, logs[log].List()})
	}
	encoded, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	s.retained.number++
	if err := s.saveCheckpoint(retainedCheckpointName, s.retained.number, encoded); err != nil {
		return err
	}
	s.retained.logs.Store(&logs)
	return nil
}

// discardCatalog starts a rebuild of the catalog once the names that it will drop are retained.
func (s *Store) discardCatalog(cause error) error {
	s.retained.lock.Acquire(s.runtime)
	defer s.retained.lock.Release()
	handle := s.catalog.AcquireReady()
	if handle == nil {
		return nil
	}
	defer handle.Release()
	if err := s.retainDroppedNames(handle); err != nil {
		return err
	}
	handle.Fail(cause)
	return nil
}

// retainBeforeMove retains the names that rebuilding the catalog on another disk will drop. handle must not be ready.
func (s *Store) retainBeforeMove(handle *catalog.Handle) (isSaved bool) {
	s.retained.lock.Acquire(s.runtime)
	defer s.retained.lock.Release()
	err := s.retainDroppedNames(handle)
	if err != nil {
		s.logger.Warn("retaining the names that a move of the catalog would drop failed", "path", handle.Directory, "error", err)
		s.loadRetainedNames() // One disk may have taken the file.
	}
	return err == nil
}

// retainDroppedNames saves the names and keys of handle that no file reproduces. It needs retainedState.lock.
func (s *Store) retainDroppedNames(handle *catalog.Handle) error {
	dropped, err := s.collectDroppedNames(handle)
	if err != nil {
		return err
	}
	changed := retainedLogs{}
	for log, names := range dropped {
		changed[log] = index.NewRetainedNames(append(names, s.getRetainedLogs()[log].List()...))
	}
	if len(changed) == 0 {
		return nil
	}
	return s.saveRetainedNames(changed)
}

// collectDroppedNames reads the summary of every extent as a rebuild does, because that also drops the rows of damage that is still undetected.
func (s *Store) collectDroppedNames(handle *catalog.Handle) (map[cluster.EpochID][]protocol.RetainedName, error) {
	type extentID struct {
		log   cluster.EpochID
		start uint64
	}
	// reproducedKeys has an element for each extent whose file may not yield all its rows.
	reproducedKeys := map[extentID]map[string]bool{}
	findDisk := func(e *extent.Extent) *disk.Disk { return s.extents.View(e).Segment.Disk }
	if err := runPerDisk(s, s.extents.ListCataloged(), findDisk, func(e *extent.Extent) error {
		if s.tasks.IsStopped() {
			return task.ErrStopped
		}
		view := s.extents.View(e)
		summary, _, err := extent.ReadSummary(view)
		if err == nil && !summary.IsPartial {
			return nil
		}
		keys := map[string]bool{}
		if err == nil {
			for key := range summary.Rows() {
				keys[string(key)] = true
			}
		}
		s.withMutex(func() { reproducedKeys[extentID{view.Segment.Log, view.Start}] = keys })
		return nil
	}); err != nil {
		return nil, err
	}
	scanCatalog := func() (map[cluster.EpochID][]protocol.RetainedName, error) {
		rows, err := handle.NewIterator()
		if err != nil {
			return nil, err
		}
		names, err := index.CollectRetainedNames(rows, func(key []byte, run *index.Run) bool {
			keys := reproducedKeys[extentID{run.Log, run.ExtentStart}]
			return keys != nil && !keys[string(key)]
		})
		return names, errors.Join(err, rows.Close())
	}
	names, err := scanCatalog()
	if err != nil {
		handle.Suspect(func() error {
			_, err := scanCatalog()
			return err
		})
	}
	return names, err
}

// ListRetainedNames answers a peer. It does no I/O.
func (s *Store) ListRetainedNames(request protocol.RetainedNameRequest) ([]protocol.RetainedName, error) {
	names := s.getRetainedLogs()[request.Log].List()
	names = names[min(request.FirstIndex, uint64(len(names))):]
	return names[:min(len(names), retainedPageNameCount)], nil
}

// UpdateRetainedNames adds a peer's names to those of log, and removes those whose records are held and indexed again.
func (s *Store) UpdateRetainedNames(log cluster.EpochID, added []protocol.RetainedName) error {
	s.retained.lock.Acquire(s.runtime)
	defer s.retained.lock.Release()
	// During a rebuild, a range that it will drop can still be Indexed.
	isReady := s.catalog.IsReady()
	state := s.State(log)
	intact := state.ListIdentified().Subtract(state.Damaged)
	isRestored := func(name protocol.RetainedName) bool { return isReady && intact.Contains(name.Range) }
	previous := state.RetainedNames.List()
	if len(added) == 0 && !slices.ContainsFunc(previous, isRestored) {
		return nil
	}
	return s.saveRetainedNames(retainedLogs{log: index.NewRetainedNames(slices.DeleteFunc(slices.Concat(previous, added), isRestored))})
}

// ListRetainedLogs returns the logs that have retained names. It does no I/O.
func (s *Store) ListRetainedLogs() []cluster.EpochID {
	return slices.SortedFunc(maps.Keys(s.getRetainedLogs()), extent.CompareLogs)
}
