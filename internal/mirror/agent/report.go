package agent

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// minReportInterval bounds the reports that progress causes.
	minReportInterval = 100 * time.Millisecond
	// An outage is reported only after outageDelay, which an epoch change does not reach.
	outageDelay = 10 * time.Second
	// generationCheckInterval is how soon the agent of a site that was given up notices the restored one.
	generationCheckInterval = 30 * time.Second
)

// activity is a kind of work that can fail. The first ones explain the failures of the later ones.
type activity int

const (
	activityStore activity = iota
	activityLoad
	activityPoll
	activityMetadata
	activityChunks
	activityFetch
	activityPacks
	activitySalvage
	activityDeletion
	activityCheckpoints
	activityAudit
	activityCount
)

// problemSet holds the last error of each activity that has not succeeded since.
type problemSet [activityCount]struct {
	err       error
	startTime time.Time
}

// setProblem records the outcome of an activity, and logs the first of a series of failures.
func (s *session) setProblem(problems *problemSet, kind activity, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	problem := &problems[kind]
	if err != nil && problem.err == nil && !s.tasks.IsStopped() && s.rollback == nil {
		problem.startTime = s.Runtime.Now()
		s.Logger.Warn("a step of the mirror has failed, and will be repeated", "error", err)
	}
	problem.err = err
}

// findProblem returns the first error that is no outage, or has lasted for minDuration.
func (p *problemSet) findProblem(now time.Time, minDuration time.Duration) error {
	for _, problem := range p {
		needsOperator := isConfigurationError(problem.err) || errors.Is(problem.err, protocol.NoSpace) || errors.Is(problem.err, protocol.ChecksumMismatch)
		if needsOperator || problem.err != nil && now.Sub(problem.startTime).Abs() >= minDuration {
			return problem.err
		}
	}
	return nil
}

func (s *session) newReport(chainID uint32, problem error) protocol.MirrorReport {
	report := protocol.MirrorReport{ClusterID: s.clusterMap.ClusterID, Chain: chainID, Generation: s.mirror.Generation, EnableID: s.mirror.EnableID}
	if problem != nil {
		text := problem.Error()
		report.Problem = strings.ToValidUTF8(text[:min(len(text), protocol.MaxMirrorProblemBytes)], "")
	}
	return report
}

// runPublications lets the coverage of the chains be reported, after each upload and at least once per round.
// Uploads count only if they went to the mirror, and not into an emptied bucket or below an unmounted directory.
func (s *session) runPublications() {
	lastListingTime := s.Runtime.Now()
	for ctx := s.tasks.Context(); ctx.Err() == nil; s.progress.Wait(ctx, roundInterval) {
		chains := s.listOwnedChains()
		coverages := make([]*protocol.MirrorCoverage, len(chains))
		s.withMutex(func() {
			s.storeCheckTime = s.Runtime.Now()
			for index, c := range chains {
				coverages[index] = c.describeCoverage()
			}
		})
		err := s.repository.CheckGeneration(ctx)
		if now := s.Runtime.Now(); err == nil && now.Sub(lastListingTime).Abs() >= generationCheckInterval {
			lastListingTime, err = now, s.repository.CheckCurrent(ctx)
		}
		s.setProblem(&s.problems, activityStore, err)
		s.withMutex(func() {
			if repository.IsObjectFailure(err) || errors.Is(err, protocol.InvalidArgument) {
				s.failure = err
			}
			for index := 0; err == nil && index < len(chains); index++ {
				chains[index].published = coverages[index]
			}
		})
		s.publication.Notify()
		s.tasks.Sleep(minReportInterval)
	}
}

// runReports tells the servers of each chain what is published, and what fails, also while the store hangs.
func (s *session) runReports() {
	// A server gets no report while it has not answered the previous one, so reports arrive in order.
	isBusy := map[string]bool{}
	for ctx := s.tasks.Context(); ; {
		if s.publication.Wait(ctx, 2*roundInterval); ctx.Err() != nil {
			return
		}
		chains := s.listOwnedChains()
		s.withMutex(func() {
			for _, c := range chains {
				report := s.describeChain(c)
				for _, address := range listAddresses(&s.clusterMap.Chains[c.id]) {
					if isBusy[address] || s.failure != nil {
						continue
					}
					isBusy[address] = true
					s.tasks.Go(func() {
						// A server that gets no reports says so itself.
						_ = s.servers.callJSON(ctx, address, protocol.TypeMirrorReport, report, nil)
						s.withMutex(func() { delete(isBusy, address) })
					})
				}
			}
		})
	}
}

// describeChain needs the mutex.
func (s *session) describeChain(c *chain) protocol.MirrorReport {
	now := s.Runtime.Now()
	c.pruneDamage()
	problem := cmp.Or(s.rollback, s.problems.findProblem(now, outageDelay), c.problems.findProblem(now, outageDelay))
	if problem == nil && now.Sub(s.storeCheckTime) > outageDelay {
		problem = protocol.Errorf(protocol.Unavailable, "store %s has not answered for over %v", s.Store, outageDelay)
	}
	if problem == nil && len(c.damage) > 0 {
		problem = c.damage[0].err
	}
	report := s.newReport(c.id, problem)
	report.IsClusterBehind, report.DamagedObjects, report.AuditTime = s.rollback != nil, len(c.damage), s.auditTime
	if s.rollback == nil && c.isContained {
		report.Coverage = c.published
	}
	return report
}

// reportFailure tells the servers why the session has ended, and withdraws its coverage. It follows close.
func (s *session) reportFailure(ctx context.Context, failure error) {
	m := s.getMap()
	platform.RunParallel(s.Runtime, len(m.Chains), len(m.Chains), func(index int) {
		if s.mirror.FindAgent(uint32(index)) != s.Name {
			return
		}
		addresses, report := listAddresses(&m.Chains[index]), s.newReport(uint32(index), cmp.Or(s.rollback, failure))
		report.IsClusterBehind = s.rollback != nil
		platform.RunParallel(s.Runtime, len(addresses), len(addresses), func(position int) {
			// A server that gets no reports says so itself.
			_ = s.servers.callJSON(ctx, addresses[position], protocol.TypeMirrorReport, report, nil)
		})
	})
}
