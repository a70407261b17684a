package repair

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const speedInterval = time.Second

// speedMeter measures the recent speed of repair. It is safe for concurrent use.
type speedMeter struct {
	runtime platform.Runtime

	mutex          sync.Mutex
	bytesPerSecond float64
	// sizeBytes have arrived since startTime.
	startTime time.Time
	sizeBytes uint64
}

func (m *speedMeter) recordBytes(sizeBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.runtime.Now()
	if m.startTime.IsZero() {
		// The time that these bytes took is unknown, so the interval starts after them.
		m.startTime = now
		return
	}
	m.sizeBytes += sizeBytes
	if elapsed := now.Sub(m.startTime); elapsed >= speedInterval {
		m.bytesPerSecond = float64(m.sizeBytes) / elapsed.Seconds()
		m.startTime = now
		m.sizeBytes = 0
	}
}

// resetSpeed follows a pass without progress. Neither its bytes nor the pause after it count for the speed.
func (m *speedMeter) resetSpeed() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bytesPerSecond, m.startTime, m.sizeBytes = 0, time.Time{}, 0
}

func (m *speedMeter) measureSpeed() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runtime.Now().Sub(m.startTime) > 3*speedInterval {
		return 0
	}
	return m.bytesPerSecond
}
