package restore

import (
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// addUnusedSegments extends fetch with a last resort: the other local files that overlap
// a damaged segment. A crash during a restore, or a disk that returns after its content
// was copied again, leaves such files, and the catalog names only one copy of a range.
func (s *Service) addUnusedSegments(fetch Fetch, damaged segment.Segment) Fetch {
	return func(r rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			for data := range fetch(r) {
				if !yield(data) {
					return
				}
			}
			segments, _ := s.ListCandidateSegments(damaged.Log, r) // A later restore lists an unreadable directory again.
			for _, g := range slices.DeleteFunc(segments, func(g segment.Segment) bool { return g == damaged }) {
				if data := g.ReadCopy(r); data != nil && !yield(data) {
					s.config.Logger.Warn("an unused segment had the only valid copy", "path", g.Path(), "range", r)
					return
				}
			}
		}
	}
}

// SubstituteUnusedBatches overwrites the Damaged ranges of packs in data, which ReadRaw read at start, with the intact
// batches of other files. A pack is restored only as a whole, so they may stay outside the catalog while a peer needs them.
func (s *Service) SubstituteUnusedBatches(class diskqueue.Class, log cluster.EpochID, start uint64, data []byte) {
	r := rangeset.Range{Start: start, End: start + uint64(len(data))}
	var damagedParts []segment.Slice
	for view := range s.config.Extents.Iterate(log, r) {
		if damage := view.ListDamage().Intersect(rangeset.Set{r}); view.IsPack && len(damage) > 0 {
			damagedParts = append(damagedParts, segment.Slice{Range: rangeset.Range{Start: damage[0].Start, End: damage[len(damage)-1].End}, Segment: view.Segment})
		}
	}
	for _, damaged := range damagedParts {
		segments, _ := s.ListCandidateSegments(log, damaged.Range) // The result proves no absence.
		for _, g := range slices.DeleteFunc(segments, func(g segment.Segment) bool { return g == damaged.Segment }) {
			part := rangeset.Range{Start: max(g.Start, damaged.Start), End: damaged.End}
			scanner := segment.NewScanner(segment.Slice{Range: part, Segment: g, IsReadable: true, Requester: diskqueue.Requester{Class: class}})
			for found := range scanner.ScanRange(part) {
				if found.IsIntact {
					copy(data[found.Start-start:], found.Batch.Bytes)
				}
			}
			scanner.Close()
		}
	}
}

// mergeUnusedBlocks overwrites the file ranges invalid of data, which has the blocks of the pack cataloged from
// fileOffset on, with the valid blocks of other local files of that pack. It returns the ranges that stay invalid.
func (s *Service) mergeUnusedBlocks(class diskqueue.Class, cataloged segment.Segment, data []byte, fileOffset uint64, invalid rangeset.Set) rangeset.Set {
	if len(invalid) == 0 {
		return nil
	}
	id := cataloged.PackID()
	for _, file := range s.listPackFiles(id) {
		isTemporary := file.path != file.Path()
		if file.Segment == cataloged || isTemporary || len(invalid) == 0 {
			continue
		}
		// A later repair reads an unreadable file again.
		other, err := file.ReadPackBlocks(diskqueue.Requester{Class: class}, rangeset.Range{Start: fileOffset, End: fileOffset + uint64(len(data))})
		if err == nil {
			valid := invalid.Subtract(id.FindInvalidBlocks(other.Bytes, fileOffset))
			for _, r := range valid {
				copy(data[r.Start-fileOffset:], other.Bytes[r.Start-fileOffset:r.End-fileOffset])
			}
			invalid = invalid.Subtract(valid)
		}
		other.Release()
	}
	return invalid
}

// mayReach reports whether g may have bytes beyond the log offset. An earlier process may have
// written it with other settings, so only its name, its extent or its size can tell.
func (s *Service) mayReach(g segment.Segment, offset uint64) (bool, error) {
	if g.IsPack() {
		return offset < g.PackEnd, nil
	}
	// A segment of this process may be growing.
	if offset < g.Start+s.config.SegmentBytes+batch.MaxBytes {
		return true, nil
	}
	if end := s.config.Extents.FindFileEnd(g); end > 0 {
		return offset < end, nil
	}
	end, err := g.FindEnd()
	return offset < end, err
}

// ListCandidateSegments returns the files of log that may hold a part of r, and no old content. It fails
// unless it has listed every disk, and then returns the files of the others.
func (s *Service) ListCandidateSegments(log cluster.EpochID, r rangeset.Range) (segments []segment.Segment, listErr error) {
	disks, hasAllDisks := s.config.Disks.ListForProof()
	if !hasAllDisks {
		listErr = errors.New("a disk is missing, fails its writes or was not read completely")
	}
	for _, d := range disks {
		names, err := disk.ConfirmListing(d, func() ([]string, error) { return d.FileSystem.List(segment.Segment{Disk: d, Log: log}.Directory()) })
		if err != nil && !disk.IsAbsent(err) {
			listErr = err
		}
		for _, name := range names {
			g, indexed, isValid := segment.ParseFileName(d, log, name)
			if !isValid || !indexed.IsEmpty() || g.Start >= r.End {
				continue
			}
			isCandidate, err := s.mayReach(g, r.Start)
			if isCandidate && err == nil {
				err = s.config.Extents.Trim(g)
			}
			if err != nil {
				listErr = err
			} else if isCandidate {
				segments = append(segments, g)
			}
		}
	}
	return segments, listErr
}

// packFile is a file of a pack, complete or not.
type packFile struct {
	segment.Segment
	path string
}

// listPackFiles returns the files of the pack id that it finds on the usable disks.
func (s *Service) listPackFiles(id pack.ID) (files []packFile) {
	disks := s.config.Disks.ListUsable()
	// mutex guards found, to which a task on a hung disk may add late.
	var mutex sync.Mutex
	found := map[*disk.Disk][]string{}
	s.config.Disks.RunOnDisks(disks, func(d *disk.Disk) error {
		names, err := d.Bind(diskqueue.Repair).List(segment.Segment{Disk: d, Log: id.Log}.Directory())
		mutex.Lock()
		defer mutex.Unlock()
		found[d] = names
		return err
	})
	mutex.Lock()
	defer mutex.Unlock()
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
