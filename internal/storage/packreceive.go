package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

const (
	// receiveDepth chunks of receiveChunkBytes are fetched while another one is written.
	receiveChunkBytes = 4 << 20
	receiveDepth      = 3
	// A power loss costs a transfer at most receiveSyncBytes.
	receiveSyncBytes = 256 << 20
	// indexWaitTimeout bounds the wait for the index of a segment that a pack replaces.
	indexWaitTimeout = 10 * time.Second
	// incomingPollInterval is how soon a waiting transfer notices that the disk of an earlier one has failed.
	incomingPollInterval = time.Second
)

// errNoValidBlock interrupts a transfer. Its file stays for the next attempt.
var errNoValidBlock = errors.New("no peer supplied a valid block")

// FetchPack yields, one peer at a time, unverified copies of a range of whole blocks of a pack's file.
// The consumer releases them. It is called concurrently, and may be after ReceivePack has abandoned a hung disk.
type FetchPack = func(blocks rangeset.Range) iter.Seq[*buffer.Buffer]

// incomingPack is a call of ReceivePack. Store.mutex guards file, whose Disk is nil until one is chosen.
type incomingPack struct {
	id   pack.ID
	file segment.Segment
}

// CheckPack reports whether ReceivePack can take the pack id, once the segments in obstacles are
// restored. A pack replaces only whole extents, whose catalog rows must be known. It does no I/O.
func (s *Store) CheckPack(id pack.ID) (obstacles rangeset.Set, isAcceptable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasSpace := len(s.disks.ListArchive(id.Length())) > 0 || s.canKeepPacksOnLogDisks(id.Length())
	for _, e := range s.logs[id.Log].listExtentsIn(id.Range) {
		if e.isPack {
			// A pack on a usable disk is repaired in place.
			return nil, e.Range == id.Range && (e.segment.Disk.IsUsable() || hasSpace || !s.disks.HasArchive())
		}
		if !e.segment.Disk.IsUsable() || e.needsRestoredIndex || len(e.damaged) > 0 && !id.Contains(e.Range) {
			obstacles = obstacles.Add(e.Range)
		}
	}
	return obstacles, hasSpace
}

// ReceivePack makes the store hold the pack id, whose batches are committed. If it has that pack, it fetches
// only the invalid blocks. Otherwise it copies the file to an archive disk, continuing an earlier attempt.
// A block that no copy supplies leaves its batches Damaged, and is reported as an error.
// The files that had a part of the range stay until reclamation has read the new one back.
func (s *Store) ReceivePack(id pack.ID, fetch FetchPack) error {
	incoming := s.beginIncoming(id)
	if incoming == nil {
		return nil
	}
	if view, _ := s.viewExtent(id.Log, id.Start); view.isPack && view.Range == id.Range && view.Segment.Disk.IsUsable() {
		err := s.runIncoming(incoming, view.Segment, func() error { return s.overwritePackDamage(view.extent, fetch) })
		if err == nil || errors.Is(err, errNoValidBlock) {
			return err
		}
		s.logger.Warn("repairing a pack in place failed", "path", view.Segment.Path(), "error", err)
		if incoming = s.beginIncoming(id); incoming == nil {
			return nil
		}
	}
	writer, header, err := s.prepareReception(id, fetch)
	if err != nil {
		s.endIncoming(incoming)
		return err
	}
	return s.runIncoming(incoming, writer.target, func() error {
		if err := writer.write(func() error {
			err := writer.receive(header, fetch)
			s.setPackReceived(writer.target, err == nil)
			return err
		}); err != nil {
			s.setPackReceived(writer.target, false)
			return err
		}
		damaged := writer.listDamagedBatches(header)
		// A batch that is stored in the range meanwhile must not cost the transfer.
		for attemptCount := 1; ; attemptCount++ {
			err := s.installReceivedPack(writer.target, damaged)
			if err == nil && len(writer.invalid) > 0 {
				return newNoValidBlockError(id, writer.invalid)
			}
			if !errors.Is(err, errExtentsChanged) || attemptCount == disk.AttemptCount {
				return err
			}
		}
	})
}

