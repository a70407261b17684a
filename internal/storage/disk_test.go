package storage_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (m *machine) checkDiskStates(hasAllDisks bool, expected ...protocol.DiskState) {
	m.t.Helper()
	health := m.Health()
	slices.SortFunc(health.Disks, func(a, b protocol.DiskStatus) int { return strings.Compare(a.Path, b.Path) })
	if health.HasAllDisks != hasAllDisks || !slices.EqualFunc(health.Disks, expected, func(d protocol.DiskStatus, state protocol.DiskState) bool { return d.State == state }) {
		m.t.Fatalf("health = %+v, expected has_all_disks=%t and states %v", health, hasAllDisks, expected)
	}
}

func TestWrongDirectoriesAreRefused(t *testing.T) {
	for expected, change := range map[string]func(m *machine){
		`expected server "other"`: func(m *machine) { m.config.ServerName = "other" },
		`of cluster "other"`:      func(m *machine) { m.config.ClusterID = "other" },
		"--format-only":           func(m *machine) { m.disks.Delete("/data") },
		"Only if they are new":    func(m *machine) { m.disks.Delete("/data") },
		"is a copy of":            func(m *machine) { m.disks.Restore("/data/disk1", m.disks.Snapshot("/data/disk0")) },
		"no valid identity file": func(m *machine) {
			m.config.FormatEmpty = true
			m.disks.Delete("/data/disk1/identity")
			m.disks.Delete("/data/disk1/identity.copy")
		},
		"locked by another process": func(m *machine) {
			m.operationsUntilKill.Store(math.MaxInt64)
			_, err := m.disks.Lock("/data/disk1")
			m.check(err)
		},
	} {
		runMachine(t, 2, func(m *machine) {
			m.start()
			m.kill()
			change(m)
			if err := m.tryStart(nil); err == nil || !strings.Contains(err.Error(), expected) {
				m.t.Errorf("error = %v, expected one that contains %q", err, expected)
			}
		})
	}
}

func TestExchangedMountPointsAndADamagedIdentityAreTolerated(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		expected, _ := m.startWithLog()
		m.kill()
		first, second := m.disks.Snapshot("/data/disk0"), m.disks.Snapshot("/data/disk1")
		m.disks.RestoreDevice("/data/disk0", second)
		m.disks.RestoreDevice("/data/disk1", first)
		for _, name := range []string{"identity", "identity.copy"} {
			m.disks.FlipBit("/data/disk0/"+name, 30)
			m.restart()
			m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
			m.checkComplete(expected)
		}
	})
}

func TestMissingDiskCostsOnlyItsOwnSegments(t *testing.T) {
	resolutions := map[string]func(m *machine, path string, snapshot memoryfilesystem.Snapshot){
		"returns": func(m *machine, path string, snapshot memoryfilesystem.Snapshot) {
			m.disks.RestoreDevice(path, snapshot)
		},
		"formatted": func(m *machine, _ string, _ memoryfilesystem.Snapshot) { m.config.FormatEmpty = true },
		"declared lost": func(m *machine, _ string, _ memoryfilesystem.Snapshot) {
			disks := m.Health().Disks
			m.check(m.DeclareDisksLost([]string{disks[len(disks)-1].ID, "unknown"}))
		},
	}
	for name, resolve := range resolutions {
		// One of the disks has the catalog.
		for _, path := range []string{"/data/disk0", "/data/disk1"} {
			t.Run(name+path, func(t *testing.T) {
				runMachine(t, 2, func(m *machine) {
					expected, log := m.startWithLog()
					m.kill()
					var lostBytes uint64
					for _, segment := range m.findFiles(path + `.*\.log$`) {
						lostBytes += m.disks.UsedBytes(segment)
					}
					snapshot := m.disks.Snapshot(path)
					m.disks.Delete(path)
					m.start()
					state := m.State(log.id)
					if actual := log.length() - state.Indexed.Subtract(state.Damaged).Length(); actual != lostBytes || m.Health().HasAllDisks {
						m.t.Fatalf("missing bytes = %d with %+v, expected %d and a missing disk", actual, m.Health(), lostBytes)
					}
					m.repairLog(log)
					m.checkComplete(expected)
					resolve(m, path, snapshot)
					for range 2 {
						m.restart()
						m.checkComplete(expected)
						if !m.Health().HasAllDisks {
							m.t.Errorf("health = %+v, expected all disks", m.Health())
						}
					}
				})
			})
		}
	}
}

