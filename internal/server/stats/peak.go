package stats

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// peakWindow is the time over which a rate is averaged.
	peakWindow    = 10 * time.Second
	peakDayCount  = 7
	secondsPerDay = 24 * 60 * 60
)

// PeakMeter finds the daily peaks of a log's rate. The zero value is ready. It is not safe for concurrent use.
type PeakMeter struct {
	// The current window began at startTime, with startOffset in the log of epoch.
	startTime          time.Time
	epoch, startOffset uint64
	// peaks are in ascending order of days.
	peaks []protocol.PeakRate
}

// Observe records that the log of epoch has watermark committed bytes.
func (m *PeakMeter) Observe(now time.Time, epoch, watermark uint64) {
	elapsed := now.Sub(m.startTime)
	isContinuous := epoch == m.epoch && watermark >= m.startOffset && elapsed >= 0
	if isContinuous && elapsed < peakWindow {
		return
	}
	day := now.Unix() / secondsPerDay
	m.peaks = slices.DeleteFunc(m.peaks, func(peak protocol.PeakRate) bool { return peak.Day < day-peakDayCount || peak.Day > day })
	if isContinuous && watermark > m.startOffset {
		if len(m.peaks) == 0 || m.peaks[len(m.peaks)-1].Day != day {
			m.peaks = append(m.peaks, protocol.PeakRate{Day: day})
		}
		peak := &m.peaks[len(m.peaks)-1]
		peak.BytesPerSecond = max(peak.BytesPerSecond, uint64(float64(watermark-m.startOffset)/elapsed.Seconds()))
	}
	m.startTime, m.epoch, m.startOffset = now, epoch, watermark
}

// ListPeaks covers today and the last peakDayCount days. It omits those without writes.
func (m *PeakMeter) ListPeaks() []protocol.PeakRate { return slices.Clone(m.peaks) }