func (s *Store) setPackReceived(file segment.Segment, isReceived bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receivedPacks = slices.DeleteFunc(s.receivedPacks, func(other segment.Segment) bool { return other == file })
	if isReceived {
		s.receivedPacks = append(s.receivedPacks, file)
	}
}

// beginIncoming waits for other transfers of the range, and returns nil if that is then held.
func (s *Store) beginIncoming(id pack.ID) *incomingPack {
	incoming := &incomingPack{id: id}
	isConflicting := func(other *incomingPack) bool {
		return other.id.Log == id.Log && other.id.Overlaps(id.Range) && (other.file.Disk == nil || other.file.Disk.IsUsable())
	}
	tryBegin := func() bool {
		if slices.ContainsFunc(s.incomingPacks, isConflicting) {
			return false
		}
		s.incomingPacks = append(s.incomingPacks, incoming)
		return true
	}
	for !s.waitUntil(incomingPollInterval, tryBegin) {
	}
	if state := s.State(id.Log); state.Indexed.Subtract(state.Damaged).Contains(id.Range) {
		s.endIncoming(incoming)
		return nil
	}
	return incoming
}

func (s *Store) endIncoming(incoming *incomingPack) {
	s.update(func() {
		s.incomingPacks = slices.DeleteFunc(s.incomingPacks, func(other *incomingPack) bool { return other == incoming })
	})
}

// runIncoming runs work on file and then ends incoming. It stops waiting if the disk hangs.
func (s *Store) runIncoming(incoming *incomingPack, file segment.Segment, work func() error) error {
	s.withMutex(func() { incoming.file = file })
	return s.disks.RunTask(file.Disk, func() error {
		defer s.endIncoming(incoming)
		return work()
	})
}

// fetchValidBlocks returns a range of a pack's file, with each block from the first peer whose copy is
// valid. A block's checksum covers the log, the pack's range and its own offset. A block that is invalid in every
// copy is a substitute header, or has the first bytes that are not all zeros, since records in it have their own checksums.
// The caller releases data.
func fetchValidBlocks(id pack.ID, blocks rangeset.Range, fetch FetchPack) (data *buffer.Buffer, invalid rangeset.Set) {
	invalid = rangeset.Set{blocks}
	for copied := range fetch(blocks) {
		if uint64(len(copied.Bytes)) != blocks.Length() {
			copied.Release()
			continue
		}
		if data == nil {
			data = copied
		} else {
			for _, r := range invalid {
				for offset := r.Start; offset < r.End; offset += pack.BlockBytes {
					current := data.Bytes[offset-blocks.Start:][:pack.BlockBytes]
					candidate := copied.Bytes[offset-blocks.Start:][:pack.BlockBytes]
					if len(id.FindInvalidBlocks(candidate, offset)) == 0 || id.IsSubstituteHeader(candidate, offset) || bytes.Count(current, []byte{0}) == pack.BlockBytes {
						copy(current, candidate)
					}
				}
			}
			copied.Release()
		}
		if invalid = id.FindInvalidBlocks(data.Bytes, blocks.Start); len(invalid) == 0 {
			break
		}
	}
	return data, invalid
}

func newNoValidBlockError(id pack.ID, invalid rangeset.Set) error {
	return fmt.Errorf("%w for range %v of the file of %v", errNoValidBlock, invalid[0], id)
}

func fetchHeader(id pack.ID, fetch FetchPack) (pack.Header, error) {
	header, err := pack.Reader{ID: id, File: fetchedPack{id, fetch}}.RecoverHeader()
	if errors.Is(err, pack.ErrCorrupt) {
		err = errors.Join(errNoValidBlock, err)
	}
	return header, err
}

