package client

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// queueJoinDelays has the delay after which an append also waits in a second, a third and a fourth queue. It counts
// the time in a queue that advances, and the time that the head will take afterwards. See journal/backlog-order.md.
var queueJoinDelays = [...]time.Duration{400 * time.Millisecond, time.Second, 3 * time.Second}

// standby is an append's position in the window of a chain other than its active one.
type standby struct {
	rank  int
	chain *chainView
	slot  windowSlot
}

// balanceBacklog queues an append at further chains, and moves it to the first that has
// room. Every queue is ordered by age, so a client sends its oldest append next, and no chain
// idles while another is behind. It returns the time by which it must be called again.
func (f *failover) balanceBacklog(now time.Time) (wakeTime time.Time) {
	if !f.candidates[f.active].isQueued() {
		f.releaseStandbys()
		return now.Add(maxWait)
	}
	wakeTime = f.addDueStandbys(now)
	index := slices.IndexFunc(f.standbys, func(s standby) bool { return s.chain.selectWindow(f.sizeBytes).isGranted(&s.slot) })
	if index < 0 {
		return wakeTime
	}
	granted := f.standbys[index]
	if f.router.isImpaired(granted.chain, now) {
		f.releaseStandbys()
		return now
	}
	f.standbys = slices.Delete(f.standbys, index, index+1)
	f.activateRank(granted.rank, now)
	f.candidates[f.active].slot = granted.slot
	f.candidates[f.active].queueTime = now
	return now
}

// addDueStandbys returns when the next one is due. A queue that stands still gets none,
// since every server may be paused.
func (f *failover) addDueStandbys(now time.Time) (wakeTime time.Time) {
	c := &f.candidates[f.active]
	headDelay := c.window.estimateHeadDelay(now)
	if c.progress.current+headDelay == 0 {
		return now.Add(maxWait)
	}
	for _, delay := range queueJoinDelays[len(f.standbys):] {
		delay -= headDelay
		if dueTime := c.queueTime.Add(delay); now.Before(dueTime) {
			return dueTime
		}
		if c.progress.current < delay/2 || !c.window.hasBacklog() || !f.addStandby(now) {
			break
		}
	}
	return now.Add(maxWait)
}

// addStandby selects the first usable chain at which the append does not wait yet. It returns
// false if there is none, or if that chain's epoch is not known yet: a granted slot must be usable at once.
func (f *failover) addStandby(now time.Time) bool {
	for rank, id := range f.ranking {
		if f.isExcluded(rank) || slices.ContainsFunc(f.standbys, func(s standby) bool { return s.rank == rank }) {
			continue
		}
		chain := f.router.topology.findChain(id)
		switch {
		case f.router.isImpaired(chain, now):
		case chain.projection.Load() != nil:
			added := standby{rank: rank, chain: chain}
			chain.selectWindow(f.sizeBytes).enqueue(&added.slot, f.operation, f.sizeBytes)
			f.standbys = append(f.standbys, added)
			return true
		case f.router.probeProjection(chain, now, f.operation.signal):
			return false
		}
	}
	return false
}

// probeProjection asks the head of chain for its epoch, and notifies watcher when that ends. It
// returns false instead if a recent probe has not yielded one.
func (r *router) probeProjection(chain *chainView, now time.Time, watcher platform.Signal) (isPending bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &chain.load.probes[roleHead]
	if now.Sub(state.answerTime).Abs() < recoveryProbeInterval {
		return false
	}
	r.probeServer(chain, roleHead, r.topology.locateServer(chain, roleHead))
	state.addWatcher(watcher)
	return true
}

func (f *failover) releaseStandbys() {
	for index := range f.standbys {
		s := &f.standbys[index]
		s.chain.selectWindow(f.sizeBytes).release(&s.slot, 0, time.Time{})
	}
	f.standbys = f.standbys[:0]
}
