package storage_test

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// fileCopy is a backup of one segment.
type fileCopy struct {
	path    string
	content []byte
}

// backupModel runs processes of one server, and replaces its segments with earlier, later and torn copies between them.
type backupModel struct {
	*archiveMachine
	random       *rand.Rand
	copies       []fileCopy
	writtenCount int
}

// TestReplacedSegments checks three invariants, which treat every copy of a batch as the last one:
//   - No process removes a batch from its disks.
//   - Once the files are checked, each held batch is intact.
//   - Once the disks are read, each intact batch of a log that is not final is Indexed, so that a seal gets it.
func TestReplacedSegments(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runArchiveMachine(t, 1, func(base *archiveMachine) {
				m := &backupModel{archiveMachine: base, random: rand.New(rand.NewPCG(uint64(seed), 0))}
				m.config.Logger = nil
				m.config.PackBytes = 2 * segmentBytes
				m.writesZeros = seed%2 == 0
				m.log = newFilledLog(1, 96, 'n')
				for range 12 {
					m.runProcess()
					m.replaceFiles()
				}
			})
		})
	}
}

func (m *backupModel) runProcess() {
	stored := m.listStoredBatches()
	hasReadErrors := m.random.IntN(4) == 0
	if paths := m.findFiles(`\.log$`); hasReadErrors && len(paths) > 0 {
		operation := pickRandom(m.random, []memoryfilesystem.Operation{memoryfilesystem.OperationRead, memoryfilesystem.OperationRead, memoryfilesystem.OperationSize})
		m.setFault(failMatching(pickRandom(m.random, paths)+"$", syscall.EIO, math.MaxInt, operation))
	}
	// With a length that the catalog covers, recovery skips the log.
	isSkipped := m.random.IntN(3) == 0
	finalLengths := map[cluster.EpochID]uint64{}
	if isSkipped && len(m.findFiles(`rows$`)) > 0 {
		finalLengths[m.log.id] = 0
	}
	m.check(m.tryStart(finalLengths))
	if indexed := m.State(m.log.id).Indexed; !isSkipped && m.Health().HasAllDisks && len(stored.Subtract(indexed)) > 0 {
		m.t.Fatalf("Indexed = %v, expected it to contain the stored batches %v", indexed, stored)
	}
	if !hasReadErrors {
		m.checkHeldBatchesAreIntact()
	}
	m.StartArchiver()
	for range m.random.IntN(12) {
		m.runStep()
	}
	if m.random.IntN(2) == 0 {
		m.kill()
	} else {
		m.losePower(m.random)
	}
	m.clearFault()
	if removed := stored.Subtract(m.listStoredBatches()); len(removed) > 0 {
		m.t.Fatalf("the process has removed the batches %v; its files are %q", removed, m.findFiles(`logs/`))
	}
}

func (m *backupModel) runStep() {
	switch m.random.IntN(8) {
	case 0, 1, 2:
		count := min(1+m.random.IntN(4), len(m.log.batches)-m.writtenCount)
		if m.Write(m.log.batches[m.writtenCount:][:count]) == nil {
			m.writtenCount += count
		}
		m.copySegments()
	case 3:
		m.repairFromIncompletePeer()
	case 4:
		m.committed.Store(&storage.CommittedLength{Bytes: uint64(m.writtenCount) * reuseBatchBytes})
		m.WakeArchiver()
	case 5:
		_, _ = m.ListFragments(m.log.id, rangeset.Range{End: math.MaxUint64}, nil) // It trims, and fails with a read error.
	case 6:
		m.CloseSegments(m.log.id)
	default:
		time.Sleep(11 * time.Second) // Reclamation starts after 10 s.
		m.copySegments()
	}
	time.Sleep(time.Millisecond)
}

// repairFromIncompletePeer offers the batches below a random offset for the gaps and the damage.
func (m *backupModel) repairFromIncompletePeer() {
	available := m.log.batches[:m.random.IntN(m.writtenCount+1)]
	peerLength := uint64(len(available)) * reuseBatchBytes
	fetch := func(r rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			if r.Start < peerLength {
				yield(buffer.Copy(m.log.data[r.Start:min(r.End, peerLength)]).Bytes)
			}
		}
	}
	// The invariants hold whether or not these calls succeed.
	for _, damaged := range m.State(m.log.id).Damaged {
		_ = m.Restore(diskqueue.Repair, m.log.id, damaged, fetch)
	}
	for _, b := range available {
		if !m.State(m.log.id).Indexed.Contains(b.Range()) {
			_ = m.WriteIntoMargin([]*batch.Batch{b})
		}
	}
}

