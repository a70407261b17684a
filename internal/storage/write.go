package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

const (
	// maxSegmentRecords bounds the RAM of an open segment's index.
	maxSegmentRecords = 128 << 10
	maxOpenSegments   = 8
)

// segmentWriter is an open segment.
type segmentWriter struct {
	extent *extent
	// file is nil until the first write.
	file filesystem.File
	// spare is the file that the segment overwrites, or zero if it grows by appending.
	spare disk.Spare
	// A request to close a segment during a write sets isClosing.
	isWriting, isClosing bool
}

func (w *segmentWriter) overwritesSpare() bool { return w.spare.Disk != nil }

// fits reports whether the segment's file can take b.
func (w *segmentWriter) fits(b *batch.Batch) bool {
	return !w.overwritesSpare() || b.Range().End-w.extent.Start <= w.spare.CapacityBytes
}

// Write stores verified, consecutive batches of one log, whose Bytes are aligned and
// are not retained. When it succeeds they are held and Lookup finds them. Batches
// that are already held are skipped. Batches of only redirects and forwards may use most of the margin.
func (s *Store) Write(batches []*batch.Batch) error {
	marginBytes := s.disks.ForwardMarginBytes()
	if slices.ContainsFunc(batches, hasDataRecord) {
		marginBytes = s.disks.MarginBytes()
	}
	return s.write(diskqueue.Live, batches, marginBytes, true)
}

func hasDataRecord(b *batch.Batch) bool {
	return slices.ContainsFunc(b.Entries, func(entry record.Entry) bool { return entry.Kind != record.KindRedirect })
}

// WriteInBackground is Write for repair, which takes turns with reads.
func (s *Store) WriteInBackground(batches []*batch.Batch) error {
	s.waitForLogSpace()
	return s.write(diskqueue.Repair, batches, s.disks.MarginBytes(), false)
}

// WriteIntoMargin is Write that may use the free space that Write leaves. It is for the
// bounded copies that an epoch change needs.
func (s *Store) WriteIntoMargin(batches []*batch.Batch) error {
	return s.write(diskqueue.Live, batches, 0, false)
}

// WriteForReceipt is Write for the copy that a repeated request waits for. Clients can cause any
// number of those, so together they get only a quarter of the margin.
func (s *Store) WriteForReceipt(batches []*batch.Batch) error {
	return s.write(diskqueue.Live, batches, s.disks.MarginBytes()*3/4, false)
}

