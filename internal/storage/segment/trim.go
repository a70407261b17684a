package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// Trimming turns a segment that overwrote a spare file into what appending would have left: the file ends
// with the last write, and the sectors that a torn write missed are zeros. No other code knows of old content.
//
// The truncation is not synced. If a power loss reverts it, the footer returns and the file is trimmed again.

// maxUnreadBytes ends the trimming of a file on a disk whose every read fails.
const maxUnreadBytes = 16 * isolationBytes

// ErrUnreadableEnd reports that a read error may hide the last batches of a segment, so that it stays untrimmed.
var ErrUnreadableEnd = errors.New("a read error may hide a batch")

var zeroFingerprint = computeFingerprint(make([]byte, batch.SectorBytes))

// trimmer examines one file that has a footer. Its offsets are log offsets.
type trimmer struct {
	Segment
	footer
	// table has the fingerprints of the recycled sectors. A damaged one only keeps its sector.
	table []byte
	// unread holds the ranges that might have batches, and whose read failed, last with readErr. None below keptEnd may be removed.
	unread  rangeset.Set
	readErr error
	keptEnd uint64
}

// Truncate removes the bytes of g that follow the log offset end, if it has any.
func (g Segment) Truncate(end uint64) error {
	file, err := g.openRaw(diskqueue.Live, filesystem.Update)
	if err != nil {
		return err
	}
	defer file.Close()
	return g.Disk.TrackWrite(diskqueue.Live, 0, func() error { return file.Truncate(int64(end - g.Start)) })
}

// Trim removes the old content from g, which has fileBytes and no writer. Its bytes below the log offset syncedEnd are known to
// be new, no batch below mark is torn, and those below indexedEnd are in use. It does nothing to a file without a footer or its copy.
//
// It also removes unreadable bytes, if they lie beyond mark and indexedEnd, and an unwritten block separates them
// from the last batch. Each write follows the sync of the previous one, so they cannot be part of a synced batch.
func (g Segment) Trim(fileBytes, syncedEnd, mark, indexedEnd uint64) error {
	t := &trimmer{Segment: g, keptEnd: max(mark, indexedEnd)}
	if hasFooter, err := t.findFooter(fileBytes, syncedEnd); !hasFooter {
		return err
	}
	file, err := g.openRaw(diskqueue.Live, filesystem.Update|filesystem.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	// The device must have whatever a killed process has left in the page cache.
	if err := g.Disk.TrackWrite(diskqueue.Live, 0, file.Sync); err != nil {
		return err
	}
	if t.recycledBytes > 0 {
		table, err := g.Read(rangeset.Range{Start: g.Start + t.capacityBytes, End: g.Start + fileBytes - footerBytes})
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnreadableEnd, err)
		}
		defer table.Release()
		t.table = table.Bytes
	}
	end, err := t.findChangedEnd(syncedEnd)
	if err != nil {
		return err
	}
	end, suspects, err := t.scanBatches(syncedEnd, end)
	if err != nil {
		return err
	}
	if err := t.clearOldSectors(file, suspects.Subtract(rangeset.Set{}.Add(rangeset.Range{End: mark}))); err != nil {
		return err
	}
	return g.Truncate(end)
}

// findFooter sets t.footer. If the last block is unreadable and has no copy, it assumes a file of zeros. In any
// other file that block follows changed ones, so checkUnread fails.
func (t *trimmer) findFooter(fileBytes, syncedEnd uint64) (hasFooter bool, err error) {
	if fileBytes < footerBytes || fileBytes%batch.Alignment != 0 {
		return false, nil
	}
	t.footer, hasFooter, err = t.readFooter(fileBytes-footerBytes, fileBytes)
	if hasFooter || disk.IsInconclusive(err) || disk.IsAbsent(err) {
		return hasFooter, err
	}
	if copyOffset := locateFooterCopy(fileBytes); t.Start+copyOffset >= syncedEnd {
		// Most files without a footer have a batch there, whose read error must not fail the trimming.
		t.footer, hasFooter, _ = t.readFooter(copyOffset, fileBytes)
	}
	if hasFooter || err == nil {
		return hasFooter, nil
	}
	t.footer = footer{id: t.ID, capacityBytes: fileBytes - footerBytes}
	t.unread, t.readErr = rangeset.Set{{Start: t.Start + t.capacityBytes, End: t.Start + fileBytes}}, err
	return true, nil
}

// readAvailable is Read that returns zeros for the unread ranges, after errors that may be lasting.
func (t *trimmer) readAvailable(r rangeset.Range) (data *buffer.Buffer, unread rangeset.Set, err error) {
	scanner := NewScanner(Slice{Range: r, Segment: t.Segment, IsReadable: true})
	defer scanner.Close()
	data = buffer.Get(int(r.Length()))
	scanner.Read(data.Bytes, r.Start)
	if err := t.recordUnread(scanner); err != nil {
		data.Release()
		return nil, nil, err
	}
	return data, scanner.unread, nil
}

// recordUnread adds to t.unread. It fails unless the errors of scanner may be those of a few bad sectors.
func (t *trimmer) recordUnread(scanner *Scanner) error {
	t.unread = t.unread.Union(scanner.unread)
	if scanner.file == nil || disk.IsInconclusive(scanner.Err) || t.unread.Length() > maxUnreadBytes {
		return fmt.Errorf("read %s: %w", t.Path(), scanner.Err)
	}
	if scanner.HasUnreadBytes {
		t.readErr = scanner.Err
	}
	return nil
}

