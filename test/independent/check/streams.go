package check

import (
	"slices"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// checkStreams requires that cat returns only stored blobs of its prefix, each once and in order.
func (x *index) checkStreams(verdict *Verdict) {
	for _, stream := range x.listSuccessful(history.Cat) {
		positions := indexBlobs(stream)
		for position, blob := range stream.Blobs {
			verdict.require(positions[blob] == position, "payload=%v is repeated in %v", blob, stream)
			isStored := slices.ContainsFunc(x.chunksByPayload[blob], func(chunk *history.Operation) bool { return chunk.Range.Prefix() == stream.Name })
			verdict.require(isStored, "payload=%v is not stored under the prefix of %v", blob, stream)
		}
		x.checkWriterOrder(verdict, stream, positions)
		x.checkRealTimeOrder(verdict, stream)
	}
}

// checkWriterOrder requires that each blob follows the last one that its writer had stored
// before sending it. A writer is sequential, so the order of all its blobs follows from that.
func (x *index) checkWriterOrder(verdict *Verdict, stream *history.Operation, positions map[payload.Payload]int) {
	acknowledgedByWriter := map[string]operations{}
	for _, write := range x.acknowledgedByPrefix[stream.Name] {
		acknowledgedByWriter[write.Writer] = append(acknowledgedByWriter[write.Writer], write)
	}
	for position, blob := range stream.Blobs {
		writes := x.writesByPayload[blob]
		if len(writes) == 0 || writes[0].Writer == "" {
			continue
		}
		write := writes[0]
		// One clock timed all appends of a writer, so the skew does not apply.
		predecessors := x.listEndedBefore(acknowledgedByWriter[write.Writer], write.Start.Add(x.ClockSkew))
		if len(predecessors) == 0 {
			continue
		}
		predecessor := predecessors[len(predecessors)-1]
		predecessorPosition, isPresent := positions[predecessor.Payload]
		verdict.require(isPresent && predecessorPosition < position, "%v returns %v without its writer's earlier %v before it", stream, write, predecessor)
	}
}

// checkRealTimeOrder requires that each blob follows every blob that had its receipt before
// it was first sent, whatever the writer. This orders sequential commands, which are separate writers.
func (x *index) checkRealTimeOrder(verdict *Verdict, stream *history.Operation) {
	// lastSent is the write that was sent last of those whose blobs precede the current one.
	var lastSent *history.Operation
	for _, blob := range stream.Blobs {
		writes := x.writesByPayload[blob]
		if len(writes) == 0 {
			continue
		}
		if acknowledged := filterByOutcome(writes, history.OK); len(acknowledged) > 0 && lastSent != nil {
			verdict.require(!x.isBefore(acknowledged[0].End, lastSent.Start), "%v returns %v before the earlier %v", stream, lastSent, acknowledged[0])
		}
		first := slices.MinFunc(writes, func(a, b *history.Operation) int { return a.Start.Compare(b.Start) })
		if lastSent == nil || first.Start.After(lastSent.Start) {
			lastSent = first
		}
	}
}

// indexBlobs returns the last position of each payload in stream.
func indexBlobs(stream *history.Operation) map[payload.Payload]int {
	positions := make(map[payload.Payload]int, len(stream.Blobs))
	for position, blob := range stream.Blobs {
		positions[blob] = position
	}
	return positions
}
