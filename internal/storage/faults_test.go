package storage_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var (
	firstSeed = flag.Int("seed", 0, "first seed of TestCombinedFaults and TestReplacedSegments")
	seedCount = flag.Int("seeds", defaultSeedCount, "number of their seeds; 1 prints a trace of TestCombinedFaults")
)

// TestCombinedFaults runs concurrent writes, restores and reads on one store under
// overlapping faults, deterministically, and compares its answers with the device.
func TestCombinedFaults(t *testing.T) {
	platform.RunParallel(platform.System{}, *seedCount, runtime.GOMAXPROCS(0), func(number int) {
		if err := runFaults(uint64(*firstSeed + number)); err != nil {
			t.Errorf("seed=%d: %v", *firstSeed+number, err)
		}
	})
}

// TestCombinedFaultsWithPacks is TestCombinedFaults on a store that archives small packs.
func TestCombinedFaultsWithPacks(t *testing.T) {
	platform.RunParallel(platform.System{}, *seedCount, runtime.GOMAXPROCS(0), func(number int) {
		if err := newFaultRun(uint64(*firstSeed + number)).addArchive().run(); err != nil {
			t.Errorf("seed=%d: %v", *firstSeed+number, err)
		}
	})
}

// In the first seed a disk returns during a report, and in the second an invalid block has an intact run.
// In the third, a batch of a destroyed pack is written again while a spare file has its earlier copy.
func TestRegressionSeedsWithPacks(t *testing.T) {
	for _, seed := range []uint64{1539, 6457, 422} {
		if err := newFaultRun(seed).addArchive().run(); err != nil {
			t.Errorf("seed=%d: %v", seed, err)
		}
	}
}

// A regression seed. TestVerifyFromRepeatsAfterARebuildReplacesAnExtent constructs its case
// without depending on the schedule.
func TestReportVerifiesACopyThatARebuildAdopts(t *testing.T) {
	if err := runFaults(3028021); err != nil {
		t.Error(err)
	}
}

// In this seed a restore installs a truncated file while a report verifies the previous one.
func TestReportVerifiesACopyThatARestoreInstalls(t *testing.T) {
	if err := runFaults(14388); err != nil {
		t.Error(err)
	}
}

const (
	faultStepCount = 60
	// No operation that verifies a copy and then deletes another takes settleTime.
	settleTime = time.Second
	// reopenTimeout is how long after the last fault every disk must count again.
	reopenTimeout = 8 * time.Second
)

// faultRun is the state of one seed.
type faultRun struct {
	*scheduler.Scheduler
	disks    *memoryfilesystem.FileSystem
	config   storage.Config
	expected *model
	logs     []*trackedLog
	logger   *slog.Logger
	// Faults are drawn from directories, pathPatterns and damagedSuffixes.
	directories     []string
	pathPatterns    []*regexp.Regexp
	damagedSuffixes []string

	process *scheduler.Process
	// store is nil until the process has recovered.
	store            *storage.Store
	onCatalogFailure func(error)
	// finalLengths holds the logs that were sealed.
	finalLengths map[cluster.EpochID]uint64

	// failingOperations fail with errorProbability on the paths that match failingPaths.
	failingPaths      *regexp.Regexp
	failingOperations []memoryfilesystem.Operation
	errorProbability  float64
	// The paths in unmounted are absent, and operations in hung block. Either may be empty.
	unmounted, hung string
	// latestSegment is the path of the latest write to a segment.
	latestSegment string
	// backup is an earlier state of the disks, or nil.
	backup *memoryfilesystem.FileSystem
	// restoresCopies makes an old disk a copy of its files, whose stamps reveal it. Otherwise it is an image of the device.
	restoresCopies bool
}

// trackedLog is what the test knows about the device's content of one log.
type trackedLog struct {
	*modelLog
	// protected batches were indexed and intact on the device, and no fault has changed a copy since.
	protected rangeset.Set
	// damageCount counts the changes of segments, the last of which was at damagedAt.
	damageCount int
	damagedAt   time.Duration
}

func runFaults(seed uint64) error { return newFaultRun(seed).run() }