// write uses a spare file only if isLiveLog is true, since a short copy would waste one.
func (s *Store) write(class diskqueue.Class, batches []*batch.Batch, marginBytes uint64, isLiveLog bool) error {
	if len(batches) == 0 {
		return nil
	}
	log := batches[0].Log
	written := rangeset.Range{Start: batches[0].Offset, End: batches[len(batches)-1].Range().End}
	err := s.appendMissing(class, batches, marginBytes, isLiveLog)
	if err == nil {
		err = s.restoreFromBatches(class, batches, written)
	}
	if filesystem.IsNoSpace(err) {
		// A quota or fragmented free space can refuse a write that the measured space allows.
		err = fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	if errors.Is(err, ErrNoSpace) && marginBytes > 0 {
		s.disks.MarkExhausted(filesystem.IsNoSpace(err))
	}
	if err != nil {
		return fmt.Errorf("write range %v of log %v: %w", written, log, err)
	}
	return nil
}

// appendMissing stores the batches that are not Indexed. After an error it tries
// again in a new segment, never in the same one.
func (s *Store) appendMissing(class diskqueue.Class, batches []*batch.Batch, marginBytes uint64, isLiveLog bool) error {
	s.waitForIndexing()
	table := s.lockLog(batches[0].Log)
	defer table.writeLock.Release()
	for failureCount := 0; len(batches) > 0; {
		count, err := s.appendToSegment(class, table, batches, marginBytes, isLiveLog)
		if err != nil {
			failureCount++
			if failureCount == disk.AttemptCount || errors.Is(err, ErrNoSpace) {
				return err
			}
		}
		batches = batches[count:]
	}
	return nil
}

// appendToSegment stores or skips the first count batches with one write and one sync.
func (s *Store) appendToSegment(class diskqueue.Class, table *logTable, batches []*batch.Batch, marginBytes uint64, isLiveLog bool) (count int, err error) {
	var writer *segmentWriter
	s.withMutex(func() { writer, count, err = s.reserveWriter(table, batches, marginBytes, isLiveLog) })
	if writer == nil {
		return count, err
	}
	e := writer.extent
	end := batches[count-1].Range().End
	buffers := make([][]byte, count)
	var watermark uint64
	for position, b := range batches[:count] {
		buffers[position] = b.Bytes
		watermark = max(watermark, b.Watermark)
	}
	sizeBytes := end - e.End
	err = e.segment.Disk.TrackWrite(class, sizeBytes, func() error { return s.writeAndSync(writer, buffers) })
	if err != nil {
		s.logger.Warn("segment write failed", "path", e.segment.Path(), "error", err)
		if e.IsEmpty() {
			_ = e.segment.Disk.FileSystem.Remove(e.segment.Path()) // Recovery ignores what is not valid in it.
		}
		s.withMutex(func() {
			writer.isWriting = false
			// The batches may have reached the device all the same, and be their last copy one day.
			e.fileEnd, e.stampState = endsWithFailedWrite, stampRecorded
			if writer.overwritesSpare() {
				e.fileEnd = fileEndUnknown
			}
			if !e.IsEmpty() {
				s.spares.failedSegments[e.segment] = true
			}
			s.closeWriter(writer)
		})
		if filesystem.IsNoSpace(err) {
			e.segment.Disk.RefreshSpace()
		}
		return 0, err
	}
	for _, b := range batches[:count] {
		e.builder.Add(b)
	}
	s.withMutex(func() {
		isNew := e.IsEmpty()
		e.End = end
		writer.isWriting = false
		if isNew {
			s.insertExtent(e, watermark)
			s.builders = append(slices.Clip(s.builders), e.builder)
		} else {
			table.addCoverage(e, watermark)
		}
		if isLiveLog {
			s.recordLiveWrite(writer, sizeBytes)
		}
		if writer.isClosing || s.isSegmentFull(writer, e.End, e.builder.RecordCount()) {
			s.closeWriter(writer)
		}
	})
	return count, nil
}

// isSegmentFull reports whether the segment of writer takes no batch after the log offset end.
func (s *Store) isSegmentFull(writer *segmentWriter, end uint64, recordCount int) bool {
	r := rangeset.Range{Start: writer.extent.Start, End: end}
	// A segment that ends with its pack can be deleted as soon as that is recorded.
	endsPack := s.disks.HasArchive() && r.End >= pack.FindWindowEnd(r.Start, s.config.PackBytes)
	return r.Length() >= cmp.Or(writer.spare.CapacityBytes, s.config.SegmentBytes) || recordCount >= maxSegmentRecords || endsPack
}

// reserveWriter returns the segment for the first count batches, or nil if those are
// Indexed already. It needs the mutex.
func (s *Store) reserveWriter(table *logTable, batches []*batch.Batch, marginBytes uint64, isLiveLog bool) (writer *segmentWriter, count int, err error) {
	if s.tasks.IsStopped() {
		return nil, 0, errClosed
	}
	first := batches[0]
	if table.Indexed.Contains(first.Range()) {
		return nil, 1, nil
	}
	requiredBytes := batches[len(batches)-1].Range().End - first.Offset + marginBytes
	for _, open := range s.writers {
		if open.extent.segment.Log == first.Log && open.extent.End == first.Offset {
			writer = open
		}
	}
	if writer != nil {
		keepsFile, hasSpace := s.disks.SelectForAppend(writer.extent.segment.Disk, requiredBytes)
		if !hasSpace {
			return nil, 0, ErrNoSpace
		}
		if !keepsFile || !writer.fits(first) {
			s.closeWriter(writer)
			writer = nil
		}
	}
	if isLiveLog {
		if spare, isFound := s.takeSpare(first, writer); isFound {
			if writer != nil {
				s.closeWriter(writer)
			}
			writer = s.newWriter(segment.Segment{Disk: spare.Disk, Log: first.Log, Start: first.Offset, ID: spare.ID})
			writer.spare = spare
			writer.extent.fileEnd = endsWithOldContent
			s.overwriters[writer.extent.segment] = writer
		}
	}
	if writer == nil {
		d := s.disks.Select(requiredBytes)
		if d == nil {
			return nil, 0, ErrNoSpace
		}
		writer = s.newWriter(segment.New(s.runtime, d, first.Log, first.Offset, 0))
		writer.extent.fileEnd = endsWithExtent
	}
	s.writers = append(slices.DeleteFunc(s.writers, func(open *segmentWriter) bool { return open == writer }), writer)
	writer.isWriting = true

	for recordCount := writer.extent.builder.RecordCount(); count < len(batches); count++ {
		next := batches[count]
		if table.Indexed.Contains(next.Range()) || s.isSegmentFull(writer, next.Offset, recordCount) || !writer.fits(next) {
			break
		}
		recordCount += len(next.Entries)
	}
	return writer, count, nil
}

// newWriter makes room for another open segment. It needs the mutex.
func (s *Store) newWriter(g segment.Segment) *segmentWriter {
	if len(s.writers) >= maxOpenSegments {
		s.closeWriter(s.writers[0])
	}
	return &segmentWriter{extent: &extent{
		Range: rangeset.Range{Start: g.Start, End: g.Start}, segment: g, builder: index.NewBuilder(g.Log, g.Start), isOpen: true, stampState: stampDue,
	}}
}

func (s *Store) writeAndSync(writer *segmentWriter, buffers [][]byte) (err error) {
	e := writer.extent
	isNew := writer.file == nil
	if isNew {
		if writer.file, err = s.createSegment(writer); err != nil {
			return err
		}
	}
	if err := filesystem.WriteAndSync(writer.file, buffers, int64(e.Length())); err != nil || !isNew {
		return err
	}
	return e.segment.Disk.FileSystem.SyncDirectory(e.segment.Directory())
}

func (s *Store) createSegment(writer *segmentWriter) (filesystem.File, error) {
	g := writer.extent.segment
	flags := filesystem.Direct
	// A hard disk that takes the live log has no time left for the archiver to read it.
	if s.disks.HasArchive() && g.Disk.Queue.Status().IsSeekLimited {
		flags = 0
	}
	if writer.overwritesSpare() {
		return g.OpenSpare(writer.spare, flags)
	}
	return g.CreateWithFlags(flags)
}

// HasSeekLimitedWriter reports whether log has an open segment on a disk that is as slow to seek as a hard disk.
func (s *Store) HasSeekLimitedWriter(log cluster.EpochID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.writers, func(writer *segmentWriter) bool {
		return writer.extent.segment.Log == log && writer.extent.segment.Disk.Queue.Status().IsSeekLimited
	})
}

// CloseSegments closes the open segments of log, and indexes them in the background.
func (s *Store) CloseSegments(log cluster.EpochID) {
	s.withMutex(func() {
		s.closeWriters(func(writer *segmentWriter) bool { return writer.extent.segment.Log == log })
	})
}

// closeWriters needs the mutex, like closeWriter.
func (s *Store) closeWriters(isSelected func(*segmentWriter) bool) {
	for _, writer := range slices.Clone(s.writers) {
		if isSelected(writer) {
			s.closeWriter(writer)
		}
	}
}

func (s *Store) closeWriter(writer *segmentWriter) {
	s.writers = slices.DeleteFunc(s.writers, func(open *segmentWriter) bool { return open == writer })
	writer.isClosing = true
	if writer.isWriting {
		return
	}
	if writer.file != nil {
		_ = writer.file.Close() // Everything that is held was synced.
	}
	writer.extent.isOpen = false
	delete(s.overwriters, writer.extent.segment)
	if !writer.extent.IsEmpty() {
		s.scheduleMaintenance(writer.extent)
	}
	s.changed.Broadcast()
}
