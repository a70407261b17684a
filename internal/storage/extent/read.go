package extent

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/content"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// NewReader returns the reader for the file format of view's extent. It does no I/O.
func (t *Table) NewReader(view View) content.Reader {
	reader := &segment.Reader{Slice: view.Slice, Files: t.config.Files, AwaitWriter: func() bool {
		t.LockLog(view.Segment.Log).Release()
		return t.View(view.Extent).IsOpen
	}}
	if view.Segment.IsPack() {
		return segment.PackReader{Reader: reader}
	}
	return reader
}

// Read calls read for the extent at offset, and again if it failed because
// Restore or the archiver replaced the segment meanwhile.
func (t *Table) Read(requester diskqueue.Requester, log cluster.EpochID, offset uint64, read func(View) error) (View, error) {
	view, err := t.Find(log, offset)
	for err == nil {
		if !view.IsReadable {
			return view, view.NewUnreadableError()
		}
		view.Requester = requester
		if err = read(view); err == nil {
			break
		}
		if current, _ := t.Find(log, offset); current.Extent != nil && current.Segment != view.Segment {
			view = current
			err = nil
		}
	}
	return view, err
}

// ReadIndex returns the verified index file of an extent.
func ReadIndex(view segment.Slice) (encoded []byte, summary *index.Summary, err error) {
	if !view.IsReadable {
		return nil, nil, view.NewUnreadableError()
	}
	if encoded, err = view.Segment.Disk.ReadFileAs(view.Requester.Class, view.Segment.IndexPath(view.Range)); err == nil {
		summary, err = index.DecodeSummary(encoded, view.Segment.Log, view.Range)
	}
	if err != nil {
		return nil, nil, err
	}
	return encoded, summary, nil
}

// ReadSummary returns the verified catalog rows of an extent, from its pack or its index file, and the damage
// that it noticed. It fails for a pack with a damaged summary if a scan finds every batch, since that yields an intact pack.
func ReadSummary(view View) (summary *index.Summary, damaged rangeset.Set, err error) {
	if !view.IsPack {
		_, summary, err = ReadIndex(view.Slice)
		return summary, nil, err
	}
	if !view.IsReadable {
		return nil, nil, view.NewUnreadableError()
	}
	summary, err = packfile.ReadSummaryWith(view.Requester.Class, view.Segment, pack.Reader.ReadSummary)
	if !errors.Is(err, pack.ErrCorrupt) || HasAllMetadata(view.Slice) {
		return summary, nil, err
	}
	summary, err = packfile.ReadSummaryWith(view.Requester.Class, view.Segment, pack.Reader.RecoverSummary)
	return summary, rangeset.Set{view.Range}, err
}

// HasAllMetadata reports whether a scan of view finds valid metadata for every batch.
func HasAllMetadata(view segment.Slice) bool {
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

// NewPackSource returns view as a source of a pack, whose reads mark the damage that they find.
func (t *Table) NewPackSource(view View) packfile.Source {
	return packfile.Source{Slice: view.Slice, MarkDamaged: func(r rangeset.Range) { t.MarkDamaged(view, r) }}
}
