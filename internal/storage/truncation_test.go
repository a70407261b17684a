package storage_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

func TestTruncationLeavesEarlierBatchesHeld(t *testing.T) {
	detectors := map[string]func(m *machine, log *modelLog){
		"recovery": func(m *machine, _ *modelLog) { m.restart() },
		"file check": func(m *machine, log *modelLog) {
			m.kill()
			m.check(m.tryStart(map[cluster.EpochID]uint64{log.id: log.length()}))
		},
		"catalog rebuild": func(m *machine, _ *modelLog) {
			m.kill()
			m.disks.Delete(m.findFiles(`rows$`)[0])
			m.start()
		},
		"raw read": func(m *machine, log *modelLog) {
			data, err := m.ReadRaw(diskqueue.Repair, log.id, rangeset.Range{End: log.length()})
			m.check(err)
			data.Release()
		},
	}
	for name, detectTruncation := range detectors {
		// The file ends at offsetBytes from the start of batch 2.
		for offsetBytes, firstDamagedIndex := range map[int64]int{-1: 1, 0: 2, 1: 2} {
			t.Run(fmt.Sprintf("%s/offset=%d", name, offsetBytes), func(t *testing.T) {
				runMachine(t, 1, func(m *machine) {
					model, log := m.startWithLog()
					expected := rangeset.Set{{Start: log.batches[firstDamagedIndex].Offset, End: m.FindExtentEnd(log.id, 0)}}
					m.disks.Truncate(m.findFiles(`\.log$`)[0], int64(log.batches[2].Offset)+offsetBytes)
					detectTruncation(m, log)
					if actual := m.State(log.id).Damaged; !slices.Equal(actual, expected) {
						m.t.Errorf("Damaged = %v, expected %v", actual, expected)
					}
					m.repairLog(log)
					m.checkComplete(model)
				})
			})
		}
	}
}
