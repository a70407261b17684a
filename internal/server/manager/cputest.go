package manager

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// waitForSignal waits for up to interval, as scaled to the failure timeout, and tells the monitor how late that ended.
func (m *Manager) waitForSignal(signal platform.Signal, interval time.Duration) (isNotified bool) {
	m.mutex.Lock()
	interval = m.monitor.ScaleInterval(interval)
	m.mutex.Unlock()

	if m.findCPUTester() == nil {
		return signal.Wait(m.Runtime.Context(), interval)
	}
	// A fixed interval could always end when a process that is stopped periodically runs.
	interval -= time.Duration(m.Runtime.Uint64() % uint64(interval/4))
	start := m.Runtime.Now()
	isNotified = signal.Wait(m.Runtime.Context(), interval)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.monitor.Tick(m.Runtime.Now())
	m.monitor.RecordTimer(start, interval)
	m.hasLateTimer.Store(m.monitor.HasLateTimer())
	return isNotified
}

// HasLateTimer reports whether a timer of this process has recently been late. It does not block.
func (m *Manager) HasLateTimer() bool { return m.hasLateTimer.Load() }

// findCPUTester returns nil in the simulation, whose tasks take no time.
func (m *Manager) findCPUTester() platform.CPUTester {
	tester, _ := m.Runtime.Runtime.(platform.CPUTester)
	return tester
}

// startCPUTest starts a test of this server's processor if one is due. The caller holds mutex.
func (m *Manager) startCPUTest() {
	tester := m.findCPUTester()
	if tester == nil {
		return
	}
	if duration, isDue := m.monitor.StartCPUTest(); isDue {
		m.Runtime.Go(func() { m.finishCPUTest(tester.MeasureCPUAvailability(duration)) })
	}
}

func (m *Manager) finishCPUTest(result platform.CPUTestResult) {
	m.Logger.Debug("tested the processor", "availability", result.Availability, "cores", result.Cores)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.monitor.Tick(m.Runtime.Now())
	m.monitor.FinishCPUTest(result.Availability, result.Cores)
	m.tickSignal.Notify()
	m.wakeHeartbeats()
}

// wakeHeartbeats sends the next heartbeat to each peer at once. The caller holds mutex.
func (m *Manager) wakeHeartbeats() {
	for _, peer := range m.Topology.Snapshot().Peers {
		if signal := m.heartbeatSignals[peer]; signal != nil {
			signal.Notify()
		}
	}
}
