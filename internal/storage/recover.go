package storage

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// Recover loads the catalog and examines the logs that it does not cover up to their
// final length. It must be called once, before any access to a log. It cannot fail: Health
// reports a disk that was not read and a catalog that is being rebuilt.
//
// It adopts the packs and the valid indexes of those logs. It syncs the remaining segments, because a
// failed write can leave their size only in the page cache, and trims and scans them with direct reads.
// Below a recorded watermark or a final length, it adopts a batch with a bad payload as damaged.
func (s *Store) Recover(finalLengths map[cluster.EpochID]uint64) {
	handle, err := s.catalog.Load(s.extents.Load)
	if err == nil && handle.IsOnArchiveDisk() {
		s.loadRetainedNames()
		// After a failure the catalog stays in use, and the next start tries again.
		if s.retainBeforeMove(handle) {
			err = fmt.Errorf("the disk of catalog %s has become an archive disk", handle.Directory)
		}
	}
	if err != nil {
		if s.disks.CatalogLocation() != (disk.CatalogLocation{}) {
			s.logger.Warn("rebuilding the catalog", "error", err)
		}
		// An empty catalog covers nothing, so every log is examined.
		s.extents.Clear()
		handle = s.catalog.Create()
	}
	s.finalLengths = maps.Clone(finalLengths)
	s.loadRetainedNames()
	s.recoverAllDisks(handle)
	s.markRecovered()
	for _, d := range s.disks.ListUsable() {
		s.startFileCheck(d)
	}
	s.disks.WatchMissing()
	// Nothing counts as a copy before this step, so the file checks precede it.
	s.catalog.FinishRecovery(handle)
	s.loadSupplements()
}

// markRecovered starts the background work that recovery has deferred. The mutex keeps a disk from becoming unread meanwhile.
func (s *Store) markRecovered() {
	s.extentMutex.Lock()
	defer s.extentMutex.Unlock()
	s.isRecovered.Store(true)
	s.reclaimer.Start()
	for _, d := range s.disks.ListUnread() {
		s.startRereading(d)
	}
}

// recoverAllDisks examines the usable disks. A failed one counts only once it works and has been read.
func (s *Store) recoverAllDisks(handle *catalog.Handle) {
	s.recoverDisks(handle, s.disks.StartRecoveryPass(), s.finalLengths)
}

// startRereading examines an unread disk in the background. Before the end of Recover, which
// calls it again, it does nothing. It needs extentMutex.
func (s *Store) startRereading(d *disk.Disk) {
	if s.isRecovered.Load() {
		s.tasks.Start(func() { s.tasks.RetryUntilStopped("disk is still unreadable", func() error { return s.rereadDisk(d) }) })
	}
}

func (s *Store) rereadDisk(d *disk.Disk) error {
	handle, err := s.catalog.Acquire()
	if err != nil {
		return err
	}
	defer handle.Release()
	return d.Reread(func(isReopening bool) {
		completeLengths := s.collectFinalLengths()
		// Another process may have replaced its segments without this catalog.
		if isReopening {
			completeLengths = nil
		}
		// It may have been unmounted, and have returned with other content.
		d.CheckRecoveryError(s.extents.WaitForClosingSegments(d))
		s.files.CloseAll()
		s.recoverDisks(handle, []*disk.Disk{d}, completeLengths)
		s.startFileCheck(d)
	})
}

// collectFinalLengths adds the seals that have become final since Recover. A lasting read error in
// one of those logs then stops keeping its disk unread once repair has supplied the log, as after a restart.
func (s *Store) collectFinalLengths() map[cluster.EpochID]uint64 {
	lengths := map[cluster.EpochID]uint64{}
	maps.Copy(lengths, s.finalLengths)
	maps.Copy(lengths, s.config.Chain.ListFinalLengths())
	return lengths
}

