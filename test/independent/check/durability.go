package check

import (
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// checkDurability requires that the read-back has every acknowledged payload at its
// receipt, and that every read returned the bytes of the read-back.
func (x *index) checkDurability(verdict *Verdict) {
	verdict.require(len(x.listSuccessful(history.ReadBack)) > 0, "the history has no complete read-back: %v", x.byKind[history.ReadBack])
	for _, readBack := range x.byKind[history.ReadBack] {
		for _, write := range x.listSuccessful(history.Append, history.Write, history.Put) {
			if !write.End.Before(readBack.Start) {
				verdict.require(false, "the read-back started at %s, before the end of %v", readBack.Start, write)
			}
		}
	}
	for _, write := range x.listSuccessful(history.Append, history.Write) {
		chunks := x.chunks.findOverlapping(write.Receipt)
		if len(chunks) == 0 {
			verdict.require(false, "the acknowledged range is lost: %v", write)
			continue
		}
		chunk := chunks[0]
		verdict.require(chunk.Range == write.Receipt && chunk.operation.Payload == write.Payload,
			"the acknowledged range holds payload=%v at %v: %v", chunk.operation.Payload, chunk.Range, write)
	}
	for _, read := range x.listSuccessful(history.Read) {
		if chunks, isCovered := x.chunks.findCovering(read.Range); isCovered {
			verdict.require(read.Digest == computeExpectedDigest(read.Range, chunks), "the read returned other bytes than the read-back: %v", read)
		}
	}
}

// computeExpectedDigest returns the digest of target, which chunks cover, or "" if one of them is no payload.
func computeExpectedDigest(target history.Range, chunks []rangeEntry) string {
	var expected []byte
	for _, chunk := range chunks {
		stored := chunk.operation.Payload
		if stored.ID == 0 || stored.Size != chunk.Length {
			return ""
		}
		start := max(target.Offset, chunk.Offset) - chunk.Offset
		end := min(target.End(), chunk.End()) - chunk.Offset
		expected = append(expected, stored.Generate()[start:end]...)
	}
	return history.ComputeDigest(expected)
}

// checkReceipts compares each receipt with its request.
func (x *index) checkReceipts(verdict *Verdict) {
	for _, operation := range x.listSuccessful(history.Append, history.Write, history.Reserve) {
		receipt := operation.Receipt
		verdict.require(operation.Copies >= 2, "copies=%d: %v", operation.Copies, operation)
		verdict.require(receipt.Prefix() == operation.Name, "the file is not under the prefix: %v", operation)
		if operation.Kind == history.Reserve {
			verdict.require(receipt.Length == operation.Range.Length, "the reservation has another length: %v", operation)
			continue
		}
		verdict.require(receipt.Length == operation.Payload.Size, "the length is not that of the payload: %v", operation)
		verdict.require(operation.Checksum == payload.ComputeChecksum(operation.Payload.Generate()),
			"checksum=%016x is not that of the payload: %v", operation.Checksum, operation)
		if operation.Kind == history.Write {
			verdict.require(receipt == operation.Range, "the receipt is not for the requested range: %v", operation)
		}
	}
}
