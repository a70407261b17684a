package client

import "github.com/rivenmoor/chainstore/internal/base/platform"

// signalSet is a set whose updates take constant time, since every call of a backlog can be in it.
// Its order is deterministic, which the simulation needs. The zero value is empty.
type signalSet struct {
	signals []platform.Signal
	// indexes has the position of each signal in signals.
	indexes map[platform.Signal]int
}

func (s *signalSet) add(signal platform.Signal) {
	if _, isPresent := s.indexes[signal]; isPresent {
		return
	}
	if s.indexes == nil {
		s.indexes = map[platform.Signal]int{}
	}
	s.indexes[signal] = len(s.signals)
	s.signals = append(s.signals, signal)
}

func (s *signalSet) remove(signal platform.Signal) {
	index, isPresent := s.indexes[signal]
	if !isPresent {
		return
	}
	last := len(s.signals) - 1
	s.signals[index] = s.signals[last]
	s.indexes[s.signals[index]] = index
	s.signals[last] = nil
	s.signals = s.signals[:last]
	delete(s.indexes, signal)
}

func (s *signalSet) notify() {
	for _, signal := range s.signals {
		signal.Notify()
	}
}
