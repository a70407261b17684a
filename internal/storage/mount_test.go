package storage_test

import (
	"bytes"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const firstDirectory, secondDirectory = "/data/disk0", "/data/disk1"

// unmount removes the directory at path until mount is called.
func (m *machine) unmount(path string) (mount func()) {
	snapshot := m.disks.Snapshot(path)
	m.disks.Delete(path)
	return func() { m.disks.RestoreDevice(path, snapshot) }
}

func TestMissingDiskIsReopenedAndRecovered(t *testing.T) {
	for name, hide := range map[string]func(m *machine, path string) (reveal func()){
		"absent": (*machine).unmount,
		"unreadable": func(m *machine, path string) func() {
			m.setFault(failMatching(path, syscall.EIO, math.MaxInt, memoryfilesystem.OperationList))
			return m.clearFault
		},
	} {
		// One of the disks has the catalog.
		for _, path := range []string{firstDirectory, secondDirectory} {
			t.Run(name+path, func(t *testing.T) {
				runMachine(t, 2, func(m *machine) {
					expected, _ := m.startWithLog()
					for range 8 {
						m.writeLog(expected.addLog(2, 0))
					}
					m.kill()
					reveal := hide(m, path)
					m.start()
					waitForBackgroundTasks()
					states := []protocol.DiskState{protocol.DiskHealthy, protocol.DiskHealthy}
					states[slices.Index(m.config.Directories, path)] = protocol.DiskMissing
					m.checkDiskStates(false, states...)

					reveal()
					m.setFault(failMatching(path+"/logs", syscall.EIO, math.MaxInt, memoryfilesystem.OperationList))
					waitForBackgroundTasks()
					m.checkDiskStates(false, states...)

					m.clearFault()
					waitForBackgroundTasks()
					m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
					m.checkComplete(expected)
					if _, err := m.disks.Lock(path); err == nil {
						m.t.Errorf("%s is not locked", path)
					}
					catalogs := m.findFiles("catalog-")
					m.restart()
					if actual := m.findFiles("catalog-"); len(actual) != 1 || !slices.Equal(actual, catalogs) {
						m.t.Errorf("catalogs after a restart = %q, expected one and %q", actual, catalogs)
					}
					m.checkComplete(expected)
				})
			})
		}
	}
}

func TestWrongDirectoryIsNeitherReopenedNorModified(t *testing.T) {
	for name, create := range map[string]func(m *machine){
		"empty": func(m *machine) { m.check(m.disks.MakeDirectory(secondDirectory)) },
		"copy":  func(m *machine) { m.disks.Restore(secondDirectory, m.disks.Snapshot(firstDirectory)) },
		"foreign": func(m *machine) {
			m.disks.Restore(secondDirectory, m.disks.Snapshot("/other"))
		},
		"no identity": func(m *machine) {
			m.check(m.disks.MakeDirectory(secondDirectory))
			m.check(filesystem.WriteFileAtomically(m.disks, secondDirectory+"/notes", nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMachine(t, 2, func(m *machine) {
				config := m.config
				m.config.ServerName, m.config.Directories = "other", []string{"/other"}
				m.startWithLog()
				m.kill()
				m.config = config
				m.startWithLog()
				m.kill()
				mount := m.unmount(secondDirectory)
				m.setFault(failMatching(secondDirectory, syscall.EIO, math.MaxInt, memoryfilesystem.OperationSyncDirectory))
				m.config.FormatEmpty = true
				m.start()
				waitForBackgroundTasks()
				m.clearFault()
				create(m)
				expected := m.disks.ListFiles(secondDirectory)
				waitForBackgroundTasks()
				m.checkDiskStates(false, protocol.DiskHealthy, protocol.DiskMissing)
				if actual := m.disks.ListFiles(secondDirectory); !slices.Equal(actual, expected) {
					m.t.Errorf("files = %q, expected %q", actual, expected)
				}
				mount()
				waitForBackgroundTasks()
				m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
			})
		})
	}
}

func TestReopenedDiskIsMergedWithOneThatWasFormattedWithoutIt(t *testing.T) {
	for _, path := range []string{firstDirectory, secondDirectory} {
		runMachine(t, 2, func(m *machine) {
			m.start()
			previousID := m.Health().Disks[1].ID
			m.kill()
			m.disks.Delete(secondDirectory)
			m.config.FormatEmpty = true
			m.setFault(failMatching(firstDirectory, syscall.EIO, math.MaxInt, memoryfilesystem.OperationRead))
			m.start()
			m.kill()
			m.setFault(failMatching(path, syscall.EIO, math.MaxInt, memoryfilesystem.OperationRead))
			m.start()
			m.clearFault()
			waitForBackgroundTasks()
			// The format did not know the previous disk, so only a declaration gives that up.
			if health := m.Health(); health.HasAllDisks || m.findDiskState(previousID) != protocol.DiskMissing {
				m.t.Errorf("health = %+v, expected disk %s to be missing", health, previousID)
			}
			m.check(m.DeclareDisksLost([]string{previousID}))
			m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
		})
	}
}

// findDiskState returns "" for a disk that is unknown or lost.
func (m *machine) findDiskState(id string) protocol.DiskState {
	for _, d := range m.Health().Disks {
		if d.ID == id {
			return d.State
		}
	}
	return ""
}

func TestDiskFromBeforeAReinstallDoesNotReplaceTheCurrentOne(t *testing.T) {
	for _, isMountedAfterStart := range []bool{false, true} {
		runMachine(t, 2, func(m *machine) {
			m.start()
			m.kill()
			m.disks.Delete(firstDirectory)
			mountOld := m.unmount(secondDirectory)
			m.config.FormatEmpty = true
			expected, _ := m.startWithLog()
			currentID := m.Health().Disks[1].ID
			m.kill()

			mountCurrent := m.unmount(secondDirectory)
			if isMountedAfterStart {
				m.start()
				mountOld()
			} else {
				mountOld()
				m.start()
			}
			waitForBackgroundTasks()
			if health := m.Health(); health.HasAllDisks || m.findDiskState(currentID) != protocol.DiskMissing {
				m.t.Errorf("health = %+v, expected disk %s to be missing", health, currentID)
			}
			m.kill()

			mountCurrent()
			m.start()
			if actual := m.findDiskState(currentID); actual != protocol.DiskHealthy {
				m.t.Errorf("state of the current disk = %q, expected healthy", actual)
			}
			m.checkComplete(expected)
		})
	}
}

func TestOtherDiskAtThePathOfARunningOneIsFailedAndNotModified(t *testing.T) {
	for _, source := range []string{"/data/disk2", "/other"} {
		for _, diskCount := range []int{1, 3} {
			if diskCount == 1 && source != "/other" {
				continue
			}
			runMachine(t, diskCount, func(m *machine) {
				config := m.config
				m.config.ServerName, m.config.Directories = "other", []string{"/other"}
				m.startWithLog()
				m.kill()
				m.config = config
				expected, log := m.startWithLog()
				waitForBackgroundTasks()
				firstID := m.Health().Disks[0].ID
				other := m.disks.Snapshot(source)
				mountSource, mountFirst := m.unmount(source), m.unmount(firstDirectory)
				m.disks.RestoreDevice(firstDirectory, other)
				expectedFiles, expectedIdentity := m.disks.ListFiles(firstDirectory), m.disks.Content(firstDirectory+"/identity")

				if _, err := m.ReadCopies(diskqueue.Requester{Class: diskqueue.SmallRead}, log.id, log.batches[0].Range()); err == nil {
					m.t.Error("ReadCopies succeeded without a disk")
				}
				_ = m.PutProjection(1, []byte("projection")) // It fails without another disk.
				_ = m.DeclareDisksLost(nil)
				waitForBackgroundTasks()
				waitForBackgroundTasks()
				if actual := m.findDiskState(firstID); actual != protocol.DiskFailed {
					m.t.Errorf("state with %s in place of the disk = %q, expected failed", source, actual)
				}
				if actual := m.disks.ListFiles(firstDirectory); !slices.Equal(actual, expectedFiles) || !slices.Equal(m.disks.Content(firstDirectory+"/identity"), expectedIdentity) {
					m.t.Errorf("files of %s = %q, expected %q and the same identity", source, actual, expectedFiles)
				}

				m.kill()
				mountFirst()
				mountSource()
				m.start()
				m.checkComplete(expected)
			})
		}
	}
}

func TestReopenedDiskRevealsSegmentsThatWereReplacedWithoutTheCatalog(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		_, log := m.startWithLog()
		m.kill()
		path := firstDirectory
		if strings.HasPrefix(m.findFiles("catalog-")[0], path) {
			path = secondDirectory
		}
		m.disks.Delete(path + "/logs")
		mount := m.unmount(path)
		m.check(m.tryStart(map[cluster.EpochID]uint64{log.id: log.length()}))
		expected := m.State(log.id).Damaged
		mount()
		waitForBackgroundTasks()
		if actual := m.State(log.id).Damaged; !slices.Equal(actual, expected) || !m.Health().HasAllDisks {
			m.t.Errorf("damaged ranges = %v with %+v, expected %v and all disks", actual, m.Health(), expected)
		}
	})
}

