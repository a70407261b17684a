package index

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// ListEntries returns the records whose batches overlap logRange. file is the index file
// that s was decoded from.
func (s *Summary) ListEntries(file []byte, logRange rangeset.Range) ([]record.Entry, error) {
	var result []record.Entry
	isListed := map[uint64]bool{} // Several rows can name one run.
	for _, value := range s.Rows() {
		run, err := decodeDescriptor(value)
		if err != nil || run.Offset+run.Length > uint64(len(file)) {
			return nil, fmt.Errorf("%w: a row has no valid run descriptor", ErrCorrupt)
		}
		if isListed[run.Offset] || run.LastBatchEnd <= logRange.Start {
			continue
		}
		isListed[run.Offset] = true
		entries, err := run.appendEntries(nil, file[run.Offset:][:run.Length], run.Range, run.LastBatchEnd)
		if err != nil {
			return nil, fmt.Errorf("%w: run at offset %d: %w", ErrCorrupt, run.Offset, err)
		}
		for _, entry := range entries {
			if entry.Location.Batch.Overlaps(logRange) {
				result = append(result, entry)
			}
		}
	}
	return result, nil
}
