package server

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/head"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	smallRequestBytes     = 32 << 10
	configurationBytes    = 1 << 20
	registryStatusTimeout = 700 * time.Millisecond
)

// handler runs on a connection's reader. It replies unless it returns an error.
type handler func(session *session, request *transport.Request) error

type route struct {
	permission   access.Permission
	maxBodyBytes int
	// isUrgent requests never wait for the memory that data occupies.
	isUrgent bool
	handle   handler
}

func (s *Server) buildRoutes() map[protocol.Type]route {
	return map[protocol.Type]route{
		protocol.TypeHello:          {"", smallRequestBytes, true, (*session).handleHello},
		protocol.TypeTopology:       {access.Discover, smallRequestBytes, true, answerJSON(s.describeTopology)},
		protocol.TypeWrite:          {access.Write, record.MaxBlobBytes + smallRequestBytes, false, s.handleWrite},
		protocol.TypeSpace:          {access.Write, smallRequestBytes, false, answerJSONLater(s.head.CheckSpace)},
		protocol.TypeCompare:        {access.Write, record.MaxBlobBytes + smallRequestBytes, false, s.handleCompare},
		protocol.TypeRead:           {access.Describe, smallRequestBytes, false, s.handleRead},
		protocol.TypeIndex:          {access.Describe, smallRequestBytes, false, s.handleIndex},
		protocol.TypeList:           {access.Read, smallRequestBytes, false, s.handleList},
		protocol.TypeStatus:         {access.Monitor, smallRequestBytes, true, s.handleStatus},
		protocol.TypeRegistryStatus: {access.Monitor, smallRequestBytes, false, s.handleRegistryStatus},
		protocol.TypeHistory:        {access.Monitor, smallRequestBytes, true, answerJSON(s.pageHistory)},

		protocol.TypeChangeMap: {access.Administer, configurationBytes, false, answerJSONLater(s.changeMap)},
		protocol.TypeVerify:    {access.Administer, smallRequestBytes, false, answerJSONLater(s.repairer.Verify)},
		protocol.TypeLosses:    {access.Administer, smallRequestBytes, false, answerJSONLater(s.listLosses)},
		protocol.TypeFreeze:    {access.Administer, smallRequestBytes, true, answerJSONLater(s.manager.Freeze)},

		protocol.TypeHeartbeat: {access.Replicate, smallRequestBytes, true, answerJSON(s.manager.AnswerHeartbeat)},
		protocol.TypeConfirm:   {access.Replicate, smallRequestBytes, true, s.handleConfirm},
		protocol.TypeSeal:      {access.Replicate, configurationBytes, true, answerJSONLater(s.manager.Seal)},
		protocol.TypeFill:      {access.Replicate, smallRequestBytes, true, answerJSONLater(s.fillRange)},
		protocol.TypeAdopt:     {access.Replicate, configurationBytes, true, answerJSONLater(s.adoptProjection)},
		protocol.TypeLookup:    {access.Replicate, smallRequestBytes, true, answerJSONLater(s.answerLookup)},
		protocol.TypeFetch:     {access.Replicate, smallRequestBytes, true, s.handleFetch},
		protocol.TypeReplicate: {access.Replicate, smallRequestBytes, true, s.handleReplicate},
		protocol.TypeHoldings:  {access.Replicate, smallRequestBytes, true, answerJSON(s.listHoldings)},
		protocol.TypePatch:     {access.Replicate, record.MaxBlobBytes + smallRequestBytes, false, s.handlePatch},
	}
}

// answerJSON adapts a function that does not block.
func answerJSON[Input, Output any](answer func(Input) (Output, error)) handler {
	return func(_ *session, request *transport.Request) error {
		var input Input
		if err := request.DecodeJSON(&input); err != nil {
			return err
		}
		request.ReplyJSON(answer(input))
		return nil
	}
}

// answerJSONLater adapts a function that blocks, by giving it a task.
func answerJSONLater[Input, Output any](answer func(Input) (Output, error)) handler {
	return func(session *session, request *transport.Request) error {
		var input Input
		if err := request.DecodeJSON(&input); err != nil {
			return err
		}
		session.server.node.Runtime.Go(func() { request.ReplyJSON(answer(input)) })
		return nil
	}
}

func (s *Server) handleWrite(session *session, request *transport.Request) (err error) {
	write := &head.Write{Request: request}
	if write.Payload, err = write.Decode(request.Body.Bytes); err != nil {
		return err
	}
	name := write.Name
	if write.NamesFile() {
		name, _ = record.SplitFileName(name)
	}
	if err := session.principal.AuthorizeName(name); err != nil {
		return err
	}
	s.head.Handle(write)
	return nil
}

