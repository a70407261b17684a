package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// packChunkBytes is the unit in which packs are written and verified. It gives a hard disk
// that has other work 83% of its sequential rate.
const packChunkBytes = 8 << 20

// packReadDepth chunks of a long verification are outstanding, so that the disk's queue always has the next one.
const packReadDepth = 2

// minSequentialBytes is half of the smallest piece of a client's long read.
const minSequentialBytes = 64 << 10

// errRunMoved reports that a catalog row was read while its extent was being replaced.
var errRunMoved = errors.New("the extent of the run was replaced")

// ReadArchived fills a prefix of destination with verified, visible bytes of the file name from
// offset on, and returns its length. It reads packs only, with one request per run and no
// index. The caller gets the rest, and the reason why it is missing, from Lookup and ReadPayloads.
// An error says that the next bytes are in a pack that could not be read.
func (s *Store) ReadArchived(requester diskqueue.Requester, name string, offset uint64, destination []byte, visibleLength func(cluster.EpochID) uint64) (count int, err error) {
	if !s.hasPacks.Load() {
		return 0, nil
	}
	requested := rangeset.Range{Start: offset, End: offset + uint64(len(destination))}
	for _, run := range s.findPackedRuns(name, requested, visibleLength) {
		part := run.Range.Intersect(requested)
		var readAheadEnd uint64
		if requester.Class == diskqueue.SmallRead && len(destination) > minSequentialBytes && s.continuesScan(run, part.Start) {
			requester.Class = diskqueue.Scan
		}
		if requester.Class == diskqueue.Scan {
			readAheadEnd = run.LocatePayload(min(run.Range.End, protocol.FindStripeEnd(part.End-1)))
		}
		if err := s.readPackContent(requester, run, destination[count:part.End-offset], run.LocatePayload(part.Start), readAheadEnd); err != nil {
			return count, err
		}
		count = int(part.End - offset)
	}
	return count, nil
}

// continuesScan reports whether a read of run at the file offset start probably follows one that ended there. A
// client's pieces shrink with its share of a busy disk, and without read-ahead each would then cost a seek.
func (s *Store) continuesScan(run index.Run, start uint64) bool {
	if start == run.Range.Start {
		return true
	}
	view, _ := s.viewExtent(run.Log, run.ExtentStart) // Without an extent the view is empty.
	position := run.LocatePayload(start)
	return view.isPack && s.files.IsCached(segment.FileKey{Segment: view.Segment}, pack.LocateBlocks(rangeset.Range{Start: position - 1, End: position}))
}

// findPackedRuns leaves a failure of the catalog to the lookup that follows.
func (s *Store) findPackedRuns(name string, bounds rangeset.Range, visibleLength func(cluster.EpochID) uint64) []index.Run {
	handle := s.catalog.AcquireReady()
	if handle == nil {
		return nil
	}
	defer handle.Release()
	rows, err := handle.NewIterator()
	if err != nil {
		return nil
	}
	runs, err := index.FindPackedRuns(rows, name, bounds, visibleLength)
	if errors.Join(err, rows.Close()) != nil {
		return nil
	}
	return runs
}

// readPackContent reads verified content of the pack of run, and loads ahead as far as the
// position readAheadEnd, which may be 0. It has any damage examined in the background.
func (s *Store) readPackContent(requester diskqueue.Requester, run index.Run, destination []byte, position, readAheadEnd uint64) error {
	view, err := s.readExtent(requester, run.Log, run.ExtentStart, func(view extentView) error {
		if !view.isPack || view.Range != (rangeset.Range{Start: run.ExtentStart, End: run.PackEnd}) {
			return errRunMoved
		}
		return s.files.NewPackReader(requester, view.Segment, pack.LocateBlocks(rangeset.Range{End: readAheadEnd}).End).ReadContent(destination, position)
	})
	if invalid, isInvalid := errors.AsType[*pack.InvalidBlocksError](err); isInvalid {
		s.noteInvalidBlocks(view, invalid.Blocks)
	}
	if isDamage(err) && view.IsReadable && !errors.Is(err, errRunMoved) {
		s.suspectBlocks(view, pack.LocateBlocks(rangeset.Range{Start: position, End: position + uint64(len(destination))}))
	}
	return err
}

