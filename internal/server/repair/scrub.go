package repair

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A scrub step takes scrubStepDuration at the configured rate. Its limits keep a hard
	// disk's seeks few, and the buffers of 80 disks small.
	scrubStepDuration     = time.Second
	minimumScrubStepBytes = 1 << 20
	maximumScrubStepBytes = 8 << 20
	// scrubPassDelay separates passes, so that a small archive is not read constantly.
	scrubPassDelay = 30 * time.Second
	// maximumPassDuration raises the rate of a disk that stores more than the configured rate
	// covers. It leaves two days of 30 for outages.
	maximumPassDuration = 28 * 24 * time.Hour
	// busyLogDivisor lowers the configured rate on a busy hard log disk, where 10 MB/s cost appends 20 MB/s.
	busyLogDivisor = 20
	// It also does so while writes queue for backlogDelay, since the backlog needs the processor.
	backlogDelay = 100 * time.Millisecond
	// The interval between saves of the progress doubles up to maximumSaveInterval, so that a
	// server that restarts often still advances.
	firstSaveInterval   = time.Second
	maximumSaveInterval = time.Minute
)

// checkDisk verifies about stepBytes of the visible logs on one disk. At the end of the
// last log it sets Next.IsDone.
func (r *Repairer) checkDisk(diskID string, cursor protocol.DiskCursor, stepBytes uint64) (storage.ScrubResult, error) {
	view := r.Epochs.View()
	watermark := r.findWatermark(view)
	for number := max(cursor.Epoch, 1); number <= view.History.Length(); number++ {
		log := view.History.FindID(number)
		result, err := r.Scrubber.Scrub(storage.ScrubRequest{
			DiskID: diskID, Log: log, Cursor: cursor, Length: view.History.VisibleLength(log, watermark), StepBytes: stepBytes,
		})
		if err != nil || result.Next != (protocol.DiskCursor{}) {
			return result, err
		}
		cursor = protocol.DiskCursor{}
	}
	return storage.ScrubResult{Next: protocol.DiskCursor{IsDone: true}}, nil
}

// StartScrubbers reads each disk again and again, at an equal share of bytesPerSecond, until
// Runtime stops. It leaves what it finds damaged to Run.
func (r *Repairer) StartScrubbers(bytesPerSecond uint64) {
	disks := r.Inventory.Health().Disks
	for _, status := range disks {
		if status.ID != "" {
			r.Runtime.Go((&scrubber{Repairer: r, diskID: status.ID, bytesPerSecond: float64(bytesPerSecond) / float64(len(disks))}).run)
		}
	}
}

// FindScrubAge returns the seconds since the current pass over a disk began, or nil if that is unknown.
func (r *Repairer) FindScrubAge(diskID string) *uint64 {
	startTime, isKnown := r.passStartTimes.Load(diskID)
	if !isKnown {
		return nil
	}
	return new(uint64(max(r.Runtime.Now().Sub(startTime.(time.Time)).Seconds(), 0)))
}

// scrubber is the task of one disk.
type scrubber struct {
	*Repairer
	diskID         string
	bytesPerSecond float64
	// state has no PassStartTime until it has been loaded.
	state        storage.ScrubState
	saveTime     time.Time
	saveInterval time.Duration
}

func (s *scrubber) run() {
	for s.Runtime.Sleep(scrubPassDelay / 3); !s.Runtime.IsStopped(); {
		s.Runtime.Sleep(s.runStep())
	}
}

// runStep returns the delay before the next step.
func (s *scrubber) runStep() time.Duration {
	disks := s.Inventory.Health().Disks
	index := slices.IndexFunc(disks, func(status protocol.DiskStatus) bool { return status.ID == s.diskID })
	if index < 0 || disks[index].State == protocol.DiskMissing || disks[index].State == protocol.DiskFailed {
		return scrubPassDelay
	}
	if s.state.PassStartTime.IsZero() {
		s.loadState()
	}
	usedBytes := disks[index].TotalBytes - min(disks[index].AvailableBytes, disks[index].TotalBytes)
	minimumRate := float64(usedBytes) / maximumPassDuration.Seconds()
	rate := max(s.bytesPerSecond, minimumRate)
	stepBytes := uint64(min(max(rate*scrubStepDuration.Seconds(), minimumScrubStepBytes), maximumScrubStepBytes))
	startTime := s.Runtime.Now()
	result, err := s.checkDisk(s.diskID, s.state.Cursor, stepBytes)
	if err != nil {
		s.Logger.Warn("scrub step failed", "disk", s.diskID, "epoch", s.state.Cursor.Epoch, "offset", s.state.Cursor.Offset, "error", err)
		return scrubPassDelay
	}
	s.scrubbedBytes.Add(result.CheckedBytes)
	if result.Next.IsDone {
		s.setState(storage.ScrubState{PassStartTime: s.Runtime.Now()})
		s.saveState()
		return scrubPassDelay
	}
	s.state.Cursor = result.Next
	if s.Runtime.Now().Sub(s.saveTime).Abs() >= s.saveInterval {
		s.saveState()
	}
	if result.IsBusyLogDisk || s.hasWriteBacklog() {
		rate = max(s.bytesPerSecond/busyLogDivisor, minimumRate)
	}
	interval := time.Duration(float64(result.CheckedBytes) / rate * float64(time.Second))
	return max(interval-s.Runtime.Now().Sub(startTime).Abs(), 0)
}

func (s *scrubber) hasWriteBacklog() bool {
	replica := s.Epochs.View().Replica
	return replica != nil && replica.MeasureLoad().QueueDelay >= backlogDelay
}

func (s *scrubber) loadState() {
	state := s.Scrubber.LoadScrubState(s.diskID)
	if state.PassStartTime.IsZero() {
		state.PassStartTime = s.Runtime.Now()
	}
	s.setState(state)
}

func (s *scrubber) setState(state storage.ScrubState) {
	s.state = state
	s.passStartTimes.Store(s.diskID, state.PassStartTime)
}

func (s *scrubber) saveState() {
	if err := s.Scrubber.SaveScrubState(s.diskID, s.state); err != nil {
		s.Logger.Warn("saving the scrub position failed", "disk", s.diskID, "error", err)
	}
	s.saveTime = s.Runtime.Now()
	s.saveInterval = min(max(2*s.saveInterval, firstSaveInterval), maximumSaveInterval)
}