func newFaultRun(seed uint64) *faultRun {
	r := &faultRun{
		Scheduler: scheduler.New(seed), disks: memoryfilesystem.New(), expected: newModel(seed), restoresCopies: seed%5 == 0,
		logger: slog.New(slog.DiscardHandler), finalLengths: map[cluster.EpochID]uint64{},
	}
	if *seedCount == 1 {
		r.logger = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.DurationValue(r.Elapsed())
			}
			return attribute
		}}))
	}
	r.DelayProbability, r.MaxDelay = 0.05, 5*time.Millisecond
	r.disks.Hook = r.simulateDisk
	r.config = storage.Config{
		ClusterID: "cluster", ServerName: "server", FormatEmpty: true, FileSystem: r.disks, Logger: r.logger,
		SegmentBytes: draw[uint64](r, 16<<10, 48<<10, 1<<20), ReserveBytes: 16 << 10, CacheBytes: 1,
	}
	for number := range 1 + r.Random.IntN(3) {
		r.config.Directories = append(r.config.Directories, fmt.Sprintf("/disk%d", number))
	}
	for range 2 {
		r.logs = append(r.logs, &trackedLog{modelLog: r.expected.addLog(draw(r, 6, 16), 0), damagedAt: -settleTime})
	}
	r.directories = r.config.Directories
	r.pathPatterns = failingPathPatterns
	r.damagedSuffixes = []string{".log", ".log", ".idx", "/rows"}
	return r
}

func (r *faultRun) addArchive() *faultRun {
	for number := range 1 + r.Random.IntN(3) {
		r.config.ArchiveDirectories = append(r.config.ArchiveDirectories, fmt.Sprintf("/archive%d", number))
	}
	r.config.PackBytes = draw[uint64](r, 8<<10, 32<<10, 64<<10)
	r.directories = slices.Concat(r.directories, r.config.ArchiveDirectories)
	r.pathPatterns = append(slices.Clip(r.pathPatterns), regexp.MustCompile(`\.pack`), regexp.MustCompile(`^/archive`), regexp.MustCompile(`^/archive0`))
	r.damagedSuffixes = append(r.damagedSuffixes, ".pack", ".pack", ".pack.tmp")
	return r
}

func (r *faultRun) findCommitted(id cluster.EpochID) storage.CommittedLength {
	_, isFinal := r.finalLengths[id]
	return storage.CommittedLength{Bytes: r.expected.visibleLength(id), IsFinal: isFinal}
}

func (r *faultRun) run() error {
	r.NewProcess("test").Go(func() { r.Stop(r.runSteps()) })
	return r.Run()
}

func draw[Value any](r *faultRun, values ...Value) Value { return values[r.Random.IntN(len(values))] }

func (r *faultRun) runSteps() error {
	r.startProcess()
	r.Sleep(settleTime)
	// Each seed omits some kinds of step, so that the others combine more often.
	faults := slices.DeleteFunc([]func(){
		r.drawErrors, r.drawErrors, r.clearErrors, r.damageFile, r.damageFile, r.damageFile, r.crash,
		r.toggleMount, r.toggleHang, r.toggleFullDisk, r.toggleBackup, r.failCatalog, r.failLatestSegment,
	}, func(func()) bool { return r.DrawBool(0.35) })
	for range faultStepCount {
		log := draw(r, r.logs...)
		if len(faults) > 0 && r.DrawBool(0.4) {
			draw(r, faults...)()
		} else if store := r.store; store != nil {
			operation := draw(r, r.write, r.write, r.write, r.restore, r.restore, r.seal, r.checkReport, r.checkReport, r.checkReads)
			r.process.Go(func() {
				if err := operation(store, log); err != nil {
					r.Stop(fmt.Errorf("log %v: %w", log.id, err))
				}
			})
		}
		r.Sleep(r.DrawDuration(0, draw(r, 0, time.Millisecond, 10*time.Millisecond, 10*time.Millisecond, 100*time.Millisecond, 4*time.Second)))
		if err := r.updateProtection(); err != nil {
			return err
		}
	}
	return r.checkRecovery()
}

// startProcess starts processes until one has recovered.
func (r *faultRun) startProcess() {
	r.process, r.store, r.onCatalogFailure = r.NewProcess("server"), nil, nil
	config := r.config
	config.Runtime = r.process
	config.Chain.FindCommittedLength = r.findCommitted
	config.OpenCatalog = func(directory string, queue *diskqueue.Queue, onFailure func(error)) (catalog.Catalog, error) {
		r.onCatalogFailure = onFailure
		return memorycatalog.NewOpener(config.Runtime, r.disks)(directory, queue, onFailure)
	}
	r.process.Go(func() {
		store, err := storage.Open(config)
		for ; err != nil; store, err = storage.Open(config) {
			r.Sleep(500 * time.Millisecond)
		}
		store.Recover(r.finalLengths)
		store.StartArchiver()
		r.store, r.config.FormatEmpty = store, false
	})
}

