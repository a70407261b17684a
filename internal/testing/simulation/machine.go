package simulation

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/testing/timeddisk"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	serverPort = ":7100"
	// archivePrefix starts the path of each directory that was formatted as an archive disk.
	archivePrefix = "/archive-"
	reserveBytes  = 256 << 10
	// restartDelay is how long a machine's service manager waits after the server exits.
	restartDelay = 500 * time.Millisecond
)

// machine is a host with disks and at most one server process.
type machine struct {
	name  string
	host  *network.Host
	disks *memoryfilesystem.FileSystem
	// directories are those of all disks, and archiveDirectories a subset.
	directories, archiveDirectories []string
	progress                        archiveProgress

	// process is nil while the server is down, and server is nil until it has started.
	process *scheduler.Process
	server  *server.Server
	// store belongs to server, and initialBatches were on the disks when process started.
	store          *storage.Store
	initialBatches []storedBatch
	// replicatedLogs are those for which process has opened or accepted a replication stream.
	replicatedLogs map[cluster.EpochID]bool
	// markWrites has the logs of which process has written a mark, with its path while one is in flight.
	markWrites map[cluster.EpochID]string
	// loadedMarks has the highest mark of each log that process has read. Its sync may have failed.
	loadedMarks map[cluster.EpochID]uint64
	// isClaimed is true while a fault controls the process and the directories.
	isClaimed bool
	// isDestroyed machines never start again.
	isDestroyed bool
	// isLeaving machines are being replaced, so their copies cannot be relied on.
	isLeaving bool
	// needsFormat is true from emptying a directory until the store has opened with all its disks.
	needsFormat bool
	// staleDiskIDs are those of the replaced disks that another disk may still list.
	staleDiskIDs map[string]bool
	ledger       ledger
	// storageFaults are the disk faults and losses of data. pauses include clock jumps.
	storageFaults, pauses, outages faultPeriods
	// lostDuplicates are the batches that had several copies here when a fault destroyed one, since the process started.
	lostDuplicates map[batchKey]bool
	// unnamedSegments holds, by task, the path of the segment that it has created, until it syncs that directory. failedSegments
	// are those for which that sync failed. Their server has never held them, even if another task's sync made them durable.
	// A segment leaves failedSegments once it is opened for reading, which precedes every other deletion.
	unnamedSegments map[uint64]string
	failedSegments  map[string]bool
	// overwrites has, by path, the segments that were spare files. retiredPaths has the former path of each spare file.
	overwrites   map[string]*overwrite
	retiredPaths map[string]string
	// corruptedPacks holds, by temporary path, the faults of corruptPack.
	corruptedPacks map[string][]packCorruption
	// backup is an earlier state of the disks, or nil.
	backup *memoryfilesystem.Snapshot

	diskFault diskFault
}

// diskFault is the misbehavior of a machine's disks under one directory.
type diskFault struct {
	directory string
	// fileClass, unless empty, limits the fault to the files for which classifyFile returns it.
	fileClass    string
	isHung       bool
	extraLatency time.Duration
	// failingOperations fail with errorProbability.
	failingOperations []memoryfilesystem.Operation
	errorProbability  float64
	// corruptsPacks makes the sync of a new pack succeed although the device lacks it or has a flipped bit.
	corruptsPacks bool
}

func formatServerName(index int) string { return fmt.Sprintf("server-%d", index) }

