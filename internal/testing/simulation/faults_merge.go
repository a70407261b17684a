package simulation

import (
	"cmp"
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// damageEveryCopy crashes a chain after a receipt, and flips a bit in a different part of its
// last batch on each member. No copy is then intact, but every byte is intact on two members.
func (s *simulation) damageEveryCopy(target *machine) {
	s.startBurst(4)
	if source := s.waitForEvent(eventReceipt, s.profile.maxHoldDuration); source != nil {
		target = source
	}
	s.claimServers(s.pickGroup(target, maxMachineCount), func(group []*machine) {
		isPowerLoss := s.DrawBool(0.5)
		for _, m := range group {
			s.stopServer(m, isPowerLoss)
		}
		for index, b := range s.findLastCopies(group) {
			m := group[index]
			partBytes := b.fileRange.Length() / cluster.ReplicaCount
			// Most of a small batch is padding, so its first bytes are favored.
			if b.fileRange.Length() < record.BlockBytes {
				partBytes = min(partBytes, 100)
			}
			offset := b.fileRange.Start + uint64(index)*partBytes + s.Random.Uint64N(partBytes)
			damaged := rangeset.Range{Start: offset, End: offset + 1}
			s.recordLoss(m, "bit flip in every copy", []any{b.path, damaged})
			m.ledger.addCopy(b, s.Now())
			m.ledger.damagedRanges[b.path] = m.ledger.damagedRanges[b.path].Add(damaged)
			m.disks.FlipBit(b.path, int64(offset))
			s.injection.lossEpochs[s.findChain(m).ID] = b.epoch
			s.injection.unmergedBatches[s.findChain(m).ID] = []batchID{b.getID()}
		}
		s.restartSeparately(group)
	})
}

// findLastCopies returns each machine's only copy of the last batch that all of group have. It
// returns nil unless group is a whole chain of full members, without a loss in its latest epoch.
func (s *simulation) findLastCopies(group []*machine) []storedBatch {
	chain := s.findChain(group[0])
	if chain == nil || len(chain.Servers) != cluster.ReplicaCount || len(group) != cluster.ReplicaCount || s.hasUnmergedBatch(chain) {
		return nil
	}
	latest := s.registry.findLatestProjection(chain.ID)
	if latest == nil || latest.Epoch <= s.injection.lossEpochs[chain.ID] {
		return nil
	}
	logs := make([][]storedBatch, len(group))
	end := uint64(math.MaxUint64)
	for index, m := range group {
		logs[index] = scanLog(m, latest.ID())
		if m.isLeaving || latest.FindMember(m.name) < 0 || len(logs[index]) == 0 {
			return nil
		}
		last := slices.MaxFunc(logs[index], func(a, b storedBatch) int { return cmp.Compare(a.logRange.End, b.logRange.End) })
		end = min(end, last.logRange.End)
	}
	var copies []storedBatch
	for _, stored := range logs {
		stored = slices.DeleteFunc(stored, func(b storedBatch) bool { return b.logRange.End != end })
		if len(stored) != 1 || stored[0].isPacked() {
			return nil
		}
		copies = append(copies, stored[0])
	}
	return copies
}

// hasUnmergedBatch reports whether a batch of chain exists only as damaged copies, all of which a merge may need.
func (s *simulation) hasUnmergedBatch(chain *cluster.Chain) bool {
	s.injection.unmergedBatches[chain.ID] = slices.DeleteFunc(s.injection.unmergedBatches[chain.ID], func(id batchID) bool {
		return slices.ContainsFunc(chain.Servers, func(server cluster.Server) bool { return holdsBatch(s.findMachine(server.Name), id) })
	})
	return len(s.injection.unmergedBatches[chain.ID]) > 0
}

// damageEveryPack flips a bit in a different block of one pack on each server of a chain. Every
// block is then intact on two of them, although a batch may depend on all three.
func (s *simulation) damageEveryPack(target *machine) {
	chain := s.findChain(target)
	group := s.pickGroup(target, maxMachineCount)
	targetPaths := target.listFiles("pack")
	if chain == nil || len(chain.Servers) != cluster.ReplicaCount || len(group) != cluster.ReplicaCount || len(targetPaths) == 0 || s.hasUnmergedBatch(chain) {
		return
	}
	paths := findIntactPacks(group, parsePackStart(pick(s.Scheduler, targetPaths...)))
	if paths == nil {
		return
	}
	content := target.disks.Content(paths[0])
	blockNumbers := s.Random.Perm(len(content) / packBlockBytes)
	if len(blockNumbers) < len(group) {
		return
	}
	for index, m := range group {
		offset := blockNumbers[index]*packBlockBytes + s.Random.IntN(packBlockBytes)
		s.recordLoss(m, "bit flip in every copy of a pack", []any{paths[index], offset})
		for _, b := range decodePack(paths[index], content).batches {
			m.ledger.addDamagedPackCopy(b.storedBatch, s.Now())
			m.forgetInitialBatch(b.storedBatch)
			m.lostDuplicates[b.batchKey] = true
			s.injection.unmergedBatches[chain.ID] = append(s.injection.unmergedBatches[chain.ID], b.getID())
		}
		m.ledger.addPackDamage(paths[index], rangeset.Range{Start: uint64(offset), End: uint64(offset + 1)})
		m.disks.FlipBit(paths[index], int64(offset))
	}
	s.injection.lossEpochs[chain.ID] = s.registry.findLatestProjection(chain.ID).Epoch
	if s.DrawBool(0.5) {
		newOutage(0, nil)(s, target)
	}
}

// findIntactPacks returns each machine's path of the pack at start, or nil unless all stay and have a whole copy.
func findIntactPacks(group []*machine, start packStart) (paths []string) {
	for _, m := range group {
		candidates := slices.DeleteFunc(m.listFiles("pack"), func(path string) bool { return parsePackStart(path) != start })
		if m.isLeaving || m.isClaimed || len(candidates) != 1 {
			return nil
		}
		logRange := decodePack(candidates[0], m.disks.Content(candidates[0])).logRange
		if logRange.IsEmpty() || !collectRanges(scanPath(m.disks, candidates[0]))[start.log.Number].Contains(logRange) {
			return nil
		}
		paths = append(paths, candidates[0])
	}
	return paths
}