func TestFailingDiskIsAvoidedUntilItWorksAgain(t *testing.T) {
	for number, path := range []string{"/data/disk0", "/data/disk1"} {
		runMachine(t, 2, func(m *machine) {
			expected, log := m.startWithLog()
			m.setFault(failMatching(path, syscall.EIO, math.MaxInt, memoryfilesystem.OperationWrite, memoryfilesystem.OperationRead, memoryfilesystem.OperationSync))
			m.check(m.PutProjection(1, []byte("projection")))
			m.writeLog(expected.addLog(40, 0))
			for range 2 {
				waitForBackgroundTasks()
			}
			states := []protocol.DiskState{protocol.DiskHealthy, protocol.DiskHealthy}
			states[number] = protocol.DiskFailed
			m.checkDiskStates(false, states...)
			m.check(m.Probe())
			m.repairLog(log)
			m.checkComplete(expected)
			m.clearFault()
			waitForBackgroundTasks()
			m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
			m.restart()
			m.checkComplete(expected)
		})
	}
}

func TestHungDiskFails(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		expected, log := m.startWithLog()
		release := make(chan struct{})
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationSync && strings.HasPrefix(path, "/data/disk0/") {
				<-release
			}
			return nil
		})
		go func() { _ = m.PutClusterMap(1, nil) }() // It hangs on the first disk.
		time.Sleep(20 * time.Second)
		m.checkDiskStates(false, protocol.DiskFailed, protocol.DiskHealthy)
		m.check(m.PutProjection(1, []byte("projection")))
		m.writeLog(expected.addLog(20, 0))
		m.repairLog(log)
		m.checkComplete(expected)
		close(release)
		waitForBackgroundTasks()
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
		m.checkComplete(expected)
	})
}

func TestFullDiskServesReadsAndEpochChangesAcrossRestarts(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		const directory = "/data/disk0"
		m.disks.SetCapacity(directory, 6*reserveBytes)
		expected := newModel(1)
		log := expected.addLog(300, 0)
		m.start()
		var bytesAfterFull uint64
		for _, b := range log.batches {
			if err := m.Write([]*batch.Batch{b}); errors.Is(err, storage.ErrNoSpace) {
				break
			} else {
				m.check(err)
			}
			log.acknowledged = log.acknowledged.Add(b.Range())
			if m.Health().IsFull {
				bytesAfterFull += b.Range().Length()
			}
			time.Sleep(time.Second)
		}
		if bytesAfterFull < reserveBytes || log.acknowledged.Length() == log.length() {
			m.t.Fatalf("%d of %d bytes were written, %d of them after IsFull", log.acknowledged.Length(), log.length(), bytesAfterFull)
		}
		// Another program takes all that is left.
		m.kill()
		m.disks.SetCapacity(directory, m.disks.UsedBytes(directory))
		for number := range uint64(2) {
			m.restart()
			m.checkDiskStates(true, protocol.DiskFull)
			m.check(errors.Join(m.Probe(), m.PutProjection(number+1, []byte("projection")), expected.compare(m.Store)))
			waitForBackgroundTasks()
			// It also takes the space of the main reserve.
			m.disks.SetCapacity(directory, m.disks.UsedBytes(directory))
		}
		m.disks.SetCapacity(directory, 0)
		waitForBackgroundTasks()
		m.checkDiskStates(true, protocol.DiskHealthy)
		if actual := m.disks.UsedBytes(directory + "/ballast"); actual != reserveBytes {
			m.t.Errorf("main reserve has %d bytes, expected %d", actual, reserveBytes)
		}
		m.writeLog(log)
		m.checkComplete(expected)
	})
}

func TestSegmentsMoveOffAFullDisk(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.disks.SetCapacity("/data/disk0", 4*reserveBytes)
		m.disks.SetCapacity("/data/disk1", 16*reserveBytes)
		expected := newModel(1)
		m.start()
		m.writeLog(expected.addLog(200, 0))
		if m.Health().IsFull {
			m.t.Errorf("health = %+v, expected space on one disk", m.Health())
		}
		m.checkComplete(expected)
	})
}

func TestUnreadableIdentityCostsOnlyItsDisk(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		m.setFault(failMatching("/data/disk1/identity", syscall.EIO, math.MaxInt, memoryfilesystem.OperationRead))
		m.restart()
		m.checkDiskStates(false, protocol.DiskHealthy, protocol.DiskMissing)
	})
}