// copySegments backs up each segment that has changed. It adds a torn copy, which a program started before that change and ended after it.
func (m *backupModel) copySegments() {
	for _, path := range m.findFiles(`\.log$`) {
		content := m.disks.Content(path)
		var previous []byte
		for _, earlier := range m.copies {
			if earlier.path == path {
				previous = earlier.content
			}
		}
		if bytes.Equal(content, previous) {
			continue
		}
		if splitBytes := m.random.IntN(min(len(previous), len(content))/batch.Alignment+1) * batch.Alignment; splitBytes > 0 {
			torn := slices.Concat(previous[:splitBytes], content[splitBytes:])
			// tar pads a file that has shrunk.
			paddingBytes := m.random.IntN(2) * max(0, len(previous)-len(content))
			m.copies = append(m.copies, fileCopy{path, append(torn, make([]byte, paddingBytes)...)})
		}
		m.copies = append(m.copies, fileCopy{path, content})
	}
}

func (m *backupModel) replaceFiles() {
	for range m.random.IntN(4) {
		paths := m.findFiles(`\.log$`)
		if len(paths) == 0 || len(m.copies) == 0 {
			return
		}
		path := pickRandom(m.random, paths)
		switch m.random.IntN(8) {
		case 0:
			m.disks.Delete(path)
		case 1, 2:
			m.disks.Truncate(path, int64(m.random.IntN(8)*reuseBatchBytes))
		case 3:
			m.restoreAfterTruncation(path)
		case 4:
			m.deleteFiles(pickRandom(m.random, []string{`rows$`, `rows$|\.idx$`}))
		default:
			m.restoreCopy(pickRandom(m.random, m.copies[max(0, len(m.copies)-12):]))
		}
	}
}

// restoreAfterTruncation leaves the segment at path longer than its extent in the catalog.
func (m *backupModel) restoreAfterTruncation(path string) {
	backup := fileCopy{path, m.disks.Content(path)}
	m.disks.Truncate(path, int64(m.random.IntN(8)*reuseBatchBytes))
	// The first start writes the index of the truncated segment, and the second adopts it.
	for _, pattern := range []string{`rows$|\.idx$`, `rows$`} {
		m.deleteFiles(pattern)
		m.machine.start()
		m.kill()
	}
	m.restoreCopy(backup)
}

func (m *backupModel) deleteFiles(pattern string) {
	for _, path := range m.findFiles(pattern) {
		m.disks.Delete(path)
	}
}

func (m *backupModel) restoreCopy(backup fileCopy) {
	if !slices.Contains(m.findFiles(`\.log$`), backup.path) {
		m.disks.Restore(backup.path, m.disks.Snapshot(m.findFiles(`identity$`)[0])) // Any file provides a new inode.
	}
	m.disks.Rewrite(backup.path, backup.content)
}

// listStoredBatches returns the batches that are intact in a segment, or in a pack, which no step damages.
func (m *backupModel) listStoredBatches() (stored rangeset.Set) {
	for _, path := range m.findFiles(`\.(log|pack)$`) {
		g, _, _ := segment.ParseFileName(&disk.Disk{}, m.log.id, filepath.Base(path))
		content := m.disks.Content(path)
		for _, b := range m.log.batches {
			if b.Offset >= g.Start && (b.Offset < g.PackEnd || bytes.HasPrefix(content[min(b.Offset-g.Start, uint64(len(content))):], b.Bytes)) {
				stored = stored.Add(b.Range())
			}
		}
	}
	return stored
}

func (m *backupModel) checkHeldBatchesAreIntact() {
	if _, isChecked := m.ListUnreliable(); !isChecked {
		m.t.Fatal("the check of the files has not ended")
	}
	state := m.State(m.log.id)
	for _, held := range state.Indexed.Subtract(state.Damaged) {
		data, err := m.ReadRaw(diskqueue.Repair, m.log.id, held)
		if err != nil || !bytes.Equal(data.Bytes, m.log.data[held.Start:held.End]) {
			m.t.Fatalf("range %v counts as a copy, but reads as other bytes or fails with %v", held, err)
		}
		data.Release()
	}
}

func pickRandom[Item any](random *rand.Rand, items []Item) Item {
	return items[random.IntN(len(items))]
}
