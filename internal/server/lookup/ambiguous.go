package lookup

// A gap of an old log may hold ambiguous batches, which a server indexes once it has the header at the gap's start.
// They are lost only if no server has indexed that header.

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// awaitsAdoption reports whether one of gaps starts with an ambiguous batch, whose predecessor has just been repaired.
func awaitsAdoption(ambiguous, gaps rangeset.Set) bool {
	return slices.ContainsFunc(gaps, func(gap rangeset.Range) bool { return ambiguous.ContiguousEnd(gap.Start) > gap.Start })
}

// listAwaitedHeaders returns LookupResponse.AwaitedHeaders for the local gaps.
func (f *Finder) listAwaitedHeaders(history *cluster.History, gaps []protocol.LogRanges) (headers []protocol.LogPosition) {
	for _, logGaps := range gaps {
		ambiguous := f.Store.State(history.FindID(logGaps.Epoch)).Ambiguous
		for _, gap := range logGaps.Ranges {
			if slices.ContainsFunc(ambiguous, gap.Overlaps) {
				headers = append(headers, protocol.LogPosition{Epoch: logGaps.Epoch, Offset: gap.Start})
			}
		}
	}
	return headers
}

// hasAwaitedHeader reports whether one server has indexed a header that another awaits.
func hasAwaitedHeader(responses []protocol.LookupResponse) bool {
	isIndexed := func(header protocol.LogPosition) bool {
		coversHeader := func(gaps protocol.LogRanges) bool {
			return gaps.Epoch == header.Epoch && gaps.Ranges.ContiguousEnd(header.Offset) > header.Offset
		}
		return slices.ContainsFunc(responses, func(response protocol.LookupResponse) bool { return !slices.ContainsFunc(response.Gaps, coversHeader) })
	}
	return slices.ContainsFunc(responses, func(response protocol.LookupResponse) bool {
		return slices.ContainsFunc(response.AwaitedHeaders, isIndexed)
	})
}