// checkUnread fails if t.unread may hide a synced batch, given that the readable ones reach the log offset end.
func (t *trimmer) checkUnread(end uint64) error {
	if len(t.unread) > 0 && t.unread[0].Start < max(end+batch.Alignment, t.keptEnd) {
		return fmt.Errorf("%w at offset %d of log %v: %w", ErrUnreadableEnd, t.unread[0].Start, t.Log, t.readErr)
	}
	return nil
}

// readFooter decodes the block at fileOffset of g, which has fileBytes.
func (g Segment) readFooter(fileOffset, fileBytes uint64) (f footer, isValid bool, err error) {
	block, err := g.Read(rangeset.Range{Start: g.Start + fileOffset, End: g.Start + fileOffset + footerBytes})
	if err != nil {
		return footer{}, false, err
	}
	defer block.Release()
	f, isValid = decodeFooter(block.Bytes, g.ID, fileBytes)
	return f, isValid, nil
}

// isOld reports whether sector, which was read at offset, still has the content of the spare file.
func (t *trimmer) isOld(sector []byte, offset uint64) bool {
	expected := zeroFingerprint
	if fileOffset := offset - t.Start; fileOffset < t.recycledBytes {
		expected = binary.LittleEndian.Uint32(t.table[fileOffset/batch.SectorBytes*fingerprintBytes:])
	}
	return computeFingerprint(sector) == expected
}

// findChangedEnd returns the end of the last readable block that is not old, or lowerBound if that is higher.
func (t *trimmer) findChangedEnd(lowerBound uint64) (uint64, error) {
	for end := t.Start + t.capacityBytes; end > lowerBound; {
		start := end - min(ReadAheadBytes, end-lowerBound)
		data, unread, err := t.readAvailable(rangeset.Range{Start: start, End: end})
		if err != nil {
			return 0, err
		}
		for ; end > start; end -= batch.SectorBytes {
			sector := rangeset.Range{Start: end - batch.SectorBytes, End: end}
			if !unread.Contains(sector) && !t.isOld(data.Bytes[sector.Start-start:end-start], sector.Start) {
				break
			}
		}
		data.Release()
		if end > start {
			return alignUp(end), t.checkUnread(alignUp(end))
		}
	}
	return lowerBound, t.checkUnread(lowerBound)
}

// scanBatches examines the batches from start to changedEnd. New bytes can equal the old ones, so the
// last batch may end later. suspects are the ranges in which a torn write may have left old sectors.
func (t *trimmer) scanBatches(start, changedEnd uint64) (end uint64, suspects rangeset.Set, err error) {
	scanner := NewScanner(Slice{Range: rangeset.Range{Start: t.Start, End: t.Start + t.capacityBytes}, Segment: t.Segment, IsReadable: true})
	defer scanner.Close()
	var watermark uint64
	for end = start; end < changedEnd; {
		found := scanner.Scan(end, changedEnd)
		end = found.End
		if found.Batch == nil {
			suspects = suspects.Add(found.Range)
			continue
		}
		watermark = max(watermark, found.Batch.Watermark)
		if !found.IsIntact {
			suspects = suspects.Union(found.Batch.ListTornRanges())
		}
	}
	if err := cmp.Or(t.recordUnread(scanner), t.checkUnread(end)); err != nil {
		return 0, nil, err
	}
	// What is committed was synced, so its damage is corruption, and every byte may help to repair it.
	return end, suspects.Intersect(rangeset.Set{}.Add(rangeset.Range{Start: watermark, End: end})), nil
}

// clearOldSectors durably replaces the parts of suspects that are in old sectors with zeros.
func (t *trimmer) clearOldSectors(file filesystem.File, suspects rangeset.Set) error {
	if len(suspects) == 0 || t.recycledBytes == 0 {
		return nil
	}
	var blocks rangeset.Set
	for _, r := range suspects {
		blocks = blocks.Add(rangeset.Range{Start: r.Start / batch.Alignment * batch.Alignment, End: alignUp(r.End)})
	}
	for _, r := range blocks {
		for start := r.Start; start < r.End; start += ReadAheadBytes {
			part := rangeset.Range{Start: start, End: min(start+ReadAheadBytes, r.End)}
			if err := t.clearPart(file, part, suspects.Intersect(rangeset.Set{part})); err != nil {
				return err
			}
		}
	}
	return t.Disk.TrackWrite(diskqueue.Live, 0, file.Sync)
}

func (t *trimmer) clearPart(file filesystem.File, part rangeset.Range, suspects rangeset.Set) error {
	data, err := t.Read(part)
	if err != nil {
		return err
	}
	defer data.Release()
	var old rangeset.Set
	for offset := part.Start; offset < part.End; offset += batch.SectorBytes {
		if t.isOld(data.Bytes[offset-part.Start:][:batch.SectorBytes], offset) {
			old = old.Add(rangeset.Range{Start: offset, End: offset + batch.SectorBytes})
		}
	}
	old = old.Intersect(suspects)
	for _, r := range old {
		clear(data.Bytes[r.Start-part.Start : r.End-part.Start])
	}
	if len(old) == 0 {
		return nil
	}
	return t.Disk.TrackOverwrite(diskqueue.Live, part.Length(), func() error { return file.WriteBuffers([][]byte{data.Bytes}, int64(part.Start-t.Start)) })
}
