// Package repair makes a server hold every visible log range: it copies what is
// missing, rewrites what is damaged, scrubs, and serves the same to peers.
package repair

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// checkInterval separates passes. One that repairs nothing doubles the delay up
	// to maximumRetryDelay, which is therefore how soon new damage is noticed.
	checkInterval     = 250 * time.Millisecond
	maximumRetryDelay = time.Second
)

// Repairer is safe for concurrent use.
type Repairer struct {
	Config
	pacer       *pacer
	speed       speedMeter
	coverage    epoch.CoverageCache
	verifySteps sharedSteps
	// deficit is the result of the last MeasureDeficit.
	deficit                      atomic.Pointer[Deficit]
	repairedBytes, scrubbedBytes atomic.Uint64
	// urgentFetchCount fills are waiting for a chunk. urgentFetchEnd is nil, or when the last such wait ended.
	urgentFetchCount atomic.Int64
	urgentFetchEnd   atomic.Pointer[time.Time]
	// firstTransferTime is nil until a transfer of batches starts.
	firstTransferTime atomic.Pointer[time.Time]
	// runningFills maps the protocol.LogRange of each running fill for a seal to the *atomic.Pointer[error] for its result.
	runningFills sync.Map
	// failedFills maps the name of a peer to its last *failedFill.
	failedFills sync.Map
	// passStartTimes maps a disk ID to the time.Time at which its current scrub began.
	passStartTimes sync.Map
	// salvageResults maps a cluster.EpochID to its *salvageResult. Only Run stores one.
	salvageResults sync.Map
	// checkpoint and packWaitStart belong to Run. The latter is when it last lacked nothing, or received a pack.
	checkpoint    salvageCheckpoint
	packWaitStart time.Time
	// peerDeficits belongs to Run too.
	peerDeficits map[string]peerDeficit
}

// Deficit is what a server lacks of the visible logs, apart from the declared losses that it has salvaged.
type Deficit struct {
	Epoch        cluster.EpochID
	VisibleBytes uint64
	// MissingBytes counts Missing, and the held ranges that have no index or are on a disk that is reported as failed.
	MissingBytes uint64
	// Missing holds the ranges that repair copies.
	Missing []protocol.LogRanges
	// IsUnchecked is true while the store may lack more, because its catalog is incomplete or was not compared with the disks.
	IsUnchecked bool

	// incompleteLogs have a visible range that is not held or not reliable, even if it was declared lost.
	incompleteLogs []cluster.EpochID
	measuredAt     time.Time
}

// ReportMissingBytes returns MissingBytes, or nil while that is only a lower bound.
func (d *Deficit) ReportMissingBytes() *uint64 {
	if d.IsUnchecked {
		return nil
	}
	return new(d.MissingBytes)
}

// New returns a repairer that copies nothing until Run or Fill is called.
func New(config Config) *Repairer {
	r := &Repairer{Config: config, speed: speedMeter{runtime: config.Runtime}}
	r.pacer = newPacer(config.Runtime, r.sampleAppends)
	return r
}

// RepairedBytes returns the number of bytes fetched from peers so far.
func (r *Repairer) RepairedBytes() uint64 { return r.repairedBytes.Load() }

// ScrubbedBytes returns the number of bytes that the scrubber has read so far.
func (r *Repairer) ScrubbedBytes() uint64 { return r.scrubbedBytes.Load() }

// findWatermark returns the highest known commit watermark of view's epoch. A
// server outside the epoch learns it from heartbeats, so it copies committed
// ranges during its probation.
func (r *Repairer) findWatermark(view *epoch.View) uint64 {
	if view.Replica != nil {
		return view.Replica.Watermark()
	}
	watermark := r.Inventory.State(view.Projection.ID()).RecordedWatermark
	for _, peer := range r.Topology.Snapshot().Peers {
		if heartbeat := peer.LastHeartbeat(); heartbeat.Epoch == view.Projection.ID() {
			watermark = max(watermark, heartbeat.Watermark)
		}
	}
	return watermark
}