// addServers starts count new machines.
func (s *simulation) addServers(count int) []cluster.Server {
	servers := make([]cluster.Server, count)
	for index := range servers {
		name := formatServerName(len(s.machines))
		m := &machine{
			name: name, host: s.network.AddHost(name + serverPort), disks: memoryfilesystem.New(), needsFormat: true, ledger: newLedger(),
			lostDuplicates: map[batchKey]bool{}, unnamedSegments: map[uint64]string{}, failedSegments: map[string]bool{}, staleDiskIDs: map[string]bool{},
			overwrites: map[string]*overwrite{}, retiredPaths: map[string]string{},
			corruptedPacks: map[string][]packCorruption{}, progress: archiveProgress{activities: map[packStart]activity{}, finished: map[packStart]bool{}},
		}
		m.host.BytesPerSecond = s.profile.serverBytesPerSecond
		for disk := range s.profile.diskCount {
			m.directories = append(m.directories, fmt.Sprintf("/disk-%d", disk))
		}
		if !s.profile.hasUpgrade {
			m.addArchiveDirectories(s.profile.archiveDiskCount)
		}
		m.disks.Hook = func(operation memoryfilesystem.Operation, path string) error {
			return s.interceptOperation(m, operation, path)
		}
		s.machines = append(s.machines, m)
		s.startServer(m)
		servers[index] = cluster.Server{Name: name, Address: m.host.Address, State: cluster.ServerActive}
	}
	return servers
}

func (m *machine) addArchiveDirectories(count int) {
	for disk := range count {
		m.archiveDirectories = append(m.archiveDirectories, fmt.Sprint(archivePrefix, disk))
	}
	m.directories = append(m.directories, m.archiveDirectories...)
}

func (m *machine) listLogDirectories() []string {
	return slices.DeleteFunc(slices.Clone(m.directories), func(directory string) bool { return slices.Contains(m.archiveDirectories, directory) })
}

// createFileSystem returns the disks of m as its next process sees them.
func (s *simulation) createFileSystem(m *machine) filesystem.FileSystem {
	var fileSystem filesystem.FileSystem = m.disks
	for _, directory := range m.directories {
		isArchive := slices.Contains(m.archiveDirectories, directory)
		if isArchive && s.profile.hasSeekLimitedArchive || !isArchive && s.profile.hasSeekLimitedLog {
			device := timeddisk.New(s.Scheduler, fileSystem, directory, timeddisk.HardDisk)
			device.IsCacheDisabled = s.profile.isPageCacheDisabled
			fileSystem = device
		}
	}
	return &observedDisks{fileSystem, s, m, map[string]bool{}}
}

// findChain returns the chain of m in the latest map, or nil.
func (s *simulation) findChain(m *machine) *cluster.Chain {
	return s.registry.clusterMap.FindChain(m.name)
}

func (s *simulation) findMachine(name string) *machine {
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name })]
}

// startServer starts a process on m unless it has one. Like a service manager, it
// starts another one if that exits.
func (s *simulation) startServer(m *machine) {
	if m.process != nil || m.isDestroyed {
		return
	}
	s.tracef("%s starts", m.name)
	process := s.NewProcess(m.name)
	m.process = process
	stored := scanBatches(m.disks)
	s.checkRetention(m, stored)
	m.initialBatches = stored
	m.progress.nextStep = ""
	m.replicatedLogs = map[cluster.EpochID]bool{}
	m.markWrites, m.loadedMarks = map[cluster.EpochID]string{}, map[cluster.EpochID]uint64{}
	clear(m.lostDuplicates)
	for _, written := range m.overwrites {
		written.hasWriter, written.isOpened = true, true
	}
	sockets := m.host.Attach(process)
	exit := func(err error) {
		if m.process != process {
			return
		}
		s.counters["process: exited by itself"]++
		s.tracef("%s exits: %v", m.name, err)
		s.killServer(m)
		s.After(restartDelay, func() {
			if !m.isClaimed {
				s.startServer(m)
			}
		})
	}
	process.Go(func() { exit(s.runServer(m, sockets)) })
}

