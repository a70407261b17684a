package reclaim

import (
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// RemoveSegment deletes the segment or pack of replaced, and reports whether it is gone. The caller has durably
// stored that range elsewhere, and holds the lock of the extent that has it now. A file that measures more than the range,
// or cannot be measured, may have the last copy of other batches. It is left to ReclaimLog, which verifies a copy of all of it.
func (c *Reclaimer) RemoveSegment(replaced segment.Slice) (isRemoved bool) {
	return c.removeOrRecycle(replaced, nil)
}

// removeOrRecycle is RemoveSegment. recycle, unless nil, gets a file that has exactly the range, and reports whether it has renamed it.
func (c *Reclaimer) removeOrRecycle(replaced segment.Slice, recycle func(segment.Slice) bool) (isRemoved bool) {
	g := replaced.Segment
	// An open descriptor would keep the file's space.
	defer c.Files.Invalidate(segment.FileKey{Segment: g})
	if g.Start >= replaced.Start && g.Disk.IsReadable() {
		if end, err := g.FindEnd(); err == nil && end <= replaced.End {
			isRemoved = recycle != nil && end == replaced.End && recycle(replaced) || g.Disk.FileSystem.Remove(g.Path()) == nil
		}
	}
	if isRemoved {
		c.Writer.ForgetSegment(g)
	} else {
		c.Request(g.Disk, g.Log)
	}
	return isRemoved
}

// RetireSegments recycles or deletes the files on d of replaced, and their indexes. Their ranges are durably in installed,
// a verified pack that is locked. That file stays: a catalog rebuild may have indexed it like a segment before its installation.
func (c *Reclaimer) RetireSegments(d *disk.Disk, replaced []segment.Slice, installed segment.Segment) {
	recycler := c.Writer.NewRecycler()
	for _, old := range replaced {
		if old.Segment.Disk != d {
			continue
		}
		c.Extents.RemoveIndex(old)
		if old.Segment != installed {
			c.removeOrRecycle(old, recycler.Rename)
		}
	}
	recycler.Start()
}
