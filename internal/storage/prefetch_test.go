package storage_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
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

func (f observedFile) Prefetch(ranges []rangeset.Range) {
	f.observer.prefetches = append(f.observer.prefetches, ranges...)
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

// readPayloads reads entries in one call. It adds one that is not stored, because a single read is not prefetched.
func (m *machine) readPayloads(entries []record.Entry) {
	var reads []storage.PayloadRead
	for _, entry := range append(entries, record.Entry{}) {
		reads = append(reads, storage.PayloadRead{Entry: &entry, Destination: make([]byte, entry.Length)})
	}
	m.ReadPayloads(reads, func(int, error) {})
}

func TestPrefetchJoinsNearbySmallPayloads(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		observer, log := m.startObserved()
		type ranges = []rangeset.Range
		var adjacent ranges
		for offset := uint64(0); offset < 576<<10; offset += record.BlockBytes {
			adjacent = append(adjacent, rangeset.Range{Start: offset, End: offset + record.BlockBytes})
		}
		for _, testCase := range []struct {
			name               string
			payloads, expected ranges
		}{
			{"largest gap", ranges{{Start: 10, End: 20}, {Start: 16404, End: 16500}}, ranges{{Start: 10, End: 16500}}},
			{"larger gap", ranges{{Start: 10, End: 20}, {Start: 16405, End: 16500}}, ranges{{Start: 10, End: 20}, {Start: 16405, End: 16500}}},
			{"descending", ranges{{Start: 30, End: 40}, {Start: 10, End: 20}}, ranges{{Start: 30, End: 40}, {Start: 10, End: 20}}},
			{"size limit", adjacent, ranges{{End: 512 << 10}, {Start: 512 << 10, End: 576 << 10}}},
			{"large payload", ranges{{End: record.BlockBytes + 1}}, nil},
			{"not stored", ranges{{Start: log.length(), End: log.length() + 10}, {End: 10}}, ranges{{End: 10}}},
		} {
			var entries []record.Entry
			for _, payload := range testCase.payloads {
				entries = append(entries, record.Entry{Record: record.Record{Length: payload.Length()}, Location: record.Location{Log: log.id, Batch: payload, Position: payload.Start}})
			}
			observer.prefetches = nil
			m.readPayloads(entries)
			if !slices.Equal(observer.prefetches, testCase.expected) {
				t.Errorf("%s: prefetched %v, expected %v", testCase.name, observer.prefetches, testCase.expected)
			}
		}
	})
}

func TestPrefetchUsesTheOffsetsOfEachSegment(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		observer, log := &observedFileSystem{FileSystem: m.config.FileSystem}, newModel(1).addLog(2, 0)
		m.config.FileSystem, m.config.SegmentBytes = observer, 1
		m.start()
		m.writeLog(log)
		var entries []record.Entry
		for _, b := range log.batches {
			entries = append(entries, record.Entry{Record: record.Record{Length: 5}, Location: record.Location{Log: log.id, Batch: b.Range(), Position: b.Offset + 100}})
		}
		expected := []rangeset.Range{{Start: 100, End: 105}, {Start: 100, End: 105}}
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
			next, err := m.Verify(log.id, rangeset.Range{Start: offset, End: offset + stepBytes})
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
