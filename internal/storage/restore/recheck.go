package restore

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// A Damaged range of a segment can have intact batches: a read error may end, a failed raw read marks the whole
// extent, and earlier releases did so for a truncation. A range that is Damaged on every server can be declared lost.

// recheckInterval separates the scans of an extent that clear no damage, since repair retries every second.
const recheckInterval = 10 * time.Second

func isOutOfSpace(err error) bool {
	return errors.Is(err, disk.ErrNoSpace) || filesystem.IsNoSpace(err)
}

// clearIntactBatches follows a restore that failed with cause. If that is a lack of space, it makes the batches in
// damage held that are intact on the device. It reports whether that has left no damage in the extent.
func (r *restorer) clearIntactBatches(damage rangeset.Set, cause error) (isRepaired bool) {
	s, e := r.service, r.view.Extent
	if r.view.IsPack || !isOutOfSpace(cause) {
		return false
	}
	now := s.config.Runtime.Now()
	var isRecent bool
	s.withMutex(func() {
		maps.DeleteFunc(s.recheckTimes, func(_ *extent.Extent, last time.Time) bool { return now.Sub(last).Abs() >= recheckInterval })
		_, isRecent = s.recheckTimes[e]
	})
	// Only the restore of a Damaged range replaces a lost index.
	if isRecent || !r.mayKeepFile() {
		return false
	}
	intact := r.listDurableBatches(damage)
	if len(intact) == 0 {
		s.withMutex(func() { s.recheckTimes[e] = s.config.Runtime.Now() })
		return false
	}
	s.config.Logger.Info("batches that counted as damaged are intact", "path", r.view.Segment.Path(), "range", intact[0], "intact_bytes", intact.Length())
	s.config.Files.Invalidate(segment.FileKey{Segment: r.view.Segment})
	return len(s.config.Extents.ClearDamage(e, intact)) == 0
}

// listDurableBatches returns the batches in ranges that the device has intact after a sync. It returns
// none after any error but a truncation, because the next raw read would mark them again.
func (r *restorer) listDurableBatches(ranges rangeset.Set) (intact rangeset.Set) {
	target, class := r.view.Segment, r.view.Requester.Class
	file, err := target.OpenForUpdate(class, target.Path())
	if err != nil {
		return nil
	}
	defer file.Close()
	// A repair in place may have left blocks unsynced.
	if target.Disk.TrackWrite(class, 0, file.Sync) != nil {
		return nil
	}
	scanner := segment.NewScanner(r.view.Slice)
	defer scanner.Close()
	for _, scanned := range ranges {
		for found := range scanner.ScanRange(scanned) {
			if scanner.HasUnreadBytes {
				return nil
			}
			if found.IsIntact {
				intact = intact.Add(found.Range)
			}
		}
	}
	return intact
}

// checkDamageCleared fails if batchRange, which is intact in the segment of view, is Damaged after any restore in progress.
func (s *Service) checkDamageCleared(view extent.View, batchRange rangeset.Range) error {
	current, isCurrent := s.config.Extents.Lock(view.Extent)
	if !isCurrent {
		return nil
	}
	defer s.config.Extents.Unlock(view.Extent)
	if current.Segment != view.Segment || !s.isDamaged(view, batchRange) {
		return nil
	}
	return fmt.Errorf("batch %v of %s is intact, but repair has not cleared its damage yet; retry, and add space if that persists", batchRange, view.Segment.Path())
}

func (s *Service) isDamaged(view extent.View, r rangeset.Range) bool {
	return len(s.config.Extents.State(view.Segment.Log).Damaged.Intersect(rangeset.Set{r})) > 0
}