// AdoptFiles repeats recovery on the usable disks, for the files that have appeared or grown while the store was running.
// Health reports a disk that was not read. It does nothing during a catalog rebuild, which ends with the same step.
func (s *Store) AdoptFiles(finalLengths map[cluster.EpochID]uint64) {
	// Recovery takes no turns at the disks, so concurrent callers share one pass that starts after their calls.
	passCount := s.adoptionCount.Load()
	s.adoptionLock.Acquire(s.runtime)
	defer s.adoptionLock.Release()
	if !s.adoptionCount.CompareAndSwap(passCount, passCount+1) {
		return
	}
	handle := s.catalog.AcquireReady()
	if handle == nil {
		return
	}
	defer handle.Release()
	s.files.CloseAll() // A cached descriptor may belong to a file that was replaced.
	s.recoverLogs(handle, s.disks.ListUsable(), finalLengths)
}

// recoverDisks is recoverLogs for disks whose projections this process may not have loaded.
func (s *Store) recoverDisks(handle *catalog.Handle, disks []*disk.Disk, completeLengths map[cluster.EpochID]uint64) {
	s.recoverLogs(handle, disks, completeLengths)
	for _, d := range disks {
		d.CheckRecoveryError(s.CheckProjectionsLoaded(d))
	}
}

// recoverLogs examines the logs on disks that are not Indexed up to their length in completeLengths.
func (s *Store) recoverLogs(handle *catalog.Handle, disks []*disk.Disk, completeLengths map[cluster.EpochID]uint64) {
	s.marks.Load(disks)
	directories := map[cluster.EpochID][]*disk.Disk{}
	for _, log := range s.extents.ListLogs() {
		directories[log] = nil
	}
	for _, d := range disks {
		for _, log := range segment.ListLogs(d) {
			directories[log] = append(directories[log], d)
		}
	}
	var incomplete []cluster.EpochID
	listings := map[cluster.EpochID][]*segment.Files{}
	for _, log := range slices.SortedFunc(maps.Keys(directories), extent.CompareLogs) {
		if length, isFinal := completeLengths[log]; !isFinal || !s.State(log).Indexed.Contains(rangeset.Range{End: length}) {
			incomplete = append(incomplete, log)
			listings[log] = segment.List(log, directories[log], !s.isRecovered.Load())
		}
	}
	// A pack was verified before it got its name, and takes precedence over the segments that it replaces.
	s.adoptPacks(handle, incomplete, listings)
	for _, log := range incomplete {
		s.recoverLog(handle, log, disks, listings[log], max(s.finalLengths[log], completeLengths[log]))
	}
}

// adoptPacks adopts the packs of logs. If one cannot be adopted, it tries those that overlap it:
// a damaged file stays beside its replacement until reclamation.
func (s *Store) adoptPacks(handle *catalog.Handle, logs []cluster.EpochID, listings map[cluster.EpochID][]*segment.Files) {
	isAttempted := map[segment.Segment]bool{}
	for {
		var packs []segment.Segment
		for _, log := range logs {
			packs = s.appendAdoptablePacks(packs, log, listings[log], isAttempted)
		}
		if len(packs) == 0 {
			return
		}
		_ = runPerDisk(s, packs, func(file segment.Segment) *disk.Disk { return file.Disk }, func(file segment.Segment) error {
			s.adoptPack(handle, file)
			return nil
		})
	}
}

// appendAdoptablePacks appends the packs in files that are not in isAttempted, and overlap neither
// an extent nor an earlier one of them. It adds them to isAttempted.
func (s *Store) appendAdoptablePacks(packs []segment.Segment, log cluster.EpochID, files []*segment.Files, isAttempted map[segment.Segment]bool) []segment.Segment {
	taken := s.State(log).Indexed
	for _, file := range files {
		if r := file.PackID().Range; file.IsPack() && file.HasLog && !isAttempted[file.Segment] && taken.Gaps(r).Length() == r.Length() {
			taken = taken.Add(r)
			isAttempted[file.Segment] = true
			packs = append(packs, file.Segment)
		}
	}
	return packs
}

