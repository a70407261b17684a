package segment

import (
	"encoding/binary"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// Trimming turns a segment that overwrote a spare file into what appending would have left: the file ends
// with the last write, and the sectors that a torn write missed are zeros. No other code knows of old content.
//
// The truncation is not synced. If a power loss reverts it, the footer returns and the file is trimmed again.

var zeroFingerprint = computeFingerprint(make([]byte, batch.SectorBytes))

// trimmer examines one file that has a footer. Its offsets are log offsets.
type trimmer struct {
	Segment
	footer
	// table has the fingerprints of the recycled sectors. A damaged one only keeps its sector.
	table []byte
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

// Trim removes the old content from g, which has fileBytes and no writer. Its bytes below the log
// offset syncedEnd are known to be new, and no batch below mark is torn. It does nothing to a file without a footer or its copy.
func (g Segment) Trim(fileBytes, syncedEnd, mark uint64) error {
	f, isValid, err := g.findFooter(fileBytes, syncedEnd)
	if !isValid {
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
	trailer, err := g.Read(rangeset.Range{Start: g.Start + f.capacityBytes, End: g.Start + fileBytes})
	if err != nil {
		return err
	}
	defer trailer.Release()
	t := trimmer{g, f, trailer.Bytes}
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

func (g Segment) findFooter(fileBytes, syncedEnd uint64) (f footer, isValid bool, err error) {
	if fileBytes < footerBytes || fileBytes%batch.Alignment != 0 {
		return footer{}, false, nil
	}
	f, isValid, err = g.readFooter(fileBytes-footerBytes, fileBytes)
	if copyOffset := locateFooterCopy(fileBytes); err == nil && !isValid && g.Start+copyOffset >= syncedEnd {
		// Most files without a footer have a batch there, whose read error must not fail the trimming.
		f, isValid, _ = g.readFooter(copyOffset, fileBytes)
	}
	return f, isValid, err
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
func (t trimmer) isOld(sector []byte, offset uint64) bool {
	expected := zeroFingerprint
	if fileOffset := offset - t.Start; fileOffset < t.recycledBytes {
		expected = binary.LittleEndian.Uint32(t.table[fileOffset/batch.SectorBytes*fingerprintBytes:])
	}
	return computeFingerprint(sector) == expected
}

// findChangedEnd returns the end of the last block that is not old, or lowerBound if that is higher.
func (t trimmer) findChangedEnd(lowerBound uint64) (uint64, error) {
	for end := t.Start + t.capacityBytes; end > lowerBound; {
		start := end - min(ReadAheadBytes, end-lowerBound)
		data, err := t.Read(rangeset.Range{Start: start, End: end})
		if err != nil {
			return 0, err
		}
		for end > start && t.isOld(data.Bytes[end-start-batch.SectorBytes:end-start], end-batch.SectorBytes) {
			end -= batch.SectorBytes
		}
		data.Release()
		if end > start {
			return alignUp(end), nil
		}
	}
	return lowerBound, nil
}

// scanBatches examines the batches from start to changedEnd. New bytes can equal the old ones, so the
// last batch may end later. suspects are the ranges in which a torn write may have left old sectors.
func (t trimmer) scanBatches(start, changedEnd uint64) (end uint64, suspects rangeset.Set, err error) {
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
	if scanner.HasUnreadBytes {
		return 0, nil, fmt.Errorf("scan %s: %w", t.Path(), scanner.Err)
	}
	// What is committed was synced, so its damage is corruption, and every byte may help to repair it.
	return end, suspects.Intersect(rangeset.Set{}.Add(rangeset.Range{Start: watermark, End: end})), nil
}

// clearOldSectors durably replaces the parts of suspects that are in old sectors with zeros.
func (t trimmer) clearOldSectors(file filesystem.File, suspects rangeset.Set) error {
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

func (t trimmer) clearPart(file filesystem.File, part rangeset.Range, suspects rangeset.Set) error {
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