func TestUnmountedDiskProvesNoAbsence(t *testing.T) {
	for diskCount := 1; diskCount <= 2; diskCount++ {
		runMachine(t, diskCount, func(m *machine) {
			expected, log := m.startWithLog()
			mount := m.unmount(firstDirectory)
			if _, err := m.ReadCopies(diskqueue.Requester{Class: diskqueue.SmallRead}, log.id, log.batches[0].Range()); err == nil {
				m.t.Error("ReadCopies succeeded without a disk")
			}
			for _, b := range log.batches {
				if m.IsDamageProven(log.id, b.Range()) {
					m.t.Errorf("damage of %v is proven without a disk", b.Range())
				}
			}
			m.check(m.disks.MakeDirectory(firstDirectory))
			waitForBackgroundTasks()
			if actual := m.disks.ListFiles(firstDirectory); len(actual) > 0 || m.Health().HasAllDisks {
				m.t.Errorf("mount point has %q with %+v, expected no file and a failed disk", actual, m.Health())
			}
			mount()
			waitForBackgroundTasks()
			m.checkDiskStates(true, slices.Repeat([]protocol.DiskState{protocol.DiskHealthy}, diskCount)...)
			m.checkComplete(expected)
		})
	}
}

func TestNoCatalogIsCreatedInABareMountPoint(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		// The location of a new catalog can then be saved.
		m.config.ArchiveDirectories = []string{"/data/archive"}
		m.startWithLog()
		// Pebble creates its directory when it is opened.
		openCatalog := m.config.OpenCatalog
		m.config.OpenCatalog = func(directory string, queue *diskqueue.Queue, onFailure func(error)) (catalog.Catalog, error) {
			opened, err := openCatalog(directory, queue, onFailure)
			if err == nil {
				err = m.disks.MakeDirectory(directory)
			}
			return opened, err
		}
		m.setFault(failMatching("/rows", syscall.EIO, math.MaxInt, memoryfilesystem.OperationOpen))
		m.restart()
		waitForBackgroundTasks()
		m.unmount(firstDirectory)
		m.check(m.disks.MakeDirectory(firstDirectory))
		m.clearFault()
		waitForBackgroundTasks()
		if actual, err := m.disks.List(firstDirectory); err != nil || len(actual) > 0 {
			m.t.Errorf("mount point has %q, %v; expected nothing", actual, err)
		}
	})
}

