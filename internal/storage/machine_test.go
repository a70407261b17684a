package storage_test

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

const (
	segmentBytes = 64 << 10
	reserveBytes = 256 << 10
)

var errKilled = errors.New("process was killed")

// machine runs successive processes of one server on a simulated filesystem.
type machine struct {
	*storage.Store
	t      *testing.T
	disks  *memoryfilesystem.FileSystem
	config storage.Config
	// operationsUntilKill counts down to the failure of every operation.
	operationsUntilKill atomic.Int64
	fault               atomic.Pointer[func(memoryfilesystem.Operation, string) error]
	// skippedSyncs matches the paths whose sync does nothing.
	skippedSyncs *regexp.Regexp
	// writesZeros lets the store prepare spare files in the background, which makes the bounds of its segments vary.
	writesZeros bool
	// allocatesZeros does the same as on tmpfs.
	allocatesZeros bool
	// badSectorPath cannot be read at badSectorOffset. They change only while no process runs.
	badSectorPath   string
	badSectorOffset int64
}

// runMachine runs test in virtual time on a machine whose store is not open yet.
func runMachine(t *testing.T, diskCount int, test func(m *machine)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		m := &machine{t: t, disks: memoryfilesystem.New()}
		fileSystem := machineFileSystem{m.disks, m}
		m.config = storage.Config{
			ClusterID: "cluster", ServerName: "server", FormatEmpty: true, Runtime: platform.System{}, FileSystem: fileSystem,
			OpenCatalog: memorycatalog.NewOpener(platform.System{}, fileSystem), SegmentBytes: segmentBytes, ReserveBytes: reserveBytes, CacheBytes: 1,
		}
		for number := range diskCount {
			m.config.Directories = append(m.config.Directories, fmt.Sprintf("/data/disk%d", number))
		}
		m.disks.Hook = func(operation memoryfilesystem.Operation, path string) error {
			if operation != memoryfilesystem.OperationSync && m.operationsUntilKill.Add(-1) < 0 {
				return errKilled
			}
			if fault := m.fault.Load(); fault != nil {
				return (*fault)(operation, path)
			}
			return nil
		}
		defer m.kill()
		test(m)
	})
}

type machineFileSystem struct {
	*memoryfilesystem.FileSystem
	machine *machine
}

type machineFile struct {
	filesystem.File
	machine *machine
	path    string
}

func (m *machine) skipsSync(path string) bool {
	return m.skippedSyncs != nil && m.skippedSyncs.MatchString(path)
}

func (f machineFileSystem) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	file, err := f.FileSystem.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return machineFile{file, f.machine, path}, nil
}

func (f machineFileSystem) MeasureSpace(directory string) (filesystem.Space, error) {
	space, err := f.FileSystem.MeasureSpace(directory)
	space.IsInMemory = !f.machine.writesZeros
	space.HasFastAllocatedWrites = f.machine.allocatesZeros
	return space, err
}

func (f machineFileSystem) SyncDirectory(directory string) error {
	if f.machine.skipsSync(directory) {
		return nil
	}
	return f.FileSystem.SyncDirectory(directory)
}

func (f machineFile) ReadAt(destination []byte, offset int64) (int, error) {
	if m := f.machine; f.path == m.badSectorPath && offset <= m.badSectorOffset && m.badSectorOffset < offset+int64(len(destination)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(destination, offset)
}

// Sync of a killed process leaves the unsynced bytes for a power loss to tear.
func (f machineFile) Sync() error {
	if f.machine.operationsUntilKill.Add(-1) < 0 {
		return errKilled
	}
	if f.machine.skipsSync(f.path) {
		return nil
	}
	return f.File.Sync()
}

func (m *machine) tryStart(finalLengths map[cluster.EpochID]uint64) (err error) {
	m.operationsUntilKill.Store(math.MaxInt64)
	if m.Store, err = storage.Open(m.config); err != nil {
		return err
	}
	m.config.FormatEmpty = false
	m.Recover(finalLengths)
	synctest.Wait() // The check of the files would otherwise race with the test's next fault.
	return nil
}

func (m *machine) start() {
	m.t.Helper()
	m.check(m.tryStart(nil))
}

// kill ends the process without any further effect on the disks.
func (m *machine) kill() {
	m.operationsUntilKill.Store(0)
	if m.Store != nil {
		m.check(m.Close())
		m.Store = nil
	}
	m.disks.Restart()
}

func (m *machine) restart() {
	m.t.Helper()
	m.kill()
	m.start()
}

func (m *machine) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *machine) setFault(fault func(operation memoryfilesystem.Operation, path string) error) {
	m.fault.Store(&fault)
}

func (m *machine) clearFault() { m.fault.Store(nil) }

// waitForBackgroundTasks advances virtual time beyond every retry and probe interval.
func waitForBackgroundTasks() {
	time.Sleep(6 * time.Second)
	synctest.Wait()
}

// findFiles returns the paths that match pattern, ordered by base name.
func (m *machine) findFiles(pattern string) []string {
	expression := regexp.MustCompile(pattern)
	paths := slices.DeleteFunc(m.disks.ListFiles("/"), func(path string) bool { return !expression.MatchString(path) })
	slices.SortStableFunc(paths, func(a, b string) int { return strings.Compare(filepath.Base(a), filepath.Base(b)) })
	return paths
}

func (m *machine) writeLog(log *modelLog) {
	m.t.Helper()
	for _, b := range log.batches {
		m.check(m.Write([]*batch.Batch{b}))
	}
}

// startWithLog starts a process that has one log of several indexed segments.
func (m *machine) startWithLog() (*model, *modelLog) {
	m.t.Helper()
	expected := newModel(1)
	log := expected.addLog(40, 0)
	m.start()
	m.writeLog(log)
	m.CloseSegments(log.id)
	waitForBackgroundTasks()
	return expected, log
}

func (m *machine) verifyLog(log *modelLog) {
	m.t.Helper()
	for offset := uint64(0); offset < log.length(); {
		next, err := m.Verify(diskqueue.Scrub, log.id, rangeset.Range{Start: offset, End: log.length()})
		m.check(err)
		offset = next
	}
}

// repairLog does what a server does with a healthy peer, and returns the fetched bytes.
func (m *machine) repairLog(log *modelLog) (fetchedBytes uint64) {
	m.t.Helper()
	for damaged := m.State(log.id).Damaged; len(damaged) > 0; damaged = m.State(log.id).Damaged {
		m.check(m.Restore(diskqueue.Repair, log.id, damaged[0], func(r rangeset.Range) iter.Seq[[]byte] {
			fetchedBytes += r.Length()
			return newFetch(log.data)(r)
		}))
	}
	m.check(m.Write(log.batches))
	waitForBackgroundTasks()
	return fetchedBytes
}

func newFetch(replicas ...[]byte) storage.Fetch {
	return func(r rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			for _, replica := range replicas {
				if !yield(buffer.Copy(replica[r.Start:r.End]).Bytes) {
					return
				}
			}
		}
	}
}

// checkComplete checks that every log is held, intact on the device and indexed.
func (m *machine) checkComplete(expected *model) {
	m.t.Helper()
	for _, log := range expected.logs {
		m.verifyLog(log)
		log.acknowledged = rangeset.Set{{End: log.length()}}
	}
	m.check(expected.compare(m.Store))
}
