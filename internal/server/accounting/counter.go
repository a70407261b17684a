// Package accounting counts the usage of a server's chain. A background task follows the committed
// logs through their indexes, so the append path does nothing for it. Every member counts the same
// logs. The result therefore depends neither on which was head, nor on how a server got its data.
package accounting

import (
	"log/slog"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A pass starts after passInterval, or after minPassInterval if a request waits for it.
	passInterval    = 10 * time.Second
	minPassInterval = 100 * time.Millisecond
	// passTimeout is how long a request waits for the writes before it to be counted.
	passTimeout = time.Second
	// checkpointInterval bounds the work after a restart. An unreadable index is also retried at this interval.
	checkpointInterval = 2 * time.Minute
)

// Store is the part of *storage.Store that the counter uses.
type Store interface {
	State(log cluster.EpochID) storage.LogState
	ReadWrites(log cluster.EpochID, r rangeset.Range) (source storage.WriteSource, end uint64, err error)
	LoadUsageCheckpoint() []byte
	SaveUsageCheckpoint(number uint64, checkpoint []byte) error
}

// Logs says which ranges of a chain's logs are committed.
type Logs struct {
	History *cluster.History
	// Watermark is that of the last epoch.
	Watermark uint64
	// LostRanges need no count, unless the store holds them again.
	LostRanges []cluster.LostRange
	// QuotaNames need an exact count.
	QuotaNames []string
	// RestoredBytes has, by quota, the bytes in the logs up to RestoredEpoch, which come from the mirror. The count of those logs
	// starts only once they are copied, so until then it can be added to RestoredBytes. Both are zero without such a record.
	RestoredEpoch uint64
	RestoredBytes map[string]uint64
}

// Config holds the dependencies of a Counter.
type Config struct {
	Runtime *platform.TaskGroup
	Logger  *slog.Logger
	Store   Store
	// ListLogs must not block.
	ListLogs func() Logs
}

// Counter is safe for concurrent use.
type Counter struct {
	Config
	requested platform.Signal

	// mutex guards the fields below. Only Run changes tally, so it reads that without the mutex.
	mutex sync.Mutex
	tally tally
	// endedPassCount is startedPassCount, or one less during a pass.
	startedPassCount, endedPassCount uint64
	passEnded                        platform.Condition

	// Only Run uses the fields below.
	checkpointTime time.Time
	isUnsaved      bool
	unreadable     map[cluster.EpochID]rangeset.Set
}

// New returns a counter that has counted nothing.
func New(config Config) *Counter {
	return &Counter{
		Config: config, requested: config.Runtime.NewSignal(), tally: newTally(),
		checkpointTime: config.Runtime.Now(), unreadable: map[cluster.EpochID]rangeset.Set{},
	}
}