func (s *simulation) runServer(m *machine, sockets *network.Sockets) error {
	logger := slog.New(logHandler{simulation: s, name: m.name, machine: m})
	listener, err := sockets.Listen(m.host.Address)
	if err != nil {
		return err
	}
	openStore := func(chain storage.Chain) (*storage.Store, error) {
		store, err := storage.Open(storage.Config{
			ClusterID: clusterID, ServerName: m.name, FormatEmpty: m.needsFormat,
			Directories: m.listLogDirectories(), ArchiveDirectories: m.archiveDirectories, PackBytes: s.profile.packBytes,
			Runtime: m.process, FileSystem: s.createFileSystem(m), Logger: logger,
			OpenCatalog:  memorycatalog.NewOpener(m.process, m.disks),
			SegmentBytes: s.profile.segmentBytes, ReserveBytes: reserveBytes, CacheBytes: s.profile.cacheBytes, Chain: chain,
		})
		if err != nil {
			return nil, err
		}
		m.store = store
		m.needsFormat = m.needsFormat && (hasMissingDisk(store.Health().Disks) || m.hasUnformattedDisk())
		return store, nil
	}
	m.server, err = server.New(server.Config{
		ClusterID: clusterID, Name: m.name, Runtime: m.process, Network: sockets, Registry: registryClient{s, m},
		Listener: listener, OpenStore: openStore, Logger: logger,
		ScrubBytesPerSecond: s.profile.scrubBytesPerSecond, Sizes: s.profile.sizes, MemoryDivisor: s.profile.memoryDivisor,
		BundleEpochCount: bundleEpochCount,
	})
	if err != nil {
		return err
	}
	return m.server.Run()
}

func (m *machine) hasUnformattedDisk() bool {
	return slices.ContainsFunc(m.directories, func(directory string) bool { return m.disks.Content(directory+"/identity") == nil })
}

func hasMissingDisk(disks []protocol.DiskStatus) bool {
	return slices.ContainsFunc(disks, func(disk protocol.DiskStatus) bool { return disk.State == protocol.DiskMissing })
}

// killServer ends the process. Its connections close, and the page cache survives.
func (s *simulation) killServer(m *machine) {
	s.checkIndexCoverage(m)
	if m.process != nil {
		m.process.Kill()
	}
	m.process = nil
	m.server = nil
	m.host.CloseSockets()
	m.disks.Restart()
}

// cutPower silences the host and loses any part of the unsynced data.
func (s *simulation) cutPower(m *machine) {
	m.host.PowerOff()
	s.killServer(m)
	m.disks.Crash(s.Random)
	m.disks.VisitDurable("/", func(path string, data []byte) {
		if classifyFile(path) == "segment" {
			m.ledger.survivedLengths[path] = uint64(len(data))
		}
	})
}

// findCallerID identifies the task that has requested the current operation on a log disk of m.
// A server with several log disks runs each operation in a new task, so that its caller can abandon it.
func (s *simulation) findCallerID(m *machine) uint64 {
	if len(m.directories)-len(m.archiveDirectories) > 1 {
		return s.ParentTaskID()
	}
	return s.CurrentTaskID()
}

// findUnnamedSegment returns the segment in directory that the calling task has created and not yet made durable, or "".
func (s *simulation) findUnnamedSegment(m *machine, directory string) string {
	if path := m.unnamedSegments[s.findCallerID(m)]; filepath.Dir(path) == directory {
		return path
	}
	return ""
}

// interceptOperation is the hook of the disks of m.
func (s *simulation) interceptOperation(m *machine, operation memoryfilesystem.Operation, path string) error {
	s.ExitIfKilled()
	isCached := operation == memoryfilesystem.OperationReadCached
	if isCached {
		operation = memoryfilesystem.OperationRead
	}
	s.observeStep(m, operation, path)
	err := s.simulateDisk(m, operation, path, isCached)
	switch {
	case operation == memoryfilesystem.OperationCreate && classifyFile(path) == "segment":
		m.unnamedSegments[s.findCallerID(m)] = path
	case operation == memoryfilesystem.OperationOpen && m.overwrites[path] != nil && m.overwrites[path].hasWriter && !m.overwrites[path].isOpened:
		m.overwrites[path].isOpened = true
		m.unnamedSegments[s.findCallerID(m)] = path
	case operation == memoryfilesystem.OperationRename && err == nil && isSpare(path):
		return s.checkRemoval(m, m.retiredPaths[path])
	case operation == memoryfilesystem.OperationOpen && classifyFile(path) == "segment":
		delete(m.failedSegments, path)
	case operation == memoryfilesystem.OperationSyncDirectory && s.findUnnamedSegment(m, path) != "":
		m.failedSegments[s.findUnnamedSegment(m, path)] = err != nil
		delete(m.unnamedSegments, s.findCallerID(m))
	case operation == memoryfilesystem.OperationRemove && err == nil && holdsBatches(path) && !m.failedSegments[path]:
		return s.checkRemoval(m, path)
	case operation == memoryfilesystem.OperationRemove && err == nil && classifyFile(path) == "mark":
		s.checkMarkRemoval(m, path)
	case operation == memoryfilesystem.OperationSync && err == nil && m.diskFault.corruptsPacks && classifyFile(path) == "temporary pack":
		return s.corruptPack(m, path)
	case operation == memoryfilesystem.OperationRead && err == nil && classifyFile(path) == "pack":
		s.observePackRead(m, path)
	}
	return err
}