func (r *faultRun) simulateDisk(operation memoryfilesystem.Operation, path string) error {
	r.ExitIfKilled()
	r.Sleep(r.DrawDuration(0, 500*time.Microsecond))
	for r.hung != "" && strings.HasPrefix(path, r.hung) {
		r.Sleep(500 * time.Millisecond)
	}
	if operation == memoryfilesystem.OperationWrite && strings.HasSuffix(path, ".log") {
		r.latestSegment = path
	}
	isOnOpenFile := slices.Contains([]memoryfilesystem.Operation{memoryfilesystem.OperationRead, memoryfilesystem.OperationWrite, memoryfilesystem.OperationSync, memoryfilesystem.OperationSize}, operation)
	if r.unmounted != "" && strings.HasPrefix(path, r.unmounted) && !isOnOpenFile {
		return syscall.ENOENT
	}
	if !slices.Contains(r.failingOperations, operation) || !r.failingPaths.MatchString(path) || !r.DrawBool(r.errorProbability) {
		return nil
	}
	r.logger.Info("injected error", "operation", operation, "path", path)
	if operation == memoryfilesystem.OperationWrite && r.DrawBool(0.5) {
		return errors.Join(syscall.EIO, io.ErrShortWrite)
	}
	return syscall.EIO
}

var failingPathPatterns = []*regexp.Regexp{
	regexp.MustCompile(``), regexp.MustCompile(`^/disk0`), regexp.MustCompile(`^/disk1`), regexp.MustCompile(`/logs`),
	regexp.MustCompile(`\.log`), regexp.MustCompile(`\.idx`), regexp.MustCompile(`catalog-`), regexp.MustCompile(`catalog-|identity`),
}

func (r *faultRun) drawErrors() {
	r.failingOperations = slices.DeleteFunc([]memoryfilesystem.Operation{
		memoryfilesystem.OperationOpen, memoryfilesystem.OperationCreate, memoryfilesystem.OperationRead, memoryfilesystem.OperationWrite, memoryfilesystem.OperationSync, memoryfilesystem.OperationSize,
		memoryfilesystem.OperationList, memoryfilesystem.OperationRemove, memoryfilesystem.OperationRename, memoryfilesystem.OperationSyncDirectory,
	}, func(memoryfilesystem.Operation) bool { return r.DrawBool(0.65) })
	r.failingPaths, r.errorProbability = draw(r, r.pathPatterns...), draw(r, 0.1, 0.6, 1)
	r.logger.Info("FAULT errors", "operations", r.failingOperations, "paths", r.failingPaths, "probability", r.errorProbability)
}

// failLatestSegment fails the next write to a segment that is probably open, and may first damage it.
func (r *faultRun) failLatestSegment() {
	if r.latestSegment == "" {
		return
	}
	if r.DrawBool(0.5) {
		r.damagePath(r.latestSegment)
	}
	r.failingPaths, r.errorProbability = regexp.MustCompile(regexp.QuoteMeta(r.latestSegment)), 1
	r.failingOperations = []memoryfilesystem.Operation{draw(r, memoryfilesystem.OperationSync, memoryfilesystem.OperationWrite)}
	r.logger.Info("FAULT errors", "operations", r.failingOperations, "paths", r.failingPaths)
}

func (r *faultRun) clearErrors() {
	r.logger.Info("errors end")
	r.failingOperations = nil
}

// toggleMount mounts the missing disk, or restarts without one.
func (r *faultRun) toggleMount() {
	if r.unmounted != "" {
		r.logger.Info("mounted")
		r.unmounted = ""
		return
	}
	r.unmounted = draw(r, r.directories...)
	r.logger.Info("FAULT unmounted", "path", r.unmounted)
	if r.DrawBool(0.8) {
		r.crash()
	}
}

func (r *faultRun) toggleHang() {
	if r.hung == "" {
		r.hung = draw(r, r.directories...)
	} else {
		r.hung = ""
	}
	r.logger.Info("FAULT hang", "path", r.hung)
	// A task may have verified a copy before the hang.
	for _, log := range r.logs {
		log.damagedAt = r.Now() + settleTime
	}
}

