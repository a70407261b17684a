// Package server assembles a storage server from its components, and
// authenticates and dispatches its requests.
package server

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/head"
	"github.com/rivenmoor/chainstore/internal/server/manager"
	"github.com/rivenmoor/chainstore/internal/server/node"
	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/server/tail"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Server is one storage process. It has no shutdown: a crash is the only way it ends.
type Server struct {
	config    Config
	node      *node.Node
	keeper    *epoch.Keeper
	repairer  *repair.Repairer
	manager   *manager.Manager
	head      *head.Head
	tail      *tail.Tail
	transport *transport.Server
	routes    map[protocol.Type]route
}

// New recovers the store and returns a server that is not a member of any epoch (R9).
func New(config Config) (*Server, error) {
	n := &node.Node{
		ClusterID: config.ClusterID, Name: config.Name, Incarnation: max(config.Runtime.Uint64(), 1),
		Runtime: config.Runtime, Network: config.Network, Store: config.Store, Logger: config.Logger,
	}
	n.Registry = n.Counters.CountRequests(config.Registry)
	keeper, err := epoch.Open(n, config.Sizes)
	if err != nil {
		return nil, err
	}
	if encoded := n.Store.LoadClusterMap(); encoded != nil {
		stored, err := cluster.DecodeMap(encoded)
		if err == nil {
			err = n.InstallMap(stored)
		}
		if err != nil {
			return nil, fmt.Errorf("load the stored cluster map: %w", err)
		}
	}
	s := &Server{config: config, node: n, keeper: keeper, repairer: repair.New(n, keeper), tail: tail.New(n, keeper), transport: transport.NewServer(n.Runtime, n.Logger)}
	s.manager = manager.New(n, keeper, s.repairer)
	s.head = head.New(head.Config{Node: n, Keeper: keeper, SpaceLevel: s.manager.SpaceLevel, FillMembers: s.fillMembers, PatchMembers: s.patchMembers})
	s.routes = s.buildRoutes()
	return s, nil
}

// Run serves until the listener is closed.
func (s *Server) Run() error {
	runtime := s.node.Runtime
	runtime.Go(s.keeper.RunRegistryPolling)
	runtime.Go(s.manager.Run)
	runtime.Go(s.repairer.Run)
	if rate := s.config.ScrubBytesPerSecond; rate > 0 {
		runtime.Go(func() { s.repairer.RunScrubber(rate) })
	}
	return s.transport.Serve(s.config.Listener, s.config.Descriptors, func(conn platform.Conn) transport.Session {
		return &session{server: s, conn: conn}
	})
}

// ClusterMap returns the latest known map, or nil.
func (s *Server) ClusterMap() *cluster.Map { return s.node.Topology().Map }

func (s *Server) fillMembers(view *epoch.View, target protocol.LogRange) error {
	return s.runPerMember(view, func(name string) error { return s.repairer.FillServer(name, target) })
}

func (s *Server) patchMembers(view *epoch.View, location record.Location, payload []byte) error {
	target := storage.LocatePayload(&location, rangeset.Range{End: uint64(len(payload))})
	request := protocol.PatchRequest{Batch: protocol.LogRange{Log: location.Log, Range: location.Batch}, Position: target.Range.Start}
	return s.runPerMember(view, func(name string) error { return s.repairer.PatchServer(name, request, payload) })
}

func (s *Server) runPerMember(view *epoch.View, run func(name string) error) error {
	members := view.Projection.Members
	errs := make([]error, len(members))
	platform.RunParallel(s.node.Runtime, len(members), len(members), func(index int) { errs[index] = run(members[index].Name) })
	return errors.Join(errs...)
}
