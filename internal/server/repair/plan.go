package repair

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// maxPlannedJobs is several times the number that run at once, so that some have an idle source disk.
	maxPlannedJobs = 64
	// A hard disk reads a pack's file about packSpeedup times as fast as it reproduces its batches.
	packSpeedup = 128
)

// job is one transfer: a pack's file, or batches of one log.
type job struct {
	log    cluster.EpochID
	ranges rangeset.Set
	// locations have the ranges in a pack.
	locations []packLocation
	// isPack is true if ranges is the pack of locations, and is copied as a file.
	isPack bool
	// yieldsToPacks is true for gaps that no peer had in a pack. A source refuses what it has archived since, so
	// the copy of such a pack need not wait until the job gets there.
	yieldsToPacks bool
	// selected is the element of locations that a running job with isPack reads first.
	selected packLocation
}

type packLocation struct {
	source Source
	diskID string
	isBusy bool
}

// packOffer is a pack that peers have.
type packOffer struct {
	rangeset.Range
	locations []packLocation
}

// planJobs returns the next jobs for missing, oldest log first.
func (p *pass) planJobs(missing []missingLog) (jobs []*job) {
	for _, log := range missing {
		if len(jobs) >= maxPlannedJobs {
			break
		}
		// One listing covers only some packs, so those that are postponed must not hide what follows them.
		for {
			postponedBytes := p.postponedBytes
			planned := p.planLog(log)
			jobs = append(jobs, planned...)
			if len(planned) > 0 || p.postponedBytes == postponedBytes {
				break
			}
		}
	}
	return jobs
}

func (p *pass) planLog(log missingLog) (jobs []*job) {
	var runningRanges, yielding rangeset.Set
	for _, running := range p.running {
		switch {
		case running.log != log.id:
		case running.yieldsToPacks:
			yielding = yielding.Union(running.ranges)
		default:
			runningRanges = runningRanges.Union(running.ranges)
		}
	}
	pending := log.ranges.Subtract(runningRanges).Subtract(p.attemptedPacks[log.id])
	// A range whose batches were refused may be in a pack by now, so it is listed once more.
	if len(pending.Subtract(p.listedAgain[log.id])) == 0 {
		return nil
	}
	offers, listedEnd := p.listOffers(log.id, pending)
	pending = pending.Intersect(rangeset.Set{{End: listedEnd}})
	refused := pending.Intersect(p.attemptedRanges[log.id]).Subtract(yielding)
	health := p.Inventory.Health()
	missingBytes := p.FindDeficit(p.Epochs.View()).MissingBytes
	for _, offer := range offers {
		offered := rangeset.Set{offer.Range}
		needed := pending.Intersect(offered)
		pending = pending.Subtract(offered)
		id := pack.ID{Log: log.id, Range: offer.Range}
		obstacles, isAcceptable := p.Restorer.CheckPack(id)
		_, isLocal := p.Inventory.FindPack(log.id, offer.Start)
		isWorthwhile := isAcceptable && offer.End <= log.visibleLength && (isLocal || needed.Length()*packSpeedup >= offer.Length())
		if !isLocal && !health.CanTakeArchived(offer.Length(), max(missingBytes, needed.Length())) {
			// The restore of a damaged segment takes no lasting space.
			gaps := needed.Subtract(p.Inventory.State(log.id).Indexed)
			p.postponeRanges(log.id, gaps)
			needed, isWorthwhile = needed.Subtract(gaps), false
		}
		switch {
		case len(needed) == 0, isWorthwhile && len(runningRanges.Intersect(offered)) > 0:
		case isWorthwhile && len(obstacles) == 0:
			jobs = append(jobs, &job{log: log.id, ranges: offered, locations: offer.locations, isPack: true})
			refused = refused.Subtract(offered)
		case isWorthwhile && len(needed.Intersect(obstacles)) > 0:
			jobs = append(jobs, p.planBatches(log.id, needed.Intersect(obstacles), offer.locations)...)
		default:
			jobs = append(jobs, p.planBatches(log.id, needed, offer.locations)...)
		}
	}
	p.listedAgain[log.id] = p.listedAgain[log.id].Union(refused)
	return append(jobs, p.planBatches(log.id, pending, nil)...)
}

// planBatches returns a job for each damaged extent, and one for the gaps, whose writes cannot overlap.
func (p *pass) planBatches(log cluster.EpochID, ranges rangeset.Set, locations []packLocation) (jobs []*job) {
	ranges = ranges.Subtract(p.attemptedRanges[log])
	indexed := p.Inventory.State(log).Indexed
	if gaps := ranges.Subtract(indexed); len(gaps) > 0 {
		jobs = append(jobs, &job{log: log, ranges: gaps, locations: locations, yieldsToPacks: len(locations) == 0})
	}
	for damaged := ranges.Intersect(indexed); len(damaged) > 0 && len(jobs) < maxPlannedJobs; {
		extent := rangeset.Set{{Start: damaged[0].Start, End: p.Inventory.FindExtentEnd(log, damaged[0].Start)}}
		if p.lacksDiskForPack(log, damaged[0].Start) {
			p.postponeRanges(log, damaged.Intersect(extent))
		} else {
			jobs = append(jobs, &job{log: log, ranges: damaged.Intersect(extent), locations: locations})
		}
		damaged = damaged.Subtract(extent)
	}
	return jobs
}

// lacksDiskForPack reports whether this server has a pack at offset that it can neither repair in place nor replace.
func (p *pass) lacksDiskForPack(log cluster.EpochID, offset uint64) bool {
	id, isLocal := p.Inventory.FindPack(log, offset)
	if !isLocal {
		return false
	}
	_, isAcceptable := p.Restorer.CheckPack(id)
	return !isAcceptable
}

// postponeRanges leaves ranges, for which no disk has space, to the next pass.
func (p *pass) postponeRanges(log cluster.EpochID, ranges rangeset.Set) {
	p.attemptedPacks[log] = p.attemptedPacks[log].Union(ranges)
	p.postponedBytes += ranges.Length()
}

// listOffers returns the sources' packs that overlap ranges. The list is complete below listedEnd.
func (p *pass) listOffers(log cluster.EpochID, ranges rangeset.Set) (offers []packOffer, listedEnd uint64) {
	ranges = ranges[:min(len(ranges), protocol.MaxListedPacks)]
	listedEnd = ranges[len(ranges)-1].End
	for _, source := range p.listSources() {
		if p.hasNoPacks[source] {
			continue
		}
		response, err := source.ListPacks(protocol.PackListRequest{Log: log, Ranges: ranges})
		p.hasNoPacks[source] = err != nil || !response.HasPacks
		for _, location := range response.Packs {
			index := slices.IndexFunc(offers, func(offer packOffer) bool { return offer.Range == location.Range })
			if index < 0 {
				index = len(offers)
				offers = append(offers, packOffer{Range: location.Range})
			}
			offers[index].locations = append(offers[index].locations, packLocation{source, location.DiskID, location.IsDiskBusy})
		}
		if count := len(response.Packs); count >= protocol.MaxListedPacks {
			listedEnd = min(listedEnd, response.Packs[count-1].Range.End)
		}
	}
	// Where the peers' boundaries differ, a pack that this server can take comes first.
	slices.SortStableFunc(offers, func(a, b packOffer) int { return p.rankOffer(log, a) - p.rankOffer(log, b) })
	return offers, listedEnd
}

func (p *pass) rankOffer(log cluster.EpochID, offer packOffer) int {
	if _, isAcceptable := p.Restorer.CheckPack(pack.ID{Log: log, Range: offer.Range}); isAcceptable {
		return 0
	}
	return 1
}
