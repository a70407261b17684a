package manager

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// mergeFragments reconstructs the batches that no reporter holds from their damaged copies,
// and adds them and their watermarks to the proposer's report. A reporter whose fragments could not
// be used does not count as heard, so the seal stays provisional and a later proposal tries again.
func (p *proposal) mergeFragments(own *protocol.SealResponse) {
	for logIndex, open := range seal.Resolve(p.base.History, p.reports, p.chain, len(p.members)).Seals {
		ranges := seal.FindMergeRanges(p.reports, logIndex)
		if len(ranges) == 0 {
			continue
		}
		sources := make([]repair.FragmentSource, len(p.reports))
		for index, report := range p.reports {
			sources[index] = repair.FragmentSource{Name: report.Name, Fragments: report.Logs[logIndex].Fragments}
		}
		log := p.base.History.FindID(open.Epoch)
		merged, err := p.Repairer.MergeFragments(repair.MergeRequest{
			Log: log, Ranges: ranges, Sources: sources, CorrectsBits: open.IsFinal(),
			MayHaveImitations: p.base.History.Find(open.Epoch).MayHaveImitations(), UnprovenStarts: p.listUnprovenStarts(ranges, log, logIndex),
		})
		own.Logs[logIndex].Ambiguous = merged.Ambiguous
		// No recovery has indexed the damaged batches whose only commit record was merged.
		committed := rangeset.Range{Start: p.findHighestWatermark(logIndex), End: merged.Watermark}
		if committed.Start < committed.End {
			own.Logs[logIndex].Watermark = merged.Watermark
			p.adoptRanges(log, ranges.Subtract(merged.Held).Intersect(rangeset.Set{committed}))
		}
		if len(merged.Held) > 0 {
			p.Logger.Warn("batches merged from damaged copies", "epoch", open.Epoch, "ranges", merged.Held)
			own.Logs[logIndex].Held = own.Logs[logIndex].Held.Union(merged.Held)
		}
		for index, source := range sources {
			report := &p.reports[index]
			report.Logs[logIndex].Corrupt = source.Corrupt
			if failure := cmp.Or(source.Err, err); failure != nil && len(source.Fragments) > 0 {
				p.Logger.Warn("damaged copies were not merged", "epoch", open.Epoch, "server", source.Name, "error", failure)
				report.HasAllDisks = false
			}
		}
	}
}

// listUnprovenStarts returns the starts of ranges that follow no known batch. A report starts at its watermark, which an imitation may have stated.
func (p *proposal) listUnprovenStarts(ranges rangeset.Set, log cluster.EpochID, logIndex int) (starts []uint64) {
	known := slices.Clone(p.Store.State(log).Indexed)
	for _, report := range p.reports {
		known = append(known, report.Logs[logIndex].Held...)
	}
	for _, r := range ranges {
		if r.Start > 0 && !slices.ContainsFunc(known, func(batches rangeset.Range) bool { return batches.End == r.Start }) {
			starts = append(starts, r.Start)
		}
	}
	return starts
}

func (p *proposal) findHighestWatermark(logIndex int) (watermark uint64) {
	for _, report := range p.reports {
		watermark = max(watermark, report.Logs[logIndex].Watermark)
	}
	return watermark
}

// adoptCorruptRanges calls adoptRanges for the corrupt batches that resolution includes.
func (p *proposal) adoptCorruptRanges(resolution seal.Resolution) {
	for logIndex, ranges := range resolution.Corrupt {
		p.adoptRanges(p.base.History.FindID(resolution.Seals[logIndex].Epoch), ranges)
	}
}

// adoptRanges makes the members serve what is intact in the corrupt batches in ranges of log.
// A member that fails here adopts them at its next start.
func (p *proposal) adoptRanges(log cluster.EpochID, ranges rangeset.Set) {
	for _, r := range ranges {
		p.Logger.Error("the seal includes batches that are corrupt on every server", "epoch", log.Number, "range", r)
		for _, member := range p.members {
			if err := p.Repairer.AdoptCorrupt(member.Name, protocol.LogRange{Log: log, Range: r}); err != nil {
				p.Logger.Warn("indexing corrupt batches failed", "server", member.Name, "error", err)
			}
		}
	}
}
