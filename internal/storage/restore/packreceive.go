package restore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

const (
	// indexWaitTimeout bounds the wait for the index of a segment that a pack replaces.
	indexWaitTimeout = 10 * time.Second
	// incomingPollInterval is how soon a waiting transfer notices that the disk of an earlier one has failed.
	incomingPollInterval = time.Second
)

// incomingPack is a transfer or a repair of a pack. Service.mutex guards file, whose
// Disk is nil until one is chosen. From then on the file has a claim of reclaim.Reclaimer.
type incomingPack struct {
	id   pack.ID
	file segment.Segment
}

// CheckPack reports whether ReceivePack can take the pack id, once the segments in obstacles are
// restored. A pack replaces only whole extents, whose catalog rows must be known. It does no I/O.
func (s *Service) CheckPack(id pack.ID) (obstacles rangeset.Set, isAcceptable bool) {
	hasSpace := len(s.config.Disks.ListArchive(id.Length())) > 0 || s.canKeepPacksOnLogDisks(id.Length())
	// The intact blocks of a batch whose metadata is lost exist only in the pack's file, so a server without archive disks takes that too.
	if !s.config.Disks.HasArchive() && slices.ContainsFunc(s.config.FindCommitted(id.Log).Lost, id.Overlaps) && s.config.Extents.IsUnindexed(id.Log, id.Range) {
		headroomBytes, _ := s.config.Disks.MeasureLogSpace()
		return nil, id.Length() <= headroomBytes/2
	}
	for view := range s.config.Extents.Iterate(id.Log, id.Range) {
		if view.IsPack {
			// A pack on a usable disk is repaired in place.
			return nil, view.Range == id.Range && (view.Segment.Disk.IsUsable() || hasSpace || !s.config.Disks.HasArchive())
		}
		if !view.Segment.Disk.IsUsable() || view.NeedsRestoredIndex || len(view.Marked) > 0 && !id.Contains(view.Range) {
			obstacles = obstacles.Add(view.Range)
		}
	}
	return obstacles, hasSpace
}

// ReceivePack makes the store hold the pack id, whose batches are committed. If it has that pack, it fetches
// only the invalid blocks. Otherwise it copies the file to an archive disk, continuing an earlier attempt.
// A block that no copy supplies leaves its batches Damaged, and is reported as an error.
// The files that had a part of the range stay until reclamation has read the new one back.
func (s *Service) ReceivePack(id pack.ID, fetch packfile.Fetch) error {
	return s.receivePack(id, fetch, false)
}

// ReceivePackBesideSegments is ReceivePack for a pack with a declared loss, whose file has the only remains of a gap. It replaces the segments
// of its range although it may lack some of their batches. Their files stay while it is damaged, and the caller updates its supplement.
func (s *Service) ReceivePackBesideSegments(id pack.ID, fetch packfile.Fetch) error {
	if headroomBytes, _ := s.config.Disks.MeasureLogSpace(); len(s.config.Disks.ListArchive(id.Length())) == 0 && id.Length() > headroomBytes/2 {
		return disk.ErrNoSpace
	}
	// A rebuild of the catalog would prefer the file to the segments, so none is written for a replacement that is refused.
	if _, isInstalled := s.config.Extents.FindPack(id); !isInstalled {
		if err := s.checkSegmentsIntact(id); err != nil {
			return err
		}
	}
	return s.receivePack(id, fetch, true)
}

func (s *Service) receivePack(id pack.ID, fetch packfile.Fetch, mayOverlap bool) error {
	incoming := s.beginIncoming(id)
	if incoming == nil {
		return nil
	}
	if view, isFound := s.config.Extents.FindPack(id); isFound && view.Segment.Disk.IsUsable() {
		err := s.overwriteIncoming(incoming, view, func(o *packOverwriter) error { return o.repairDamage(fetch) })
		if err == nil || errors.Is(err, packfile.ErrNoValidBlock) {
			return err
		}
		s.config.Logger.Warn("repairing a pack in place failed", "path", view.Segment.Path(), "error", err)
		if incoming = s.beginIncoming(id); incoming == nil {
			return nil
		}
	}
	writer, header, err := s.prepareReception(incoming, fetch, mayOverlap)
	if err != nil {
		s.endIncoming(incoming)
		return err
	}
	return s.runIncoming(incoming, func() error {
		if err := writer.Write(func() error {
			err := writer.Receive(header, fetch, s.NewLocalFetch(writer.Class, id))
			s.config.Extents.SetPackReceived(writer.Target, err == nil)
			return err
		}); err != nil {
			s.config.Extents.SetPackReceived(writer.Target, false)
			return err
		}
		damaged := writer.ListDamagedBatches(header)
		// A batch that is stored in the range meanwhile must not cost the transfer.
		for attemptCount := 1; ; attemptCount++ {
			err := s.installReceivedPack(writer.Target, damaged, mayOverlap)
			if err == nil && len(writer.Invalid) > 0 {
				return packfile.NewNoValidBlockError(id, writer.Invalid)
			}
			if !errors.Is(err, extent.ErrChanged) || attemptCount == disk.AttemptCount {
				return err
			}
		}
	})
}

// beginIncoming waits for other transfers of the range, and returns nil if that is then held.
func (s *Service) beginIncoming(id pack.ID) *incomingPack {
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
	s.withMutex(func() {
		for !s.changed.WaitUntil(s.config.Runtime, &s.mutex, incomingPollInterval, tryBegin) {
		}
	})
	if state := s.config.Extents.State(id.Log); state.Indexed.Subtract(state.Damaged).Contains(id.Range) {
		s.endIncoming(incoming)
		return nil
	}
	return incoming
}