// MeasureDeficit compares the store with view's history.
func (r *Repairer) MeasureDeficit(view *epoch.View) *Deficit {
	deficit := &Deficit{Epoch: view.Projection.ID(), measuredAt: r.Runtime.Now()}
	watermark := r.findWatermark(view)
	chain := r.Topology.Snapshot().Chain
	// The check marks what it finds before it ends, so its state is read first.
	unreliable, isChecked := r.Inventory.ListUnreliable()
	deficit.IsUnchecked = !isChecked
	var unsettled []uint64
	if chain != nil && view.Projection != nil {
		unsettled = r.coverage.ListUnsettled(view.History, r.Inventory.RegressionCount(), r.Held)
		deficit.VisibleBytes = view.History.SealedBytes() + watermark
	}
	for _, number := range unsettled {
		log := view.History.FindID(number)
		length := view.History.VisibleLength(log, watermark)
		missing := r.Held(log).Gaps(rangeset.Range{End: length})
		if len(missing) > 0 {
			deficit.incompleteLogs = append(deficit.incompleteLogs, log)
			// No pack with a salvaged loss can be rebuilt, so a copy of its other batches in another file is all that repair achieves.
			salvaged := r.ListSalvaged(log)
			missing = missing.Subtract(salvaged).Subtract(r.Inventory.ListSupplementedBatches(log, salvaged))
		}
		if len(missing) > 0 {
			deficit.MissingBytes += missing.Length()
			deficit.Missing = append(deficit.Missing, protocol.LogRanges{Epoch: number, Ranges: missing})
		}
	}
	for _, log := range slices.SortedFunc(maps.Keys(unreliable), func(a, b cluster.EpochID) int { return cmp.Compare(a.Number, b.Number) }) {
		if !view.History.Contains(log) {
			continue
		}
		visible := rangeset.Set{}.Add(rangeset.Range{End: view.History.VisibleLength(log, watermark)})
		deficit.MissingBytes += unreliable[log].Intersect(visible).Intersect(r.Held(log).Union(r.ListSalvaged(log))).Length()
		if !slices.Contains(deficit.incompleteLogs, log) {
			deficit.incompleteLogs = append(deficit.incompleteLogs, log)
		}
	}
	r.deficit.Store(deficit)
	return deficit
}

// FindDeficit is MeasureDeficit with results reused for checkInterval.
func (r *Repairer) FindDeficit(view *epoch.View) *Deficit {
	if deficit := r.deficit.Load(); deficit != nil && deficit.Epoch == view.Projection.ID() && r.Runtime.Now().Sub(deficit.measuredAt).Abs() < checkInterval {
		return deficit
	}
	return r.MeasureDeficit(view)
}

// BytesPerSecond returns the recent speed of background repair.
func (r *Repairer) BytesPerSecond() float64 { return r.speed.measureSpeed() }

// Run repairs in the background until Runtime stops.
func (r *Repairer) Run() {
	epochChanged := r.Epochs.Subscribe()
	defer r.Epochs.Unsubscribe(epochChanged)
	r.packWaitStart = r.Runtime.Now()
	for delay := checkInterval; !r.Runtime.IsStopped(); {
		hasDeficit := len(r.FindDeficit(r.Epochs.View()).Missing) > 0
		if !hasDeficit {
			r.packWaitStart = r.Runtime.Now()
		}
		if hasDeficit && r.repairDeficit() {
			delay = checkInterval
		} else {
			r.speed.resetSpeed()
			delay = min(2*delay, maximumRetryDelay)
		}
		r.salvageLogs()
		if epochChanged.Wait(r.Runtime.Context(), delay) {
			r.Runtime.Sleep(checkInterval / 10)
		}
	}
}

func (r *Repairer) repairDeficit() (hasProgress bool) {
	listMissing := func() (logs []missingLog) {
		view := r.Epochs.View()
		for _, missing := range r.MeasureDeficit(view).Missing {
			// salvageLogs fetches a declared loss only if some server's copy has changed.
			if ranges := missing.Ranges.Subtract(r.listLostRanges(missing.Epoch)); len(ranges) > 0 {
				logs = append(logs, r.newMissingLog(view, view.History.FindID(missing.Epoch), ranges))
			}
		}
		return logs
	}
	hasProgress, err := r.runPass(r.pacer, nil, listMissing)
	if fallbacks := r.listFallbackSources(); !hasProgress && len(fallbacks) > 0 && r.isDownloader() {
		hasProgress, err = r.runPass(r.pacer, fallbacks, listMissing)
	}
	if err != nil {
		r.Logger.Warn("repair failed", "error", err)
	}
	return hasProgress
}

func (r *Repairer) newMissingLog(view *epoch.View, log cluster.EpochID, ranges rangeset.Set) missingLog {
	return missingLog{id: log, ranges: ranges, visibleLength: view.History.VisibleLength(log, r.findWatermark(view))}
}
