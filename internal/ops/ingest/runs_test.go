package ingest

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestHungPathBlocksNoOtherAndKeepsNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &runScheduler{finder: &runFinder{}, attempts: map[*runAttempt]bool{{run: &trackedRun{path: "hung/run"}}: true}}
		release := make(chan struct{})
		callCount := 0
		access := func(path string) error {
			_, err := callWithTimeout(&s.finder.calls, path, func() (bool, error) {
				if path != "other" {
					callCount++
					<-release
				}
				return true, nil
			})
			return err
		}
		for _, path := range []string{"hung", "hung", "hung/run"} {
			if err := access(path); !errors.Is(err, errUnresponsive) {
				t.Errorf("path=%q: error = %v, expected errUnresponsive", path, err)
			}
		}
		if err, passCount := access("other"), s.startPasses(t.Context()); err != nil || passCount != 0 {
			t.Errorf("error = %v, passCount = %d; expected nil and 0", err, passCount)
		}
		close(release)
		synctest.Wait()
		if err := access("hung"); err != nil || callCount != 2 {
			t.Errorf("error = %v, callCount = %d; expected nil and 2", err, callCount)
		}
	})
}

func TestOnlyMountsOfRunsAreFlushed(t *testing.T) {
	filter, err := NewFilter(FilterRules{Exclude: []string{"/scratch/**"}})
	if err != nil {
		t.Fatal(err)
	}
	s := &runScheduler{finder: &runFinder{segments: []string{"2*", "run-*"}}}
	s.Filter = filter
	for mountPoint, expected := range map[string]bool{
		"2027": true, "2027/run-1": true, "2027/run-1/lane": true,
		"references": false, "2027/references/remote": false, "2027/run-1/scratch": false, "2027/run-1/scratch/remote": false,
	} {
		if actual := s.selectsMount(mountPoint); actual != expected {
			t.Errorf("selectsMount(%q) = %t, expected %t", mountPoint, actual, expected)
		}
	}
}
