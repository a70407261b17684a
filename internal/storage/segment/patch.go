package segment

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// Patch is the known content of a log range. Its zero value covers nothing.
type Patch struct {
	rangeset.Range
	Data []byte
}

// applyTo overwrites the covered part of destination, which holds the log bytes from offset on.
func (p Patch) applyTo(destination []byte, offset uint64) {
	overlap := p.Intersect(rangeset.Range{Start: offset, End: offset + uint64(len(destination))})
	if !overlap.IsEmpty() {
		copy(destination[overlap.Start-offset:], p.Data[overlap.Start-p.Start:overlap.End-p.Start])
	}
}
