// Package agent copies the committed logs of a cluster into an off-site mirror. It pulls from the
// servers, keeps no durable state, and needs no lease: a stale or duplicate agent costs only traffic.
//
// Each second, a round asks every chain for its committed position. One task per chain then stores the
// projections and the map that the position depends on, and uploads the new batches as chunks. Another
// uploads the chain's packs, and deletes the chunks that they cover. The servers get a report of what
// has been read back, from which they compute the lag. The agent also polls them for their reads of the mirror.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/logreader"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	roundInterval = time.Second
	// maxRetryDelay bounds the delay after a failure, which starts at roundInterval and doubles.
	maxRetryDelay = 4 * time.Second
	// chunkMemoryBytes and maxPackUploads bound the memory: a pack upload takes 32 MiB.
	chunkMemoryBytes = 384 << 20
	maxPackUploads   = 8
	// chainConcurrency is the number of chains whose objects are listed at once.
	chainConcurrency = 4
)

// Config describes an agent.
type Config struct {
	// Name selects the chains in the map's Mirror.
	Name string
	// ClusterID, unless empty, excludes the servers of every other cluster. The first map does that too.
	ClusterID string
	Endpoints []string
	Token     string
	// Authorities are the fingerprints of those that Network trusts. A restore of the site needs others.
	Authorities []string
	Store       objectstore.Store
	Keys        repository.Keys
	// MaxBytesPerSecond bounds the reads from all servers. Zero means no limit.
	MaxBytesPerSecond uint64
	// AuditInterval is the time between two listings of the store. Zero means a day.
	AuditInterval time.Duration

	Runtime platform.Runtime
	Network platform.Network
	Logger  *slog.Logger
}

// Run mirrors until ctx ends, and then returns nil. It retries after every failure, except that it returns
// an error of its configuration, such as a wrong key, if that prevents its first start.
func Run(ctx context.Context, config Config) error {
	servers := newServerPool(config)
	defer servers.close()
	var lastMessage string
	for hasStarted := false; ctx.Err() == nil; config.Runtime.NewSignal().Wait(ctx, roundInterval) {
		m, err := servers.discoverMap(ctx)
		if err == nil {
			err = checkAssignment(m, config.Name)
		}
		if err == nil {
			s := newSession(config, servers, m)
			if err = s.open(ctx); err == nil {
				hasStarted, lastMessage = true, ""
				err = s.run(ctx)
			}
			err = s.explainFailure(ctx, err)
			s.close()
			if err != nil && ctx.Err() == nil {
				s.reportFailure(ctx, err)
			}
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		if !hasStarted && isConfigurationError(err) {
			return err
		}
		if err.Error() != lastMessage {
			lastMessage = err.Error()
			config.Logger.Warn("the agent cannot mirror", "error", err)
		}
	}
	return nil
}

var (
	errDisabled        = errors.New("the cluster has no mirror; see 'chainstore mirror enable --help'")
	errSessionOutdated = errors.New("the cluster has another mirror, or has abandoned a read-only epoch")
)

func checkAssignment(m *cluster.Map, name string) error {
	if m.Mirror == nil {
		return errDisabled
	}
	if name != cluster.DefaultMirrorAgent && !slices.ContainsFunc(m.Mirror.Agents, func(agent cluster.MirrorAgent) bool { return agent.Name == name }) {
		return protocol.Errorf(protocol.InvalidArgument, "the cluster map has no mirror agent %q; see 'chainstore mirror enable --help'", name)
	}
	return nil
}

func isConfigurationError(err error) bool {
	return errors.Is(err, protocol.InvalidArgument) || errors.Is(err, protocol.PermissionDenied) || errors.Is(err, protocol.Unauthenticated)
}

// session mirrors into one generation, for as long as the map's Mirror stays the same.
//
// Lock order: mapLock, then a chain's projectionLock or loadLock, then mutex. Only mutex is never held across a blocking call.
type session struct {
	Config
	tasks      *platform.TaskGroup
	servers    *serverPool
	repository *repository.Repository
	logs       *logreader.Reader
	mirror     *cluster.Mirror
	// isRepair makes the session own every chain, and upload only what the mirror lacks.
	isRepair bool

	chunkMemory, packUploads, taskMemory *quota
	limiter                              *rateLimiter
	// progress follows an upload, and publication the check of the store that lets it be reported.
	progress, publication platform.Signal
	// closure ends the wait for the next audit, which a simulated runtime does not do for a context.
	closure       platform.Signal
	mapLock       platform.Lock
	isDiscovering atomic.Bool

	// mutex also guards the chains and their logs.
	mutex      sync.Mutex
	pollEnded  platform.Condition
	clusterMap *cluster.Map
	// chains are indexed by ID.
	chains []*chain
	// listedMapVersion is the highest in the store at the last listing, and listedMap the latest valid map there, or nil.
	// Both are zero once clusterMap is known to contain them.
	listedMapVersion uint64
	listedMap        *cluster.Map
	// storedMapVersion and storedLists have been read back.
	storedMapVersion uint64
	// storedMap is nil, or the latest that this session has listed or stored.
	storedMap   *cluster.Map
	storedLists map[string]*cluster.RevocationList
	// unstoredAuthorities precede the next map.
	unstoredAuthorities []string
	// polledAddresses have a task that runs runTaskPolls.
	polledAddresses map[string]bool
	// rollback, once set, stops all uploads: the mirror has committed data that the cluster lacks.
	rollback error
	// failure ends the session.
	failure error
	// storeCheckTime is when the last check of the store began.
	auditTime, storeCheckTime time.Time
	// problems are those that concern every chain.
	problems problemSet
}

func newSession(config Config, servers *serverPool, m *cluster.Map) *session {
	tasks := platform.NewTaskGroup(config.Runtime)
	return &session{
		Config: config, tasks: tasks, servers: servers, mirror: m.Mirror, clusterMap: m, progress: tasks.NewSignal(), publication: tasks.NewSignal(), closure: tasks.NewSignal(),
		chunkMemory: newQuota(tasks, chunkMemoryBytes), packUploads: newQuota(tasks, maxPackUploads),
		taskMemory: newQuota(tasks, taskMemoryBytes), polledAddresses: map[string]bool{},
		limiter: &rateLimiter{tasks: tasks, bytesPerSecond: config.MaxBytesPerSecond},
	}
}

func (s *session) withMutex(run func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run()
}

func (s *session) getMap() *cluster.Map {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clusterMap
}

// newKey gives key a new attempt.
func (s *session) newKey(key layout.Key) layout.Key {
	key.Attempt = s.Runtime.Uint64()
	return key
}

// open reads what the store holds.
func (s *session) open(ctx context.Context) (err error) {
	root := layout.Root{ClusterID: s.clusterMap.ClusterID, Generation: s.mirror.Generation}
	if s.repository, err = repository.OpenForUpload(ctx, s.Store, s.Keys, root, s.mirror.EnableID); err != nil {
		return err
	}
	// Only the generation counts as coverage, but the servers get whatever the store holds of their logs.
	allLogs, err := s.repository.IncludeOtherGenerations(ctx)
	if err != nil {
		return err
	}
	s.logs = logreader.New(logreader.Config{Context: s.tasks.Context(), Runtime: s.Runtime, Repository: allLogs, ReportDamage: s.rejectObject, AcceptUnreadable: refuseUnreadable})
	if err := s.loadMetadata(ctx); err != nil {
		return err
	}
	return s.addChains(ctx)
}

func (s *session) close() {
	s.tasks.Stop()
	s.closure.Notify()
	s.tasks.Wait()
}

// addChains loads the chains of the map that the session lacks, and starts their tasks.
func (s *session) addChains(ctx context.Context) error {
	var added []*chain
	for _, described := range s.getMap().Chains[len(s.chains):] {
		c := newChain(s.tasks, described.ID, s.isRepair || s.mirror.FindAgent(described.ID) == s.Name)
		c.evidence.AddPosition(s.repository.FindStartPosition(c.id))
		added = append(added, c)
	}
	owned := slices.DeleteFunc(slices.Clone(added), func(c *chain) bool { return !c.isOwned })
	if err := s.runParallel(len(owned), chainConcurrency, func(index int) error {
		return s.loadChain(ctx, owned[index])
	}); err != nil {
		return err
	}
	s.withMutex(func() { s.chains = append(s.chains, added...) })
	for _, c := range owned {
		s.tasks.Go(func() { s.runChunkUploads(c) })
		s.tasks.Go(func() { s.runPackUploads(c) })
	}
	return nil
}

func (s *session) listOwnedChains() []*chain {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.chains), func(c *chain) bool { return !c.isOwned })
}

