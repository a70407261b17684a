package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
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
	probeStart, err := s.declarePendingLosses()
	if err != nil {
		return err
	}
	loadEnd := s.Now() + pick(s.Scheduler, 0, 0, 2*time.Second, history.RecoveryTimeout+2*time.Second)
	probeErrors := s.probeChains(s.clients, probeStart)
	// A directory may have been reopened, or an epoch sealed, during the probes.
	if s.proofDeadlines == nil && (s.hasReplacedDisk() || s.isSealAwaitingFormat()) {
		s.resolveMissingDisks(s.listChainsAwaitingOperator())
	}
	s.Sleep(loadEnd - s.Now())
	stopWorkload()
	s.streams.isStopping = true
	if err := cmp.Or(s.waitUntil(convergenceTimeout, s.checkWorkersEnded), s.waitUntil(convergenceTimeout, s.checkStreamsEnded)); err != nil {
		return errors.Join(append(probeErrors, err)...)
	}
	err = errors.Join(probeErrors...)
	if err == nil || len(s.registry.forkedChains) > 0 {
		s.formatEmptyDisks()
		err = errors.Join(err, s.waitUntil(convergenceTimeout, func() error {
			s.declareReplacedDisks()
			return cmp.Or(s.declareMarkedLosses(), s.checkConvergence())
		}))
	}
	// Conflicting histories stop a chain, but must raise an alarm.
	for _, m := range s.machines {
		if chain := s.findChain(m); chain != nil && s.registry.forkedChains[chain.ID] && isHalted(m) {
			s.registry.haltedChains[chain.ID] = true
			probeErrors[chain.ID] = nil
		}
	}
	if len(s.registry.haltedChains) > 0 {
		s.counters["registry: fork raised an alarm"]++
		return errors.Join(append(probeErrors, s.checkBesideHaltedChains())...)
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
	if err := s.readBack(auditor); err != nil {
		return err
	}
	if err := s.checkStreams(auditor); err != nil {
		return err
	}
	if s.profile.hasOnlyBackgroundFaults {
		if err := s.checkNoOperationFailed(); err != nil {
			return err
		}
	}
	if err := s.checkEpochCounts(epochCount); err != nil {
		return err
	}
	switch err := s.checkReclamation(); {
	case err == nil && s.profile.losesABlock:
		return s.checkLossOfABlock(auditor)
	case err == nil && s.profile.losesLastBatch:
		return s.checkLossOfLastBatch(auditor)
	default:
		return err
	}
}

// checkBesideHaltedChains verifies the replicas of the other chains, and reads each acknowledged write back.
// Only a read that may need a halted chain may be refused. The history checks every answer.
func (s *simulation) checkBesideHaltedChains() error {
	const haltedReadTimeout = 2 * time.Second
	auditor, err := s.addClient(0)
	if err != nil {
		return err
	}
	haltedReader, err := s.addClient(haltedReadTimeout)
	if err != nil {
		return err
	}
	if err := s.verifyReplicas(auditor); err != nil {
		return err
	}
	writes := s.listAcknowledgedWrites()
	errs := make([]error, len(writes))
	s.runConcurrently(len(writes), func(index int) {
		file, _ := protocol.ParseFileName(writes[index].Result.Name) // The history checks the receipts.
		if writes[index].Kind == history.KindPutObject || s.registry.haltedChains[file.Chain] {
			readWritten(haltedReader, writes[index])
			return
		}
		s.counters["recovery: read back beside a halted chain"]++
		if o := readWritten(auditor, writes[index]); o.Error != "" {
			errs[index] = fmt.Errorf("P1: chain %d is not halted, but a read fails: %v", file.Chain, &o)
		}
	})
	return cmp.Or(append(errs, nil)...)
}

func (s *simulation) listAcknowledgedWrites() []history.Operation {
	return slices.DeleteFunc(slices.Clone(s.operations), func(o history.Operation) bool {
		return o.Error != "" || o.Kind != history.KindAppend && o.Kind != history.KindWrite && o.Kind != history.KindPutObject
	})
}

// readWritten reads what write has stored. The history checks the answer.
func readWritten(c *clientHost, write history.Operation) history.Operation {
	if write.Kind == history.KindPutObject {
		return c.recorded.GetObject(context.Background(), write.Result.Name)
	}
	return c.recorded.Read(context.Background(), write.Result.Name, write.Result.Offset, write.Result.Length)
}

