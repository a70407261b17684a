package link

// BBR limits the bytes in flight by the least round trip. But a lane's acknowledgments queue behind the bytes that
// its sender receives, and its packets behind those of readers, so BBR leaves a busy link idle or yields it. Reno does
// neither, but collapses under random loss. A lane therefore replaces BBR with Reno while it loses little. See journal/link-cost.md.

import (
	"strings"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// A lane is lossy once it has resent lossBurstBytes more than 1 in lossDivisor of its bytes. It stays so until that excess is gone.
	lossDivisor    = 500
	lossBurstBytes = 128 << 10
	// lossSampleBytes are written between two samples of the socket's counters.
	lossSampleBytes = 512 << 10
)

// lossMeter decides from the totals of a socket whether it is lossy. It is not safe for concurrent use.
type lossMeter struct {
	sentBytes, resentBytes uint64
	// excessBytes is at most twice lossBurstBytes, so that a long outage is forgotten as soon as a short one.
	excessBytes int64
	isLossy     bool
}

// addSample reports whether isLossy has changed.
func (m *lossMeter) addSample(sentBytes, resentBytes uint64) (hasChanged bool) {
	m.excessBytes += int64(resentBytes-m.resentBytes) - int64(sentBytes-m.sentBytes)/lossDivisor
	m.excessBytes = min(max(m.excessBytes, 0), 2*lossBurstBytes)
	m.sentBytes, m.resentBytes = sentBytes, resentBytes
	wasLossy := m.isLossy
	m.isLossy = m.excessBytes > lossBurstBytes || wasLossy && m.excessBytes > 0
	return m.isLossy != wasLossy
}

// congestionSelector selects the congestion control of one socket. It is safe for concurrent use.
type congestionSelector struct {
	socket        platform.Conn
	hostAlgorithm string

	mutex          sync.Mutex
	unsampledBytes int
	loss           lossMeter
}

// newCongestionSelector returns nil, and leaves socket unchanged, unless that uses BBR.
func newCongestionSelector(socket platform.Conn) *congestionSelector {
	hostAlgorithm := platform.GetCongestionControl(socket)
	if !strings.HasPrefix(hostAlgorithm, "bbr") {
		return nil
	}
	s := &congestionSelector{socket: socket, hostAlgorithm: hostAlgorithm}
	s.applyAlgorithm()
	return s
}

// recordWrite follows a write of sizeBytes to the socket. It does nothing if s is nil.
func (s *congestionSelector) recordWrite(sizeBytes int) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsampledBytes += sizeBytes
	if s.unsampledBytes < lossSampleBytes {
		return
	}
	s.unsampledBytes = 0
	if s.loss.addSample(platform.CountSentBytes(s.socket)) {
		s.applyAlgorithm()
	}
}

func (s *congestionSelector) applyAlgorithm() {
	algorithm := "reno"
	if s.loss.isLossy {
		algorithm = s.hostAlgorithm
	}
	platform.SetCongestionControl(s.socket, algorithm)
}
