package check

import (
	"slices"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// checkWriteOnce requires that no byte was given out twice, and that every byte that
// was seen comes from a request that may have stored it there.
func (x *index) checkWriteOnce(verdict *Verdict) {
	allocations := rangeIndex{}
	for _, operation := range x.listSuccessful(history.Append, history.Reserve) {
		allocations.add(operation.Receipt, operation)
	}
	allocations.sortRanges()
	for _, ranges := range []rangeIndex{x.receipts, x.chunks, allocations} {
		requireDisjoint(verdict, ranges)
	}
	for _, reservation := range x.listSuccessful(history.Reserve) {
		verdict.require(allocations.findOverlapping(reservation.Receipt)[0].operation == reservation, "the range was reserved twice: %v", reservation)
	}
	for _, chunk := range x.listSuccessful(history.StoredChunk) {
		hasSource := slices.ContainsFunc(x.writesByPayload[chunk.Payload], func(write *history.Operation) bool {
			isAtTarget := write.Kind == history.Append || write.Range == chunk.Range
			return isAtTarget && write.Name == chunk.Range.Prefix() && write.Outcome.MayHaveStored()
		})
		verdict.require(hasSource, "no request may have stored the chunk: %v; requests with its payload: %v", chunk, x.writesByPayload[chunk.Payload])
	}
	for _, read := range x.listSuccessful(history.Read) {
		_, isCovered := x.chunks.findCovering(read.Range)
		verdict.require(isCovered, "the read returned bytes that the read-back does not have: %v", read)
	}
	for _, write := range filterByOutcome(x.byKind[history.Write], history.Written) {
		verdict.require(len(x.chunks.findOverlapping(write.Range)) > 0, "the write was refused although its range is unwritten: %v", write)
	}
	for _, listing := range x.listSuccessful(history.ListFiles) {
		for _, file := range listing.Entries {
			_, isCovered := x.chunks.findCovering(history.Range{File: file.Name, Offset: file.Size - 1, Length: 1})
			verdict.require(file.Size == 0 || isCovered, "the last byte of file=%v is not in the read-back: %v", file, listing)
		}
	}
}

func requireDisjoint(verdict *Verdict, ranges rangeIndex) {
	for _, entries := range ranges {
		for i := 1; i < len(entries); i++ {
			verdict.require(entries[i-1].End() <= entries[i].Offset, "ranges overlap: %v and %v", entries[i-1].operation, entries[i].operation)
		}
	}
}