func TestDiskWithAnUnloadedProjectionDoesNotCount(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		m.check(m.PutProjection(1, []byte("projection")))
		m.kill()
		m.disks.Delete(firstDirectory + "/projections")
		mount := m.unmount(secondDirectory)
		m.start()
		m.LoadProjections()
		mount()
		waitForBackgroundTasks()
		m.checkDiskStates(false, protocol.DiskHealthy, protocol.DiskMissing)
		m.check(m.PutProjection(1, []byte("projection")))
		waitForBackgroundTasks()
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
	})
}

func TestDiskThatHangsInEveryOperationFails(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		release := make(chan struct{})
		defer close(release)
		m.setFault(func(_ memoryfilesystem.Operation, path string) error {
			if strings.HasPrefix(path, firstDirectory) && !strings.HasSuffix(path, "cluster-map") {
				<-release
				return fs.ErrClosed
			}
			return nil
		})
		go func() { _ = m.PutClusterMap(1, nil) }() // It hangs on the first disk.
		time.Sleep(20 * time.Second)
		m.checkDiskStates(false, protocol.DiskFailed, protocol.DiskHealthy)
	})
}

func TestCatalogRebuildFindsAnotherCopyOfADroppedRange(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		path := m.findFiles(`\.log$`)[0]
		m.disks.Restore(path[:len(path)-len("00000000.log")]+"00000000.log", m.disks.Snapshot(path))
		m.disks.Delete(path)
		m.disks.Delete(m.findFiles(`\.idx$`)[0])
		m.setFault(failMatching("/rows", syscall.EIO, 1, memoryfilesystem.OperationSync))
		next := expected.addLog(1, 0)
		m.writeLog(next)
		m.CloseSegments(next.id)
		time.Sleep(time.Second)
		health := m.Health()
		if actual := m.State(log.id).Indexed; !slices.Equal(actual, rangeset.Set{{End: log.length()}}) || !health.IsCatalogReady || health.RemovedExtentCount != 1 {
			m.t.Errorf("indexed ranges = %v with %+v, expected %d bytes and one removed extent", actual, health, log.length())
		}
	})
}

