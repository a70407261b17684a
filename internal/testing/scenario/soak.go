package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
)

const (
	// roundDuration is the length of the faults between two checks of the history.
	roundDuration       = time.Minute
	defaultMaxDiskBytes = 6e9
	// keptReceiptCount bounds the receipts of earlier rounds that are read again after each round.
	keptReceiptCount = 2000
)

// soakLoad keeps batches in flight on every chain, at a rate that lets a cluster last for many rounds.
var soakLoad = bench.Config{Profile: "4k", Connections: 32, Rate: 200}

// soak runs rounds of random faults. Its memory is bounded because each round
// checks and drops its own history, and its disk usage because it replaces a
// cluster that has grown too large.
type soak struct {
	random *rand.Rand
	end    time.Time
	// counts holds the totals that become figures.
	counts          map[string]int
	longestRecovery time.Duration
}

func runRandomFaults(ctx context.Context, options Options, report *Report) (err error) {
	s := &soak{random: rand.New(rand.NewPCG(options.Seed, 0)), end: time.Now().Add(cmp.Or(options.Duration, 5*time.Minute)), counts: map[string]int{}}
	for err == nil && (s.counts["clusters"] == 0 || time.Now().Before(s.end)) {
		s.counts["clusters"]++
		err = RunTestbed(ctx, options, Layout{Chains: cmp.Or(options.Chains, 3), HasProxies: true}, func(t *Testbed) error {
			return (&soakCluster{soak: s, Testbed: t, atRisk: map[int]bool{}, rollBacks: map[string]func() error{}}).runRounds(ctx)
		})
	}
	for _, name := range slices.Sorted(maps.Keys(s.counts)) {
		report.add(newFigure(name, s.counts[name]))
	}
	report.add(newFigure("max_recovery_s", s.longestRecovery.Seconds()).atMost(history.RecoveryTimeout.Seconds()))
	return err
}

// soakCluster is the part of a soak that runs on one cluster.
type soakCluster struct {
	*soak
	*Testbed
	// atRisk holds the chains in which a record may have one copy fewer than its
	// receipt said, and which therefore must lose no other.
	atRisk map[int]bool
	// isRegistryAtRisk is true from the loss of a registry node's data until all nodes vote.
	isRegistryAtRisk bool
	// hasCorruption is true while damage may be undetected, so that status cannot clear atRisk.
	hasCorruption bool
	// endMissingRecords is not nil while atRisk is not empty.
	endMissingRecords func()
	// rollBacks holds the old copies of disks, by node. Testbed.mutex guards it.
	rollBacks    map[string]func() error
	keptReceipts []history.Descriptor
}

func (s *soakCluster) runRounds(ctx context.Context) error {
	for isFirst := true; isFirst || time.Now().Before(s.end) && s.measureDiskUsage() < cmp.Or(s.options.MaxDiskBytes, defaultMaxDiskBytes); isFirst = false {
		if err := s.runRound(ctx); err != nil {
			return fmt.Errorf("round %d: %w", s.counts["rounds"]+1, err)
		}
		s.counts["rounds"]++
		s.options.Logger.Info("round passed", "rounds", s.counts["rounds"], "operations", s.counts["checked_operations"], "remaining", time.Until(s.end).Round(time.Second))
	}
	return s.countEpochs(ctx)
}

func (s *soakCluster) runRound(ctx context.Context) error {
	result, err := s.RunLoad(ctx, soakLoad, func(*bench.Load) error {
		return s.RunWorkload(ctx, &Report{}, func() error {
			defer s.clearRisks(func(int) bool { return true })
			for end := time.Now().Add(min(roundDuration, time.Until(s.end))); time.Now().Before(end); {
				if err := s.runEpisode(ctx); err != nil {
					return err
				}
			}
			if err := s.WaitUntilHealthy(ctx); err != nil {
				return err
			}
			return s.repairCorruption(ctx)
		})
	})
	if err != nil {
		return err
	}
	s.counts["verified_appends"] += int(result.Verified)
	operations := s.takeOperations()
	s.counts["checked_operations"] += len(operations)
	return s.checkKeptReceipts(ctx, operations)
}

