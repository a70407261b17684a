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
	files []fileID
	// writers has at most one element per disk.
	writers   []*fileWriter
	isWriting bool
}

// Set holds one server's marks of the logs without a final seal. It is safe for concurrent use, and
// holds its mutex only while it calls task.Group or the argument of RemoveFinal.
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, marks := range s.logs {
		if marks.log == log {
			return marks.highest
		}
	}
	return 0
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
	var isNeeded bool
	s.withMutex(func() {
		marks = s.ensureLog(id.log)
		if !slices.Contains(marks.files, id) {
			marks.files = append(marks.files, id)
		}
		isNeeded = !s.isFinal(id.log)
	})
	if !isNeeded {
		return nil
	}
	offset, err := id.readMark()
	s.withMutex(func() { marks.highest = max(marks.highest, offset) })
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
		if err == nil {
			marks.highest = max(marks.highest, offset)
		}
		s.startRemoval()
	})
	if filesystem.IsNoSpace(err) {
		s.config.Disks.MarkExhausted(true)
	}
	return err
}

// writeToDisk selects another disk if d is nil or unusable. After an error it closes the file, since a later sync would prove nothing.
func (s *Set) writeToDisk(marks *logMarks, offset uint64, d *disk.Disk) error {
	if d == nil || !d.IsUsable() {
		d = s.config.Disks.Select(0)
	}
	if d == nil {
		return disk.ErrNoDisk
	}
	// While isWriting is true, no other task uses writers.
	index := slices.IndexFunc(marks.writers, func(w *fileWriter) bool { return w.disk == d })
	if index < 0 {
		index = len(marks.writers)
		id := fileID{d, marks.log, s.config.Runtime.Uint64()}
		marks.writers = append(marks.writers, &fileWriter{fileID: id})
		s.withMutex(func() { marks.files = append(marks.files, id) })
	}
	err := marks.writers[index].writeMark(offset)
	if err != nil {
		marks.writers[index].closeFile()
		marks.writers = slices.Delete(marks.writers, index, index+1)
	}
	return err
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
		isRemoved := !marks.isWriting && s.isFinal(marks.log)
		if isRemoved {
			s.config.Tasks.Start(marks.removeFiles)
		}
		return isRemoved
	})
}

// removeFiles leaves a file that it cannot delete to the next Load.
func (m *logMarks) removeFiles() {
	m.closeWriters()
	for _, id := range m.files {
		if id.disk.IsUsable() {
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
