package storage

import (
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// payloadConcurrency is the number of reads of one ReadPayloads call that are completed at a time.
const payloadConcurrency = 32

// PayloadRead asks for the bytes of Entry's payload that start at Offset and fill Destination.
type PayloadRead struct {
	Entry       *record.Entry
	Offset      uint64
	Destination []byte
}

// Range returns the requested range of the payload.
func (r PayloadRead) Range() rangeset.Range {
	return rangeset.Range{Start: r.Offset, End: r.Offset + uint64(len(r.Destination))}
}

// LocatePayload returns the address by which every server knows the range r of a payload.
// It says nothing about where a server stores those bytes.
func LocatePayload(location *record.Location, r rangeset.Range) protocol.LogRange {
	return protocol.LogRange{Log: location.Log, Range: rangeset.Range{Start: location.Position + r.Start, End: location.Position + r.End}}
}

// ReadPayloads fills the destinations of reads with unverified bytes. It calls onRead once
// for each index of reads, concurrently, and returns after the last call. onRead may block.
func (s *Store) ReadPayloads(reads []PayloadRead, onRead func(index int, err error)) {
	if len(reads) > 1 {
		s.prefetch(reads)
	}
	platform.RunParallel(s.runtime, len(reads), payloadConcurrency, func(index int) {
		read := reads[index]
		target := LocatePayload(&read.Entry.Location, read.Range())
		onRead(index, s.ReadAt(target.Log, target.Range.Start, read.Destination))
	})
}