func (s *Service) endIncoming(incoming *incomingPack) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.incomingPacks = slices.DeleteFunc(s.incomingPacks, func(other *incomingPack) bool { return other == incoming })
	if incoming.file.Disk != nil {
		s.config.Reclaimer.Release(incoming.file)
	}
	s.changed.Broadcast()
}

// runIncoming runs work on incoming.file and then ends incoming. It stops waiting if the disk hangs.
func (s *Service) runIncoming(incoming *incomingPack, work func() error) error {
	return s.config.Disks.RunTask(incoming.file.Disk, func() error {
		defer s.endIncoming(incoming)
		return work()
	})
}

// overwriteIncoming is runIncoming for a repair of the pack of view in place.
func (s *Service) overwriteIncoming(incoming *incomingPack, view extent.View, repair func(*packOverwriter) error) error {
	s.config.Reclaimer.Claim(view.Segment)
	s.withMutex(func() { incoming.file = view.Segment })
	return s.runIncoming(incoming, func() error { return s.overwritePack(view.Extent, repair) })
}

// prepareReception fetches the header, and chooses and claims incoming.file.
func (s *Service) prepareReception(incoming *incomingPack, fetch packfile.Fetch, mayOverlap bool) (*packfile.Writer, pack.Header, error) {
	id := incoming.id
	header, err := packfile.FetchHeader(id, fetch)
	if err != nil {
		return nil, header, err
	}
	leftovers := s.listPackFiles(id)
	// The choices of other transfers take incoming.file into account.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replaced := slices.Collect(s.config.Extents.Iterate(id.Log, id.Range))
	leftover := s.claimLeftover(leftovers)
	incoming.file = leftover.Segment
	if leftover.path == "" {
		selected := s.selectReceivingDisk(header.FileBytes())
		if selected == nil {
			return nil, header, disk.ErrNoSpace
		}
		var generation uint64
		for _, view := range replaced {
			generation = max(generation, view.Segment.Generation()+1)
		}
		incoming.file = segment.NewPack(s.config.Runtime, selected, id, generation)
		s.config.Reclaimer.Claim(incoming.file)
	}
	writer := s.config.Packs.NewWriter(diskqueue.Repair, incoming.file)
	writer.ExistingPath = leftover.path
	writer.IsReadBackDeferred = true
	if len(replaced) == 0 || replaced[0].IsPack || mayOverlap {
		writer.Dispensable = packfile.SelectWholeFile(header.FileBytes())
	}
	return writer, header, nil
}

// claimLeftover claims the first of files that neither an extent nor another task uses, or returns zero.
func (s *Service) claimLeftover(files []packFile) packFile {
	for _, file := range files {
		// A task installs its file before it releases it, so the extents are checked second.
		if s.config.Reclaimer.Claim(file.Segment) && !s.isUsed(file.Segment) {
			return file
		}
		s.config.Reclaimer.Release(file.Segment)
	}
	return packFile{}
}

// isUsed reports whether an extent is stored in file, which is a pack.
func (s *Service) isUsed(file segment.Segment) bool {
	for view := range s.config.Extents.Iterate(file.Log, file.PackID().Range) {
		if view.Segment == file {
			return true
		}
	}
	return false
}

// selectReceivingDisk draws one of the disks on which the fewest packs are being written. It needs the mutex.
func (s *Service) selectReceivingDisk(sizeBytes uint64) *disk.Disk {
	candidates := s.config.Disks.ListArchive(sizeBytes)
	if len(candidates) == 0 {
		return s.selectPackDisk(sizeBytes)
	}
	// An urgent job of the archiver leaves repair less of a disk than another transfer does.
	loads := map[*disk.Disk]int{}
	for _, incoming := range s.incomingPacks {
		loads[incoming.file.Disk]++
	}
	for _, d := range candidates {
		loads[d] += 2 * s.config.CountArchiveJobs(d)
	}
	lowest := loads[slices.MinFunc(candidates, func(a, b *disk.Disk) int { return loads[a] - loads[b] })]
	return s.config.Disks.SelectAmong(slices.DeleteFunc(candidates, func(d *disk.Disk) bool { return loads[d] > lowest }))
}

// installReceivedPack makes the catalog name file, and leaves the files that it replaces to reclamation.
func (s *Service) installReceivedPack(file segment.Segment, damaged rangeset.Set, mayOverlap bool) error {
	id := file.PackID()
	defer s.config.Reclaimer.Request(file.Disk, id.Log) // The file may end up unused.
	if view, isFound := s.config.Extents.FindPack(id); isFound {
		return s.SwitchPack(view.Extent, file, damaged)
	}
	s.config.Extents.CloseAndAwaitIndexes(id.Log, id.Range, indexWaitTimeout)
	committed := s.config.FindCommitted(id.Log)
	if err := cmp.Or(s.SplitExtent(id.Log, id.Start, committed), s.SplitExtent(id.Log, id.End, committed)); err != nil {
		return err
	}
	_, removed, err := s.replaceWithPack(file, damaged, mayOverlap)
	s.requestReclamationOf(removed)
	switch {
	case err == nil:
		s.config.Logger.Info("received a pack", "log", id.Log, "range", id.Range, "path", file.Path())
	case errors.Is(err, extent.ErrChanged), errors.Is(err, packfile.ErrNoValidBlock), filesystem.IsNoSpace(err), filesystem.IsResourceShortage(err):
	case !s.config.Extents.State(id.Log).Indexed.Contains(id.Range):
		// The file may become the last copy, so the disk proves no loss until recovery has adopted it.
		if errors.Is(err, catalog.ErrNotReady) || !s.config.Catalog.IsReady() {
			file.Disk.MarkUncataloged()
		} else {
			file.Disk.CheckRecoveryError(err)
		}
	}
	return err
}
