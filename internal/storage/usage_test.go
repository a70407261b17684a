package storage_test

import (
	"maps"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/format/usage"
)

// checkWrites compares ReadWrites with the batches, for ranges that start and end inside extents.
func (m *archiveMachine) checkWrites(form string) {
	m.t.Helper()
	type totals map[usage.Write]usage.Write
	addWrite := func(sums totals, write usage.Write) {
		key := usage.Write{Name: write.Name, IsObject: write.IsObject}
		sums[key] = usage.Write{Bytes: sums[key].Bytes + write.Bytes, LastUnixNanos: max(sums[key].LastUnixNanos, write.LastUnixNanos)}
	}
	for _, bounds := range [][2]int{{0, 97}, {0, 1}, {5, 6}, {13, 58}, {58, 97}} {
		batches := m.log.batches[bounds[0]:bounds[1]]
		expected, actual := totals{}, totals{}
		lastUnixNanos := map[string]int64{}
		for _, b := range batches {
			for _, entry := range b.Entries {
				if entry.PayloadBytes() > 0 {
					lastUnixNanos[entry.Name] = entry.UnixNanos
					addWrite(expected, usage.Write{Name: entry.Name, IsObject: entry.Kind == record.KindObject, Bytes: entry.Length, LastUnixNanos: entry.UnixNanos})
				}
			}
		}
		for r := (rangeset.Range{Start: batches[0].Offset, End: batches[len(batches)-1].Range().End}); !r.IsEmpty(); {
			source, end, err := m.ReadWrites(m.log.id, r)
			m.check(err)
			source(func(write usage.Write) { addWrite(actual, write) })
			r.Start = end
		}
		// The model's clock is random. A pack gives the time of a run's last record, not the highest.
		for key, sum := range actual {
			if form == "packs" && sum.LastUnixNanos >= lastUnixNanos[key.Name] {
				sum.LastUnixNanos = max(sum.LastUnixNanos, expected[key].LastUnixNanos)
				actual[key] = sum
			}
		}
		if !maps.Equal(actual, expected) {
			m.t.Errorf("%s, batches %v: writes = %v, expected %v", form, bounds, actual, expected)
		}
	}
}

func TestWritesAreTheSameInMemoryIndexFilesAndPacks(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.start()
		m.writeLog(m.log)
		m.checkWrites("open segment")
		m.log.acknowledged = rangeset.Set{{End: m.log.length()}}
		m.CloseSegments(m.log.id)
		waitForBackgroundTasks()
		m.checkWrites("index files")
		m.sealLog()
		waitForBackgroundTasks()
		m.checkArchived()
		m.checkWrites("packs")
	})
}

func TestLatestUsageCheckpointSurvivesRestart(t *testing.T) {
	runMachine(t, 3, func(m *machine) {
		m.start()
		m.check(m.SaveUsageCheckpoint(1, []byte("first")))
		m.check(m.SaveUsageCheckpoint(2, []byte("second")))
		m.restart()
		if actual, copies := m.LoadUsageCheckpoint(), m.findFiles(`/usage$`); string(actual) != "second" || len(copies) != 2 {
			t.Errorf("checkpoint = %q in %q, expected the second in 2 files", actual, copies)
		}
	})
}