// adoptPack adds the extent of file. If only its summary is damaged, the scan that follows adopts its batches.
func (s *Store) adoptPack(handle *catalog.Handle, file segment.Segment) {
	// A killed process may have left blocks of a transfer or a repair unsynced.
	if _, err := file.MeasureForRecovery(true); err != nil {
		return
	}
	summary, damaged, err := extent.ReadSummary(extent.View{Slice: segment.Slice{Range: file.PackID().Range, Segment: file, IsReadable: true}, IsPack: true})
	if err != nil {
		s.extents.ReportIndexDamage("indexing a pack whose summary is damaged", file.Path(), err)
		return
	}
	defer s.extents.LockLog(file.Log).Release()
	if s.extents.IsUnindexed(file.Log, file.PackID().Range) {
		s.adoptExtent(handle, extent.NewRecoveredPack(file, damaged, summary))
	}
}

// recoverLog adopts the index files that the catalog lacks, and scans the bytes that no index covers.
// segments are the log's files on disks, and its first committedLength bytes are known to be committed.
//
// It measures every segment, because a restored one may hold later batches. So a seal needs no further check of the files.
func (s *Store) recoverLog(handle *catalog.Handle, log cluster.EpochID, disks []*disk.Disk, segments []*segment.Files, committedLength uint64) {
	ends := s.measureSegments(log, disks, segments)
	segments = slices.DeleteFunc(slices.Clone(segments), func(files *segment.Files) bool { return !s.mayFillGap(files, ends[files.Segment]) })
	if len(segments) == 0 {
		return
	}
	defer s.extents.LockLog(log).Release()
	var stored []segment.Slice
	for _, files := range segments {
		end, _ := files.MeasureForRecovery(true)
		if !files.IsPack() {
			files.Disk.CheckRecoveryError(s.extents.TrimUnlessOpen(files.Segment))
			trimmedEnd, err := files.MeasureForRecovery(false)
			if err == nil {
				end = min(end, trimmedEnd)
			}
		}
		r := rangeset.Range{Start: files.Start, End: end - end%batch.Alignment}
		for _, indexed := range files.Indexes {
			s.adoptIndex(handle, segment.Slice{Range: indexed, Segment: files.Segment, IsReadable: true}, end)
		}
		stored = append(stored, segment.Slice{Range: r, Segment: files.Segment, IsReadable: true})
	}
	s.adoptBatches(stored, committedLength)
}

// measureSegments returns the log offset at which each file of log on disks ends, or math.MaxUint64 if that is unknown.
// It marks the extents as Damaged whose file is absent or too short. segments are the listed files.
func (s *Store) measureSegments(log cluster.EpochID, disks []*disk.Disk, segments []*segment.Files) (ends map[segment.Segment]uint64) {
	closed := s.extents.ListClosed(log, disks)
	ends = map[segment.Segment]uint64{}
	measure := func(g segment.Segment) uint64 {
		if _, isMeasured := ends[g]; !isMeasured {
			end, err := g.MeasureForRecovery(false)
			if err != nil && !disk.IsAbsent(err) {
				end = math.MaxUint64
			}
			ends[g] = end
		}
		return ends[g]
	}
	for _, files := range segments {
		if files.IsPack() && files.HasLog {
			ends[files.Segment] = files.PackEnd // The file check reads its header.
		} else {
			measure(files.Segment)
		}
	}
	for _, view := range closed {
		end := measure(view.Segment)
		s.extents.RecordFileEnd(view, end)
		if end < view.End {
			s.extents.MarkTruncated(view, end)
		}
	}
	return ends
}

// mayFillGap reports whether a closed file that ends at the log offset end, or one of its indexes, has a range that is not Indexed.
func (s *Store) mayFillGap(files *segment.Files, end uint64) bool {
	for _, indexed := range files.Indexes {
		end = max(end, indexed.End)
	}
	return s.extents.MayFillGap(files.Segment, end)
}

// adoptIndex adds an extent for indexed if its index file is valid and none of its range is Indexed. Its
// segment ends at log offset storedEnd.
func (s *Store) adoptIndex(handle *catalog.Handle, indexed segment.Slice, storedEnd uint64) {
	if !s.extents.IsUnindexed(indexed.Segment.Log, indexed.Range) {
		return
	}
	_, summary, err := extent.ReadIndex(indexed)
	if err != nil {
		s.extents.ReportIndexDamage("rebuilding a damaged index", indexed.Segment.IndexPath(indexed.Range), err)
		return
	}
	e := extent.NewRecoveredSegment(indexed.Segment, summary)
	if s.adoptExtent(handle, e) && storedEnd < indexed.End {
		s.extents.MarkTruncated(extent.View{Slice: indexed, Extent: e.Extent}, storedEnd)
	}
}

