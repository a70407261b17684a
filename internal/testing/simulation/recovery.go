package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// convergenceTimeout covers the longest probation, of 60 s, and the repair after it.
	convergenceTimeout = 90 * time.Second
	// A chain may take maxRecoveryEpochs epochs to recover, and maxEpochsPerFault
	// for each fault. One fault can restart every server, several times.
	maxRecoveryEpochs = 10
	maxEpochsPerFault = 10
)

// checkRecovery runs the fault-free phase.
func (s *simulation) checkRecovery(stopWorkload func()) error {
	epochCount := s.countEpochs()
	s.declareReplacedDisks()
	loadEnd := s.Now() + pick(s.Scheduler, 0, 0, 2*time.Second, history.RecoveryTimeout+2*time.Second)
	err := s.probeChains()
	s.Sleep(loadEnd - s.Now())
	stopWorkload()
	err = errors.Join(err, s.waitUntil(convergenceTimeout, s.checkWorkersEnded))
	if err == nil {
		s.formatEmptyDisks()
		err = s.waitUntil(convergenceTimeout, func() error {
			s.declareReplacedDisks()
			return s.checkConvergence()
		})
	}
	// Conflicting histories stop a chain, but must raise an alarm.
	if s.registry.hasForked && slices.ContainsFunc(s.machines, isHalted) {
		s.counters["registry: fork raised an alarm"]++
		s.registry.hasStoppedChain = true
		return nil
	}
	if err != nil {
		return err
	}
	auditor, err := s.addClient(0)
	if err != nil {
		return err
	}
	if err := s.verifyReplicas(auditor); err != nil {
		return err
	}
	if err := s.retryKeys(auditor); err != nil {
		return err
	}
	if err := s.appendCollisions(auditor); err != nil {
		return err
	}
	if err := s.workload.ReadBack(context.Background(), auditor.recorded); err != nil {
		return err
	}
	if s.profile.hasOnlyBackgroundFaults {
		if err := s.checkNoOperationFailed(); err != nil {
			return err
		}
	}
	if err := s.checkEpochCounts(epochCount); err != nil || !s.profile.losesABlock {
		return err
	}
	return s.checkLossOfABlock(auditor)
}

// probeChains checks that an append to each chain succeeds in time, with a client that lived through the faults.
func (s *simulation) probeChains() error {
	start := s.Now()
	chains := s.registry.clusterMap.Chains
	errs := make([]error, len(chains))
	s.runConcurrently(len(chains), func(index int) {
		prefix := "probe"
		c := pick(s.Scheduler, s.clients...)
		// The client may have an older map, so the prefix must prefer the chain at any published use.
		leastFavorable := slices.Clone(chains)
		for other := range leastFavorable {
			leastFavorable[other].UsedPercent = 0
		}
		leastFavorable[index].UsedPercent = 100
		for number := 0; placement.Rank(leastFavorable, []byte(prefix))[0] != chains[index].ID; number++ {
			prefix = fmt.Sprint("probe-", number)
		}
		errs[index] = s.waitUntil(history.RecoveryTimeout, func() error {
			if o := c.recorded.Append(context.Background(), prefix, s.Random.Uint64(), 100, true, ""); o.Error != "" {
				return errors.New(o.Message)
			}
			return nil
		})
		if elapsed := s.Now() - start; errs[index] != nil || elapsed > history.RecoveryTimeout {
			errs[index] = errors.Join(fmt.Errorf("P5: chain %d took no append for %v after the faults stopped", index, elapsed), errs[index])
		}
	})
	return errors.Join(errs...)
}

