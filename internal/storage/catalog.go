package storage

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// fillCatalog fills a new catalog from the index files and the packs while the store runs.
func (s *Store) fillCatalog(handle *catalog.Handle) error {
	extents := s.extents.ListCataloged()
	rescan := func(removed segment.Slice) { s.adoptBatches([]segment.Slice{removed}, removed.End) }
	recatalog := func(e *extent.Extent) error {
		if s.tasks.IsStopped() {
			return task.ErrStopped
		}
		err := s.extents.Recatalog(handle, e, rescan)
		// Starting over would discard the work so far.
		for filesystem.IsResourceShortage(err) && s.tasks.Sleep(catalog.RetryDelay) {
			err = s.extents.Recatalog(handle, e, rescan)
		}
		return err
	}
	findDisk := func(e *extent.Extent) *disk.Disk {
		// The segments form one group, because each one that has to be scanned is indexed in RAM.
		if view := s.extents.View(e); view.IsPack {
			return view.Segment.Disk
		}
		return nil
	}
	if err := runPerDisk(s, extents, findDisk, recatalog); err != nil {
		return err
	}
	// Another file may have a range that Recatalog dropped.
	s.recoverAllDisks(handle)
	return nil
}

// runPerDisk calls action for each item. Those of one disk run in order, and the disks in parallel,
// as far as the memory has room for the rows that each call reads.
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
	platform.RunParallel(s.runtime, len(disks), min(len(disks), s.config.Limits.ComputeScanBytes()/extent.ScanBytes), func(position int) {
		for _, item := range groups[disks[position]] {
			if errs[position] = action(item); errs[position] != nil {
				return
			}
		}
	})
	return errors.Join(errs...)
}