// runEpisode runs a few overlapping faults, and checks that appends succeed in time once they have stopped.
func (s *soakCluster) runEpisode(ctx context.Context) error {
	status, err := s.admin.Status(ctx)
	if err != nil {
		return err
	}
	chains := status.Chains
	if len(status.Registry) > 0 && !slices.ContainsFunc(status.Registry, func(node client.RegistryNode) bool { return node.Role != "voter" }) {
		s.isRegistryAtRisk = false
	}
	s.clearRisks(func(chain int) bool { return !s.hasCorruption && isHealthy(chains[chain]) })
	if err := cmp.Or(s.planEpisode(chains).run(ctx), s.checkProcesses()); err != nil {
		return err
	}
	recoveryTime, err := s.WaitForAppends(ctx)
	s.longestRecovery = max(s.longestRecovery, recoveryTime)
	s.counts["episodes"]++
	return cmp.Or(err, platform.SleepContext(ctx, drawDuration(s.random, 0, 2*time.Second)))
}

// addRisk is called before a disk of chain loses data.
func (s *soakCluster) addRisk(chain int) {
	s.atRisk[chain] = true
	if s.endMissingRecords == nil {
		s.endMissingRecords = s.AllowMissingRecords()
	}
}

func (s *soakCluster) clearRisks(isRepaired func(chain int) bool) {
	maps.DeleteFunc(s.atRisk, func(chain int, _ bool) bool { return isRepaired(chain) })
	if len(s.atRisk) == 0 && s.endMissingRecords != nil {
		s.endMissingRecords()
		s.endMissingRecords = nil
	}
}

// repairCorruption verifies every replica. Without injected corruption, that must find no damage.
func (s *soakCluster) repairCorruption(ctx context.Context) error {
	damagedBytes, err := s.VerifyReplicas(ctx)
	if damagedBytes > 0 && !s.hasCorruption {
		err = errors.Join(err, fmt.Errorf("verify found %d damaged bytes in healthy chains whose disks were not corrupted", damagedBytes))
	}
	s.counts["repaired_damage_bytes"] += int(damagedBytes)
	s.hasCorruption = false
	return err
}

// checkKeptReceipts reads a sample of all earlier rounds' appends, and mixes in those of operations.
func (s *soakCluster) checkKeptReceipts(ctx context.Context, operations []history.Operation) error {
	for _, kept := range s.keptReceipts {
		receipt := client.Receipt{File: kept.Name, Offset: int64(kept.Offset), Length: int64(kept.Length), Checksum: kept.Checksum}
		if _, err := s.admin.ReadReceipt(ctx, receipt); err != nil {
			return fmt.Errorf("P1: read %s from an earlier round: %w", formatJSON(receipt), err)
		}
	}
	for _, operation := range operations {
		if operation.Kind == history.KindAppend && operation.Error == "" && rand.IntN(16) == 0 {
			s.keptReceipts = append(s.keptReceipts, operation.Result)
		}
	}
	rand.Shuffle(len(s.keptReceipts), func(i, j int) { s.keptReceipts[i], s.keptReceipts[j] = s.keptReceipts[j], s.keptReceipts[i] })
	s.keptReceipts = s.keptReceipts[:min(len(s.keptReceipts), keptReceiptCount)]
	return nil
}

// countEpochs shows how often the rare kinds of epochs occurred.
func (s *soakCluster) countEpochs(ctx context.Context) error {
	for chain := range s.chainPrefixes {
		projections, err := s.admin.Epochs(ctx, chain)
		if err != nil {
			return err
		}
		for _, projection := range projections {
			s.counts["epochs"]++
			if !projection.IsWritable() {
				s.counts["epochs_with_one_member"]++
			}
			if hasProvisionalSeal(projection) {
				s.counts["epochs_with_provisional_seals"]++
			}
		}
	}
	return nil
}
