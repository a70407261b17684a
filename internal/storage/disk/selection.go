package disk

import (
	"cmp"
	"errors"
	"slices"
)

// ErrNoDisk reports that no disk is usable.
var ErrNoDisk = errors.New("every disk is missing, failed or lost")

// Select returns a log disk for a new file that has availableBytes of space, or nil.
func (s *Set) Select(availableBytes uint64) *Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.selectDisk(func(d *Disk) bool { return d.space.AvailableBytes >= availableBytes })
}

// SelectLeastLoaded is Select that prefers, among the disks of one rank, those with the lowest value in loads.
func (s *Set) SelectLeastLoaded(availableBytes uint64, loads map[*Disk]int) *Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates := s.filterDisks(func(d *Disk) bool { return d.isUsableLogDisk() && d.space.AvailableBytes >= availableBytes })
	compare := func(a, b *Disk) int { return cmp.Or(a.computeRank()-b.computeRank(), loads[a]-loads[b]) }
	slices.SortStableFunc(candidates, compare)
	return s.drawDisk(func(d *Disk) bool { return slices.Contains(candidates, d) && compare(d, candidates[0]) == 0 })
}

// ListWritableLogDisks returns the usable log disks that have space for a small file. That may take half
// of the margin, because batches fill a disk up to the margin.
func (s *Set) ListWritableLogDisks() []*Disk {
	return s.listDisks(func(d *Disk) bool { return d.isUsableLogDisk() && d.space.AvailableBytes > s.MarginBytes()/2 })
}

// SelectAlternative returns a disk other than current that is not full, or nil.
func (s *Set) SelectAlternative(current *Disk) *Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.selectDisk(current.isAlternative)
}

// HasAlternative reports whether SelectAlternative would find a disk.
func (s *Set) HasAlternative(current *Disk) bool { return len(s.listDisks(current.isAlternative)) > 0 }

func (d *Disk) isAlternative(other *Disk) bool {
	return other != d && other.isUsableLogDisk() && !other.isFull()
}

// SelectForAppend decides whether a file on current takes a write that needs availableBytes
// of space. hasSpace is false if no disk has that space.
func (s *Set) SelectForAppend(current *Disk, availableBytes uint64) (keepsFile, hasSpace bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	accept := func(d *Disk) bool { return d.space.AvailableBytes >= availableBytes }
	if !current.isFull() && accept(current) {
		return true, true
	}
	best := s.selectDisk(accept)
	if best == nil {
		return false, false
	}
	return best.isFull() && accept(current), true
}

// computeRank returns a lower number for a disk that is better for new files.
func (d *Disk) computeRank() (rank int) {
	if d.isFull() {
		rank++
	}
	// Its extents do not count as copies while it is unread.
	if d.failureCount > 0 || d.readErrorCount > d.catalogErrorCount {
		rank += 2
	}
	return rank
}

// selectDisk is drawDisk among the log disks. It needs the mutex.
func (s *Set) selectDisk(accept func(*Disk) bool) *Disk {
	return s.drawDisk(func(d *Disk) bool { return !d.IsArchive && accept(d) })
}

// drawDisk draws one of the best-ranked disks that accept, in proportion to their
// available space, so that disks fill at the same time. It needs the mutex.
func (s *Set) drawDisk(accept func(*Disk) bool) (selected *Disk) {
	var totalWeight uint64
	for _, d := range s.disks {
		if !d.isUsable() || !accept(d) || selected != nil && d.computeRank() > selected.computeRank() {
			continue
		}
		if selected != nil && d.computeRank() < selected.computeRank() {
			totalWeight = 0
		}
		weight := d.space.AvailableBytes + 1
		totalWeight += weight
		if s.runtime.Uint64()%totalWeight < weight {
			selected = d
		}
	}
	return selected
}
