package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// Recover loads the catalog and examines the logs that it does not cover up to their
// final length. It must be called once, before any access to a log.
func (s *Store) Recover(finalLengths map[cluster.EpochID]uint64) error {
	handle, err := s.loadCatalog()
	if err != nil {
		if s.catalogLocation != (catalogLocation{}) {
			s.logger.Warn("rebuilding the catalog", "error", err)
		}
		// An empty catalog covers nothing, so every log is examined.
		s.withMutex(func() { clear(s.logs) })
		if handle, err = retryTransient(s.createCatalog); err != nil {
			// Writes and raw reads need no catalog. The rebuild below is repeated until it succeeds.
			s.logger.Error("starting without a catalog", "error", err)
			handle = &catalogHandle{isFailed: true}
		}
	}
	s.finalLengths = maps.Clone(finalLengths)
	s.recoverAllDisks(handle)
	s.withMutex(func() {
		s.isRecovered = true
		s.startTask(s.runReclamation)
		for _, d := range s.disks {
			if d.readErrorCount > 0 {
				s.startRereading(d)
			}
		}
		for _, directory := range s.config.Directories {
			if path := filepath.Clean(directory); s.awaitsDisk(path) {
				s.startTask(func() { s.watchDirectory(path) })
			}
		}
		isFailed := handle.isFailed
		if handle.isComplete, handle.isFailed = true, false; isFailed {
			s.failCatalog(handle, errors.New("catalog failed during recovery"))
			return
		}
		handle.userCount++
		s.startTask(func() {
			defer s.releaseCatalog(handle)
			_ = s.syncCatalog(handle) // It only shortens the next recovery.
		})
	})
	return nil
}

// loadCatalog opens the catalog that the identity files name and reads its extents.
func (s *Store) loadCatalog() (*catalogHandle, error) {
	d := s.findDisk(s.catalogLocation.DiskID)
	if !slices.Contains(s.listUsableDisks(), d) {
		return nil, fmt.Errorf("disk %q of the catalog is not usable", s.catalogLocation.DiskID)
	}
	var handle *catalogHandle
	err := s.repeatCatalogRead(func() (err error) {
		if handle == nil {
			handle, err = s.openCatalog(d, s.catalogLocation.Name)
		}
		if err != nil {
			return err
		}
		return s.loadExtents(handle)
	})
	return handle, err
}

// loadExtents replaces the extents of every log with those that the catalog names.
func (s *Store) loadExtents(handle *catalogHandle) error {
	handle.isLoaded = true
	s.withMutex(func() { clear(s.logs) })
	rows, err := handle.NewIterator()
	if err != nil {
		return err
	}
	for isValid := rows.SeekGE([]byte{extentTable}); isValid; isValid = rows.Next() {
		e, watermark, err := s.decodeExtentRow(rows.Key(), rows.Value())
		if err != nil {
			return errors.Join(err, rows.Close())
		}
		e.catalogGeneration = handle.generation
		s.withMutex(func() { s.ensureTable(e.segment.log).insertExtent(e, watermark) })
	}
	return rows.Close()
}

// recoverAllDisks examines the usable disks. A failed one counts only once it works and has been read (R12).
func (s *Store) recoverAllDisks(handle *catalogHandle) {
	var usable []*disk
	s.withMutex(func() {
		for _, d := range s.disks {
			if d.isUsable() {
				usable = append(usable, d)
			} else if d.isPresent() && !d.IsLost {
				s.markUnread(d)
			}
		}
	})
	s.recoverDisks(handle, usable, s.finalLengths)
}

// recoverDisks examines the logs on disks that are not Indexed up to their length in completeLengths.
func (s *Store) recoverDisks(handle *catalogHandle, disks []*disk, completeLengths map[cluster.EpochID]uint64) {
	directories := map[cluster.EpochID][]*disk{}
	s.withMutex(func() {
		for log := range s.logs {
			directories[log] = nil
		}
	})
	for _, d := range disks {
		for _, name := range s.listForRecovery(d, filepath.Join(d.Path, logsDirectory)) {
			if log, isValid := parseLogName(name); isValid {
				directories[log] = append(directories[log], d)
			}
		}
	}
	for _, log := range slices.SortedFunc(maps.Keys(directories), compareLogs) {
		if length, isFinal := completeLengths[log]; !isFinal || !s.State(log).Indexed.Contains(rangeset.Range{End: length}) {
			s.recoverLog(handle, log, disks, s.listSegments(log, directories[log]))
		}
	}
	for _, d := range disks {
		s.checkRecoveryError(d, s.checkProjectionsLoaded(d))
	}
}

