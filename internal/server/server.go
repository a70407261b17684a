// Package server assembles a storage server from its components, and
// authenticates and dispatches its requests.
//
// Each component declares the interfaces that it uses in its Config, and uses only
// components in later rows:
//
//	head, tail, manager
//	handover, quota
//	lookup, repair, accounting
//	epoch
//	topology, replication
//
// # Lock order
//
// A task that holds a lock takes only locks in later rows:
//
//  1. epochWaiters.mutex; feed.Feed.mutex; manager.Manager.mutex; accounting.Counter.mutex; epoch.Tracker.adoption
//  2. epoch.Tracker.mutex; epoch's confirmer.mutex; topology.Tracker.mutex; handover's mutexes
//  3. replication.Replica.mutex, and then those of its batcher and link; the locks of head; feed's logFeed.mutex
//  4. the locks of storage, transport, buffer, stats, quota, mirrorlag and mirrorrelay, and repair's pacer.mutex
//
// In rows 1 to 3, only adoption is held across a blocking call. A seal fails the pending
// writes with epoch.Tracker.mutex held, so head.Write.Complete takes no lock above row 3.
// A claim of the head is held from a write's lookup to its commit, and is acquired with
// no lock held.
package server

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/accounting"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/feed"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/server/head"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/server/manager"
	"github.com/rivenmoor/chainstore/internal/server/mirrorlag"
	"github.com/rivenmoor/chainstore/internal/server/mirrorrelay"
	"github.com/rivenmoor/chainstore/internal/server/quota"
	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/server/tail"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/server/waiver"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Server is one storage server. It may crash at any time, so Close saves nothing.
type Server struct {
	config Config
	store  *storage.Store
	// incarnation is drawn at random for each process, so a restarted server is a
	// member of no existing epoch.
	incarnation uint64
	// tasks runs all work that does not belong to a request.
	tasks     *platform.TaskGroup
	topology  *topology.Tracker
	epochs    *epoch.Tracker
	finder    *lookup.Finder
	repairer  *repair.Repairer
	waivers   *waiver.Tracker
	fills     fillGroup
	slots     *handover.Resolver
	handovers *handover.Coordinator
	manager   *manager.Manager
	head      *head.Head
	tail      *tail.Tail
	feed      *feed.Feed
	usage     *accounting.Counter
	quotas    *quota.Enforcer
	mirror    mirrorlag.Tracker
	transport *transport.Server
	// mirrorRelay reads the mirror through its agent.
	mirrorRelay *mirrorrelay.Relay
	// epochWaiters has the held topology requests.
	epochWaiters epochWaiters
	routes       *routeTable

	registry              *stats.CountingRegistry
	appends, reads        stats.Operations
	logWrites, markWrites stats.DiskTimer
}

// New opens and recovers the store, and returns a server that is not a member of any epoch.
func New(config Config) (*Server, error) {
	var s *Server
	store, err := config.OpenStore(storage.Chain{
		MayHaveImitations:   func(log cluster.EpochID) bool { return s.epochs.MayHaveImitations(log) },
		FindCommittedLength: func(log cluster.EpochID) storage.CommittedLength { return s.repairer.FindCommittedLength(log) },
		ListFinalLengths:    func() map[cluster.EpochID]uint64 { return s.epochs.View().History.FinalLengths() },
		ListWaived:          func(epochNumber uint64) rangeset.Set { return s.waivers.ListEverWaived(epochNumber) },
	})
	if err != nil {
		return nil, err
	}
	s = &Server{
		config: config, store: store, incarnation: max(config.Runtime.Uint64(), 1), tasks: platform.NewTaskGroup(config.Runtime),
		registry: &stats.CountingRegistry{Registry: config.Registry}, transport: transport.NewServer(config.Runtime, config.Logger),
	}
	s.transport.Admission = admission.NewController(config.Runtime, max(config.MemoryDivisor, 1))
	s.topology = topology.NewTracker(topology.Config{
		ClusterID: config.ClusterID, Name: config.Name, Runtime: s.tasks, Network: config.Network, Logger: config.Logger,
		Registry: s.registry, Store: s.store,
	})
	s.epochs, err = epoch.Open(epoch.Config{
		ClusterID: config.ClusterID, Name: config.Name, Incarnation: s.incarnation, Sizes: config.Sizes, BundleEpochCount: config.BundleEpochCount,
		Runtime: s.tasks, Network: config.Network, Logger: config.Logger,
		Registry: s.registry, Store: s.store, Topology: s.topology, LogWrites: &s.logWrites, MarkWrites: &s.markWrites,
		IngestLimit: func() *uint64 { return s.manager.IngestLimit() },
	})
	if err != nil {
		return nil, err
	}
	s.store.Recover(s.epochs.View().History.FinalLengths())
	s.store.TestLogDiskSpeed()
	if err := s.loadClusterMap(); err != nil {
		return nil, fmt.Errorf("load the stored cluster map: %w", err)
	}
	s.mirrorRelay = mirrorrelay.New(s.tasks, s.topology, s.incarnation)
	s.repairer = repair.New(repair.Config{
		Name: config.Name, Runtime: s.tasks, Logger: config.Logger, Topology: s.topology, Epochs: s.epochs, ListFallbackSources: s.mirrorRelay.ListSources,
		ReportStatus: s.Status, MemoryBytes: resources.ReadLimits().ScaleServerBytes(repair.DefaultMemoryBytes, 0),
		Inventory: s.store, Reader: s.store, Writer: s.store, Restorer: s.store,
		Salvager: s.store, LossRecords: s.store, Scrubber: s.store,
	})
	s.finder = lookup.New(lookup.Config{Runtime: config.Runtime, Logger: config.Logger, Store: s.store, Topology: s.topology, Mirror: s.mirrorRelay})
	s.waivers = &waiver.Tracker{Config: waiver.Config{Store: s.store, Epochs: s.epochs, Topology: s.topology, ListSalvaged: s.repairer.ListSalvaged}}
	slotConfig := handover.Config{Name: config.Name, Runtime: config.Runtime, Logger: config.Logger, Topology: s.topology, Epochs: s.epochs, Finder: s.finder}
	s.slots = handover.NewResolver(slotConfig)
	slotConfig.Runtime = s.tasks
	s.handovers = handover.NewCoordinator(slotConfig)
	s.manager = manager.New(manager.Config{
		ClusterID: config.ClusterID, Name: config.Name, Incarnation: s.incarnation,
		Runtime: s.tasks, Network: config.Network, Logger: config.Logger,
		Registry: s.registry, Store: s.store, Topology: s.topology, Epochs: s.epochs, Repairer: s.repairer, LogWrites: &s.logWrites, MarkWrites: &s.markWrites,
		ListWaiverChanges: s.waivers.ListChanges,
		Handovers:         s.handovers, LastAcceptTime: s.transport.LastAcceptTime, ReportDelayedCommit: s.transport.Congestion.ReportDelayedCommit,
	})
	s.manager.IsFetching = s.repairer.IsFetching
	s.usage = accounting.New(accounting.Config{Runtime: s.tasks, Logger: config.Logger, Store: s.store, ListLogs: s.listCommittedLogs})
	s.quotas = s.newQuotaEnforcer()
	s.head = head.New(head.Config{
		Name: config.Name, Runtime: config.Runtime, Logger: config.Logger, Epochs: s.epochs, Finder: s.finder, Appends: &s.appends,
		SpaceLevel: s.manager.SpaceLevel, HasForwardSpace: s.manager.HasForwardSpace, FillMembers: s.fillMembers, PatchMembers: s.patchMembers,
		HasUnwritableMember: s.manager.HasUnwritableMember, Slots: s.slots, IsHandoverImminent: s.handovers.IsImminent, Quotas: s.quotas,
	})
	s.tail = tail.New(tail.Config{
		Name: config.Name, Runtime: config.Runtime, Epochs: s.epochs, Finder: s.finder, Slots: s.slots, Pacer: s.transport.Admission.Reads, Reads: &s.reads,
	})
	s.feed = feed.New(feed.Config{Name: config.Name, Tasks: s.tasks, Epochs: s.epochs})
	s.epochWaiters = epochWaiters{tasks: s.tasks, epochs: s.epochs}
	s.routes = s.buildRoutes()
	return s, nil
}

