package mark

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// Config holds the dependencies of a Set.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	Tasks   *task.Group
	Disks   *disk.Set
}

// logMarks is what a server has of the marks of one log.
type logMarks struct {
	log     cluster.EpochID
	highest uint64
	// files has every known file, including those of writers.
	files []*markFile
	// writers has at most one element per disk.
	writers   []*fileWriter
	isWriting bool
	// creatingDisks have a running task of startCreation.
	creatingDisks []*disk.Disk
	// isRemoved is true once the log has left Set.logs.
	isRemoved bool
}

type markFile struct {
	fileID
	// isIntact is true if the latest Load found a valid record in each slot.
	isIntact bool
	// isIncomplete is true if this process failed to write and sync the slots of the new file. No announced mark rests on it.
	isIncomplete bool
}

// ensureFile needs the mutex of the Set.
func (m *logMarks) ensureFile(id fileID) *markFile {
	index := slices.IndexFunc(m.files, func(file *markFile) bool { return file.fileID == id })
	if index < 0 {
		index = len(m.files)
		m.files = append(m.files, &markFile{fileID: id})
	}
	return m.files[index]
}

// Set holds one server's marks of the logs without a final seal. It is safe for concurrent use, and
// holds its mutex only while it calls task.Group or the argument of RemoveFinal. The lock of a fileWriter precedes it.
type Set struct {
	config        Config
	slowDiskCount atomic.Int64

	mutex   sync.Mutex
	logs    []*logMarks
	isFinal func(cluster.EpochID) bool
}

// NewSet does no I/O.
func NewSet(config Config) *Set {
	return &Set{config: config, isFinal: func(cluster.EpochID) bool { return false }}
}

func (s *Set) withMutex(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

// ensureLog needs the mutex.
func (s *Set) ensureLog(log cluster.EpochID) *logMarks {
	index := slices.IndexFunc(s.logs, func(marks *logMarks) bool { return marks.log == log })
	if index < 0 {
		index = len(s.logs)
		s.logs = append(s.logs, &logMarks{log: log})
	}
	return s.logs[index]
}

// FindHighest returns the highest mark of log on any disk, or 0. It does no I/O.
func (s *Set) FindHighest(log cluster.EpochID) uint64 {
	highest, _ := s.Describe(log)
	return highest
}

// Describe returns FindHighest, and the disks that have a file of log. It returns no disk unless
// Load has found both slots of every known file valid. It does no I/O.
func (s *Set) Describe(log cluster.EpochID) (highest uint64, intactDiskIDs []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.logs, func(marks *logMarks) bool { return marks.log == log })
	if index < 0 {
		return 0, nil
	}
	marks := s.logs[index]
	for _, file := range marks.files {
		if !file.isIntact {
			return marks.highest, nil
		}
		intactDiskIDs = append(intactDiskIDs, file.disk.ID)
	}
	return marks.highest, intactDiskIDs
}

// Load reads the marks on disks. An error marks its disk as unread, so that the server is not heard for a seal.
func (s *Set) Load(disks []*disk.Disk) {
	for _, d := range disks {
		ids, err := listFiles(d)
		d.CheckRecoveryError(err)
		for _, id := range ids {
			d.CheckRecoveryError(s.loadFile(id))
		}
	}
	s.withMutex(s.startRemoval)
}

func (s *Set) loadFile(id fileID) error {
	var marks *logMarks
	var file *markFile
	var isNeeded bool
	s.withMutex(func() {
		marks = s.ensureLog(id.log)
		file = marks.ensureFile(id)
		isNeeded = !s.isFinal(id.log)
	})
	if !isNeeded {
		return nil
	}
	offset, isIntact, err := id.readMark()
	s.withMutex(func() { marks.highest, file.isIntact = max(marks.highest, offset), isIntact })
	return err
}