// errWriteLost fails a sync in the filesystem, but is not reported to the server.
var errWriteLost = errors.New("the device dropped the write")

// corruptPack silently damages a pack that is being synced. That excuses no deletion of another copy.
func (s *simulation) corruptPack(m *machine, path string) error {
	original := m.disks.Content(path)
	s.counters["disk error: pack corrupted before its verification"]++
	s.tracef("%s disk corrupts %s", m.name, path)
	if s.DrawBool(0.5) {
		unsynced := findValidBlocks(path, original).Subtract(findValidBlocks(path, m.disks.DurableContent(path)))
		m.corruptedPacks[path] = append(m.corruptedPacks[path], packCorruption{original, unsynced})
		return errWriteLost
	}
	m.disks.FlipBit(path, s.Random.Int64N(1+int64(m.disks.UsedBytes(path))))
	flipped := findValidBlocks(path, original).Subtract(findValidBlocks(path, m.disks.Content(path)))
	m.corruptedPacks[path] = append(m.corruptedPacks[path], packCorruption{original, flipped})
	return nil
}

// simulateDisk gives a filesystem operation its latency and its injected error.
// If isCached, the page cache serves it, so a hung or slow device does not delay it.
func (s *simulation) simulateDisk(m *machine, operation memoryfilesystem.Operation, path string, isCached bool) error {
	const hangPollInterval = 50 * time.Millisecond
	latency := s.DrawDuration(0, s.profile.maxDiskLatency)
	switch operation {
	case memoryfilesystem.OperationSync:
		s.notifyEvent(eventSync, m)
	case memoryfilesystem.OperationCreate:
		s.notifyEvent(eventFileCreated, m)
	default:
		if e, exists := segmentEvents[operation]; exists && classifyFile(path) == "segment" {
			s.notifyEvent(e, m)
		}
		latency /= 10
	}
	s.Sleep(latency)
	if m.needsFormat && m.server == nil && m.diskFault.covers(path) {
		if index := slices.IndexFunc(m.directories, func(directory string) bool { return strings.HasPrefix(path, directory) }); index >= 0 {
			m.recordStaleIdentity(m.directories[index])
		}
	}
	for !isCached && m.diskFault.isHung && m.diskFault.covers(path) {
		s.Sleep(hangPollInterval)
	}
	fault := m.diskFault
	if !fault.covers(path) {
		return nil
	}
	if operation == memoryfilesystem.OperationSync || operation == memoryfilesystem.OperationRead && !isCached {
		s.Sleep(fault.extraLatency)
	}
	if !slices.Contains(fault.failingOperations, operation) || !s.DrawBool(fault.errorProbability) {
		return nil
	}
	s.counters["disk error: "+string(operation)]++
	s.tracef("%s disk fails to %s %s", m.name, operation, path)
	if operation == memoryfilesystem.OperationWrite && s.DrawBool(0.5) {
		return errors.Join(syscall.EIO, io.ErrShortWrite)
	}
	return syscall.EIO
}

func (f *diskFault) covers(path string) bool {
	return f.directory != "" && strings.HasPrefix(path, f.directory) && (f.fileClass == "" || classifyFile(path) == f.fileClass)
}

// bundleEpochCount is small, so that most seeds store and load bundles of projections.
const bundleEpochCount = 3