func TestRestoreKeepsTheSegmentOfADiskThatWasBrieflyUnmounted(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		m.ReportDamage(log.id, log.batches[0].Range())
		m.setFault(failMatching(`\.log$`, syscall.ENOENT, 1, memoryfilesystem.OperationOpen))
		m.check(m.Restore(diskqueue.Repair, log.id, log.batches[0].Range(), log.newPeer(func(b *batch.Batch) bool { return b.Offset > 0 })))
		m.checkComplete(expected)
	})
}

func TestLostDiskInPlaceOfItsReplacementIsNamed(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		m.kill()
		mountLostDisk := m.unmount(secondDirectory)
		m.config.FormatEmpty = true
		m.restart()
		m.kill()
		mountReplacement := m.unmount(secondDirectory)
		mountLostDisk()
		var output strings.Builder
		m.config.Logger = slog.New(slog.NewTextHandler(&output, nil))
		m.start()
		waitForBackgroundTasks()
		m.checkDiskStates(false, protocol.DiskHealthy, protocol.DiskMissing)
		mountReplacement()
		waitForBackgroundTasks()
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
		m.kill()
		if !strings.Contains(output.String(), "which was declared lost") {
			m.t.Errorf("log = %q, expected it to name the lost disk", output.String())
		}
	})
}

func TestReclamationLeavesTheSegmentsOfAnotherDisk(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		// The other server's open segment overwrites a spare file, so it looks untrimmed and unused.
		config := m.config
		m.config.ServerName, m.config.Directories = "other", []string{"/other"}
		m.writesZeros = true
		m.start()
		for _, b := range newModel(1).addLog(200, 0).batches {
			if m.Health().ReusedSegmentCount == 0 {
				m.check(m.Write([]*batch.Batch{b}))
				waitForBackgroundTasks()
			}
		}
		if m.Health().ReusedSegmentCount == 0 {
			m.t.Fatal("no segment overwrites a spare file")
		}
		m.kill()
		m.config, m.writesZeros = config, false
		m.start()
		m.unmount(firstDirectory)
		m.disks.Restore(firstDirectory, m.disks.Snapshot("/other"))
		expected := map[string][]byte{}
		for _, path := range m.disks.ListFiles(firstDirectory) {
			expected[path] = slices.Clone(m.disks.Content(path))
		}
		time.Sleep(time.Minute)
		for path, content := range expected {
			if actual := m.disks.Content(path); !bytes.Equal(actual, content) {
				m.t.Errorf("%s was modified: %d bytes, expected %d", path, len(actual), len(content))
			}
		}
	})
}
