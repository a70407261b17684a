package agent

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/lineage"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// position is how far a chain has committed. It is immutable.
type position struct {
	history *cluster.History
	// committedBytes belongs to the last epoch of history.
	committedBytes uint64
	mapVersion     uint64
	isConfirmed    bool
}

// chain is the state of one chain's mirror. The session's mutex guards the fields below the locks.
type chain struct {
	id uint32
	// isOwned is false for the chain of another agent. This one then stores only projections that a map names.
	isOwned bool
	// wakeUp ends the wait of the task that uploads chunks.
	wakeUp                   platform.Signal
	projectionLock, loadLock platform.Lock

	isPolling bool
	// source is the address of the server that last gave the position, or "".
	source string
	// A position is polled, then released once its round has found no rollback, and ready once the
	// metadata that it depends on is stored. Only a ready one bounds uploads. The last two may be nil.
	polled, released, ready *position

	// storedProjections have been read back. They include those of polled through storedEpoch.
	storedProjections map[uint64][]cluster.EpochID
	storedEpoch       uint64

	// evidence has the start position, and every key that was listed or uploaded. checkedHistory contains it, and is nil after a listing.
	evidence       lineage.Evidence
	checkedHistory *cluster.History
	// isContained is true if the last poll has shown that the chain's history contains polled and evidence.
	isContained bool
	// staleMapCount counts the consecutive polls whose server had an older map than the session.
	staleMapCount int

	logs map[cluster.EpochID]*logState
	// unfinished holds, in epoch order, those logs through epoch listedEpoch that may need more work.
	// A round looks at no other, so its cost does not grow with the mirror.
	unfinished  []*logState
	listedEpoch uint64
	// lostEpochs are those of ready that have a range that was declared lost, in ascending order.
	lostEpochs []uint64
	// rejectedPacks have failed a read, so they do not count even if a stale listing omits their damage record.
	rejectedPacks map[layout.Key]error
	// damage lists the damaged objects whose content the mirror may lack.
	damage []damagedObject

	// published is the coverage that reports state, or nil.
	published *protocol.MirrorCoverage

	startedPackCount int
	// After a failure of the store, no chunk is fetched before retryTime.
	retryTime  time.Time
	retryDelay time.Duration
	problems   problemSet
}

type damagedObject struct {
	key layout.Key
	err error
}

func newChain(runtime platform.Runtime, id uint32, isOwned bool) *chain {
	return &chain{
		id: id, isOwned: isOwned, wakeUp: runtime.NewSignal(), polled: &position{history: &cluster.History{}},
		logs: map[cluster.EpochID]*logState{}, rejectedPacks: map[layout.Key]error{},
	}
}

// logState is what the mirror has of one log, and the work in progress.
type logState struct {
	id cluster.EpochID
	// length and isFinal are those of the chain's ready position, and lost is what an operator has declared lost.
	length  uint64
	isFinal bool
	lost    rangeset.Set
	// excused is the part of lost of which the servers can add nothing more to the mirror. salvaged has all
	// its records there. Of omitted, no server lists the records, although it may read some of their bytes.
	excused, salvaged, omitted rangeset.Set

	// covered is what counts as mirrored: packed, the valid chunks, and the unaffected batches of incomplete packs.
	covered rangeset.Set
	// packed has the intact packs. readBack is the part that this process has read since the last listing began.
	packed, readBack rangeset.Set
	// unreadPacks are the other intact packs that overlap chunks.
	unreadPacks []repository.Entry
	// skippedPacks has the packs that are not uploaded again, although they are not intact.
	skippedPacks rangeset.Set
	// headerlessPacks have had no known size. headerFailureCount counts the attempts at those that were declared lost.
	headerlessPacks    rangeset.Set
	headerFailureCount int
	// chunks may exist in the store, valid or not.
	chunks []layout.Key
	// added is what this process has added to covered since the last listing began.
	added rangeset.Set

	uploadingChunks, uploadingPacks rangeset.Set
	// archived is known to be in the servers' packs, and deferred is what they have failed to supply.
	archived, deferred rangeset.Set
}

func (c *chain) findLog(id cluster.EpochID) *logState {
	if c.logs[id] == nil {
		c.logs[id] = &logState{id: id}
	}
	return c.logs[id]
}

// listGaps returns the committed ranges that are neither in held nor excused.
func (l *logState) listGaps(held rangeset.Set) rangeset.Set {
	return held.Gaps(rangeset.Range{End: l.length}).Subtract(l.excused)
}

func (l *logState) listOmitted() rangeset.Set {
	return l.omitted.Subtract(l.covered).Subtract(l.salvaged)
}

