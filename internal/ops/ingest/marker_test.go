package ingest

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestStalledSurveyDelaysTheNextOneByABoundedTime(t *testing.T) {
	config := Config{Copier: &transfer.Copier{StateDirectory: t.TempDir()}, Directory: t.TempDir(), Name: "run"}
	testutil.RequireNoError(t, config.Filter.addRule(excludeFlag, "- done"))
	r, err := newRun(config)
	testutil.RequireNoError(t, err)
	defer r.tree.Close()
	r.audit = nil // It would call isForced too.
	s, err := newSyncer(r, SyncConfig{Config: config, Marker: "done"})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(s.tree.LocalPath("done"), nil, 0o666))
	synctest.Test(t, func(t *testing.T) {
		// Each survey stalls at the only file, and fails because that is not selected.
		surveyCount := 0
		s.Filter.isForced = func(string) bool {
			surveyCount++
			time.Sleep(time.Hour)
			return false
		}
		for _, step := range []struct {
			delay         time.Duration
			expectedCount int
		}{{0, 1}, {time.Second, 1}, {9 * time.Second, 2}} {
			time.Sleep(step.delay)
			s.gate.flushTime = time.Now() // This omits a syncfs of the test machine.
			if files := s.gate.check(t.Context()); files != nil || surveyCount != step.expectedCount {
				t.Fatalf("after delay=%v: files=%v surveyCount=%d, expected nil and %d", step.delay, files, surveyCount, step.expectedCount)
			}
		}
	})
}