// toggleBackup takes a backup, or restarts with one disk in the state of the backup.
func (r *faultRun) toggleBackup() {
	if r.backup == nil {
		r.backup = memoryfilesystem.New()
		r.backup.RestoreDevice("/", r.disks.Snapshot("/"))
		return
	}
	directory := draw(r, r.directories...)
	r.crash()
	r.logger.Info("FAULT old disk", "path", directory)
	restore := r.disks.RestoreDevice
	if r.restoresCopies {
		restore = r.disks.Restore
	}
	restore(directory, r.backup.Snapshot(directory))
	r.backup = nil
	for _, log := range r.logs {
		log.damageCount, log.protected = log.damageCount+1, log.protected.Intersect(r.scanDevice(log))
	}
}

// failCatalog reports a background error of the catalog, which starts a rebuild.
func (r *faultRun) failCatalog() {
	if onFailure := r.onCatalogFailure; r.store != nil && onFailure != nil {
		r.logger.Info("FAULT catalog")
		r.process.Go(func() { onFailure(syscall.EIO) })
	}
}

func (r *faultRun) toggleFullDisk() {
	directory := draw(r, r.directories...)
	capacityBytes := draw(r, 0, 1+r.disks.UsedBytes(directory)+r.Random.Uint64N(64<<10))
	r.logger.Info("FAULT capacity", "path", directory, "bytes", capacityBytes)
	r.disks.SetCapacity(directory, capacityBytes)
}

func (r *faultRun) crash() {
	r.process.Kill()
	isPowerLoss := r.DrawBool(0.5)
	r.logger.Info("FAULT crash", "is_power_loss", isPowerLoss)
	if isPowerLoss {
		r.disks.Crash(r.Random)
	} else {
		r.disks.Restart()
	}
	r.startProcess()
}

func (r *faultRun) damageFile() {
	suffix := draw(r, r.damagedSuffixes...)
	paths := slices.DeleteFunc(r.disks.ListFiles("/"), func(path string) bool { return !strings.HasSuffix(path, suffix) })
	if len(paths) > 0 {
		r.damagePath(draw(r, paths...))
	}
}

func (r *faultRun) damagePath(path string) {
	sizeBytes := int64(len(r.disks.Content(path)))
	offset, kind := draw(r, r.Random.Int64N(sizeBytes+1), max(0, sizeBytes-1)), draw(r, "flip", "flip", "truncate", "truncate", "delete")
	r.logger.Info("FAULT damage", "kind", kind, "path", path, "offset", offset, "size", sizeBytes)
	switch kind {
	case "flip":
		r.disks.FlipBit(path, offset)
	case "truncate":
		r.disks.Truncate(path, offset)
	default:
		r.disks.Delete(path)
		offset = 0
	}
	for _, log := range r.logs {
		if id, isPack := log.parsePackPath(strings.TrimSuffix(path, ".tmp")); isPack {
			log.damageCount, log.damagedAt = log.damageCount+1, r.Now()
			log.protected = log.protected.Subtract(rangeset.Set{id.Range})
		}
		if start, isSegment := log.parseSegmentPath(path); isSegment {
			log.damageCount, log.damagedAt = log.damageCount+1, r.Now()
			for _, b := range log.batches {
				if b.Range().End > start+uint64(offset) && b.Offset < start+uint64(sizeBytes) && (kind != "flip" || b.Offset <= start+uint64(offset)) {
					log.protected = log.protected.Subtract(rangeset.Set{b.Range()})
				}
			}
		}
	}
}

// parseSegmentPath returns the log offset at which a segment of l starts.
func (l *modelLog) parseSegmentPath(path string) (start uint64, isSegment bool) {
	_, name, _ := strings.Cut(path, fmt.Sprintf("%016x/", l.id.Checksum))
	_, err := fmt.Sscanf(name, "%x-", &start)
	return start, err == nil && strings.HasSuffix(path, ".log")
}

func (l *modelLog) parsePackPath(path string) (id pack.ID, isPack bool) {
	_, name, _ := strings.Cut(path, fmt.Sprintf("%016x/", l.id.Checksum))
	id.Log = l.id
	_, err := fmt.Sscanf(name, "%x-%x-%x.pack", &id.Start, new(uint64), &id.End)
	return id, err == nil && strings.HasSuffix(path, ".pack")
}

