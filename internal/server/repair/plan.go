package repair

import (
	"slices"
	"time"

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
	// packWaitTimeout covers a hard disk that writes a pack of 4 GiB and reads it back, at half of its speed.
	packWaitTimeout = 90 * time.Second
)

// jobKind says what a job writes.
type jobKind uint8

const (
	// packJob copies the file of a pack.
	packJob jobKind = iota
	// gapJob appends batches to new segments.
	gapJob
	// restoreJob repairs one damaged extent with batches.
	restoreJob
)

// job is one transfer of ranges of one log.
type job struct {
	kind   jobKind
	log    cluster.EpochID
	ranges rangeset.Set
	// packs have the ranges. Those of a packJob are its range.
	packs []sourceFile
	// candidates are the files from which the job may start to read. It is empty if they are unknown.
	candidates []sourceFile
	// selected is the element of candidates that a running job reads first.
	selected sourceFile
	// isFollowed is true if a later stripe starts another segment.
	isFollowed bool
}

// yieldsToPacks reports whether j fills gaps that no peer had in a pack. A source refuses what it has
// archived since, so the copy of such a pack need not wait until the job gets there.
func (j *job) yieldsToPacks() bool { return j.kind == gapJob && len(j.packs) == 0 }

// sourceFile is a pack or a segment of a source.
type sourceFile struct {
	source Source
	protocol.FileLocation
}

// packOffer is a pack that sources have.
type packOffer struct {
	rangeset.Range
	files []sourceFile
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
		case running.yieldsToPacks():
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
		hasLoss := slices.ContainsFunc(p.listLostRanges(log.id.Number), offer.Overlaps)
		isWorthwhile := isAcceptable && offer.End <= log.visibleLength && (isLocal || hasLoss || needed.Length()*packSpeedup >= offer.Length())
		if !isLocal && !health.CanTakeArchived(offer.Length(), max(missingBytes, needed.Length())) {
			// The restore of a damaged segment takes no lasting space.
			gaps := needed.Subtract(p.Inventory.State(log.id).Indexed)
			p.postponeRanges(log.id, gaps)
			needed, isWorthwhile = needed.Subtract(gaps), false
		}
		switch {
		case len(needed) == 0, isWorthwhile && len(runningRanges.Intersect(offered)) > 0:
		case isWorthwhile && len(obstacles) == 0:
			jobs = append(jobs, &job{kind: packJob, log: log.id, ranges: offered, packs: offer.files, candidates: offer.files})
			refused = refused.Subtract(offered)
		case isWorthwhile && len(needed.Intersect(obstacles)) > 0:
			jobs = append(jobs, p.planBatches(log.id, needed.Intersect(obstacles), offer.files)...)
		default:
			jobs = append(jobs, p.planBatches(log.id, needed, offer.files)...)
		}
	}
	p.listedAgain[log.id] = p.listedAgain[log.id].Union(refused)
	if gaps := pending.Subtract(p.Inventory.State(log.id).Indexed); p.awaitsPacks(log.id, gaps) {
		pending = pending.Subtract(gaps)
	}
	return append(jobs, p.planBatches(log.id, pending, nil)...)
}

// awaitsPacks reports whether gaps, which no source has in a pack, are left until a peer has packed them. As
// segments, they would take space or time on the log disks that appends need. See journal/bugs/K25.md.
func (p *pass) awaitsPacks(log cluster.EpochID, gaps rangeset.Set) bool {
	if p.pacer == nil || gaps.Length() <= p.Inventory.ComputeRepairAllowance() || p.Runtime.Now().Sub(p.packWaitStart).Abs() > packWaitTimeout {
		return false
	}
	// The last window of a log is packed once its seal is final. The admission of this server seals the current log.
	view := p.Epochs.View()
	willEnd := view.History.IsFinal(log) || log == view.Projection.ID() && !view.IsServing()
	return willEnd && slices.ContainsFunc(p.listPeerSources(), func(source Source) bool {
		return !p.hasNoPacks[source] && len(gaps.Subtract(source.ListHoldings(log))) == 0
	})
}

// planBatches returns a job for each stripe of the gaps, and for each damaged extent. packs have ranges, or are empty.
func (p *pass) planBatches(log cluster.EpochID, ranges rangeset.Set, packs []sourceFile) (jobs []*job) {
	ranges = ranges.Subtract(p.attemptedRanges[log])
	var segments segmentMap
	if len(packs) == 0 {
		segments, ranges = p.mapSegments(log, ranges)
	}
	addJob := func(kind jobKind, ranges rangeset.Set, isFollowed bool) {
		jobs = append(jobs, &job{kind: kind, log: log, ranges: ranges, packs: packs, candidates: segments.listSegmentsAt(ranges[0].Start), isFollowed: isFollowed})
	}
	indexed := p.Inventory.State(log).Indexed
	stripes := segments.splitIntoStripes(ranges.Subtract(indexed), p.Inventory.SegmentBytes()/2)
	for index, stripe := range stripes {
		addJob(gapJob, stripe, index < len(stripes)-1)
	}
	for damaged := ranges.Intersect(indexed); len(damaged) > 0 && len(jobs) < len(stripes)+maxPlannedJobs; {
		extent := rangeset.Set{{Start: damaged[0].Start, End: p.Inventory.FindExtentEnd(log, damaged[0].Start)}}
		if p.lacksDiskForPack(log, damaged[0].Start) {
			p.postponeRanges(log, damaged.Intersect(extent))
		} else {
			addJob(restoreJob, damaged.Intersect(extent), false)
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
			offers[index].files = append(offers[index].files, sourceFile{source, location})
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
