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
		x.checkOrder(verdict, stream, positions)
	}
}

// checkOrder requires that each blob follows the last one that its writer had acknowledged
// before sending it. A writer is sequential, so the order of all its blobs follows from that.
//
// Each CLI process, and each restart of an HTTP server, is a new client. Their blobs are
// ordered by the heads' clocks, and a concurrent cat may have a later one without an earlier one.
func (x *index) checkOrder(verdict *Verdict, stream *history.Operation, positions map[payload.Payload]int) {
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
		isOneClient := write.Interface == history.GoClient
		start := write.Start
		if isOneClient {
			start = start.Add(x.ClockSkew) // One clock timed both appends, and no other clock orders them.
		}
		predecessors := x.listEndedBefore(acknowledgedByWriter[write.Writer], start)
		if len(predecessors) == 0 {
			continue
		}
		predecessor := predecessors[len(predecessors)-1]
		if predecessorPosition, isPresent := positions[predecessor.Payload]; isPresent {
			verdict.require(predecessorPosition < position, "%v returns %v before the earlier %v", stream, write, predecessor)
		} else if isOneClient {
			verdict.require(false, "%v returns %v without the earlier %v", stream, write, predecessor)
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
