package head

import "github.com/rivenmoor/chainstore/internal/format/record"

// attemptHistory recognizes delayed attempts, which the index cannot deduplicate. The
// attempts that it compares name the same epoch, so one head process sees both. It is not
// safe for concurrent use.
type attemptHistory struct {
	// retried holds the IDs of retries. A first attempt is not looked up, so it must not
	// be stored after its retry.
	retried recentMap[record.RequestID, bool]
	// acknowledged holds each writer's highest acknowledged sequence. The index forgets
	// the IDs up to it, so a miss proves nothing about them.
	acknowledged recentMap[record.Digest, uint64]
}

func (h *attemptHistory) recordAcknowledgment(logRecord *record.Record) {
	if writer := logRecord.Request.Writer; logRecord.Acknowledged > h.acknowledged.get(writer) {
		h.acknowledged.set(writer, logRecord.Acknowledged)
	}
}

func (h *attemptHistory) isAcknowledged(id record.RequestID) bool {
	return id.Sequence <= h.acknowledged.get(id.Writer)
}

// generationSize is the least number of recently set keys that a recentMap remembers.
const generationSize = 64 << 10

// recentMap is a map of bounded size. Its zero value is empty.
type recentMap[Key comparable, Value any] struct {
	current, previous map[Key]Value
}

func (m *recentMap[Key, Value]) set(key Key, value Value) {
	if m.current == nil || len(m.current) >= generationSize {
		m.previous, m.current = m.current, map[Key]Value{}
	}
	m.current[key] = value
}

// get returns the zero value for an unknown key.
func (m *recentMap[Key, Value]) get(key Key) Value {
	if value, exists := m.current[key]; exists {
		return value
	}
	return m.previous[key]
}