func TestStartWithoutSpaceForACatalog(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, _ := m.startWithLog()
		m.kill()
		m.disks.FlipBit(m.findFiles("catalog-")[0], 0)
		m.setFault(failMatching("", syscall.ENOSPC, math.MaxInt, memoryfilesystem.OperationWrite))
		m.start()
		if err := m.Write(expected.addLog(1, 0).batches); !errors.Is(err, storage.ErrNoSpace) || m.Health().IsCatalogReady {
			m.t.Errorf("Write = %v with %+v, expected ErrNoSpace and no catalog", err, m.Health())
		}
		m.clearFault()
		waitForBackgroundTasks()
		m.writeLog(expected.logs[1])
		m.checkComplete(expected)
	})
}

func TestFormatKeepsADiskThatOnlyAnUnreadableIdentityLists(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		previousID := m.Health().Disks[1].ID
		m.kill()
		m.disks.Delete("/data/disk1")
		m.config.FormatEmpty = true
		m.setFault(failMatching("/data/disk0/identity", syscall.EIO, math.MaxInt, memoryfilesystem.OperationRead))
		m.start()
		m.clearFault()
		m.restart()
		if health := m.Health(); health.HasAllDisks || m.findDiskState(previousID) != protocol.DiskMissing {
			m.t.Errorf("health = %+v, expected disk %s to be missing", health, previousID)
		}
		m.check(m.DeclareDisksLost([]string{previousID}))
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
	})
}

func TestDiskThatFailsBeforeRecoveryIsReadOnceItWorks(t *testing.T) {
	for _, path := range []string{"/data/disk0", "/data/disk1"} {
		runMachine(t, 2, func(m *machine) {
			expected, _ := m.startWithLog()
			m.writeLog(expected.addLog(40, 0))
			m.kill()
			m.operationsUntilKill.Store(math.MaxInt64)
			var err error
			m.Store, err = storage.Open(m.config)
			m.check(err)
			m.setFault(failMatching(path, syscall.EIO, math.MaxInt, memoryfilesystem.OperationWrite))
			for number := range uint64(3) {
				m.check(m.PutProjection(number+1, []byte("projection")))
			}
			m.Recover(nil)
			m.clearFault()
			waitForBackgroundTasks()
			m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
			m.checkComplete(expected)
		})
	}
}

func TestDamageThatIsFoundOnAFailedDiskIsKept(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		_, log := m.startWithLog()
		path := m.findFiles(`\.log$`)[0]
		directory, _, _ := strings.Cut(path, "/logs/")
		m.setFault(failMatching(directory, syscall.EIO, math.MaxInt, memoryfilesystem.OperationWrite))
		for version := range uint64(3) {
			m.check(m.PutClusterMap(version, nil))
		}
		waitForBackgroundTasks()
		m.disks.FlipBit(path, 0)
		m.verifyLog(log)
		m.clearFault()
		waitForBackgroundTasks()
		if actual, expected := m.State(log.id).Damaged, log.batches[0].Range(); len(actual) != 1 || actual[0] != expected {
			m.t.Errorf("damaged ranges = %v, expected %v", actual, expected)
		}
	})
}

func TestOnlyLogDiskIsReportedAsFailedUntilItWorks(t *testing.T) {
	for _, isHung := range []bool{false, true} {
		runMachine(t, 1, func(m *machine) {
			expected, _ := m.startWithLog()
			next := expected.addLog(1, 0)
			endFault := m.clearFault
			m.setFault(failMatching(firstDirectory, syscall.EROFS, math.MaxInt, memoryfilesystem.OperationCreate, memoryfilesystem.OperationWrite))
			if isHung {
				endFault = m.hangDirectory(firstDirectory)
			}
			go func() { _ = m.Write(next.batches) }() // It fails or hangs.
			time.Sleep(20 * time.Second)
			if actual := m.Health().Disks[0].State; actual != protocol.DiskFailed {
				m.t.Errorf("is_hung=%t: state = %q, expected failed", isHung, actual)
			}
			endFault()
			waitForBackgroundTasks()
			m.checkDiskStates(true, protocol.DiskHealthy)
			m.writeLog(next)
			m.checkComplete(expected)
		})
	}
}

func TestDiskThatAnotherProgramKeepsFullStoresManyProjections(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.config.ReserveBytes = 8 << 20
		m.start()
		for number := range uint64(200) {
			m.disks.SetCapacity(firstDirectory, m.disks.UsedBytes(firstDirectory))
			m.check(errors.Join(m.Probe(), m.PutProjection(number+1, []byte("projection"))))
		}
		m.disks.SetCapacity(firstDirectory, 0)
		waitForBackgroundTasks()
		var actual uint64
		for _, path := range m.findFiles("reserve-") {
			actual += m.disks.UsedBytes(path)
		}
		if expected := m.config.ReserveBytes / 4; actual != expected {
			m.t.Errorf("metadata reserves have %d bytes, expected %d", actual, expected)
		}
	})
}
