package client

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// queueJoinDelays has the delay after which an append also waits in a second, a third and a fourth queue. It counts
// the time in a queue that advances, and the time that the head will take afterwards. See journal/backlog-order.md.
var queueJoinDelays = [...]time.Duration{400 * time.Millisecond, time.Second, 3 * time.Second}

const minStandbyBackoff = 500 * time.Millisecond

// standby is an append's position in the window of a chain other than its active one.
type standby struct {
	rank  int
	chain *chainView
	slot  windowSlot
}

func (s *standby) isGranted(sizeBytes int) bool {
	return s.chain.selectWindow(sizeBytes).isGranted(&s.slot)
}

// balanceBacklog queues an append at further chains, and moves it to the first that has
// room. Every queue is ordered by age, so a client sends its oldest append next, and no chain
// idles while another is behind. The oldest append of a queue does that, and the next one follows it. It returns the time by which it must be called again.
func (f *failover) balanceBacklog(now time.Time) (wakeTime time.Time) {
	if !f.candidates[f.active].isQueued() {
		f.releaseStandbys()
		return noWakeTime
	}
	wakeTime = f.addDueStandbys(now)
	index := slices.IndexFunc(f.standbys, func(s standby) bool { return s.isGranted(f.sizeBytes) })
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
// since every server may be paused. The interval between failed tries doubles.
func (f *failover) addDueStandbys(now time.Time) (wakeTime time.Time) {
	c := f.candidates[f.active]
	if !c.window.startBalancing(&c.slot) {
		return noWakeTime
	}
	headDelay := c.window.estimateHeadDelay(now)
	if c.progress.current+headDelay == 0 {
		c.window.watchAdvance(&c.slot)
		return noWakeTime
	}
	for _, delay := range queueJoinDelays[len(f.standbys):] {
		delay -= headDelay
		if dueTime := c.queueTime.Add(delay); now.Before(dueTime) {
			return dueTime
		}
		if missing := delay/2 - c.progress.current; missing > 0 {
			if c.window.isAdvancing(windowDelay, now) {
				return now.Add(2 * missing)
			}
			c.window.watchAdvance(&c.slot)
			return noWakeTime
		}
		if !f.addStandby(now) {
			if !now.Before(f.standbyRetryTime) {
				f.standbyBackoff = max(2*f.standbyBackoff, minStandbyBackoff)
				f.standbyRetryTime = now.Add(f.standbyBackoff)
			}
			return f.standbyRetryTime
		}
		if f.standbys[len(f.standbys)-1].isGranted(f.sizeBytes) {
			break
		}
	}
	return noWakeTime
}

// addStandby selects the first usable chain at which the append does not wait yet, and prefers one that has a connection.
// It returns false if it has to connect first: a granted slot must be usable at once.
func (f *failover) addStandby(now time.Time) bool {
	t := f.router.topology
	var unconnected []*chainView
	for rank, id := range f.ranking {
		if f.isExcluded(rank) || slices.ContainsFunc(f.standbys, func(s standby) bool { return s.rank == rank }) {
			continue
		}
		switch chain := t.findChain(id); {
		case chain.projection.Load() == nil || !t.pool.hasSession(t.locateServer(chain, roleHead)):
			unconnected = append(unconnected, chain)
		case !f.router.isImpaired(chain, now):
			added := standby{rank: rank, chain: chain}
			chain.selectWindow(f.sizeBytes).enqueue(&added.slot, f.operation, f.sizeBytes, now)
			f.standbys = append(f.standbys, added)
			return true
		}
	}
	f.router.connectToFirst(unconnected, f.candidates[f.active].window.estimateQueuedBytes(), now, f.operation.signal)
	return false
}

// connectToFirst probes the first of chains that is neither impaired nor has failed a
// recent probe, if queuedBytes justify that and the budget admits it. It notifies watcher when the probe ends.
func (r *router) connectToFirst(chains []*chainView, queuedBytes int, now time.Time, watcher platform.Signal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.standbyDials.IsDue(queuedBytes, int(r.topology.pool.maxConnectionCount.Load()), now, r.topology.runtime.Uint64) {
		return
	}
	for _, chain := range chains {
		if state := &chain.load.probes[roleHead]; !isAvoidedForFault(chain, now) && !isReadOnly(chain) && now.Sub(state.answerTime).Abs() >= recoveryProbeInterval {
			if r.probeHead(chain, nil, now).IsZero() {
				r.standbyDials.RecordDial(now)
			}
			state.addWatcher(watcher)
			return
		}
	}
}

func (f *failover) releaseStandbys() {
	for index := range f.standbys {
		s := &f.standbys[index]
		s.chain.selectWindow(f.sizeBytes).release(&s.slot, 0, time.Time{})
	}
	f.standbys = f.standbys[:0]
}