// adoptExtent adds e, none of whose range is Indexed, and its rows. The caller has locked
// its log. If it fails, the scan that follows adopts the batches.
func (s *Store) adoptExtent(handle *catalog.Handle, e extent.Summarized) (isAdopted bool) {
	d := e.Slice().Segment.Disk
	if !s.extents.PrepareAdoption(handle, e) {
		return false
	}
	// The mutex keeps ListUnreliable from seeing e before its check is pending.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRecovered := s.isRecovered.Load()
	isAdopted = s.extents.Adopt(handle, e, isRecovered)
	// Its batches were not read. Recover ends with a check of all files.
	if isAdopted && isRecovered {
		check := s.ensureDiskCheck(d)
		check.pending = append(check.pending, e.Extent)
	}
	return isAdopted
}

// adoptBatches adds extents for the batches in stored that are not Indexed. The caller
// has locked their log, whose first committedLength bytes are known to be committed.
//
// Intact batches of all files come first, so that a torn write never hides a later,
// valid copy. Then a committed batch with a damaged payload becomes Indexed and Damaged.
// Any other damage stays a gap, and so do Ambiguous batches.
func (s *Store) adoptBatches(stored []segment.Slice, committedLength uint64) {
	for _, isFirstPass := range [...]bool{true, false} {
		for _, view := range stored {
			state := s.State(view.Segment.Log)
			for _, view.Range = range state.Indexed.Gaps(view.Range) {
				if !isFirstPass {
					s.logger.Warn("recovery found invalid log bytes", "path", view.Segment.Path(), "range", view.Range)
					s.withMutex(func() { s.invalidRanges[view.Segment.Log] = s.invalidRanges[view.Segment.Log].Add(view.Range) })
				}
				s.adoptSpans(view, func(found segment.Span) bool {
					return found.IsIntact || !isFirstPass && found.End <= max(committedLength, state.RecordedWatermark)
				})
			}
		}
	}
}

// adoptSpans scans view, and adds an extent for each sequence of accepted batches. It divides one whose index
// is too large, as in a segment that was written with more memory or by an earlier release.
func (s *Store) adoptSpans(view segment.Slice, isAccepted func(segment.Span) bool) {
	s.extents.WaitForIndexing()
	scanner := segment.NewScanner(view)
	defer scanner.Close()
	var extents []*extent.Extent
	var watermark uint64
	var ambiguous rangeset.Set
	filter := s.extents.NewImitationFilter(view.Segment.Log)
	for found := range scanner.ScanRange(view.Range) {
		isAmbiguous := filter.IsAmbiguous(found.Start)
		filter.Advance(found.Range, found.Batch != nil, found.IsIntact)
		if found.Batch == nil {
			continue
		}
		watermark = max(watermark, found.Batch.Watermark)
		if isAmbiguous {
			ambiguous = ambiguous.Add(found.Range)
			continue
		}
		if !isAccepted(found) {
			continue
		}
		if len(extents) > 0 && s.extents.IsIndexFull(extents[len(extents)-1]) {
			s.extents.InsertScanned(view.Segment.Log, extents, watermark, ambiguous)
			extents = nil
			s.extents.WaitForIndexingInBackground()
		}
		if len(extents) == 0 || extents[len(extents)-1].End != found.Start {
			extents = append(extents, extent.NewScanned(view.Segment, found.Start))
		}
		extents[len(extents)-1].AddSpan(found)
		if !found.IsIntact {
			s.checksumErrors.Add(1)
		}
	}
	view.Segment.Disk.CheckRecoveryError(scanner.Err)
	s.extents.InsertScanned(view.Segment.Log, extents, watermark, ambiguous)
}
