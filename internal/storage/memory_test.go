package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var (
	minimumLimits = resources.Limits{MemoryBytes: 256 << 20}
	noLimits      = resources.Limits{MemoryBytes: resources.Unlimited}
)

func formatLongName(number int) string { return fmt.Sprintf("%01000d", number) }

// writeLongNames appends one byte to each of recordCount files in turn, of which nameCount are distinct.
func (m *machine) writeLongNames(recordCount, nameCount int) {
	header := batch.Header{Log: cluster.EpochID{Number: 1}}
	for items, number := make([]batch.Item, 100), 0; number < recordCount; {
		for position := range items {
			item := batch.Item{Payload: []byte{1}, Record: record.Record{
				Kind: record.KindAppend, Name: formatLongName(number % nameCount), Offset: uint64(number / nameCount), Length: 1,
				Request: record.RequestID{Sequence: uint64(number + 1)}, Acknowledged: uint64(number),
			}}
			item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
			items[position] = item
			number++
		}
		b, _ := batch.Build(header, items)
		m.check(m.Write([]*batch.Batch{b}))
		header.Offset = b.Range().End
	}
}

func TestIndexesOfLongNamesFollowTheMemoryLimit(t *testing.T) {
	const recordCount, maxIndexFileBytes = 16_000, 16 << 20
	testCases := []struct {
		name               string
		writerLimits       resources.Limits
		nameCount          int
		expectedIndexCount int
	}{
		{"distinct names", minimumLimits, recordCount, 3},
		{"repeated names", minimumLimits, 10, 1},
		{"recovery with less memory", noLimits, recordCount, 3},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runMachine(t, 1, func(m *machine) {
				m.config.SegmentBytes, m.config.Limits = 256<<20, testCase.writerLimits
				m.start()
				m.writeLongNames(recordCount, testCase.nameCount)
				waitForBackgroundTasks()
				m.config.Limits = minimumLimits
				for range 2 {
					m.restart()
					waitForBackgroundTasks()
					paths := m.findFiles(`\.idx$`)
					if len(paths) != testCase.expectedIndexCount || slices.ContainsFunc(paths, func(path string) bool { return len(m.disks.Content(path)) > maxIndexFileBytes }) {
						t.Fatalf("index files = %q, expected %d of at most %d bytes", paths, testCase.expectedIndexCount, maxIndexFileBytes)
					}
					var storedBytes uint64
					for query := (protocol.Query{Kind: protocol.QueryFiles, Limit: protocol.MaxQueryLimit}); ; {
						entries, err := m.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, query, showAll)
						m.check(err)
						if len(entries) == 0 {
							break
						}
						for _, entry := range entries {
							storedBytes += entry.Length
							query.After = entry.Name
						}
					}
					if storedBytes != recordCount {
						t.Fatalf("the files have %d bytes, expected %d", storedBytes, recordCount)
					}
				}
			})
		})
	}
}

// measurePackReads returns the highest number of disks that read a pack at once during action. Each read takes 10 ms.
func (m *archiveMachine) measurePackReads(action func()) (maxDiskCount int) {
	var mutex sync.Mutex
	readCounts := map[string]int{}
	addRead := func(directory string, change int) {
		mutex.Lock()
		defer mutex.Unlock()
		if readCounts[directory] += change; readCounts[directory] == 0 {
			delete(readCounts, directory)
		}
		maxDiskCount = max(maxDiskCount, len(readCounts))
	}
	m.setFault(func(operation memoryfilesystem.Operation, path string) error {
		if directory, _, _ := strings.Cut(path, "/logs/"); operation == memoryfilesystem.OperationRead && strings.HasSuffix(path, ".pack") {
			addRead(directory, 1)
			time.Sleep(10 * time.Millisecond)
			addRead(directory, -1)
		}
		return nil
	})
	defer m.clearFault()
	action()
	mutex.Lock()
	defer mutex.Unlock()
	return maxDiskCount
}

// scrubDisks runs one step of 16 MiB on each of diskIDs concurrently.
func (m *archiveMachine) scrubDisks(diskIDs []string) {
	var group sync.WaitGroup
	for _, id := range diskIDs {
		group.Go(func() {
			if _, err := m.Scrub(storage.ScrubRequest{DiskID: id, Log: m.log.id, Length: m.log.visibleLength, StepBytes: 16 << 20}); err != nil {
				m.t.Error(err)
			}
		})
	}
	group.Wait()
}

func TestConcurrentScansOfDisksFollowTheMemoryLimit(t *testing.T) {
	const diskCount = 6
	for _, limits := range []resources.Limits{minimumLimits, noLimits} {
		runArchiveMachine(t, diskCount, func(m *archiveMachine) {
			m.config.Limits = limits
			m.writeArchived()
			// With 6 disks, each of the first 4 packs avoids the disks of the 3 before it.
			if actual := m.measurePackReads(func() { m.scrubDisks(m.ListDiskIDs()) }); (actual <= 2) != (limits == minimumLimits) || actual < 2 {
				t.Errorf("memory_bytes=%d: %d disks were scrubbed at once, expected 2 with the minimum and otherwise more", limits.MemoryBytes, actual)
			}
		})
	}
}

func TestScansOfHungDisksStopNoOtherScan(t *testing.T) {
	runArchiveMachine(t, 6, func(m *archiveMachine) {
		m.config.Limits = minimumLimits
		m.writeArchived()
		resumed, started := make(chan struct{}), make(chan string, 64)
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationRead && strings.HasSuffix(path, ".pack") {
				started <- path
				<-resumed
			}
			return nil
		})
		var group sync.WaitGroup
		group.Go(func() { m.scrubDisks(m.ListDiskIDs()) })
		time.Sleep(3 * time.Second)
		if actual := len(started); actual != 4 {
			t.Errorf("%d scans have started, expected 2 after the first 2 had hung", actual)
		}
		m.clearFault()
		close(resumed)
		group.Wait()
	})
}
