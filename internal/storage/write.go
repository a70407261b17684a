package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/logwriter"
)

// Write stores verified, consecutive batches of one log, whose Bytes are aligned and
// are not retained, unlike their Entries. When it succeeds they are held and Lookup finds them. Batches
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
	s.archiver.WaitForLogSpace()
	s.extents.WaitForIndexingInBackground()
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
	s.extents.WaitForIndexing()
	err := s.writer.Append(logwriter.Request{Batches: batches, Class: class, MarginBytes: marginBytes, IsLiveLog: isLiveLog})
	if err == nil {
		err = s.RestoreFromBatches(class, batches, written)
	}
	if filesystem.IsNoSpace(err) {
		// A quota or fragmented free space can refuse a write that the measured space allows.
		err = fmt.Errorf("%w: %w", disk.ErrNoSpace, err)
	}
	if errors.Is(err, disk.ErrNoSpace) && marginBytes > 0 {
		s.disks.MarkExhausted(filesystem.IsNoSpace(err))
	}
	if err != nil {
		return fmt.Errorf("write range %v of log %v: %w", written, log, err)
	}
	return nil
}