// fetchedPack reads whole blocks of the file of a pack that peers have.
type fetchedPack struct {
	id    pack.ID
	fetch FetchPack
}

func (p fetchedPack) ReadAt(destination []byte, offset int64) (count int, err error) {
	for part := range slices.Chunk(destination, receiveChunkBytes) {
		start := uint64(offset) + uint64(count)
		data, invalid := fetchValidBlocks(p.id, rangeset.Range{Start: start, End: start + uint64(len(part))}, p.fetch)
		if data == nil {
			return count, newNoValidBlockError(p.id, invalid)
		}
		count += copy(part, data.Bytes)
		data.Release()
	}
	return count, nil
}

// prepareReception fetches the header, and chooses the file.
func (s *Store) prepareReception(id pack.ID, fetch FetchPack) (writer *packWriter, header pack.Header, err error) {
	if header, err = fetchHeader(id, fetch); err != nil {
		return nil, header, err
	}
	writer = &packWriter{store: s, class: diskqueue.Repair, onProgress: func(uint64) {}, isReadBackDeferred: true}
	leftovers := s.listPackFiles(id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var generation uint64
	extents := s.logs[id.Log].listExtentsIn(id.Range)
	for _, e := range extents {
		generation = max(generation, e.segment.Generation()+1)
	}
	if len(extents) == 0 || extents[0].isPack {
		writer.dispensable = selectWholeFile(header.FileBytes())
	}
	for _, leftover := range leftovers {
		isUsed := slices.ContainsFunc(extents, func(e *extent) bool { return e.segment == leftover.Segment })
		if !isUsed && !s.isWritingPack(leftover.Segment) {
			writer.target = leftover.Segment
			writer.existingPath = leftover.path
			break
		}
	}
	if writer.existingPath == "" {
		selected := s.selectReceivingDisk(header.FileBytes())
		if selected == nil {
			return nil, header, ErrNoSpace
		}
		writer.target = segment.NewPack(s.runtime, selected, id, generation)
	}
	// From here on, the choices of other transfers and reclamation take the file into account.
	for _, incoming := range s.incomingPacks {
		if incoming.id == id && incoming.file.Disk == nil {
			incoming.file = writer.target
		}
	}
	return writer, header, nil
}

// selectReceivingDisk draws one of the disks on which the fewest packs are being written. It needs the mutex.
func (s *Store) selectReceivingDisk(sizeBytes uint64) *disk.Disk {
	candidates := s.disks.ListArchive(sizeBytes)
	if len(candidates) == 0 {
		return s.selectPackDisk(sizeBytes)
	}
	// An urgent job of the archiver leaves repair less of a disk than another transfer does.
	loads := map[*disk.Disk]int{}
	for _, incoming := range s.incomingPacks {
		loads[incoming.file.Disk]++
	}
	if a := s.archiver.Load(); a != nil {
		for _, job := range a.jobs {
			loads[job.disk] += 2
		}
	}
	lowest := loads[slices.MinFunc(candidates, func(a, b *disk.Disk) int { return loads[a] - loads[b] })]
	return s.disks.SelectAmong(slices.DeleteFunc(candidates, func(d *disk.Disk) bool { return loads[d] > lowest }))
}

// packFile is a file of a pack, complete or not.
type packFile struct {
	segment.Segment
	path string
}

// listPackFiles returns the files of the pack id that it finds on the usable disks.
func (s *Store) listPackFiles(id pack.ID) (files []packFile) {
	disks := s.disks.ListUsable()
	found := map[*disk.Disk][]string{}
	s.disks.RunOnDisks(disks, func(d *disk.Disk) error {
		names, err := d.Bind(diskqueue.Repair).List(segment.Segment{Disk: d, Log: id.Log}.Directory())
		s.withMutex(func() { found[d] = names })
		return err
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range disks {
		for _, name := range found[d] {
			finalName := strings.TrimSuffix(name, filesystem.TemporarySuffix)
			if g, indexed, isValid := segment.ParseFileName(d, id.Log, finalName); isValid && indexed.IsEmpty() && g.PackID() == id {
				files = append(files, packFile{g, g.Path() + name[len(finalName):]})
			}
		}
	}
	return files
}

// receive writes the blocks from the first invalid one of w.file on.
func (w *packWriter) receive(header pack.Header, fetch FetchPack) error {
	s := w.store
	id := w.target.PackID()
	var existing *pack.Reader
	var start uint64
	if w.existingPath != "" {
		file, err := w.target.Disk.Bind(w.class).Open(w.existingPath, filesystem.Direct)
		if err != nil {
			return err
		}
		defer file.Close()
		existing = &pack.Reader{ID: id, File: file}
		if start, err = w.measureValidPrefix(*existing, header); err != nil {
			return err
		}
	}
	var err error
	// Store.mutex guards writtenEnd and err.
	writtenEnd := start
	chunkCount := (header.FileBytes() - start + receiveChunkBytes - 1) / receiveChunkBytes
	platform.RunParallel(s.runtime, int(chunkCount), receiveDepth, func(number int) {
		chunkStart := start + uint64(number)*receiveChunkBytes
		blocks := rangeset.Range{Start: chunkStart, End: min(chunkStart+receiveChunkBytes, header.FileBytes())}
		hasFailed := func() bool { return err != nil }
		if s.waitUntil(0, hasFailed) {
			return
		}
		var isExistingUnreadable bool
		data, invalid := fetchValidBlocks(id, blocks, w.addLocalBlocks(fetch, existing, func() { isExistingUnreadable = true }))
		s.waitUntil(platform.NoTimeout, func() bool { return writtenEnd == blocks.Start || hasFailed() })
		var chunkErr error
		switch {
		case s.waitUntil(0, hasFailed):
			data.Release()
		case data == nil || len(invalid.Subtract(rangeset.Set{}.Add(w.dispensable))) > 0:
			data.Release()
			chunkErr = newNoValidBlockError(id, invalid)
		case isExistingUnreadable && len(invalid) > 0 && w.existingPath == w.target.Path():
			// A read error may end, and a complete file may have the last valid copy of those blocks.
			w.invalid = w.invalid.Union(invalid)
			if chunkErr = w.waitForChunk(); chunkErr == nil {
				chunkErr = overwriteRanges(w.target.Disk, w.class, w.file, data, blocks.Start, invalid.Gaps(blocks))
			}
			data.Release()
		default:
			w.invalid = w.invalid.Union(invalid)
			chunkErr = w.writeAndSyncChunk(data, blocks)
		}
		s.update(func() {
			writtenEnd = blocks.End
			err = cmp.Or(err, chunkErr)
		})
	})
	return err
}

// addLocalBlocks extends fetch with the blocks that the new file replaces: those of existing, which may be nil,
// and those of the pack that the catalog names. If no peer answers it yields nothing, which interrupts the transfer.
// It calls onReadError if it cannot read existing.
func (w *packWriter) addLocalBlocks(fetch FetchPack, existing *pack.Reader, onReadError func()) FetchPack {
	return func(blocks rangeset.Range) iter.Seq[*buffer.Buffer] {
		return func(yield func(*buffer.Buffer) bool) {
			hasAnswer := false
			for data := range fetch(blocks) {
				hasAnswer = true
				if !yield(data) {
					return
				}
			}
			if !hasAnswer {
				return
			}
			if existing != nil {
				data := buffer.Get(int(blocks.Length()))
				if existing.ReadBlocks(data.Bytes, blocks.Start) != nil {
					data.Release()
					onReadError()
				} else if !yield(data) {
					return
				}
			}
			if data, err := w.store.ReadPack(diskqueue.Requester{Class: w.class}, w.target.PackID(), blocks); err == nil {
				yield(data)
			}
		}
	}
}

// listDamagedBatches returns the batches that depend on w.invalid, once the file has its name.
func (w *packWriter) listDamagedBatches(header pack.Header) (damaged rangeset.Set) {
	if len(w.invalid) > 0 && w.target.WithPackReader(w.class, func(reader pack.Reader) (err error) {
		damaged, err = reader.ListAffectedBatches(header, w.invalid)
		return err
	}) != nil {
		return rangeset.Set{w.target.PackID().Range}
	}
	return damaged
}

// writeAndSyncChunk syncs only if blocks reaches a multiple of receiveSyncBytes.
func (w *packWriter) writeAndSyncChunk(data *buffer.Buffer, blocks rangeset.Range) error {
	if err := w.writeChunk(data, blocks.Start); err != nil || blocks.Start/receiveSyncBytes == blocks.End/receiveSyncBytes {
		return err
	}
	if err := w.waitForChunk(); err != nil {
		return err
	}
	return w.target.Disk.TrackWrite(w.class, 0, w.file.Sync)
}

// measureValidPrefix reads what an earlier attempt has left on the device.
func (w *packWriter) measureValidPrefix(reader pack.Reader, header pack.Header) (sizeBytes uint64, err error) {
	for sizeBytes < header.FileBytes() {
		blocks := rangeset.Range{Start: sizeBytes, End: min(sizeBytes+packChunkBytes, header.FileBytes())}
		invalid, err := w.store.findInvalidBlocks(reader, blocks, w.onProgress)
		if err != nil {
			return 0, err
		}
		if len(invalid) > 0 {
			return invalid[0].Start, nil
		}
		sizeBytes = blocks.End
	}
	return sizeBytes, nil
}

// installReceivedPack makes the catalog name file, and leaves the files that it replaces to reclamation.
func (s *Store) installReceivedPack(file segment.Segment, damaged rangeset.Set) error {
	id := file.PackID()
	defer s.withMutex(func() { s.requestReclamation(file.Disk, id.Log) }) // The file may end up unused.
	if view, _ := s.viewExtent(id.Log, id.Start); view.isPack && view.Range == id.Range {
		return s.switchPack(view.extent, file, damaged)
	}
	s.waitUntil(indexWaitTimeout, func() bool {
		extents := s.logs[id.Log].listExtentsIn(id.Range)
		s.closeExtents(extents...)
		return !slices.ContainsFunc(extents, func(e *extent) bool { return e.builder != nil })
	})
	committed := s.findCommitted(id.Log)
	if err := cmp.Or(s.splitExtent(id.Log, id.Start, committed), s.splitExtent(id.Log, id.End, committed)); err != nil {
		return err
	}
	_, removed, err := s.replaceWithPack(file, damaged)
	s.withMutex(func() { s.requestReclamationOf(removed) })
	switch {
	case err == nil:
		s.logger.Info("received a pack", "log", id.Log, "range", id.Range, "path", file.Path())
	case errors.Is(err, errExtentsChanged), errors.Is(err, errNoValidBlock), filesystem.IsNoSpace(err), filesystem.IsResourceShortage(err):
	case !s.State(id.Log).Indexed.Contains(id.Range):
		// The file may become the last copy, so the disk proves no loss until recovery has adopted it.
		if errors.Is(err, catalog.ErrNotReady) || !s.catalog.IsReady() {
			file.Disk.MarkUncataloged()
		} else {
			file.Disk.CheckRecoveryError(err)
		}
	}
	return err
}

// switchPack replaces the file of e with another of the same pack, so the catalog's other rows stay.
func (s *Store) switchPack(e *extent, file segment.Segment, damaged rangeset.Set) error {
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return errExtentsChanged
	}
	defer s.unlockExtent(e)
	s.switchSegment(view, file, damaged, nil)
	s.withMutex(func() { s.requestReclamation(view.Segment.Disk, file.Log) })
	return nil
}