// Write makes offset the durable mark of log, which this server must have synced below it. segmentDisk has the last
// of those batches, and gets the mark unless it has failed. Calls for one log must not overlap.
func (s *Set) Write(log cluster.EpochID, offset uint64, segmentDisk *disk.Disk) (err error) {
	var marks *logMarks
	s.withMutex(func() {
		marks = s.ensureLog(log)
		if marks.isWriting {
			panic(fmt.Sprintf("mark: concurrent writes for log %v", log))
		}
		marks.isWriting = true
	})
	for range disk.AttemptCount {
		err = s.writeToDisk(marks, offset, segmentDisk)
		if err == nil {
			break
		}
		s.config.Logger.Warn("mark write failed", "epoch", log.Number, "error", err)
		segmentDisk = nil
	}
	s.withMutex(func() {
		marks.isWriting = false
		s.startRemoval()
	})
	if filesystem.IsNoSpace(err) {
		s.config.Disks.MarkExhausted(true)
	}
	return err
}

// writeToDisk selects another disk if d is nil or unusable.
func (s *Set) writeToDisk(marks *logMarks, offset uint64, d *disk.Disk) error {
	if d == nil || !d.IsUsable() {
		d = s.config.Disks.Select(0)
	}
	if d == nil {
		return disk.ErrNoDisk
	}
	w := s.lockWriter(marks, d)
	defer w.lock.Release()
	return s.writeFile(marks, w, offset)
}

// lockWriter returns the writer of d with its lock held.
func (s *Set) lockWriter(marks *logMarks, d *disk.Disk) *fileWriter {
	w := s.ensureWriter(marks, d)
	w.lock.Acquire(s.config.Runtime)
	// A disk that has returned may not have the open file.
	if unmountCount := d.UnmountCount(); unmountCount != w.unmountCount {
		w.closeFile()
		w.unmountCount, w.syncedNumber = unmountCount, 0
	}
	return w
}

// writeFile needs the lock of w. It raises marks.highest under that lock, so that the next file on the disk is not lower.
// After an error it closes the file, since a later sync would prove nothing.
func (s *Set) writeFile(marks *logMarks, w *fileWriter, offset uint64) error {
	var created *markFile
	if w.file == nil {
		w.number = s.config.Runtime.Uint64()
		s.withMutex(func() { created = marks.ensureFile(w.fileID) })
	}
	err := w.writeMark(offset)
	if err != nil {
		w.closeFile()
	}
	s.withMutex(func() {
		if err == nil {
			marks.highest = max(marks.highest, offset)
		} else if created != nil && w.syncedNumber != w.number {
			created.isIncomplete = true
		}
	})
	return err
}

func (s *Set) ensureWriter(marks *logMarks, d *disk.Disk) *fileWriter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(marks.writers, func(w *fileWriter) bool { return w.disk == d })
	if index < 0 {
		index = len(marks.writers)
		marks.writers = append(marks.writers, &fileWriter{fileID: fileID{disk: d, log: marks.log}})
	}
	return marks.writers[index]
}

// RemoveFinal deletes, now and whenever they appear, the marks of the logs for which isFinal is true.
// Those seals must be stored. It does not block, and neither may isFinal.
func (s *Set) RemoveFinal(isFinal func(cluster.EpochID) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFinal = isFinal
	s.startRemoval()
}

// startRemoval needs the mutex.
func (s *Set) startRemoval() {
	s.logs = slices.DeleteFunc(s.logs, func(marks *logMarks) bool {
		marks.isRemoved = !marks.isWriting && len(marks.creatingDisks) == 0 && s.isFinal(marks.log)
		if marks.isRemoved {
			s.config.Tasks.Start(marks.removeFiles)
		}
		return marks.isRemoved
	})
}

// removeFiles leaves a file that it cannot delete to the next Load.
func (m *logMarks) removeFiles() {
	m.closeWriters()
	for index := range m.files {
		if id := m.files[index].fileID; id.disk.IsUsable() {
			_ = id.disk.FileSystem.Remove(id.formatPath())
		}
	}
}

func (m *logMarks) closeWriters() {
	for _, w := range m.writers {
		w.closeFile()
	}
	m.writers = nil
}

// Close closes the files. No other call may be in progress.
func (s *Set) Close() {
	for _, marks := range s.logs {
		marks.closeWriters()
	}
}
