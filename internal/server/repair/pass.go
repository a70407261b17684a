package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// Memory limits the jobs that run at once: a copy of a pack uses 28 MiB, and a restore of a
	// segment up to 64 MiB. 8 hard disks fill a link of 10 Gbit/s.
	maxPackJobs  = 8
	maxBatchJobs = 3
	// planInterval is how soon a pass notices new damage, and packs that peers have just built.
	planInterval = time.Second
)

// missingLog is what a server lacks of one log.
type missingLog struct {
	id            cluster.EpochID
	ranges        rangeset.Set
	visibleLength uint64
}

// pass tries once to obtain each missing range, with jobs that run on different disks at once.
// One task runs it.
type pass struct {
	*Repairer
	// pacer is nil if somebody waits for the pass.
	pacer *pacer
	// fallbacks are asked after the peers.
	fallbacks       []Source
	queued, running []*job
	planTime        time.Time
	// The first two hold the ranges of the jobs that were started. listedAgain holds those of
	// attemptedRanges for which no peer had a pack afterwards.
	attemptedPacks, attemptedRanges, listedAgain map[cluster.EpochID]rangeset.Set
	hasNoPacks                                   map[Source]bool
	hasProgress                                  bool
	// postponedBytes wait for an archive disk with space.
	postponedBytes uint64
	// err is a local failure. No job for batches starts after it.
	err error

	jobEnded platform.Signal
	// mutex guards results.
	mutex   sync.Mutex
	results []jobResult
}

type jobResult struct {
	job         *job
	hasProgress bool
	err         error
}

// runPass copies what it can of listMissing, and returns only local failures.
func (r *Repairer) runPass(pacer *pacer, fallbacks []Source, listMissing func() []missingLog) (hasProgress bool, err error) {
	p := &pass{
		Repairer: r, pacer: pacer, fallbacks: fallbacks, jobEnded: r.Runtime.NewSignal(), hasNoPacks: map[Source]bool{},
		attemptedPacks: map[cluster.EpochID]rangeset.Set{}, attemptedRanges: map[cluster.EpochID]rangeset.Set{}, listedAgain: map[cluster.EpochID]rangeset.Set{},
	}
	for {
		if !r.Runtime.IsStopped() {
			p.startJobs()
			if len(p.running) == 0 || len(p.queued) == 0 || r.Runtime.Now().Sub(p.planTime).Abs() >= planInterval {
				p.queued = p.planJobs(listMissing())
				p.planTime = r.Runtime.Now()
				p.startJobs()
			}
		}
		if len(p.running) == 0 {
			// A caller that waits for the pass reports what is still missing.
			if p.postponedBytes > 0 && pacer != nil {
				p.err = errors.Join(p.err, fmt.Errorf("%d archived bytes wait for an archive disk: %w", p.postponedBytes, storage.ErrNoSpace))
			}
			return p.hasProgress, p.err
		}
		p.jobEnded.Wait(context.Background(), planInterval)
		p.collectResults()
	}
}

func (p *pass) collectResults() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, result := range p.results {
		p.running = slices.DeleteFunc(p.running, func(running *job) bool { return running == result.job })
		p.hasProgress = p.hasProgress || result.hasProgress
		p.err = errors.Join(p.err, result.err)
	}
	p.results = nil
}

// startJobs starts the queued jobs for which a disk is idle.
func (p *pass) startJobs() {
	var diskCount, archiveCount int
	health := p.Inventory.Health()
	for _, disk := range health.Disks {
		switch {
		case disk.State != protocol.DiskHealthy:
		case disk.IsArchive:
			archiveCount++
		default:
			diskCount++
		}
	}
	p.queued = slices.DeleteFunc(p.queued, func(next *job) bool {
		runningCount := p.countRunning(func(running *job) bool { return running.isPack == next.isPack })
		var isReady bool
		if next.isPack {
			isReady = runningCount < min(max(archiveCount-health.ArchiveJobCount, 1), maxPackJobs) && p.selectSource(next)
		} else {
			isReady = runningCount < min(max(diskCount, 1), maxBatchJobs) && p.err == nil
		}
		if !isReady || p.countRunning(next.overlaps) > 0 {
			return false
		}
		p.startJob(next)
		return true
	})
}

func (j *job) overlaps(other *job) bool {
	return j.log == other.log && len(j.ranges.Intersect(other.ranges)) > 0 && (!j.isPack || !other.yieldsToPacks)
}

func (p *pass) countRunning(isCounted func(*job) bool) (count int) {
	for _, running := range p.running {
		if isCounted(running) {
			count++
		}
	}
	return count
}

// selectSource chooses a disk without a job, if next has one. It prefers one that the archiver
// does not use, and then the source with the fewest jobs.
func (p *pass) selectSource(next *job) (isFound bool) {
	lowestLoad := math.MaxInt
	for _, location := range next.locations {
		load := p.countRunning(func(running *job) bool { return running.selected.source == location.source })
		if location.isBusy {
			load += maxPackJobs
		}
		usesDisk := func(running *job) bool {
			return running.selected.source == location.source && running.selected.diskID == location.diskID
		}
		if load < lowestLoad && p.countRunning(usesDisk) == 0 {
			lowestLoad = load
			next.selected = location
			isFound = true
		}
	}
	return isFound
}

func (p *pass) startJob(next *job) {
	attempted := p.attemptedRanges
	if next.isPack {
		attempted = p.attemptedPacks
	}
	attempted[next.log] = attempted[next.log].Union(next.ranges)
	p.running = append(p.running, next)
	p.Runtime.Go(func() {
		missing := next.ranges.Subtract(p.Held(next.log))
		err := p.runJob(next)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.results = append(p.results, jobResult{next, len(missing.Intersect(p.Held(next.log))) > 0, err})
		p.jobEnded.Notify()
	})
}

// runJob runs on its own task, so it uses no mutable field of p.
func (p *pass) runJob(j *job) error {
	mode := fillMode{class: diskqueue.Repair, pacer: p.pacer, readsPacks: len(j.locations) > 0, sources: p.orderSources(j)}
	mode.avoidsPacks = !mode.readsPacks
	if _, isLocal := p.Inventory.FindPack(j.log, j.ranges[0].Start); j.isPack && !isLocal {
		if !p.copyPack(pack.ID{Log: j.log, Range: j.ranges[0]}, mode.sources) {
			return nil
		}
	}
	indexedBytes := p.Inventory.State(j.log).Indexed.Intersect(j.ranges).Length()
	err := p.fillRanges(j.log, j.ranges, mode)
	if p.Inventory.State(j.log).Indexed.Intersect(j.ranges).Length() > indexedBytes && j.log.Number < p.Epochs.View().History.Length() {
		p.Writer.CloseSegments(j.log)
	}
	return err
}

// listSources returns the answering peers and the fallbacks.
func (p *pass) listSources() []Source { return append(p.listPeerSources(), p.fallbacks...) }

// orderSources puts first the peer that was selected for a pack, or those that have a job's batches in segments. The fallbacks are last.
func (p *pass) orderSources(j *job) []Source {
	rankPeer := func(peer Source) int {
		hasPack := slices.ContainsFunc(j.locations, func(location packLocation) bool { return location.source == peer })
		if peer == j.selected.source || !j.isPack && !hasPack {
			return 0
		}
		return 1
	}
	peers := p.listPeerSources()
	slices.SortStableFunc(peers, func(a, b Source) int { return rankPeer(a) - rankPeer(b) })
	return append(peers, p.fallbacks...)
}
