package diskqueue

import "time"

// cost estimates the work of an operation: its bytes, and seekCost for each position.
type cost uint64

const (
	// seekCost is about what a hard disk transfers in the time of one seek.
	seekCost cost = 1 << 20
	// minMeasuredBytes is the size from which any transfer tells the device's speed.
	minMeasuredBytes = 256 << 10

	// The window is the work that the device completes in windowTime, or in liveWindowTime
	// while it has a live log, and at most maxWindow.
	windowTime     = 20 * time.Millisecond
	liveWindowTime = 10 * time.Millisecond
	maxWindow      = 1024 * seekCost
	// A turn transfers at least turnBytes, which gets 83% of a hard disk's sequential rate,
	// or liveTurnBytes while the disk has a live log. The excess over 8 MiB is for a pack's
	// checksums, so that two requests of 4 MiB are one turn.
	turnBytes     = 8<<20 + 256<<10
	liveTurnBytes = 1 << 20

	// These are times per seekCost: of a hard disk, the least of a seek-limited device,
	// and the least of a degraded one.
	hardDiskTime    = 8 * time.Millisecond
	seekLimitedTime = 2 * time.Millisecond
	degradedTime    = 250 * time.Millisecond
	// historyTime is the busy time over which the speed is averaged.
	historyTime = 100 * time.Millisecond
)

// deviceModel estimates a device's speed from recent work. A device that serves operations
// in parallel appears faster the more it gets, so its window grows until they queue in it.
type deviceModel struct {
	// The device completed completedCost in busyTime, which is positive.
	busyTime      time.Duration
	completedCost float64
}

func newDeviceModel() deviceModel {
	return deviceModel{busyTime: hardDiskTime, completedCost: float64(seekCost)}
}

func (m *deviceModel) recordWork(busyTime time.Duration, completed cost) {
	if m.busyTime > historyTime {
		m.completedCost *= float64(historyTime) / float64(m.busyTime)
		m.busyTime = historyTime
	}
	m.busyTime += busyTime
	m.completedCost += float64(completed)
}

// estimateCost returns the work that the device completes in duration.
func (m *deviceModel) estimateCost(duration time.Duration) cost {
	return cost(m.completedCost * float64(duration) / float64(m.busyTime))
}

// estimateTime returns how long work takes, assuming that the device is no slower than a hard disk.
func (m *deviceModel) estimateTime(work cost) time.Duration {
	return time.Duration(float64(hardDiskTime) * float64(work) / float64(max(m.estimateCost(hardDiskTime), seekCost)))
}

func (m *deviceModel) isSeekLimited() bool { return m.estimateCost(seekLimitedTime) < seekCost }

func (m *deviceModel) isDegraded() bool { return m.estimateCost(degradedTime) < seekCost }

func (m *deviceModel) computeWindow(hasLiveLog bool) cost {
	if hasLiveLog {
		return min(m.estimateCost(liveWindowTime), maxWindow)
	}
	return min(m.estimateCost(windowTime), maxWindow)
}

// computeTurnCost returns the limit of one operation's cost.
func (m *deviceModel) computeTurnCost(hasLiveLog bool) cost {
	if hasLiveLog {
		return max(m.computeWindow(true)/2, seekCost+liveTurnBytes)
	}
	return max(m.computeWindow(false)/2, seekCost+turnBytes)
}
