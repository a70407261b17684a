package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

const (
	// planInterval is how soon a pass notices new damage, and packs that peers have just built.
	planInterval = time.Second
	// startInterval is how soon a queued job notices that a disk has proven fast.
	startInterval = 100 * time.Millisecond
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
	// No source in hasNoPacks is asked for its packs again, and none in hasFailedListing for its segments.
	hasNoPacks, hasFailedListing map[Source]bool
	hasProgress                  bool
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
		Repairer: r, pacer: pacer, fallbacks: fallbacks, jobEnded: r.Runtime.NewSignal(), hasNoPacks: map[Source]bool{}, hasFailedListing: map[Source]bool{},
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
		timeout := planInterval
		if len(p.queued) > 0 {
			timeout = startInterval
		}
		p.jobEnded.Wait(context.Background(), timeout)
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
		if result.job.kind == packJob && result.hasProgress && p.pacer != nil {
			p.packWaitStart = p.Runtime.Now()
		}
	}
	p.results = nil
}

func (p *pass) startJob(next *job) {
	attempted := p.attemptedRanges
	if next.kind == packJob {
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
	mode := fillMode{class: diskqueue.Repair, pacer: p.pacer, readsPacks: len(j.packs) > 0, sources: p.orderSources(j)}
	mode.avoidsPacks = !mode.readsPacks
	if _, isLocal := p.Inventory.FindPack(j.log, j.ranges[0].Start); j.kind == packJob && !isLocal {
		if !p.copyPack(pack.ID{Log: j.log, Range: j.ranges[0]}, mode.sources, mode.pacer) {
			return nil
		}
	}
	err := p.fillRanges(j.log, j.ranges, mode)
	// The last segment of the current log stays open for the batches that follow.
	if j.isFollowed || j.log.Number < p.Epochs.View().History.Length() {
		p.Writer.CloseSegmentsIn(j.log, j.ranges)
	}
	return err
}

// listSources returns the answering peers and the fallbacks.
func (p *pass) listSources() []Source { return append(p.listPeerSources(), p.fallbacks...) }

// orderSources puts first the selected peer, and then those that have a job's batches in segments. The fallbacks are last.
func (p *pass) orderSources(j *job) []Source {
	rankPeer := func(peer Source) int {
		hasPack := slices.ContainsFunc(j.packs, func(file sourceFile) bool { return file.source == peer })
		switch {
		case peer == j.selected.source:
			return 0
		case j.kind != packJob && !hasPack:
			return 1
		default:
			return 2
		}
	}
	peers := p.listPeerSources()
	slices.SortStableFunc(peers, func(a, b Source) int { return rankPeer(a) - rankPeer(b) })
	return append(peers, p.fallbacks...)
}
