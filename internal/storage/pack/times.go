package pack

import (
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// ReadBatchTimes returns the Unix nanoseconds of each batch, by the log offset of its end.
func (r Reader) ReadBatchTimes(header Header) (map[uint64]int64, error) {
	data, err := r.readRange(rangeset.Range{Start: header.tableStart, End: header.directoryStart})
	if err != nil {
		return nil, err
	}
	times := map[uint64]int64{}
	decoder := codec.NewDecoder(data)
	for offset := r.ID.Start; len(decoder.Remaining()) > 0; {
		entry := readTableBatch(decoder, r.ID.Log, offset)
		if err := decoder.Err(); err != nil {
			return nil, r.ID.newCorruptError("batch table: %v", err)
		}
		offset = entry.logRange().End
		times[offset] = entry.UnixNanos
	}
	return times, nil
}
