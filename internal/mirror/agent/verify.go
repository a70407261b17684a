package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ChainResult is the outcome of Verify for one chain.
type ChainResult struct {
	Chain uint32 `json:"chain"`
	// CommittedBytes is the length of the chain's logs when the verification began, without ranges that were declared lost.
	CommittedBytes uint64 `json:"committed_bytes"`
	// MissingBytes of them were in no valid object. That includes the agent's lag. UnrepairedBytes still are.
	MissingBytes    uint64 `json:"missing_bytes"`
	UnrepairedBytes uint64 `json:"unrepaired_bytes"`
	// LostBytes were declared lost and are in no valid batch of the mirror. It has their intact records, except for OmittedBytes.
	LostBytes    uint64 `json:"lost_bytes"`
	OmittedBytes uint64 `json:"omitted_bytes"`
	// DamagedObjects describes the damaged objects that no other one had replaced.
	DamagedObjects []string `json:"damaged_objects,omitempty"`
	// AbandonedObjects describes the unreadable objects that Verification.AcceptsDataLoss has given up.
	AbandonedObjects []string `json:"abandoned_objects,omitempty"`
}

// Verification selects what Verify does.
type Verification struct {
	// ReadsPacks reads every pack too.
	ReadsPacks bool
	// AcceptsDataLoss gives up the unreadable objects that may have what no server holds, and ends the verification if there is one.
	AcceptsDataLoss bool
	// Timeout is how long a failure may last.
	Timeout time.Duration
}

// Verify compares the mirror of every chain with its history, and uploads what is missing or damaged. It reads all metadata and chunks.
// It sends the servers no report, so it may run beside the agents. The results may accompany an error.
func Verify(ctx context.Context, config Config, request Verification) ([]ChainResult, error) {
	// The agents may be of v0.6, and then record no later authority.
	config.Authorities = nil
	servers := newServerPool(config)
	defer servers.close()
	m, err := servers.discoverMap(ctx)
	if err != nil {
		return nil, err
	}
	if m.Mirror == nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%v", errDisabled)
	}
	s := newSession(config, servers, m)
	s.isRepair = true
	defer s.close()
	if err := s.open(ctx); err != nil {
		return nil, s.explainFailure(ctx, err)
	}
	chains := s.listOwnedChains()
	results := make([]ChainResult, len(chains))
	if err := s.runParallel(len(chains), chainConcurrency, func(index int) error { return s.inspectChain(ctx, chains[index], request.ReadsPacks, &results[index]) }); err != nil {
		return nil, err
	}
	targets, err := s.confirmTargets(ctx, chains, request.Timeout)
	if err != nil {
		return nil, err
	}
	s.withMutex(func() {
		for index, c := range chains {
			results[index].CommittedBytes, results[index].MissingBytes, _ = s.countBytes(c, targets[index])
			results[index].UnrepairedBytes = results[index].MissingBytes
		}
	})
	if request.AcceptsDataLoss {
		err := s.runParallel(len(chains), chainConcurrency, func(index int) error { return s.abandonUnreadable(ctx, chains[index], targets[index], &results[index]) })
		if err != nil || slices.ContainsFunc(results, func(result ChainResult) bool { return len(result.AbandonedObjects) > 0 }) {
			return results, cmp.Or[error](err, protocol.Errorf(protocol.DataLost, "unreadable objects of the mirror were given up, so 'chainstore admin declare-lost range' no longer waits for them"))
		}
	}
	for isComplete := false; !isComplete && err == nil; err = cmp.Or(err, ctx.Err()) {
		s.runRound(roundInterval)
		s.progress.Wait(ctx, roundInterval)
		s.tasks.Sleep(minReportInterval)
		isComplete = true
		s.withMutex(func() {
			for index, c := range chains {
				_, results[index].UnrepairedBytes, results[index].LostBytes = s.countBytes(c, targets[index])
				awaitsSalvage := slices.ContainsFunc(c.unfinished, func(log *logState) bool { return len(log.lost.Subtract(log.excused)) > 0 })
				if results[index].UnrepairedBytes > 0 || c.ready == nil || awaitsSalvage {
					isComplete = false
					err = cmp.Or(err, s.findVerifyFailure(c, request.Timeout))
				}
			}
		})
	}
	s.withMutex(func() {
		for index, c := range chains {
			if err == nil {
				err = c.checkOmission(&results[index])
			}
		}
	})
	return results, err
}