func (s *Store) listForRecovery(d *disk, directory string) []string {
	names, err := confirmAbsence(s, d, func() ([]string, error) { return s.listDurably(directory) })
	s.checkRecoveryError(d, err)
	return names
}

// checkRecoveryError calls markUnread unless err is nil or proves absence.
func (s *Store) checkRecoveryError(d *disk, err error) {
	if err == nil || isAbsent(err) {
		return
	}
	s.withMutex(func() {
		if d.readErrorCount == 0 {
			s.logger.Error("recovery could not read a disk", "disk", d.ID, "error", err)
		}
		s.markUnread(d)
	})
}

// markUnread records that d may hold more than was found. Its server does not count
// as heard (R12) until a later pass reads it without an error. It needs the mutex.
func (s *Store) markUnread(d *disk) {
	if d.readErrorCount++; d.readErrorCount == 1 && s.isRecovered {
		s.startRereading(d)
	}
}

// startRereading needs the mutex.
func (s *Store) startRereading(d *disk) {
	s.startTask(func() { s.retryUntilClosed("disk is still unreadable", func() error { return s.rereadDisk(d) }) })
}

func (s *Store) rereadDisk(d *disk) error {
	handle, err := s.acquireCatalog()
	if err != nil {
		return err
	}
	defer s.releaseCatalog(handle)
	var isGone, isUsable bool
	var errorCount int
	completeLengths := s.finalLengths
	s.withMutex(func() {
		isGone, isUsable, errorCount = d.IsLost || !d.isPresent(), d.isUsable(), d.readErrorCount
		// Another process may have replaced its segments without this catalog.
		if d.isReopening {
			completeLengths = nil
		}
	})
	if isUsable {
		s.recoverDisks(handle, []*disk{d}, completeLengths)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if d.readErrorCount != errorCount || !isGone && !isUsable {
		return fmt.Errorf("disk %s at %q has failed or was not read completely", d.ID, d.Path)
	}
	d.readErrorCount, d.isReopening = 0, false
	return nil
}

// segmentFiles is what a directory listing shows of one segment.
type segmentFiles struct {
	segment
	hasLog  bool
	indexes []rangeset.Range
}

func (s *Store) listSegments(log cluster.EpochID, disks []*disk) (segments []*segmentFiles) {
	for _, d := range disks {
		directory := segment{disk: d, log: log}.directory()
		for _, name := range s.listForRecovery(d, directory) {
			if strings.HasSuffix(name, filesystem.TemporarySuffix) {
				// After recovery, a temporary file may be in use.
				if !s.isRecovered {
					_ = s.fileSystem.Remove(filepath.Join(directory, name)) // It only takes space.
				}
				continue
			}
			g, r, isValid := parseFileName(d, log, name)
			if !isValid {
				continue
			}
			if len(segments) == 0 || segments[len(segments)-1].segment != g {
				segments = append(segments, &segmentFiles{segment: g})
			}
			if files := segments[len(segments)-1]; r.IsEmpty() {
				files.hasLog = true
			} else {
				files.indexes = append(files.indexes, r)
			}
		}
	}
	// A replacement takes precedence over the file that it replaces.
	slices.SortStableFunc(segments, func(a, b *segmentFiles) int {
		return cmp.Or(cmp.Compare(b.id>>generationShift, a.id>>generationShift), cmp.Compare(a.start, b.start))
	})
	return segments
}

// recoverLog adopts the index files that the catalog lacks, and scans the bytes that
// no index covers. segments are the log's files on disks.
func (s *Store) recoverLog(handle *catalogHandle, log cluster.EpochID, disks []*disk, segments []*segmentFiles) {
	table := s.lockLog(log)
	defer table.writeLock.Release()
	isListed, isCataloged := map[segment]bool{}, map[segment]bool{}
	for _, files := range segments {
		isListed[files.segment] = files.hasLog
	}
	var suspects []extentView
	s.withMutex(func() {
		// Sizes are checked only at the end of the log, which a seal reports.
		const checkedExtentCount = 8
		for position, e := range table.extents {
			isCataloged[e.segment] = e.isWholeFile
			if (!isListed[e.segment] || position >= len(table.extents)-checkedExtentCount) && slices.Contains(disks, e.segment.disk) {
				suspects = append(suspects, e.view())
			}
		}
	})
	for _, view := range suspects {
		if end, err := s.measureSegment(view.segment, false); (err == nil || isAbsent(err)) && end < view.End {
			s.markDamaged(view, view.Range)
		}
	}
	var stored []extentView
	for _, files := range segments {
		if isCataloged[files.segment] {
			continue
		}
		end, _ := s.measureSegment(files.segment, true)
		r := rangeset.Range{Start: files.start, End: end - end%batch.Alignment}
		for _, indexed := range files.indexes {
			s.adoptIndex(handle, &extent{Range: indexed, segment: files.segment, isWholeFile: indexed == r}, end)
		}
		stored = append(stored, extentView{Range: r, segment: files.segment, isReadable: true})
	}
	s.adoptBatches(stored, s.finalLengths[log])
}

// measureSegment returns the log offset at which a file ends. A file that will be
// adopted needs a sync, because after SIGKILL its last write may not be durable. If
// that sync fails, neither the size nor a read shows what a power loss would leave.
func (s *Store) measureSegment(g segment, needsSync bool) (end uint64, err error) {
	var size int64
	file, err := s.openSegment(g, 0)
	if err == nil {
		defer file.Close()
		if needsSync {
			err = file.Sync()
		}
	}
	if err == nil {
		size, err = retryTransient(file.Size)
	}
	s.checkRecoveryError(g.disk, err)
	return g.start + uint64(size), err
}

// adoptIndex adds e if its index file is valid and none of its range is Indexed. Its
// segment ends at log offset storedEnd.
func (s *Store) adoptIndex(handle *catalogHandle, e *extent, storedEnd uint64) {
	view := extentView{Range: e.Range, extent: e, segment: e.segment, isReadable: true}
	if s.State(e.segment.log).Indexed.Gaps(e.Range).Length() != e.Length() {
		return
	}
	_, summary, err := s.readIndex(view)
	if err != nil {
		s.checksumErrors.Add(1)
		s.logger.Warn("rebuilding a damaged index", "path", e.segment.indexPath(e.Range), "error", err)
		return
	}
	err = s.insertExtentRows(handle, e, summary)
	if filesystem.IsNoSpace(err) && handle.isLoaded || filesystem.IsResourceShortage(err) {
		// Another catalog would fail in the same way. The scan that follows indexes e in RAM.
		return
	}
	var isAdopted bool
	s.withMutex(func() {
		if err != nil {
			s.failCatalog(handle, err)
		}
		// A rebuild that has started would miss e. The scan that follows adopts its batches.
		if isAdopted = !handle.isFailed || !s.isRecovered; isAdopted {
			s.logs[e.segment.log].insertExtent(e, summary.Watermark)
		}
	})
	if isAdopted && storedEnd < e.End {
		s.markDamaged(view, e.Range)
	}
}

// adoptBatches adds extents for the batches in stored that are not Indexed. The caller
// has locked their log, whose first committedLength bytes are known to be committed.
//
// Intact batches of all files come first, so that a torn write never hides a later,
// valid copy. Then a committed batch with a damaged payload becomes Indexed and Damaged.
// Any other damage stays a gap.
func (s *Store) adoptBatches(stored []extentView, committedLength uint64) {
	for _, isIntact := range [...]bool{true, false} {
		for _, view := range stored {
			state := s.State(view.segment.log)
			for _, view.Range = range state.Indexed.Gaps(view.Range) {
				if !isIntact {
					s.logger.Warn("recovery found invalid log bytes", "path", view.segment.path(), "range", view.Range)
				}
				s.adoptSpans(view, func(found span) bool {
					return found.isIntact || !isIntact && found.End <= max(committedLength, state.RecordedWatermark)
				})
			}
		}
	}
}

// adoptSpans scans view, and adds an extent for each sequence of accepted batches.
func (s *Store) adoptSpans(view extentView, isAccepted func(span) bool) {
	s.waitForIndexing()
	scanner := s.newScanner(view)
	defer scanner.close()
	var extents []*extent
	var watermark uint64
	for found := range scanner.scanRange(view.Range) {
		if found.batch == nil {
			continue
		}
		if watermark = max(watermark, found.batch.Watermark); !isAccepted(found) {
			continue
		}
		if len(extents) == 0 || extents[len(extents)-1].End != found.Start {
			extents = append(extents, &extent{Range: found.Range, segment: view.segment, builder: index.NewBuilder(view.segment.log, found.Start)})
		}
		e := extents[len(extents)-1]
		e.End = found.End
		e.builder.Add(found.batch)
		if !found.isIntact {
			s.checksumErrors.Add(1)
			e.damaged = e.damaged.Add(found.Range)
		}
	}
	s.checkRecoveryError(view.segment.disk, scanner.err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := s.logs[view.segment.log]
	table.RecordedWatermark = max(table.RecordedWatermark, watermark)
	for _, e := range extents {
		table.insertExtent(e, watermark)
		s.builders = append(slices.Clip(s.builders), e.builder)
		s.scheduleMaintenance(e)
	}
}