// declarePendingLosses does what an operator must do before some seals can become final.
// Only the appends that need a proof of absence may wait for that. Their time limit counts from probeStart.
func (s *simulation) declarePendingLosses() (probeStart time.Duration, err error) {
	const attemptTimeout = time.Second
	faultEnd := s.Now()
	if err := s.waitUntil(history.RecoveryTimeout, s.checkReplacedDisksReported); err != nil {
		return 0, err
	}
	needsDeclaration := len(s.listLostEpochs()) > 0 || s.hasReplacedDisk() || len(s.markedLosses) > 0
	if !needsDeclaration && !slices.ContainsFunc(s.machines, (*machine).awaitsFormat) {
		return faultEnd, nil
	}
	// A first attempt needs no proof, and this client soon abandons a retry.
	c, err := s.newClient("probe", attemptTimeout)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(s.probeChains([]*clientHost{c}, faultEnd)...); err != nil {
		return 0, fmt.Errorf("before the operator's declarations: %w", err)
	}
	if !needsDeclaration && !s.isSealAwaitingFormat() {
		return faultEnd, nil
	}
	waitingChains := s.listChainsAwaitingOperator()
	if err := s.waiveLostEpochs(); err != nil {
		return 0, err
	}
	s.resolveMissingDisks(waitingChains)
	if len(s.markedLosses) > 0 {
		// The declaration needs every disk of the chain.
		s.formatEmptyDisks()
		err = s.waitUntil(convergenceTimeout, func() error {
			s.declareReplacedDisks()
			return s.declareMarkedLosses()
		})
	}
	return s.Now(), err
}

// checkReplacedDisksReported fails while a server that may need a declaration or a format has no status.
func (s *simulation) checkReplacedDisksReported() error {
	for _, m := range s.machines {
		if m.server == nil && !m.isDestroyed && !m.isLeaving && s.findChain(m) != nil && (m.needsFormat || len(m.staleDiskIDs) > 0) {
			return fmt.Errorf("%s has not started after the faults stopped", m.name)
		}
	}
	return nil
}

func (s *simulation) hasReplacedDisk() bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool { return len(s.listReplacedDisks(m)) > 0 })
}

func (s *simulation) isSealAwaitingFormat() bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.awaitsFormat() && s.isPendingInSeal(m) })
}

// listChainsAwaitingOperator returns the chains with a provisional seal that needs a waiver, a declaration or a format.
func (s *simulation) listChainsAwaitingOperator() (chains []uint32) {
	for _, projection := range s.listLostEpochs() {
		chains = append(chains, projection.Chain)
	}
	for _, m := range s.machines {
		if s.isPendingInSeal(m) && (m.awaitsFormat() || len(s.listReplacedDisks(m)) > 0) {
			chains = append(chains, s.findChain(m).ID)
		}
	}
	return chains
}

// resolveMissingDisks declares or formats the disks that a seal may wait for, and sets the proofDeadlines
// of waitingChains. It follows a check of P5.
func (s *simulation) resolveMissingDisks(waitingChains []uint32) {
	s.declareReplacedDisks()
	if s.isSealAwaitingFormat() {
		s.formatEmptyDisks()
	}
	s.proofDeadlines = map[uint32]int64{}
	for _, chain := range waitingChains {
		s.proofDeadlines[chain] = s.control.Now().Add(history.RecoveryTimeout).UnixNano()
	}
}

// probeChains checks that an append of one of clients to each chain succeeds within RecoveryTimeout of start. It returns the errors by chain.
func (s *simulation) probeChains(clients []*clientHost, start time.Duration) []error {
	chains := s.registry.clusterMap.Chains
	errs := make([]error, len(chains))
	s.runConcurrently(len(chains), func(index int) {
		prefix := "probe"
		c := pick(s.Scheduler, clients...)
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
			// A client that lacks an added chain would probe another one.
			if index >= s.profile.chainCount {
				if known, err := c.client.ClusterMap(context.Background()); err != nil || len(known.Chains) <= index {
					return errors.Join(errors.New("the client's map lacks the chain"), err)
				}
			}
			noSpaceCount := s.monitor.noSpaceCounts[prefix]
			o := c.recorded.Append(context.Background(), prefix, s.Random.Uint64(), 100, true, "")
			if o.Error != "" {
				return errors.New(o.Message)
			}
			if file, _ := protocol.ParseFileName(o.Result.Name); file.Chain != chains[index].ID { // The history checks the receipts.
				if slices.Contains(s.slots.closedChains, chains[index].ID) {
					// A client whose appends succeed keeps an outdated weight for a minute. A failed refresh is repeated.
					_, _ = c.client.ClusterMap(context.Background())
				}
				return fmt.Errorf("chain %d took the append", file.Chain)
			}
			if s.monitor.noSpaceCounts[prefix] > noSpaceCount {
				return errors.New("the chain answered no_space, and another one took the append")
			}
			return nil
		})
		if elapsed := s.Now() - start; errs[index] != nil || elapsed > history.RecoveryTimeout {
			errs[index] = errors.Join(fmt.Errorf("P5: chain %d took no append for %v after the faults stopped", index, elapsed), errs[index])
		}
	})
	return errs
}

