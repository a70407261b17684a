package repair

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A long gap is copied as stripes, each into a segment of its own. A transfer must start with a batch, and only
// a server that has the log knows where one starts. So the stripes start where a peer's segments do.

// segmentMap has the peers' segments in a part of a log.
type segmentMap []sourceFile

// mapSegments lists the peers' segments that overlap listed, which is a non-empty prefix of ranges.
func (p *pass) mapSegments(log cluster.EpochID, ranges rangeset.Set) (segments segmentMap, listed rangeset.Set) {
	if ranges.Length() <= p.Inventory.SegmentBytes() {
		return nil, ranges
	}
	request := protocol.PackListRequest{Log: log, Ranges: ranges[:min(len(ranges), protocol.MaxListedPacks)], ListsSegments: true}
	for _, source := range p.listPeerSources() {
		if p.hasFailedListing[source] {
			continue
		}
		response, err := source.ListPacks(request)
		p.hasFailedListing[source] = err != nil
		for _, file := range response.Segments {
			segments = append(segments, sourceFile{source, file})
		}
		// A later plan divides the rest.
		if count := len(response.Segments); count >= protocol.MaxListedPacks {
			ranges = ranges.Intersect(rangeset.Set{{End: response.Segments[count-1].Range.End}})
		}
	}
	return segments, ranges
}

// splitIntoStripes divides gaps at starts of segments. Each stripe but the last has at least minimumBytes.
func (m segmentMap) splitIntoStripes(gaps rangeset.Set, minimumBytes uint64) (stripes []rangeset.Set) {
	var starts []uint64
	for _, listed := range m {
		starts = append(starts, listed.Range.Start)
	}
	slices.Sort(starts)
	for _, start := range starts {
		stripe := gaps.Intersect(rangeset.Set{}.Add(rangeset.Range{End: start}))
		if stripe.Length() >= max(minimumBytes, 1) {
			stripes = append(stripes, stripe)
			gaps = gaps.Subtract(stripe)
		}
	}
	if len(gaps) > 0 {
		stripes = append(stripes, gaps)
	}
	return stripes
}

// listSegmentsAt returns the segments that have offset.
func (m segmentMap) listSegmentsAt(offset uint64) (found []sourceFile) {
	for _, listed := range m {
		if listed.Range.Start <= offset && offset < listed.Range.End {
			found = append(found, listed)
		}
	}
	return found
}
