package manager

import (
	"cmp"

	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// mergeFragments reconstructs the batches that no reporter holds from their damaged copies,
// and adds them to the proposer's report. A reporter whose fragments could not be used does
// not count as heard, so the seal stays provisional and a later proposal tries again.
func (p *proposal) mergeFragments(own *protocol.SealResponse) {
	for logIndex, open := range seal.ListOpenSeals(p.base.History) {
		ranges := seal.FindMergeRanges(p.reports, logIndex)
		if len(ranges) == 0 {
			continue
		}
		sources := make([]repair.FragmentSource, len(p.reports))
		for index, report := range p.reports {
			sources[index] = repair.FragmentSource{Name: report.Name, Fragments: report.Logs[logIndex].Fragments}
		}
		merged, err := p.Repairer.MergeFragments(p.base.History.FindID(open.Epoch), ranges, sources)
		if len(merged) > 0 {
			p.Logger.Warn("batches merged from damaged copies", "epoch", open.Epoch, "ranges", merged)
			own.Logs[logIndex].Held = own.Logs[logIndex].Held.Union(merged)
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

// adoptCorruptRanges makes the members serve what is intact in the corrupt batches that
// resolution includes. A member that fails here adopts them at its next start.
func (p *proposal) adoptCorruptRanges(resolution seal.Resolution) {
	for logIndex, ranges := range resolution.Corrupt {
		log := p.base.History.FindID(resolution.Seals[logIndex].Epoch)
		for _, r := range ranges {
			p.Logger.Error("the seal includes batches that are corrupt on every server", "epoch", log.Number, "range", r)
			for _, member := range p.members {
				if err := p.Repairer.AdoptCorrupt(member.Name, protocol.LogRange{Log: log, Range: r}); err != nil {
					p.Logger.Warn("indexing corrupt batches failed", "server", member.Name, "error", err)
				}
			}
		}
	}
}
