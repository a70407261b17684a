package packfile

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

func (a *Accessor) scanMetadata(source Source, end uint64, yield func(segment.Span) bool) uint64 {
	storage := buffer.Get(batch.MaxBytes)
	defer storage.Release()
	key := segment.FileKey{Segment: source.Segment}
	loadedEnd := source.Start
	offset := source.Start
	for offset < min(end, source.End) {
		if a.Files.ReadLog(source.Requester, source.Segment, storage.Bytes[:batch.Alignment], offset) != nil {
			break
		}
		length, metadataBytes, err := batch.PeekLengths(storage.Bytes, source.Segment.Log, offset)
		if err != nil || offset+uint64(length) > source.End {
			break
		}
		for loadedEnd < min(offset+uint64(length)+batch.Alignment, source.End) {
			var ranges []rangeset.Range
			for stop := min(loadedEnd+segment.ReadAheadBytes, source.End); loadedEnd < stop; loadedEnd = min(stop, loadedEnd+64<<10) {
				ranges = append(ranges, rangeset.Range{Start: loadedEnd - source.Segment.Start, End: min(stop, loadedEnd+64<<10) - source.Segment.Start})
			}
			a.Files.Load(source.Requester, key, ranges, 0)
		}
		if metadataBytes > batch.Alignment && a.Files.ReadLog(source.Requester, source.Segment, storage.Bytes[batch.Alignment:metadataBytes], offset+batch.Alignment) != nil {
			break
		}
		b, err := batch.DecodeMetadata(storage.Bytes, source.Segment.Log, offset)
		if err != nil {
			break
		}
		if !yield(segment.Span{Range: b.Range(), Batch: b, IsIntact: true}) {
			break
		}
		offset = b.Range().End
	}
	return offset
}

var _ = errors.New
var _ = fmt.Sprint
var _ = disk.IsDamage
