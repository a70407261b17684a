package storage_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// observedFileSystem records the ranges that are read and prefetched in any file.
type observedFileSystem struct {
	filesystem.FileSystem
	mutex             sync.Mutex
	reads, prefetches []rangeset.Range
}

type observedFile struct {
	filesystem.File
	observer *observedFileSystem
}

func (f *observedFileSystem) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	file, err := f.FileSystem.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return observedFile{file, f}, nil
}

func (f observedFile) ReadAt(destination []byte, offset int64) (int, error) {
	f.observer.mutex.Lock()
	defer f.observer.mutex.Unlock()
	f.observer.reads = append(f.observer.reads, rangeset.Range{Start: uint64(offset), End: uint64(offset) + uint64(len(destination))})
	return f.File.ReadAt(destination, offset)
}

func (observedFile) IsCached(rangeset.Range) bool  { return false }
func (observedFile) ReadCached([]byte, int64) bool { return false }

func (f observedFile) StartLoad(ranges []rangeset.Range) (wait func() error) {
	f.observer.mutex.Lock()
	defer f.observer.mutex.Unlock()
	f.observer.prefetches = append(f.observer.prefetches, ranges...)
	return func() error { return nil }
}

// startObserved starts a process that has one log of over 2 MiB in one open segment.
func (m *machine) startObserved() (*observedFileSystem, *modelLog) {
	observer, log := &observedFileSystem{FileSystem: m.config.FileSystem}, newModel(1).addLog(400, 0)
	m.config.FileSystem, m.config.SegmentBytes = observer, 2*log.length()
	m.start()
	m.writeLog(log)
	observer.reads = nil
	return observer, log
}

// readPayloads reads entries in one call. It adds one that is not stored, which must not affect the others.
func (m *machine) readPayloads(entries []record.Entry) {
	var reads []storage.PayloadRead
	for _, entry := range append(entries, record.Entry{}) {
		reads = append(reads, storage.PayloadRead{Entry: &entry, Destination: make([]byte, entry.Length)})
	}
	m.ReadPayloads(diskqueue.Requester{Class: diskqueue.SmallRead}, reads, func(int, error) {})
}

func TestPrefetchUsesTheOffsetsOfEachSegment(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		observer, log := &observedFileSystem{FileSystem: m.config.FileSystem}, newModel(1).addLog(2, 0)
		m.config.FileSystem, m.config.SegmentBytes = observer, 1
		m.start()
		m.writeLog(log)
		var entries []record.Entry
		for _, b := range log.batches {
			for _, position := range []uint64{100, 110} {
				entries = append(entries, record.Entry{Record: record.Record{Length: 5}, Location: record.Location{Log: log.id, Batch: b.Range(), Position: b.Offset + position}})
			}
		}
		expected := []rangeset.Range{{Start: 100, End: 115}, {Start: 100, End: 115}}
		m.readPayloads(entries)
		if !slices.Equal(observer.prefetches, expected) {
			t.Errorf("prefetched %v, expected %v", observer.prefetches, expected)
		}
	})
}

func TestVerifyInStepsReadsEachByteOnce(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		const stepBytes = 50_000
		observer, log := m.startObserved()
		for offset := uint64(0); offset < log.length(); {
			next, err := m.Verify(diskqueue.Scrub, log.id, rangeset.Range{Start: offset, End: offset + stepBytes})
			m.check(err)
			offset = next
		}
		var actual uint64
		for _, r := range observer.reads {
			actual += r.Length()
		}
		if damaged := m.State(log.id).Damaged; actual != log.length() || len(damaged) > 0 {
			t.Errorf("read %d bytes and found damage %v, expected the log's %d bytes and no damage", actual, damaged, log.length())
		}
	})
}
