package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func TestProjectionsAndMapsDoNotWaitUntilAnIdleDiskCountsAsHung(t *testing.T) {
	runMachine(t, 4, func(m *machine) {
		m.start()
		m.LoadProjections()
		release := m.hangDirectory(firstDirectory, memoryfilesystem.OperationSync)
		defer release()
		start := time.Now()
		m.check(errors.Join(m.PutClusterMap(1, []byte("old map")), m.PutProjection(1, []byte("projection")), m.PutClusterMap(2, []byte("new map"))))
		if elapsed := time.Since(start); elapsed > 1500*time.Millisecond {
			t.Errorf("three writes took %v, expected at most 1.5s", elapsed)
		}
		if copies := m.findFiles(`projections/0*1$`); len(copies) != 3 {
			t.Errorf("the projection has the copies %q, expected 3", copies)
		}
		if err := m.DiscardProjections(1); err == nil {
			t.Error("DiscardProjections succeeded during a write, expected an error")
		}
		release()
		waitForBackgroundTasks()
		m.restart()
		if actual := string(m.LoadClusterMap()); actual != "new map" {
			t.Errorf("map = %q, expected the new one", actual)
		}
	})
}
