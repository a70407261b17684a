// Package mirrorlag compares the reports of a mirror agent with a server's own committed lengths,
// so that the lag grows while the agent hangs. It has no task and does no I/O.
package mirrorlag

import (
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// maxSampleCount bounds the samples during an outage of the mirror. Beyond it, every second one is dropped.
	maxSampleCount = 1024
	// alarmLifetime is how long a server without a mirror in its map repeats that the cluster is behind one.
	alarmLifetime = time.Minute
)

// Observation is the state of a server at one time.
type Observation struct {
	Time  time.Time
	Chain uint32
	// Mirror is that of the server's map, or nil.
	Mirror  *cluster.Mirror
	History *cluster.History
	// CommittedBytes is the committed length of the last log of History.
	CommittedBytes uint64
}

// Position returns what was committed.
func (o *Observation) Position() protocol.ChainPosition {
	return protocol.ChainPosition{Epoch: o.History.FindID(o.History.Length()), Bytes: o.CommittedBytes}
}

// sample says that no byte beyond position was committed before time.
type sample struct {
	time     time.Time
	position protocol.ChainPosition
}

// Tracker holds an agent's last report. The zero value is ready, and it is safe for concurrent use.
type Tracker struct {
	mutex sync.Mutex
	// report is zero, except for its Generation and EnableID, until one has arrived.
	report     protocol.MirrorReport
	reportTime time.Time
	// samples are in the order of time. All unmirrored bytes were committed after the first one, or before it was taken.
	samples []sample
}

// Record stores report, unless it is about another store than that of the server's map.
func (t *Tracker) Record(now Observation, report protocol.MirrorReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addSample(now)
	if now.Mirror == nil || report.IsAbout(now.Mirror) {
		t.report, t.reportTime = report, now.Time
	}
}

func (t *Tracker) addSample(now Observation) {
	if now.Mirror == nil {
		t.samples = nil
		return
	}
	if !t.report.IsAbout(now.Mirror) {
		t.report, t.reportTime, t.samples = protocol.MirrorReport{Generation: now.Mirror.Generation, EnableID: now.Mirror.EnableID}, now.Time, nil
	}
	if coverage := t.findCoverage(now); coverage != nil {
		coveredCount := 0
		for coveredCount < len(t.samples) && isCovered(coverage, now.History, t.samples[coveredCount].position) {
			coveredCount++
		}
		t.samples = slices.Delete(t.samples, 0, max(coveredCount-1, 0))
	}
	if len(t.samples) == maxSampleCount {
		for index := range maxSampleCount / 2 {
			t.samples[index] = t.samples[2*index]
		}
		t.samples = t.samples[:maxSampleCount/2]
	}
	t.samples = append(t.samples, sample{now.Time, now.Position()})
}

// findCoverage returns the reported coverage if it applies to the server's map and history, or nil.
// An epoch that the history lacks may be one of a branch that a rollback has lost, whatever its number (R34).
func (t *Tracker) findCoverage(now Observation) *protocol.MirrorCoverage {
	coverage := t.report.Coverage
	if !t.report.IsAbout(now.Mirror) || coverage == nil || !now.History.Contains(coverage.Epoch) {
		return nil
	}
	return coverage
}

// Measure returns the state of the mirror, or nil if the server has none.
func (t *Tracker) Measure(now Observation) *protocol.MirrorStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addSample(now)
	silence := now.Time.Sub(t.reportTime).Abs()
	status := &protocol.MirrorStatus{Generation: t.report.Generation, SilenceSeconds: silence.Seconds(), MirrorHealth: t.report.MirrorHealth}
	if now.Mirror == nil {
		// A rollback may have undone the change of the map that enabled the mirror.
		if t.report.IsClusterBehind && silence < alarmLifetime {
			return status
		}
		return nil
	}
	status.Agent = now.Mirror.FindAgent(now.Chain)
	if coverage := t.findCoverage(now); coverage != nil {
		status.Lag = &protocol.MirrorLag{UnmirroredBytes: countUnmirroredBytes(coverage, now)}
		if status.Lag.UnmirroredBytes > 0 {
			status.Lag.Seconds = now.Time.Sub(t.samples[0].time).Abs().Seconds()
		}
	}
	return status
}

// IsMirrored reports whether the mirror holds the projection of target and every byte that can have a receipt there, except for omission.
func (t *Tracker) IsMirrored(now Observation, target protocol.ChainPosition) (isMirrored bool, omission protocol.MirrorOmission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A receipt may lie beyond a provisional seal.
	isEarlier := func(seal cluster.Seal) bool { return seal.Epoch < target.Epoch.Number }
	coverage := t.findCoverage(now)
	if coverage == nil {
		return false, omission
	}
	return now.History.Contains(target.Epoch) && coverage.Epoch.Number >= target.Epoch.Number && !slices.ContainsFunc(now.History.ProvisionalSeals(), isEarlier) &&
		isCovered(coverage, now.History, target), coverage.Omission
}

// listOpenEpochs returns the epochs through lastEpoch whose logs coverage does not call complete.
func listOpenEpochs(coverage *protocol.MirrorCoverage, lastEpoch uint64) (epochs []uint64) {
	for _, log := range coverage.Logs {
		if log.Epoch > 0 && log.Epoch <= min(lastEpoch, coverage.Epoch.Number) {
			epochs = append(epochs, log.Epoch)
		}
	}
	for epoch := lastEpoch; epoch > coverage.Epoch.Number; epoch-- {
		epochs = append(epochs, epoch)
	}
	return epochs
}

func isCovered(coverage *protocol.MirrorCoverage, history *cluster.History, position protocol.ChainPosition) bool {
	for _, epoch := range listOpenEpochs(coverage, min(position.Epoch.Number, history.Length())) {
		requiredBytes := position.Bytes
		if epoch < position.Epoch.Number {
			requiredBytes = history.FindSeal(epoch).Bytes
		}
		if coverage.FindLog(epoch).PrefixBytes < requiredBytes {
			return false
		}
	}
	return true
}

func countUnmirroredBytes(coverage *protocol.MirrorCoverage, now Observation) (count uint64) {
	for _, epoch := range listOpenEpochs(coverage, now.History.Length()) {
		visibleBytes := now.History.VisibleLength(now.History.FindID(epoch), now.CommittedBytes)
		count += visibleBytes - min(visibleBytes, coverage.FindLog(epoch).HeldBytes)
	}
	return count
}
