package load

import (
	"math/rand/v2"
	"sync"
)

const sampleCapacity = 4096

// sample holds the latest of a series of values, and a bounded selection of the
// older ones. It is safe for concurrent use.
type sample[Value any] struct {
	mutex  sync.Mutex
	latest Value
	values []Value
}

func (s *sample[Value]) add(random *rand.Rand, value Value) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest = value
	if len(s.values) < sampleCapacity {
		s.values = append(s.values, value)
	} else {
		s.values[random.IntN(sampleCapacity)] = value
	}
}

// draw returns the latest value half of the time, since a stale server would miss that one.
func (s *sample[Value]) draw(random *rand.Rand) (value Value, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.values) == 0 {
		return value, false
	}
	if random.IntN(2) == 0 {
		return s.latest, true
	}
	return s.values[random.IntN(len(s.values))], true
}