func (s *Server) handleRead(session *session, request *transport.Request) error {
	read := &protocol.ReadRequest{}
	if err := read.Decode(request.Body.Bytes); err != nil {
		return err
	}
	name, readRefusal := read.Name, session.principal.Authorize(access.Read, nil)
	if read.Mode != protocol.ReadManifest {
		name, _ = record.SplitFileName(name)
		if readRefusal != nil {
			return readRefusal
		}
	}
	if err := session.principal.AuthorizeName(name); err != nil {
		return err
	}
	request.ReleaseBody()
	s.tail.Read(request, read, readRefusal == nil)
	return nil
}

func (s *Server) handleList(session *session, request *transport.Request) error {
	list := &protocol.ListRequest{}
	if err := request.DecodeJSON(list); err != nil {
		return err
	}
	query := &list.Query
	if query.Kind != protocol.QueryChunks && query.Kind != protocol.QueryFiles && query.Kind != protocol.QueryObjects || !query.HasValidLimit() {
		return protocol.Errorf(protocol.InvalidArgument, "a listing cannot have kind=%.20q limit=%d", query.Kind, query.Limit)
	}
	name := query.Name
	if query.Kind == protocol.QueryChunks {
		prefix, _ := record.SplitFileName(name)
		name = prefix + "/"
	}
	if err := session.principal.AuthorizeListing(name); err != nil {
		return err
	}
	s.tail.List(request, list)
	return nil
}

func (s *Server) describeTopology(request protocol.TopologyRequest) (protocol.TopologyResponse, error) {
	response := protocol.TopologyResponse{ClusterID: s.node.ClusterID, Projection: s.keeper.View().Projection}
	if topology := s.node.Topology(); topology.MapVersion() > request.KnownMapVersion {
		response.Map = topology.Map
	} else if topology.MapVersion() < request.KnownMapVersion {
		s.keeper.RequestCatchUp()
	}
	return response, nil
}

func (s *Server) handleStatus(_ *session, request *transport.Request) error {
	request.ReplyJSON(s.Status(), nil)
	return nil
}

func (s *Server) handleRegistryStatus(_ *session, request *transport.Request) error {
	s.node.Runtime.Go(func() { request.ReplyJSON(s.node.Registry.ListNodes(registryStatusTimeout), nil) })
	return nil
}

func (s *Server) pageHistory(request protocol.HistoryRequest) (protocol.HistoryResponse, error) {
	page := s.keeper.View().History.Page(request.FromEpoch, protocol.MaxHistoryPage)
	return protocol.HistoryResponse{Projections: page, CommittedEpochs: s.keeper.ListCommittedEpochs(page)}, nil
}

func (s *Server) changeMap(next cluster.Map) (struct{}, error) {
	if err := s.node.RefreshMap(); err != nil {
		return struct{}{}, err
	}
	current := s.ClusterMap()
	if next.Version > current.Version {
		if err := current.ValidateSuccessor(&next); err != nil {
			return struct{}{}, protocol.Errorf(protocol.InvalidArgument, "%v", err)
		}
		if isCommitted, err := s.node.CommitMap(&next); isCommitted || err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, protocol.Errorf(protocol.Written, "cluster map version %d exists", next.Version)
}

func (s *Server) handleConfirm(_ *session, request *transport.Request) error {
	id, err := protocol.DecodeEpoch(request.Body.Bytes)
	if err == nil {
		request.Reply([]byte{byte(s.keeper.AnswerConfirmation(id))}, nil)
	}
	return err
}

func (s *Server) fillRange(request protocol.FillRequest) (struct{}, error) {
	return struct{}{}, s.repairer.Fill(request.LogRange)
}

func (s *Server) adoptProjection(projection cluster.Projection) (struct{}, error) {
	err := s.keeper.Adopt([]*cluster.Projection{&projection})
	if err != nil {
		s.keeper.RequestCatchUp()
	}
	return struct{}{}, err
}

func (s *Server) answerLookup(request protocol.LookupRequest) (protocol.LookupResponse, error) {
	if !request.Query.HasValidLimit() || s.node.Topology().Chain == nil {
		return protocol.LookupResponse{}, protocol.Errorf(protocol.InvalidArgument, "limit %d is invalid, or %s is in no chain", request.Query.Limit, s.node.Name)
	}
	return lookup.Finder{Node: s.node}.Answer(s.keeper.View().History, request)
}

func (s *Server) handleFetch(_ *session, request *transport.Request) error {
	var fetch protocol.FetchRequest
	err := request.DecodeJSON(&fetch)
	if err == nil {
		s.node.Runtime.Go(func() { s.repairer.ServeFetch(request, fetch) })
	}
	return err
}

func (s *Server) listHoldings(log cluster.EpochID) (rangeset.Set, error) {
	return s.repairer.Held(log), nil
}

// handleReplicate occupies the connection's reader until the stream ends.
func (s *Server) handleReplicate(_ *session, request *transport.Request) error {
	id, err := protocol.DecodeEpoch(request.Body.Bytes)
	if err != nil {
		return err
	}
	view, err := s.keeper.Admit(id)
	if err == nil {
		view.Replica.ServeUpstream(request.Detach())
	}
	return err
}