func (r *faultRun) scanDevice(log *trackedLog) rangeset.Set { return log.scanDevice(r.disks) }

// scanDevice returns the batches of l that are intact after any power loss.
func (l *modelLog) scanDevice(disks *memoryfilesystem.FileSystem) (intact rangeset.Set) {
	disks.VisitDurable("/", func(path string, data []byte) {
		if !strings.HasSuffix(path, ".log") && !strings.HasSuffix(path, ".pack") {
			return
		}
		start, isSegment := l.parseSegmentPath(path)
		if id, isPack := l.parsePackPath(path); isPack {
			reader := pack.Reader{ID: id, File: bytes.NewReader(data)}
			header, err := reader.GuessHeader()
			if err != nil {
				return
			}
			start, isSegment, data = id.Start, true, make([]byte, id.Length())
			_ = reader.ReadLog(header, data, start) // What is damaged differs from the batches.
		}
		for _, b := range l.batches {
			if isSegment && b.Offset >= start && bytes.HasPrefix(data[min(b.Offset-start, uint64(len(data))):], b.Bytes) {
				intact = intact.Add(b.Range())
			}
		}
	})
	return intact
}

// updateProtection fails if the store has destroyed the last copy of a batch.
func (r *faultRun) updateProtection() error {
	for _, log := range r.logs {
		intact := r.scanDevice(log)
		if lost := log.protected.Subtract(intact); len(lost) > 0 {
			return fmt.Errorf("log %v: the last copy of %v was destroyed", log.id, lost)
		}
		if r.store != nil && r.hung == "" && r.Now() > log.damagedAt+settleTime {
			log.protected = log.protected.Union(intact.Intersect(r.store.State(log.id).Indexed))
		}
	}
	return nil
}

func (r *faultRun) write(store *storage.Store, log *trackedLog) error {
	indexed := store.State(log.id).Indexed
	first := slices.IndexFunc(log.batches, func(b *batch.Batch) bool { return !indexed.Contains(b.Range()) })
	if first < 0 || r.DrawBool(0.2) {
		first = r.Random.IntN(len(log.batches))
	}
	batches := log.batches[first:min(len(log.batches), first+1+r.Random.IntN(2))]
	written := rangeset.Range{Start: batches[0].Offset, End: batches[len(batches)-1].Range().End}
	err := store.Write(batches)
	r.logger.Info("wrote", "log", log.id, "range", written, "error", err)
	if err == nil && log.damageCount == 0 && !r.scanDevice(log).Contains(written) {
		return fmt.Errorf("the device lacks acknowledged range %v", written)
	}
	return nil
}

// newPeer returns the log without the batches that isLacking selects.
func (l *modelLog) newPeer(isLacking func(*batch.Batch) bool) storage.Fetch {
	data := slices.Clone(l.data)
	for _, b := range l.batches {
		if isLacking(b) {
			clear(data[b.Offset:b.Range().End])
		}
	}
	return newFetch(data)
}

func (r *faultRun) restore(store *storage.Store, log *trackedLog) error {
	b := draw(r, log.batches...)
	if r.DrawBool(0.2) {
		store.ReportDamage(log.id, b.Range())
	}
	damaged, lackingShare := store.State(log.id).Damaged, draw(r, 0, 0.5, 1)
	if len(damaged) > 0 {
		target := draw(r, damaged...)
		err := store.Restore(diskqueue.Repair, log.id, target, log.newPeer(func(*batch.Batch) bool { return r.DrawBool(lackingShare) }))
		r.logger.Info("restored", "log", log.id, "range", target, "error", err)
	}
	return nil
}

func (r *faultRun) seal(store *storage.Store, log *trackedLog) error {
	store.CloseSegments(log.id)
	if r.DrawBool(0.3) {
		r.finalLengths[log.id] = log.length()
	}
	return nil
}

func listHeld(store *storage.Store, log *modelLog) rangeset.Set {
	state := store.State(log.id)
	return state.Indexed.Subtract(state.Damaged)
}