// retryKeys repeats each keyed append that failed. No state that one left may block its key.
func (s *simulation) retryKeys(c *clientHost) error {
	for _, failed := range s.operations {
		if failed.Key == "" || failed.Error == "" {
			continue
		}
		err := s.waitUntil(history.RecoveryTimeout, func() error {
			o := c.recorded.Append(context.Background(), failed.Name, failed.Seed, failed.Length, false, failed.Key)
			if o.Error != "" && o.Error != protocol.InvalidArgument && (o.Error != protocol.DataLost || !s.needsLostRecord(&o)) {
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
		if m.awaitsFormat() {
			s.counters["recovery: restart to format a disk"]++
			s.killServer(m)
			s.startServer(m)
		}
	}
}

func (m *machine) awaitsFormat() bool {
	return m.server != nil && m.needsFormat && m.hasUnformattedDisk()
}

// isPendingInSeal reports whether a provisional seal waits for the report of m.
func (s *simulation) isPendingInSeal(m *machine) bool {
	chain := s.findChain(m)
	return chain != nil && slices.ContainsFunc(s.registry.histories[chain.ID], func(projection *cluster.Projection) bool {
		seal, _ := s.registry.findSeal(chain.ID, projection.Epoch)
		return slices.Contains(seal.PendingMembers, m.name)
	})
}

// declareReplacedDisks does what an operator does about a disk that stays missing because its
// replacement was formatted while no disk that knew it was readable: declare it lost. Its content
// is gone in any case, and until then its server is not heard for a seal.
func (s *simulation) declareReplacedDisks() {
	for _, m := range s.machines {
		for _, disk := range s.listReplacedDisks(m) {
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

// listReplacedDisks returns the disks that m reports as missing because a fault hid their replacement from another disk.
func (s *simulation) listReplacedDisks(m *machine) []protocol.DiskStatus {
	if m.server == nil || s.findChain(m) == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.server.Status().Disks), func(disk protocol.DiskStatus) bool {
		return disk.State != protocol.DiskMissing || !m.staleDiskIDs[disk.ID] || m.disks.Content(disk.Path+"/identity") == nil
	})
}

// listedDiskPattern matches the ID and the path of a disk that an identity lists as not lost.
var listedDiskPattern = regexp.MustCompile(`\{"id":"(\w+)","path":"([^"]+)"\}`)

// recordStaleIdentity notes the replaced disks that directory lists, when a fault keeps it from recording their loss.
func (m *machine) recordStaleIdentity(directory string) {
	for _, match := range listedDiskPattern.FindAllSubmatch(m.disks.Content(directory+"/identity"), -1) {
		if !m.hasDisk(string(match[2]), string(match[1])) {
			m.staleDiskIDs[string(match[1])] = true
		}
	}
}

func (s *simulation) listRunningChains() []cluster.Chain {
	return slices.DeleteFunc(slices.Clone(s.registry.clusterMap.Chains), func(chain cluster.Chain) bool { return s.registry.haltedChains[chain.ID] })
}

// checkConvergence returns nil if every chain is back to full members with complete replicas and final seals.
func (s *simulation) checkConvergence() error {
	for _, chain := range s.listRunningChains() {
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
				return fmt.Errorf("%s has epoch=%v latest_epoch=%v is_serving=%t repairing=%t missing=%v missing_bytes=%s alarms=%q",
					m.name, status.Projection.ID(), latest.ID(), status.IsServing, member.Repairing, status.Missing, transport.EncodeJSON(status.MissingBytes), status.Alarms)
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
			if result.UnrepairedBytes > s.markedLosses[uint32(result.Chain)].countBytes() {
				return fmt.Errorf("verify left damage: %+v", result)
			}
		}
	}
	return s.waitUntil(convergenceTimeout, func() error {
		err := s.checkConvergence()
		for _, chain := range s.listRunningChains() {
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
			if gaps := held[epoch].Union(s.markedLosses[chain].listRanges(epoch)).Gaps(rangeset.Range{End: seal.Length}); len(gaps) > 0 {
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

// hasDisk reports whether directory has the identity of the disk diskID of m.
func (m *machine) hasDisk(directory, diskID string) bool {
	return bytes.Contains(m.disks.Content(directory+"/identity"), fmt.Appendf(nil, `"server":%q,"disk_id":%q`, m.name, diskID))
}
