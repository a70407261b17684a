package scheduler

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

func recordOrder(t *testing.T, seed uint64) (order []int) {
	t.Helper()
	s := New(seed)
	process := s.NewProcess("test")
	process.Go(func() {
		platform.RunParallel(process, 10, 10, func(index int) {
			s.Sleep(0)
			order = append(order, index)
		})
		s.Stop(nil)
	})
	if err := s.Run(); err != nil {
		t.Fatal(err)
	}
	return order
}

func TestSeedSelectsTheOrderOfTasks(t *testing.T) {
	first, repeated, other := recordOrder(t, 1), recordOrder(t, 1), recordOrder(t, 2)
	if !slices.Equal(first, repeated) || slices.Equal(first, other) {
		t.Errorf("seed 1 gave %v and %v, and seed 2 gave %v", first, repeated, other)
	}
}

func TestPauseDelaysAndKillUnwinds(t *testing.T) {
	s := New(1)
	process := s.NewProcess("test")
	var events []time.Duration
	process.Go(func() {
		defer func() { events = append(events, s.Now().Round(time.Second)) }()
		for {
			s.Sleep(2 * time.Second)
			events = append(events, s.Now().Round(time.Second))
		}
	})
	s.After(3*time.Second, func() { process.SetPaused(true) })
	s.After(9*time.Second, func() { process.SetPaused(false) })
	s.After(10*time.Second, process.Kill)
	s.After(time.Hour, func() { s.Stop(nil) })
	if err, expected := s.Run(), []time.Duration{2 * time.Second, 9 * time.Second, 10 * time.Second}; err != nil || !slices.Equal(events, expected) {
		t.Errorf("events = %v with error %v, expected %v", events, err, expected)
	}
}

func TestRunReportsTasksThatCannotEnd(t *testing.T) {
	testCases := map[string]func(s *Scheduler){
		"panic":    func(*Scheduler) { panic("invariant") },
		"deadlock": func(s *Scheduler) { s.Sleep(platform.NoTimeout) },
		"livelock": func(s *Scheduler) {
			for {
				s.Sleep(0)
			}
		},
	}
	for expected, task := range testCases {
		s := New(1)
		s.NewProcess("test").Go(func() { task(s) })
		if actual := s.Run(); actual == nil || !strings.HasPrefix(actual.Error(), expected) {
			t.Errorf("Run = %v, expected a %s", actual, expected)
		}
	}
}