func (l *logState) addCoverage(added rangeset.Set) {
	l.covered, l.added = l.covered.Union(added), l.added.Union(added)
}

// setReady makes ready bound the uploads, and drops the logs that need no more work.
func (c *chain) setReady(ready *position, described *cluster.Chain) {
	c.ready, c.lostEpochs = ready, nil
	for _, lost := range described.LostRanges {
		if lost.Epoch <= ready.history.Length() {
			c.lostEpochs = append(c.lostEpochs, lost.Epoch)
		}
	}
	slices.Sort(c.lostEpochs)
	c.lostEpochs = slices.Compact(c.lostEpochs)
	for ; c.listedEpoch < ready.history.Length(); c.listedEpoch++ {
		c.unfinished = append(c.unfinished, c.findLog(ready.history.FindID(c.listedEpoch+1)))
	}
	c.unfinished = slices.DeleteFunc(c.unfinished, func(log *logState) bool {
		log.length, log.isFinal, log.lost = ready.history.VisibleLength(log.id, ready.committedBytes), ready.history.IsFinal(log.id), described.ListLostRanges(log.id.Number)
		return log.isFinal && len(log.chunks) == 0 && len(log.listGaps(log.packed.Union(log.skippedPacks).Intersect(log.covered))) == 0
	})
}

// reopenLogs looks at every log of c again, after the mirror has lost a part. It needs the mutex.
func (s *session) reopenLogs(c *chain) {
	c.unfinished, c.listedEpoch = nil, 0
	if c.ready != nil {
		c.setReady(c.ready, &s.clusterMap.Chains[c.id])
	}
}

// describeCoverage returns nil until a position is ready.
func (c *chain) describeCoverage() *protocol.MirrorCoverage {
	if c.ready == nil {
		return nil
	}
	coverage := &protocol.MirrorCoverage{Epoch: c.ready.history.FindID(c.ready.history.Length()), Omission: c.describeOmission()}
	for _, log := range c.unfinished {
		if log.isFinal && len(log.listGaps(log.covered)) == 0 {
			continue
		}
		if len(coverage.Logs) == protocol.MaxMirroredLogs {
			coverage.Epoch = c.ready.history.FindID(log.id.Number - 1)
			break
		}
		held := log.covered.Union(log.excused)
		coverage.Logs = append(coverage.Logs, protocol.MirroredLog{Epoch: log.id.Number, PrefixBytes: held.ContiguousEnd(0), HeldBytes: held.Length()})
	}
	return coverage
}

// describeOmission returns what describeCoverage counts as held, although the mirror may lack readable blobs of it. c.ready must not be nil.
func (c *chain) describeOmission() (omission protocol.MirrorOmission) {
	for _, epoch := range c.lostEpochs {
		log := c.findLog(c.ready.history.FindID(epoch))
		omitted := log.listOmitted()
		if omission.TotalBytes == 0 && len(omitted) > 0 {
			omission.FirstEpoch, omission.FirstRange = epoch, omitted[0]
		}
		omission.TotalBytes += omitted.Length()
	}
	return omission
}

func (c *chain) hasProjection(id cluster.EpochID) bool {
	return slices.Contains(c.storedProjections[id.Number], id)
}

// pruneDamage forgets the damaged objects whose content the mirror has elsewhere, or does not need.
func (c *chain) pruneDamage() {
	c.damage = slices.DeleteFunc(c.damage, func(damaged damagedObject) bool {
		if damaged.key.Kind == layout.KindProjection {
			return c.hasProjection(damaged.key.Log) || c.polled.history.Contradicts(damaged.key.Log)
		}
		log := c.findLog(damaged.key.Log)
		if damaged.key.Kind == layout.KindSalvaged {
			return log.excused.Contains(damaged.key.Range) || c.polled.history.Contradicts(log.id)
		}
		needed := damaged.key.Range
		if log.isFinal {
			needed.End = min(needed.End, log.length)
		}
		return len(log.covered.Gaps(needed).Subtract(log.lost)) == 0 || c.polled.history.Contradicts(log.id)
	})
}

// listSources returns the addresses of the servers of c, the one that last gave its position first.
func (s *session) listSources(c *chain) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	addresses := listAddresses(&s.clusterMap.Chains[c.id])
	first := max(slices.Index(addresses, c.source), 0)
	return slices.Concat(addresses[first:], addresses[:first])
}

// checkUploadable fails once the session must upload nothing more.
func (s *session) checkUploadable() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// What follows a rotation must not be encrypted to the retired keys.
	if !reflect.DeepEqual(s.clusterMap.Mirror, s.mirror) {
		return errSessionOutdated
	}
	return cmp.Or(s.rollback, s.tasks.Context().Err())
}