// retryKeys repeats each keyed append that failed. No state that one left may block its key.
func (s *simulation) retryKeys(c *clientHost) error {
	for _, failed := range s.operations {
		if failed.Key == "" || failed.Error == "" {
			continue
		}
		err := s.waitUntil(history.RecoveryTimeout, func() error {
			o := c.recorded.Append(context.Background(), failed.Name, failed.Seed, failed.Length, false, failed.Key)
			if o.Error != "" && o.Error != protocol.InvalidArgument {
				return fmt.Errorf("key %q takes no append after the faults: %s", o.Key, o.Message)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *simulation) checkWorkersEnded() error {
	if s.workerCount > 0 {
		return fmt.Errorf("%d operations have not returned", s.workerCount)
	}
	return nil
}

func isHalted(m *machine) bool {
	return m.server != nil && slices.ContainsFunc(m.server.Status().Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "halted") })
}

// formatEmptyDisks does what an operator does about a new disk that was unreadable when
// its server was started to format it: start that server with --format-empty again.
func (s *simulation) formatEmptyDisks() {
	for _, m := range s.machines {
		if m.server != nil && m.needsFormat && m.hasUnformattedDisk() {
			s.counters["recovery: restart to format a disk"]++
			s.killServer(m)
			s.startServer(m)
		}
	}
}

// declareReplacedDisks does what an operator does about a disk that stays missing because its
// replacement was formatted while no disk that knew it was readable: declare it lost. Its content
// is gone in any case, and until then its server is not heard for a seal.
func (s *simulation) declareReplacedDisks() {
	for _, m := range s.machines {
		if m.server == nil || s.findChain(m) == nil {
			continue
		}
		for _, disk := range m.server.Status().Disks {
			if disk.State != protocol.DiskMissing || disk.ID == "" || !m.hasOtherDiskAt(disk) {
				continue
			}
			s.counters["recovery: replaced disk declared lost"]++
			s.changeMap(
				func(next *cluster.Map) {
					server := next.FindChain(m.name).FindServer(m.name)
					server.LostDisks = append(slices.Clone(server.LostDisks), disk.ID)
				},
				func(current *cluster.Map) bool {
					chain := current.FindChain(m.name)
					return chain == nil || slices.Contains(chain.FindServer(m.name).LostDisks, disk.ID)
				})
		}
	}
}

// hasOtherDiskAt reports whether the directory of disk has an identity with another ID.
func (m *machine) hasOtherDiskAt(disk protocol.DiskStatus) bool {
	identity := m.disks.Content(disk.Path + "/identity")
	return identity != nil && !bytes.Contains(identity, fmt.Appendf(nil, `"server":%q,"disk_id":%q`, m.name, disk.ID))
}

// checkConvergence returns nil if every chain is back to full members with complete replicas and final seals.
func (s *simulation) checkConvergence() error {
	for _, chain := range s.registry.clusterMap.Chains {
		latest := s.registry.findLatestProjection(chain.ID)
		servers := chain.UsableServers()
		if latest == nil || len(servers) != cluster.ReplicaCount || len(latest.Members) != cluster.ReplicaCount {
			return fmt.Errorf("chain %d has servers %v, and epoch %v does not have %d members", chain.ID, servers, latest.ID(), cluster.ReplicaCount)
		}
		if slices.ContainsFunc(latest.Seals, func(seal cluster.Seal) bool { return !seal.IsFinal() }) {
			return fmt.Errorf("chain %d epoch %d has provisional seals: %v", chain.ID, latest.Epoch, latest.Seals)
		}
		for _, member := range latest.Members {
			m := s.findMachine(member.Name)
			if m.server == nil {
				return fmt.Errorf("%s is not running", m.name)
			}
			status := m.server.Status()
			isComplete := status.MissingBytes != nil && *status.MissingBytes == 0 && !member.Repairing
			if !status.IsServing || status.Projection.ID() != latest.ID() || !isComplete || len(status.Alarms) > 0 {
				return fmt.Errorf("%s has epoch=%v latest_epoch=%v is_serving=%t repairing=%t missing=%v alarms=%q",
					m.name, status.Projection.ID(), latest.ID(), status.IsServing, member.Repairing, status.Missing, status.Alarms)
			}
		}
	}
	return nil
}

// verifyReplicas has the servers find the damage that no read has touched, then compares their disks.
func (s *simulation) verifyReplicas(auditor *clientHost) error {
	if s.profile.isLossy {
		results, err := auditor.client.Verify(context.Background(), nil)
		if err != nil {
			return err
		}
		for _, result := range results {
			if result.DamagedBytes > 0 {
				s.counters["recovery: verify found damage"]++
			}
			if result.UnrepairedBytes > 0 {
				return fmt.Errorf("verify left damage: %+v", result)
			}
		}
	}
	return s.waitUntil(convergenceTimeout, func() error {
		err := s.checkConvergence()
		for _, chain := range s.registry.clusterMap.Chains {
			if err == nil {
				err = s.compareReplicas(chain.ID)
			}
			if err == nil {
				err = s.checkArchives(chain.ID)
			}
		}
		return err
	})
}

// compareReplicas checks that every member has synced the same bytes, up to each seal and for all of the live log.
func (s *simulation) compareReplicas(chain uint32) error {
	latest := s.registry.findLatestProjection(chain)
	var expected map[batchKey]storedBatch
	for _, member := range latest.Members {
		stored := scanBatches(s.findMachine(member.Name).disks)
		actual := map[batchKey]storedBatch{}
		for _, b := range stored {
			if seal, isSealed := s.registry.findSeal(chain, b.epoch); !isSealed || b.logRange.End <= seal.Length {
				actual[b.batchKey] = storedBatch{checksum: b.checksum}
			}
		}
		held := collectRanges(stored)
		for epoch := uint64(1); epoch < latest.Epoch; epoch++ {
			seal, _ := s.registry.findSeal(chain, epoch)
			if gaps := held[epoch].Gaps(rangeset.Range{End: seal.Length}); len(gaps) > 0 {
				return fmt.Errorf("%s reports a complete replica, but its disks lack %v of epoch %d", member.Name, gaps, epoch)
			}
		}
		if expected != nil && !maps.Equal(actual, expected) {
			return fmt.Errorf("replica of %s with %d batches differs from its predecessor's with %d", member.Name, len(actual), len(expected))
		}
		expected = actual
	}
	return nil
}

func (s *simulation) countEpochs() (count int) {
	for _, projections := range s.registry.histories {
		count += len(projections)
	}
	return count
}

// checkEpochCounts checks that no chain flaps. faultPhaseCount epochs existed when the faults stopped.
func (s *simulation) checkEpochCounts(faultPhaseCount int) error {
	count := s.countEpochs()
	recoveryLimit := maxRecoveryEpochs * len(s.registry.histories)
	switch {
	case s.profile.isBenign && count > s.monitor.initialEpochCount:
		return fmt.Errorf("the benign faults %v caused %d epoch changes", s.profile.faults, count-s.monitor.initialEpochCount)
	case count-faultPhaseCount > recoveryLimit:
		return fmt.Errorf("recovery took %d epochs, the limit is %d", count-faultPhaseCount, recoveryLimit)
	case faultPhaseCount > recoveryLimit+maxEpochsPerFault*s.injection.faultCount:
		return fmt.Errorf("%d faults caused %d epochs", s.injection.faultCount, faultPhaseCount)
	}
	return nil
}