// checkOmission fails if the mirror may lack blobs that the cluster can read. It needs the mutex.
func (c *chain) checkOmission(result *ChainResult) error {
	omission := c.describeOmission()
	if result.OmittedBytes = omission.TotalBytes; omission.TotalBytes == 0 {
		return nil
	}
	return protocol.Errorf(protocol.DataLost, "%d bytes of chain %d were declared lost together with their index, so the mirror may lack blobs that the cluster can still read; first range %v of the log of epoch %d",
		omission.TotalBytes, c.id, omission.FirstRange, omission.FirstEpoch)
}

func (s *session) inspectChain(ctx context.Context, c *chain, readsPacks bool, result *ChainResult) (err error) {
	if readsPacks {
		err = s.auditChain(ctx, c, func(storedPack) bool { return true }, s.verifyPack)
	}
	s.withMutex(func() {
		result.Chain = c.id
		for _, damaged := range c.damage {
			result.DamagedObjects = append(result.DamagedObjects, damaged.err.Error())
		}
	})
	return err
}

// confirmTargets returns a confirmed position of each chain. It releases none, so nothing is uploaded yet.
func (s *session) confirmTargets(ctx context.Context, chains []*chain, timeout time.Duration) ([]*position, error) {
	targets := make([]*position, len(chains))
	start := s.Runtime.Now()
	return targets, s.runParallel(len(chains), positionConcurrency, func(index int) error {
		for c := chains[index]; ; s.Runtime.NewSignal().Wait(ctx, roundInterval) {
			err := s.pollChain(c)
			var rollback error
			s.withMutex(func() { targets[index], rollback = c.polled, s.describeRollback() })
			if rollback != nil || err == nil && targets[index].isConfirmed {
				return rollback
			}
			if ctx.Err() != nil || isConfigurationError(err) || s.Runtime.Now().Sub(start) > timeout {
				return fmt.Errorf("chain %d: %w", c.id, cmp.Or[error](err, protocol.Errorf(protocol.Unavailable, "no tail confirms its epoch")))
			}
		}
	})
}

// describeRollback needs the mutex.
func (s *session) describeRollback() error {
	if s.rollback == nil {
		return nil
	}
	return protocol.Errorf(protocol.DataLost, "the cluster is behind its mirror: %v", s.rollback)
}

// findVerifyFailure needs the mutex.
func (s *session) findVerifyFailure(c *chain, timeout time.Duration) error {
	if err := c.problems.findProblem(s.Runtime.Now(), timeout); err != nil {
		return fmt.Errorf("chain %d: %w", c.id, err)
	}
	return s.describeRollback()
}

// countBytes returns the length of the logs of c at target and how much of that the mirror lacks, both without the
// ranges that were declared lost, and how much it lacks of those. It needs the mutex.
func (s *session) countBytes(c *chain, target *position) (committedBytes, missingBytes, lostBytes uint64) {
	for epoch := range target.history.Length() {
		id := target.history.FindID(epoch + 1)
		lost, covered := s.clusterMap.Chains[c.id].ListLostRanges(id.Number), c.findLog(id).covered
		committed := lost.Gaps(rangeset.Range{End: target.history.VisibleLength(id, target.committedBytes)})
		committedBytes += committed.Length()
		missingBytes += committed.Subtract(covered).Length()
		lostBytes += lost.Subtract(covered).Length()
	}
	return committedBytes, missingBytes, lostBytes
}