// isDamage reports whether err, the result of a read, says something about the stored bytes.
func isDamage(err error) bool {
	return err != nil && !disk.IsInconclusive(err)
}

// suspectBlocks verifies a range of a pack's file in the background, unless the pack is being examined.
func (s *Store) suspectBlocks(view extentView, blocks rangeset.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e := view.extent
	if e.isIndexSuspect || e.damaged.Contains(e.Range) {
		return
	}
	e.isIndexSuspect = true
	view.Requester = diskqueue.Requester{Class: diskqueue.Repair}
	s.tasks.Start(func() {
		selectBlocks := func(fileBytes uint64) rangeset.Range { return blocks.Intersect(selectWholeFile(fileBytes)) }
		if damaged, err := s.verifyPack(view, selectBlocks); err == nil && len(damaged) == 0 {
			// A cached descriptor may belong to a file that was replaced.
			s.files.Invalidate(segment.FileKey{Segment: view.Segment})
		}
		s.withMutex(func() { e.isIndexSuspect = false })
	})
}

func selectWholeFile(fileBytes uint64) rangeset.Range { return rangeset.Range{End: fileBytes} }

// verifyPack reads the blocks that selectBlocks chooses from the device, and returns and marks the batches
// that depend on an invalid one as Damaged. It fails only if the process lacks resources or is closing.
func (s *Store) verifyPack(view extentView, selectBlocks func(fileBytes uint64) rangeset.Range) (damaged rangeset.Set, err error) {
	if !view.IsReadable {
		return rangeset.Set{view.Range}, nil
	}
	err = view.Segment.WithPackReader(view.Requester.Class, func(reader pack.Reader) error {
		header, err := reader.ReadHeader()
		if err != nil {
			return err
		}
		invalid, err := s.findInvalidBlocks(reader, selectBlocks(header.FileBytes()), func(uint64) {})
		if err == nil && len(invalid) > 0 {
			s.noteInvalidBlocks(view, invalid)
			damaged, err = reader.ListAffectedBatches(header, invalid)
		}
		return err
	})
	if err != nil {
		if !isDamage(err) || errors.Is(err, errClosed) {
			return nil, err
		}
		damaged = rangeset.Set{view.Range}
	}
	s.markRangesDamaged(view, damaged)
	return damaged, nil
}

// findInvalidBlocks reads a range of whole blocks, and calls onRead with the size of each part,
// concurrently. A part that cannot be read is invalid.
func (s *Store) findInvalidBlocks(reader pack.Reader, blocks rangeset.Range, onRead func(sizeBytes uint64)) (invalid rangeset.Set, err error) {
	var mutex sync.Mutex
	chunkCount := (blocks.Length() + packChunkBytes - 1) / packChunkBytes
	platform.RunParallel(s.runtime, int(chunkCount), packReadDepth, func(number int) {
		start := blocks.Start + uint64(number)*packChunkBytes
		part := rangeset.Range{Start: start, End: min(start+packChunkBytes, blocks.End)}
		found, partErr := s.checkChunk(reader, part)
		onRead(part.Length())
		mutex.Lock()
		defer mutex.Unlock()
		invalid = invalid.Union(found)
		err = cmp.Or(err, partErr)
	})
	if err != nil {
		return nil, err
	}
	return invalid, nil
}

// checkChunk is findInvalidBlocks with one read.
func (s *Store) checkChunk(reader pack.Reader, blocks rangeset.Range) (invalid rangeset.Set, err error) {
	if s.tasks.IsStopped() {
		return nil, errClosed
	}
	chunk := buffer.Get(int(blocks.Length()))
	defer chunk.Release()
	err = reader.ReadBlocks(chunk.Bytes, blocks.Start)
	switch {
	case err == nil:
		return reader.ID.FindInvalidBlocks(chunk.Bytes, blocks.Start), nil
	case isDamage(err):
		return rangeset.Set{blocks}, nil
	}
	return nil, err
}

// areBlocksValid reports whether the device has valid copies of the blocks that selectBlocks
// chooses. It marks nothing, so after false the caller must examine the pack.
func (s *Store) areBlocksValid(view extentView, selectBlocks func(pack.Reader) (rangeset.Set, error)) bool {
	return view.IsReadable && view.Segment.WithPackReader(view.Requester.Class, func(reader pack.Reader) error {
		blocks, err := selectBlocks(reader)
		for _, r := range blocks {
			if invalid, err := s.findInvalidBlocks(reader, r, func(uint64) {}); err != nil || len(invalid) > 0 {
				return pack.ErrCorrupt
			}
		}
		return err
	}) == nil
}

