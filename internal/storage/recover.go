package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/batch"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/filesystem"
	"github.com/rivenmoor/chainstore/internal/rangeset"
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
			return err
		}
	}
	logDisks := s.listLogs()
	for _, log := range slices.SortedFunc(maps.Keys(logDisks), compareLogs) {
		length, isFinal := finalLengths[log]
		if !isFinal || !s.State(log).Indexed.Contains(rangeset.Range{End: length}) {
			s.recoverLog(handle, log, logDisks[log], length)
		}
	}
	s.withMutex(func() {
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
	handle, err := retryTransient(func() (*catalogHandle, error) {
		handle, err := s.openCatalog(d, s.catalogLocation.Name)
		if filesystem.IsNoSpace(err) {
			s.releaseBallast(d)
		}
		return handle, err
	})
	if err != nil {
		return nil, err
	}
	rows, err := handle.NewIterator()
	if err != nil {
		return nil, err
	}
	for isValid := rows.SeekGE([]byte{extentTable}); isValid; isValid = rows.Next() {
		e, watermark, err := s.decodeExtentRow(rows.Key(), rows.Value())
		if err != nil {
			return nil, errors.Join(err, rows.Close())
		}
		e.catalogGeneration = handle.generation
		s.withMutex(func() { s.ensureTable(e.segment.log).insertExtent(e, watermark) })
	}
	return handle, rows.Close()
}

// listLogs returns the disks that have a directory of each log.
func (s *Store) listLogs() map[cluster.EpochID][]*disk {
	logDisks := map[cluster.EpochID][]*disk{}
	for log := range s.logs {
		logDisks[log] = nil
	}
	for _, d := range s.listUsableDisks() {
		names, err := s.listDurably(filepath.Join(d.Path, logsDirectory))
		s.checkRecoveryError(d, err)
		for _, name := range names {
			var log cluster.EpochID
			if _, err := fmt.Sscanf(name, "%d-%x", &log.Number, &log.Checksum); err == nil && name == formatLogName(log) {
				logDisks[log] = append(logDisks[log], d)
			}
		}
	}
	return logDisks
}

// checkRecoveryError records that d may hold more than was found, so that its
// server does not count as heard (R12).
func (s *Store) checkRecoveryError(d *disk, err error) {
	if err != nil && !isAbsent(err) {
		s.logger.Error("recovery could not read a disk", "disk", d.ID, "error", err)
		s.withMutex(func() { d.isPartlyUnread = true })
	}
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
		names, err := s.listDurably(directory)
		s.checkRecoveryError(d, err)
		for _, name := range names {
			g, r := segment{disk: d, log: log}, rangeset.Range{}
			if strings.HasSuffix(name, filesystem.TemporarySuffix) {
				_ = s.fileSystem.Remove(filepath.Join(directory, name)) // It only takes space.
				continue
			}
			if _, err := fmt.Sscanf(name, segmentNameFormat, &g.start, &g.id); err != nil {
				if _, err := fmt.Sscanf(name, indexNameFormat, &g.start, &g.id, &r.Start, &r.End); err != nil {
					continue
				}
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
// no index covers. Bytes below committedLength are known to be committed.
func (s *Store) recoverLog(handle *catalogHandle, log cluster.EpochID, disks []*disk, committedLength uint64) {
	segments := s.listSegments(log, disks)
	isListed, isCataloged := map[segment]bool{}, map[segment]bool{}
	for _, files := range segments {
		isListed[files.segment] = files.hasLog
	}
	var views []extentView
	s.withMutex(func() {
		for _, e := range s.ensureTable(log).extents {
			views, isCataloged[e.segment] = append(views, e.view()), e.isWholeFile
		}
	})
	// Sizes are checked only at the end of the log, which a seal reports.
	const checkedExtentCount = 8
	for position, view := range views {
		if !isListed[view.segment] || position >= len(views)-checkedExtentCount {
			s.checkSegmentSize(view)
		}
	}
	for _, files := range segments {
		if isCataloged[files.segment] {
			continue
		}
		size, err := s.syncSegment(files.segment)
		s.checkRecoveryError(files.disk, err)
		stored := rangeset.Range{Start: files.start, End: files.start + (size+batch.Alignment-1)/batch.Alignment*batch.Alignment}
		for _, r := range files.indexes {
			s.adoptIndex(handle, &extent{Range: r, segment: files.segment, isWholeFile: r == stored}, files.start+size)
		}
		for _, gap := range s.State(log).Indexed.Gaps(stored) {
			s.adoptBatches(extentView{Range: gap, segment: files.segment, isReadable: true}, committedLength)
		}
	}
}

// syncSegment returns the size of a file and makes it durable: after SIGKILL its last
// write may not be. The sync precedes the scan, which reads from the device.
func (s *Store) syncSegment(g segment) (uint64, error) {
	file, err := retryTransient(func() (filesystem.File, error) { return s.fileSystem.Open(g.path(), 0) })
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := file.Sync(); err != nil {
		s.logger.Warn("segment sync failed during recovery", "path", g.path(), "error", err)
	}
	size, err := retryTransient(file.Size)
	return uint64(size), err
}

func (s *Store) checkSegmentSize(view extentView) {
	if !view.isReadable {
		return
	}
	if size, _ := s.syncSegment(view.segment); view.segment.start+size < view.End {
		s.markDamaged(view, view.Range)
	}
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
	s.withMutex(func() { s.logs[e.segment.log].insertExtent(e, summary.Watermark) })
	if err := s.insertExtentRows(handle, e, summary); err != nil {
		s.withMutex(func() { s.failCatalog(handle, err) })
	}
	if storedEnd < e.End {
		s.markDamaged(view, e.Range)
	}
}

// adoptBatches scans a range that is not Indexed and adds an extent for each sequence
// of batches. A batch with a damaged payload is Indexed and Damaged if it is known to
// be committed. Otherwise it may be a torn write, and is a gap like any other damage.
func (s *Store) adoptBatches(view extentView, committedLength uint64) {
	s.waitForIndexing()
	scanner := s.newScanner(view)
	defer scanner.close()
	extents, watermark := collectExtents(scanner, math.MaxUint64)
	committedLength = max(committedLength, watermark, s.State(view.segment.log).RecordedWatermark)
	if slices.ContainsFunc(extents, func(e *extent) bool { return len(e.damaged) > 0 && e.damaged[len(e.damaged)-1].End > committedLength }) {
		extents, _ = collectExtents(scanner, committedLength)
	}
	if view.isReadable {
		s.checkRecoveryError(view.segment.disk, scanner.err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table, unusedBytes := s.logs[view.segment.log], view.Length()
	table.RecordedWatermark = max(table.RecordedWatermark, watermark)
	for _, e := range extents {
		table.insertExtent(e, watermark)
		s.builders = append(slices.Clip(s.builders), e.builder)
		s.checksumErrors.Add(uint64(len(e.damaged)))
		s.scheduleMaintenance(e)
		unusedBytes -= e.Length() - e.damaged.Length()
	}
	if unusedBytes > 0 {
		s.logger.Warn("recovery skipped invalid log bytes", "path", view.segment.path(), "bytes", unusedBytes)
	}
}

// collectExtents keeps a damaged batch only if it ends at or below committedLength.
func collectExtents(scanner *scanner, committedLength uint64) (extents []*extent, watermark uint64) {
	g := scanner.view.segment
	for found := range scanner.scanRange(scanner.view.Range) {
		if found.batch == nil {
			continue
		}
		if watermark = max(watermark, found.batch.Watermark); !found.isIntact && found.End > committedLength {
			continue
		}
		if len(extents) == 0 || extents[len(extents)-1].End != found.Start {
			extents = append(extents, &extent{Range: found.Range, segment: g, builder: index.NewBuilder(g.log, found.Start)})
		}
		e := extents[len(extents)-1]
		e.End = found.End
		e.builder.Add(found.batch)
		if !found.isIntact {
			e.damaged = e.damaged.Add(found.Range)
		}
	}
	return extents, watermark
}
