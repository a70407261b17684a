package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var markFaults = []*fault{
	{name: "restart with damaged marks", probability: 0.2, areas: areaStorage, isAllowed: isLossy, inject: newOutage(3, (*simulation).damageMarks)},
	{name: "restart with stale marks", probability: 0.15, areas: areaStorage, isAllowed: isLossy, inject: (*simulation).restoreOldMarks},
	{name: "power loss during a mark", probability: 0.2, areas: areaStorage | areaDevice, inject: (*simulation).tearMarks},
}

// finishUpgradeFault ends the commit records in mid-run.
var finishUpgradeFault = fault{name: "end of an upgrade", inject: func(s *simulation, _ *machine) {
	// Other faults may keep a server from answering, so this may be refused.
	next := s.registry.clusterMap.Next()
	next.MinimumFormat = cluster.LatestFormat
	if s.registry.clusterMap.MinimumFormat < next.MinimumFormat && pick(s.Scheduler, s.clients...).client.ChangeClusterMap(context.Background(), next) == nil {
		s.counters["mark: upgrade finished"]++
	}
}}

// damageMarks damages each mark file of m: in any of the usual ways, in every copy of a record, or in a whole slot.
func (s *simulation) damageMarks(m *machine) {
	for _, path := range m.listFiles("mark") {
		slotStart := int64(s.Random.IntN(2) * markSlotBytes)
		switch s.Random.IntN(3) {
		case 0:
			s.damageFile(m, path)
		case 1:
			s.recordLoss(m, "bit flip in each record of a mark", path)
			for start := slotStart; start < slotStart+markSlotBytes; start += batch.SectorBytes {
				m.disks.FlipBit(path, start+s.Random.Int64N(markRecordBytes))
			}
		default:
			s.recordLoss(m, "zeroed slot of a mark", path)
			m.disks.Overwrite(path, slotStart, make([]byte, markSlotBytes))
		}
	}
}

// restoreOldMarks restarts a chain after some of its devices have dropped the last writes of marks.
func (s *simulation) restoreOldMarks(target *machine) {
	earlier := map[string][]byte{}
	for _, m := range s.pickGroup(target, maxMachineCount) {
		for _, path := range m.listFiles("mark") {
			earlier[m.name+path] = m.disks.DurableContent(path)
		}
	}
	s.startBurst(4)
	s.waitForEvent(eventReceipt, time.Second)
	newOutage(3, func(s *simulation, m *machine) {
		for _, path := range m.listFiles("mark") {
			if content := earlier[m.name+path]; len(content) > 0 {
				s.recordLoss(m, "stale mark", path)
				m.disks.Overwrite(path, 0, content)
			}
		}
	})(s, target)
}

// tearMarks cuts the power of a chain between the write of a mark and its sync.
func (s *simulation) tearMarks(target *machine) {
	s.startBurst(4)
	if source := s.waitForEvent(eventMark, time.Second); source != nil && !source.isDestroyed {
		target = source
	}
	s.claimServers(s.pickGroup(target, maxMachineCount), func(group []*machine) {
		for _, m := range group {
			s.stopServer(m, true)
		}
		s.restartSeparately(group)
	})
}

// restartSeparately starts each of group after its own delay.
func (s *simulation) restartSeparately(group []*machine) {
	s.runConcurrently(len(group), func(index int) {
		s.hold()
		s.startServer(group[index])
	})
}

// checkLossOfLastBatch goes beyond P1. At the receipt of an append, the chain loses power, every member loses
// that batch, and all but one their marks. The range must then read as lost, and never as unwritten.
func (s *simulation) checkLossOfLastBatch(auditor *clientHost) error {
	const maxOutageDuration = 8 * time.Second
	s.injection.end = s.Now() + maxOutageDuration
	receipt, err := auditor.client.Append(context.Background(), "last", []byte("the last append"))
	if err != nil {
		return err
	}
	projection := s.registry.findLatestProjection(0)
	batches := s.records.byReceipt[receiptKey{receipt.File, uint64(receipt.Offset), uint64(receipt.Length), receipt.Checksum}]
	if len(batches) != 1 || batches[0].log != projection.ID() || !projection.HasMarks() {
		return nil
	}
	members := s.pickGroup(s.findMachine(projection.Head().Name), maxMachineCount)
	for _, m := range members {
		s.stopServer(m, true)
	}
	for index, m := range members {
		s.destroyLogEnd(m, batches[0])
		if index > 0 {
			s.damageMarks(m)
		}
	}
	s.restartSeparately(members)
	return s.waitUntil(convergenceTimeout, func() error {
		_, err := auditor.client.Read(context.Background(), receipt.File, receipt.Offset, receipt.Length)
		switch {
		case errors.Is(err, protocol.DataLost):
			s.counters["mark: lost batch reads data_lost"]++
			return nil
		case errors.Is(err, protocol.Unwritten):
			s.failf("P2: the acknowledged append %+v reads as unwritten", receipt)
		}
		return errors.Join(fmt.Errorf("the destroyed append %+v does not read as lost", receipt), err)
	})
}

// destroyLogEnd leaves m without first and the later batches of its log, as a crash before their write would.
func (s *simulation) destroyLogEnd(m *machine, first batchID) {
	keepsSize := s.DrawBool(0.5)
	for _, b := range scanLog(m, first.log) {
		if b.logRange.End <= first.logRange.Start {
			continue
		}
		s.recordLoss(m, "end of a log", b.path)
		m.forgetInitialBatch(b)
		m.ledger.addCopy(b, s.Now())
		m.ledger.damagedRanges[b.path] = m.ledger.damagedRanges[b.path].Add(rangeset.Range{Start: b.fileRange.Start, End: math.MaxInt64})
		if keepsSize {
			m.disks.Overwrite(b.path, int64(b.fileRange.Start), make([]byte, b.fileRange.Length()))
		} else {
			m.disks.Truncate(b.path, int64(b.fileRange.Start))
		}
	}
}