func (s *Server) loadClusterMap() error {
	encoded := s.store.LoadClusterMap()
	if encoded == nil {
		return nil
	}
	stored, err := cluster.DecodeMap(encoded)
	if err != nil {
		return err
	}
	return s.topology.InstallStoredMap(stored)
}

// Run serves until Close, which returns nil, or until the listener is closed.
func (s *Server) Run() error {
	s.tasks.Go(s.epochs.RunRegistryPolling)
	s.tasks.Go(s.topology.RefreshStoredMap)
	s.tasks.Go(s.manager.Run)
	s.tasks.Go(s.repairer.Run)
	s.tasks.Go(func() { s.waivers.RunAlarm(s.tasks) })
	s.store.StartArchiver()
	if rate := s.config.ScrubBytesPerSecond; rate > 0 {
		s.repairer.StartScrubbers(rate)
		s.tasks.Go(s.runMetadataScrubber)
	}
	if s.config.SavesRates {
		s.tasks.Go(s.runRateCheckpoints)
	}
	if s.config.CountsUsage {
		s.tasks.Go(s.usage.Run)
		s.tasks.Go(s.quotas.RunCounts)
		s.tasks.Go(s.quotas.RunExchange)
	}
	err := s.transport.Serve(s.config.Listener, s.config.Descriptors, func(conn platform.Conn) transport.Session {
		return &session{server: s, conn: conn}
	})
	if s.tasks.IsStopped() {
		return nil
	}
	return err
}

// Close closes the listener and every connection, and returns once the server no longer
// uses Config.Store or Config.Registry. It waits for the disk and registry calls in
// progress. Peers and clients observe a crash. Call it once.
func (s *Server) Close() error {
	s.tasks.Stop()
	err := s.config.Listener.Close()
	// These two end the requests that wait for a commit or for a peer.
	s.epochs.Close()
	s.topology.Close()
	s.transport.Close()
	s.tasks.Wait()
	return err
}

// ClusterMap returns the latest known map, or nil.
func (s *Server) ClusterMap() *cluster.Map { return s.topology.Snapshot().Map }

func (s *Server) fillMembers(view *epoch.View, target protocol.FillRequest) error {
	return s.fills.share(s.config.Runtime, fillKey{view.Projection.ID(), target}, func() error {
		return s.runPerMember(view, func(name string) error { return s.repairer.RequestFill(name, target) })
	})
}

func (s *Server) patchMembers(view *epoch.View, location record.Location, payload []byte) error {
	target := storage.LocatePayload(&location, rangeset.Range{End: uint64(len(payload))})
	request := protocol.PatchRequest{Batch: protocol.LogRange{Log: location.Log, Range: location.Batch}, Position: target.Range.Start}
	return s.runPerMember(view, func(name string) error { return s.repairer.PatchServer(name, request, payload) })
}

func (s *Server) runPerMember(view *epoch.View, run func(name string) error) error {
	members := view.Projection.Members
	errs := make([]error, len(members))
	platform.RunParallel(s.config.Runtime, len(members), len(members), func(index int) { errs[index] = run(members[index].Name) })
	return errors.Join(errs...)
}
