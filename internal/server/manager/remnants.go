package manager

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxRemnantBytes of each invalid range are listed, because a range that cannot be merged delays every seal.
const maxRemnantBytes = 2 * batch.MaxBytes

// listRemnants covers the logs that are not in openLogs. This server may not know their seals yet.
// They have no effect on a sealed length, so a failure to read them is ignored.
func (m *Manager) listRemnants(history *cluster.History, openLogs []cluster.EpochID) (remnants []protocol.Remnant) {
	for _, invalid := range m.Store.ListInvalidRanges() {
		bounds := rangeset.Range{Start: invalid.Range.Start, End: min(invalid.Range.End, invalid.Range.Start+maxRemnantBytes)}
		if history.IsFinal(invalid.Log) {
			bounds = bounds.Intersect(rangeset.Range{End: history.VisibleLength(invalid.Log, 0)})
		}
		if bounds.IsEmpty() || slices.Contains(openLogs, invalid.Log) {
			continue
		}
		if fragments, _ := m.Store.ListFragments(invalid.Log, bounds, nil); len(fragments) > 0 {
			remnants = append(remnants, protocol.Remnant{Log: invalid.Log, Fragments: fragments})
		}
	}
	return remnants
}

// mergeRemnants reconstructs committed batches of finally sealed logs from the damaged copies of
// two or more reporters. The other members then get them from the proposer by repair.
func (p *proposal) mergeRemnants() {
	var logs []cluster.EpochID
	for _, report := range p.reports {
		for _, remnant := range report.Remnants {
			if p.base.History.IsFinal(remnant.Log) && !slices.Contains(logs, remnant.Log) {
				logs = append(logs, remnant.Log)
			}
		}
	}
	for _, log := range logs {
		sources, shared := collectRemnants(p.reports, log)
		visible := rangeset.Set{}.Add(rangeset.Range{End: p.base.History.VisibleLength(log, 0)})
		ranges := shared.Intersect(visible).Subtract(p.Store.State(log).Indexed)
		merged, err := p.Repairer.MergeFragments(repair.MergeRequest{
			Log: log, Ranges: ranges, Sources: sources,
			MayHaveImitations: p.base.History.Find(log.Number).MayHaveImitations(),
		})
		if len(merged.Held) > 0 || err != nil {
			p.Logger.Warn("batches of a sealed log merged from damaged copies", "epoch", log.Number, "ranges", merged.Held, "error", err)
		}
	}
}

// collectRemnants returns each reporter's fragments of log, and the ranges of which two have some.
func collectRemnants(reports []protocol.SealResponse, log cluster.EpochID) (sources []repair.FragmentSource, shared rangeset.Set) {
	var listed rangeset.Set
	for _, report := range reports {
		source := repair.FragmentSource{Name: report.Name}
		var ranges rangeset.Set
		for _, remnant := range report.Remnants {
			if remnant.Log != log {
				continue
			}
			source.Fragments = append(source.Fragments, remnant.Fragments...)
			for _, fragment := range remnant.Fragments {
				ranges = ranges.Add(fragment.Range)
			}
		}
		sources = append(sources, source)
		shared = shared.Union(listed.Intersect(ranges))
		listed = listed.Union(ranges)
	}
	return sources, shared
}