// checkReport does what a server does for a seal. What it verifies must be on the
// device, and if it would count as heard it must not omit a protected batch.
func (r *faultRun) checkReport(store *storage.Store, log *trackedLog) error {
	initial, protected, damageCount := store.Health(), log.protected, log.damageCount
	verified, err := store.VerifyFrom(log.id, 0)
	if err != nil {
		return nil
	}
	current := listHeld(store, log.modelLog)
	if absent := verified.Subtract(r.scanDevice(log)); len(absent) > 0 && damageCount == log.damageCount {
		return fmt.Errorf("ranges %v were verified, but the device lacks them", absent)
	}
	for _, omitted := range store.State(log.id).Indexed.Subtract(current) {
		if !store.IsDamageProven(log.id, omitted) {
			return nil
		}
	}
	final := store.Health()
	isHeard := initial.HasAllDisks && initial.IsCatalogReady && final.HasAllDisks && final.IsCatalogReady && initial.RemovedExtentCount == final.RemovedExtentCount
	if omitted := protected.Intersect(log.protected).Subtract(current); isHeard && len(omitted) > 0 && damageCount == log.damageCount {
		return fmt.Errorf("a complete report omits %v, which the device has", omitted)
	}
	return nil
}

// checkReads checks that a search that succeeds finds a protected batch, and its first record if it is Indexed.
func (r *faultRun) checkReads(store *storage.Store, log *trackedLog) error {
	b := draw(r, log.batches...)
	isProtected, damageCount := log.protected.Contains(b.Range()), log.damageCount
	if copies, err := store.ReadCopies(diskqueue.Requester{Class: diskqueue.SmallRead}, log.id, b.Range()); err == nil && isProtected && damageCount == log.damageCount && !bytes.Contains(copies, b.Bytes) {
		return fmt.Errorf("ReadCopies omits %v, which the device has", b.Range())
	}
	if err := checkArchivedRead(store, r.expected, b, false); err != nil {
		return err
	}
	// A server takes a miss for proof in exactly these ranges.
	provesAbsence := func() bool {
		return store.State(log.id).ListIdentified().Contains(b.Range())
	}
	entry, isIndexed := b.Entries[0], provesAbsence()
	entries, err := store.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, protocol.Query{Kind: protocol.QueryChunks, Name: entry.Name, Range: entry.Range()}, r.expected.visibleLength)
	if err == nil && entry.Kind == record.KindAppend && isIndexed && provesAbsence() && describeEntries(entries) != describeEntries(b.Entries[:1]) {
		return fmt.Errorf("Lookup = %s, expected the first record of %v", describeEntries(entries), b.Range())
	}
	return nil
}

// checkRecovery ends the faults. Without a restart, the store must then count all disks
// and repair itself from a peer that lacks the protected batches.
func (r *faultRun) checkRecovery() error {
	r.clearErrors()
	r.unmounted, r.hung = "", ""
	for _, directory := range r.directories {
		r.disks.SetCapacity(directory, 0)
	}
	r.Sleep(reopenTimeout)
	if r.store == nil {
		return errors.New("the store has not opened")
	}
	if health := r.store.Health(); !health.HasAllDisks || !health.IsCatalogReady {
		return fmt.Errorf("health = %+v, expected all disks and a catalog", health)
	}
	if err := r.repairLogs(); err != nil {
		return err
	}
	for _, log := range r.logs {
		if err := r.store.Write(log.batches); err != nil {
			return err
		}
		log.acknowledged = rangeset.Set{{End: log.length()}}
	}
	r.Sleep(draw(r, 0, 3*time.Second))
	if err := r.updateProtection(); err != nil {
		return err
	}
	r.crash()
	r.Sleep(11 * time.Second) // Reclamation runs.
	// Recovery may have adopted a damaged duplicate.
	if err := errors.Join(r.updateProtection(), r.repairLogs()); err != nil {
		return err
	}
	r.Sleep(settleTime)
	return r.expected.compare(r.store)
}

func (r *faultRun) repairLogs() error {
	for _, log := range r.logs {
		err := r.checkReport(r.store, log)
		peer := log.newPeer(func(b *batch.Batch) bool { return log.protected.Contains(b.Range()) })
		for damaged := r.store.State(log.id).Damaged; len(damaged) > 0 && err == nil; damaged = r.store.State(log.id).Damaged {
			err = r.store.Restore(diskqueue.Repair, log.id, damaged[0], peer)
		}
		if err != nil {
			return fmt.Errorf("log %v: %w", log.id, err)
		}
	}
	return nil
}