func (c *Counter) withMutex(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

// Run counts until Runtime is stopped.
func (c *Counter) Run() {
	c.loadCheckpoint()
	for !c.Runtime.IsStopped() {
		c.withMutex(func() { c.startedPassCount++ })
		c.countLogs(c.ListLogs())
		c.withMutex(func() {
			c.endedPassCount++
			c.passEnded.Broadcast()
		})
		c.saveCheckpointIfDue()
		c.Runtime.Sleep(minPassInterval)
		c.requested.Wait(c.Runtime.Context(), passInterval)
	}
}

func (c *Counter) loadCheckpoint() {
	checkpoint := c.Store.LoadUsageCheckpoint()
	if checkpoint == nil {
		return
	}
	loaded, err := decodeTally(checkpoint)
	if err != nil {
		c.Logger.Warn("usage checkpoint is invalid, so the logs are counted again", "error", err)
		return
	}
	c.withMutex(func() { c.tally = loaded })
}

func (c *Counter) saveCheckpointIfDue() {
	now := c.Runtime.Now()
	if now.Sub(c.checkpointTime) < checkpointInterval {
		return
	}
	c.checkpointTime = now
	clear(c.unreadable)
	if !c.isUnsaved {
		return
	}
	// Every checkpoint is consistent, so a clock that steps back only makes a restart count more.
	err := c.Store.SaveUsageCheckpoint(uint64(now.UnixNano()), c.tally.encode())
	c.isUnsaved = err != nil
	if err != nil {
		c.Logger.Warn("usage checkpoint was not saved", "error", err)
	}
}

// countLogs counts what is committed and stored here, the latest epoch first.
func (c *Counter) countLogs(logs Logs) {
	c.withMutex(func() {
		c.tally.table.Pin(logs.QuotaNames)
		if c.tally.isContradictedBy(logs.History) || c.tally.table.LacksRetainedNames() {
			c.tally = newTally()
			c.tally.table.Pin(logs.QuotaNames)
		}
	})
	var deferredEpoch uint64
	if !c.tally.hasCountUpTo(logs.RestoredEpoch) && !c.isRestoreCopied(logs) {
		deferredEpoch = logs.RestoredEpoch
	}
	for number := logs.History.Length(); number > deferredEpoch; number-- {
		log := logs.History.FindID(number)
		uncounted := c.tally.counted[log].Gaps(rangeset.Range{End: logs.History.VisibleLength(log, logs.Watermark)})
		if len(uncounted) == 0 {
			continue
		}
		state := c.Store.State(log)
		// A declared loss that is held has been restored, so an earlier failure says nothing about it.
		restored := (&cluster.Chain{LostRanges: logs.LostRanges}).ListLostRanges(number).Subtract(state.Damaged)
		for _, r := range uncounted.Intersect(state.Indexed).Subtract(c.unreadable[log].Subtract(restored)) {
			for !r.IsEmpty() && !c.Runtime.IsStopped() {
				r.Start = c.countPrefix(log, r)
				c.saveCheckpointIfDue()
			}
		}
	}
}

// isRestoreCopied reports whether the store has all of the logs up to logs.RestoredEpoch, except their declared losses.
func (c *Counter) isRestoreCopied(logs Logs) bool {
	chain := &cluster.Chain{LostRanges: logs.LostRanges}
	for number := min(logs.RestoredEpoch, logs.History.Length()); number > 0; number-- {
		log := logs.History.FindID(number)
		missing := c.Store.State(log).Indexed.Gaps(rangeset.Range{End: logs.History.VisibleLength(log, logs.Watermark)})
		if len(missing.Subtract(chain.ListLostRanges(number))) > 0 {
			return false
		}
	}
	return true
}

func (t tally) hasCountUpTo(epoch uint64) bool {
	for log := range t.counted {
		if log.Number <= epoch {
			return true
		}
	}
	return false
}

// countPrefix counts or skips a prefix of r, and returns its end.
func (c *Counter) countPrefix(log cluster.EpochID, r rangeset.Range) (end uint64) {
	source, end, err := c.Store.ReadWrites(log, r)
	r.End = end
	if err != nil {
		c.Logger.Debug("usage of a log range was not counted", "log", log, "range", r, "error", err)
		c.unreadable[log] = c.unreadable[log].Add(r)
		return end
	}
	c.withMutex(func() {
		source(c.tally.table.Add)
		c.tally.counted[log] = c.tally.counted[log].Add(r)
	})
	c.isUnsaved = true
	return end
}

// EncodeResponse returns the encoded protocol.UsageResponse for scopes. It is complete if it has every write that is
// committed at the call. It waits up to passTimeout for that.
func (c *Counter) EncodeResponse(scopes []string) (encoded []byte) {
	c.visitResponse(func(response protocol.UsageResponse, _ Logs) { encoded = response.Append(nil, scopes) })
	return encoded
}

// CountNames returns the bytes of each top-level prefix or instrument in names. It waits like EncodeResponse.
func (c *Counter) CountNames(names []string) []protocol.QuotaUsage {
	usages := make([]protocol.QuotaUsage, len(names))
	c.visitResponse(func(response protocol.UsageResponse, logs Logs) {
		isRestoreDeferred := !c.tally.hasCountUpTo(logs.RestoredEpoch)
		for index, name := range names {
			sizeBytes, isLowerBound := response.Table.FindBytes(name)
			switch {
			case response.UncountedBytes == 0:
			case isRestoreDeferred:
				sizeBytes += logs.RestoredBytes[name]
			default:
				sizeBytes = max(sizeBytes, logs.RestoredBytes[name])
			}
			usages[index] = protocol.QuotaUsage{Name: name, Bytes: sizeBytes, IsLowerBound: isLowerBound || !response.IsComplete()}
		}
	})
	return usages
}

// visitResponse calls visit with the mutex held.
func (c *Counter) visitResponse(visit func(protocol.UsageResponse, Logs)) {
	logs := c.ListLogs()
	logs.LostRanges = c.listUnheldLosses(logs)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tally.measureUncounted(logs) > 0 || c.tally.isContradictedBy(logs.History) {
		nextPass := c.startedPassCount + 1
		c.requested.Notify()
		c.passEnded.WaitUntil(c.Runtime, &c.mutex, passTimeout, func() bool { return c.endedPassCount >= nextPass })
	}
	current := c.tally
	if current.isContradictedBy(logs.History) {
		current = newTally()
	}
	visit(protocol.UsageResponse{UncountedBytes: current.measureUncounted(logs), HasProvisionalSeal: len(logs.History.ProvisionalSeals()) > 0, Table: current.table}, logs)
}

// listUnheldLosses returns the parts of logs.LostRanges that no restore has brought back.
func (c *Counter) listUnheldLosses(logs Logs) (unheld []cluster.LostRange) {
	for _, lost := range logs.LostRanges {
		state := c.Store.State(logs.History.FindID(lost.Epoch))
		for _, gap := range state.Indexed.Subtract(state.Damaged).Gaps(lost.Range) {
			unheld = append(unheld, cluster.LostRange{Epoch: lost.Epoch, Range: gap})
		}
	}
	return unheld
}

func (t tally) measureUncounted(logs Logs) (uncountedBytes uint64) {
	for number := logs.History.Length(); number > 0; number-- {
		log := logs.History.FindID(number)
		uncounted := t.counted[log].Gaps(rangeset.Range{End: logs.History.VisibleLength(log, logs.Watermark)})
		for _, lost := range logs.LostRanges {
			if lost.Epoch == number {
				uncounted = uncounted.Subtract(rangeset.Set{lost.Range})
			}
		}
		uncountedBytes += uncounted.Length()
	}
	return uncountedBytes
}
