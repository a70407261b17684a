package tail

import (
	"cmp"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// rangeConcurrency is the number of ranges of one request that are read at a time.
const rangeConcurrency = 16

// readRanges fills data with the concatenation of ranges from its byte dataOffset on. It returns the error of the first range that fails.
func (t *Tail) readRanges(ranges []rangeset.Range, dataOffset uint64, data []byte, read func(fileOffset uint64, destination []byte) error) error {
	type part struct {
		fileOffset  uint64
		destination []byte
	}
	var parts []part
	var start uint64
	for _, r := range ranges {
		overlap := rangeset.Range{Start: start, End: start + r.Length()}.Intersect(rangeset.Range{Start: dataOffset, End: dataOffset + uint64(len(data))})
		if !overlap.IsEmpty() {
			parts = append(parts, part{r.Start + overlap.Start - start, data[overlap.Start-dataOffset : overlap.End-dataOffset]})
		}
		start += r.Length()
	}
	errs := make([]error, len(parts))
	platform.RunParallel(t.Runtime, len(parts), rangeConcurrency, func(index int) {
		platform.GrowStack()
		errs[index] = read(parts[index].fileOffset, parts[index].destination)
	})
	return cmp.Or(errs...)
}
