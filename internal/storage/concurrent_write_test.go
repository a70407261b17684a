package storage_test

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// blockSegmentWrites makes each write to a segment wait until release is called. listPaths returns the paths so far.
func (m *machine) blockSegmentWrites() (listPaths func() []string, release func()) {
	released, paths := make(chan struct{}), make(chan string, 1000)
	m.setFault(func(operation memoryfilesystem.Operation, path string) error {
		if operation == memoryfilesystem.OperationWrite && filepath.Ext(path) == ".log" {
			paths <- path
			<-released
		}
		return nil
	})
	return func() (blocked []string) {
		for synctest.Wait(); len(paths) > 0; {
			blocked = append(blocked, <-paths)
		}
		return blocked
	}, func() { close(released) }
}

func TestRepairWritesDistantRangesConcurrentlyOnDifferentDisks(t *testing.T) {
	const diskCount = 4
	runMachine(t, diskCount, func(m *machine) {
		expected := newModel(1)
		log := expected.addLog(2*diskCount, 0)
		m.start()
		listPaths, release := m.blockSegmentWrites()
		var writes sync.WaitGroup
		for index := range diskCount {
			writes.Go(func() { m.check(m.WriteInBackground([]*batch.Batch{log.batches[2*index]})) })
		}
		paths, directories := listPaths(), map[string]bool{}
		for _, path := range paths {
			directories[path[:strings.Index(path, "/logs/")]] = true
		}
		if len(directories) != diskCount {
			t.Errorf("writes in progress = %v, expected one on each of %d disks", paths, diskCount)
		}
		release()
		writes.Wait()
		m.writeLog(log)
		m.checkComplete(expected)
	})
}

func TestWriteWaitsForAnOverlappingOrAdjacentWrite(t *testing.T) {
	for name, secondIndex := range map[string]int{"overlapping": 0, "adjacent": 1} {
		t.Run(name, func(t *testing.T) {
			runMachine(t, 2, func(m *machine) {
				log := newModel(1).addLog(2, 0)
				m.config.SegmentBytes = log.length()
				m.start()
				listPaths, release := m.blockSegmentWrites()
				var writes sync.WaitGroup
				for _, index := range []int{0, secondIndex} {
					writes.Go(func() { m.check(m.Write([]*batch.Batch{log.batches[index]})) })
					synctest.Wait()
				}
				blockedPaths := listPaths()
				release()
				writes.Wait()
				indexed, segments := m.State(log.id).Indexed, m.findFiles(`\.log$`)
				if len(blockedPaths) != 1 || len(segments) != 1 || !indexed.Contains(rangeset.Range{End: log.batches[secondIndex].Range().End}) {
					t.Errorf("concurrent_writes=%v segments=%v indexed=%v, expected one write at a time to one segment", blockedPaths, segments, indexed)
				}
			})
		})
	}
}