// HasArchivedRecord reports whether a pack on the device has an intact copy of the record whose
// payload is the range payload of the batch at batchRange. It reads none of the batch's other records, each of
// which would cost two seeks. After false, the record may still be held.
func (s *Store) HasArchivedRecord(log cluster.EpochID, batchRange, payload rangeset.Range) bool {
	view, _ := s.viewExtent(log, batchRange.Start) // Without an extent the view is empty.
	if !view.isPack || !view.Contains(batchRange) || batchRange.IsEmpty() || !view.Segment.Disk.IsUsable() {
		return false
	}
	view.Requester.Class = diskqueue.SmallRead
	var isValid bool
	refusal := view.Segment.Disk.Queue.RunUnlessHung(func() {
		isValid = s.areBlocksValid(view, func(reader pack.Reader) (rangeset.Set, error) {
			return reader.ListRecordBlocks(batchRange.Start, payload)
		}) || s.hasRecordInDamagedPack(view, batchRange, payload)
	})
	return refusal == nil && isValid
}

// readSummary returns the verified catalog rows of an extent, from its pack or its index file, and the damage
// that it noticed. It fails for a pack with a damaged summary if a scan finds every batch, since that yields an intact pack.
func readSummary(view extentView) (summary *index.Summary, damaged rangeset.Set, err error) {
	if !view.isPack {
		_, summary, err = readIndex(view.Slice)
		return summary, nil, err
	}
	if !view.IsReadable {
		return nil, nil, view.NewUnreadableError()
	}
	summary, err = readPackSummaryWith(view.Requester.Class, view.Segment, pack.Reader.ReadSummary)
	if !errors.Is(err, pack.ErrCorrupt) || hasAllMetadata(view.Slice) {
		return summary, nil, err
	}
	summary, err = readPackSummaryWith(view.Requester.Class, view.Segment, pack.Reader.RecoverSummary)
	return summary, rangeset.Set{view.Range}, err
}

func hasAllMetadata(view segment.Slice) bool {
	scanner := segment.NewScanner(view)
	defer scanner.Close()
	for offset := view.Start; offset < view.End; {
		found := scanner.Scan(offset, offset)
		if found.Batch == nil {
			return false
		}
		offset = found.End
	}
	return true
}

// readPackSummary derives a damaged summary from the runs.
func readPackSummary(class diskqueue.Class, file segment.Segment) (*index.Summary, error) {
	return readPackSummaryWith(class, file, readOrRecoverSummary)
}

func readOrRecoverSummary(reader pack.Reader, header pack.Header) (*index.Summary, error) {
	summary, err := reader.ReadSummary(header)
	if errors.Is(err, pack.ErrCorrupt) {
		return reader.RecoverSummary(header)
	}
	return summary, err
}

func readPackSummaryWith(class diskqueue.Class, file segment.Segment, read func(pack.Reader, pack.Header) (*index.Summary, error)) (summary *index.Summary, err error) {
	err = file.WithPackReader(class, func(reader pack.Reader) error {
		header, err := reader.RecoverHeader()
		if err == nil {
			summary, err = read(reader, header)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the summary of %s: %w", file.Path(), err)
	}
	return summary, nil
}

// runPerDisk calls action for each item. Those of one disk run in order, and the disks in parallel.
func runPerDisk[Item any](s *Store, items []Item, findDisk func(Item) *disk.Disk, action func(Item) error) error {
	var disks []*disk.Disk
	groups := map[*disk.Disk][]Item{}
	for _, item := range items {
		d := findDisk(item)
		if groups[d] == nil {
			disks = append(disks, d)
		}
		groups[d] = append(groups[d], item)
	}
	errs := make([]error, len(disks))
	platform.RunParallel(s.runtime, len(disks), len(disks), func(position int) {
		for _, item := range groups[disks[position]] {
			if errs[position] = action(item); errs[position] != nil {
				return
			}
		}
	})
	return errors.Join(errs...)
}