// runParallel returns the first error of task. It skips the calls that have not started by then.
func (s *session) runParallel(count, concurrency int, task func(index int) error) (err error) {
	platform.RunParallel(s.Runtime, count, concurrency, func(index int) {
		var hasFailed bool
		s.withMutex(func() { hasFailed = err != nil })
		if hasFailed {
			return
		}
		if failure := task(index); failure != nil {
			s.withMutex(func() {
				if err == nil {
					err = failure
				}
			})
		}
	})
	return err
}

// run returns nil when ctx ends or the map's Mirror changes.
func (s *session) run(ctx context.Context) error {
	s.Logger.Info("mirroring", "store", s.Store.String(), "cluster", s.repository.Root.ClusterID, "generation", s.mirror.Generation, "chain_count", len(s.listOwnedChains()))
	s.tasks.Go(s.runPublications)
	s.tasks.Go(s.runReports)
	s.tasks.Go(s.runAudits)
	if s.Name == cluster.DefaultMirrorAgent {
		s.tasks.Go(s.runCheckpoints)
	}
	for pollTimeout := firstPollTimeout; ctx.Err() == nil; pollTimeout = roundInterval / 2 {
		start := s.Runtime.Now()
		var failure, rollback error
		s.withMutex(func() { failure, rollback = s.failure, s.rollback })
		switch {
		case errors.Is(failure, errSessionOutdated) || !reflect.DeepEqual(s.getMap().Mirror, s.mirror):
			return nil
		case failure != nil:
			return failure
		case rollback != nil:
			if m, err := s.servers.discoverMap(ctx); err == nil && s.isRollbackSuperseded(m) {
				return nil
			}
		default:
			s.setProblem(&s.problems, activityLoad, s.addChains(ctx))
			s.startTaskPolls()
			s.runRound(pollTimeout)
		}
		s.Runtime.NewSignal().Wait(ctx, min(max(roundInterval-s.Runtime.Now().Sub(start), 0), roundInterval))
	}
	return nil
}

// increaseDelay returns the delay that follows a failure after previous.
func increaseDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, roundInterval), maxRetryDelay)
}
