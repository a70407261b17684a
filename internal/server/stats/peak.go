package stats

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	peakWindow    = protocol.RateWindow
	peakDayCount  = 7
	secondsPerDay = 24 * 60 * 60
	// A checkpoint is this version byte, and then for each day its number (8 bytes) and the
	// rate in each of its windows (4 bytes), in little-endian order.
	rateCheckpointVersion = 1
	encodedDayBytes       = int(8 + 4*protocol.RateWindowsPerDay)
)

// PeakMeter records a log's rate in each window of the recent days. The zero value is ready.
// It is safe for concurrent use, and its mutex precedes no other lock.
type PeakMeter struct {
	mutex sync.Mutex
	// The current measurement began at startTime, with startOffset in the log of epoch.
	startTime          time.Time
	epoch, startOffset uint64
	// days has only the days with writes.
	days map[int64]*dayRates
	// changeCount counts the rates that Observe has recorded.
	changeCount uint64
}

// dayRates is in bytes per second.
type dayRates struct {
	peak    uint32
	windows [protocol.RateWindowsPerDay]uint32
}

func computeWindow(moment time.Time) int64 {
	return max(moment.Unix(), 0) / int64(peakWindow/time.Second)
}

// Observe records that the log of epoch has watermark committed bytes, and reports whether that raises the peak of a day.
func (m *PeakMeter) Observe(now time.Time, epoch, watermark uint64) (isPeak bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := now.Sub(m.startTime)
	isContinuous := epoch == m.epoch && watermark >= m.startOffset && elapsed >= 0
	window := computeWindow(m.startTime)
	if isContinuous && computeWindow(now) == window {
		return false
	}
	if isContinuous && watermark > m.startOffset {
		m.changeCount++
		rate := float64(watermark-m.startOffset) / max(elapsed, peakWindow).Seconds()
		isPeak = m.raiseRate(window/protocol.RateWindowsPerDay, window%protocol.RateWindowsPerDay, uint32(min(rate, math.MaxUint32)))
	}
	today := now.Unix() / secondsPerDay
	maps.DeleteFunc(m.days, func(day int64, _ *dayRates) bool { return day < today-peakDayCount || day > today })
	m.startTime, m.epoch, m.startOffset = now, epoch, watermark
	return isPeak
}

func (m *PeakMeter) raiseRate(day, windowIndex int64, rate uint32) (isPeak bool) {
	if rate == 0 {
		return false
	}
	if m.days == nil {
		m.days = map[int64]*dayRates{}
	}
	if m.days[day] == nil {
		m.days[day] = &dayRates{}
	}
	rates := m.days[day]
	isPeak = rate > rates.peak
	rates.peak = max(rates.peak, rate)
	rates.windows[windowIndex] = max(rates.windows[windowIndex], rate)
	return isPeak
}

// ListPeaks covers today and the last peakDayCount days, in ascending order. It omits those without writes.
func (m *PeakMeter) ListPeaks() (peaks []protocol.PeakRate) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, day := range slices.Sorted(maps.Keys(m.days)) {
		peaks = append(peaks, protocol.PeakRate{Day: day, BytesPerSecond: uint64(m.days[day].peak)})
	}
	return peaks
}

// ListWindowRates returns the rate in each window of day, or nil if ListPeaks omits it.
func (m *PeakMeter) ListWindowRates(day int64) []uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.days[day] == nil {
		return nil
	}
	return slices.Clone(m.days[day].windows[:])
}

// ChangeCount increases whenever Observe records a rate.
func (m *PeakMeter) ChangeCount() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.changeCount
}

// EncodeCheckpoint returns every recorded rate.
func (m *PeakMeter) EncodeCheckpoint() []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	encoded := append(make([]byte, 0, 1+len(m.days)*encodedDayBytes), rateCheckpointVersion)
	for _, day := range slices.Sorted(maps.Keys(m.days)) {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(day))
		for _, rate := range m.days[day].windows[:] {
			encoded = binary.LittleEndian.AppendUint32(encoded, rate)
		}
	}
	return encoded
}

// MergeCheckpoint adds the rates in a result of EncodeCheckpoint. It ignores one of another version or length.
func (m *PeakMeter) MergeCheckpoint(encoded []byte) {
	if len(encoded)%encodedDayBytes != 1 || encoded[0] != rateCheckpointVersion {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for encodedDay := range slices.Chunk(encoded[1:], encodedDayBytes) {
		day := int64(binary.LittleEndian.Uint64(encodedDay))
		for index := range protocol.RateWindowsPerDay {
			m.raiseRate(day, index, binary.LittleEndian.Uint32(encodedDay[8+4*index:]))
		}
	}
}
