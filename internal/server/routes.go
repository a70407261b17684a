package server

import (
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/head"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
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

// routeTable is indexed by protocol.Type. The route of a type that is no request has no handler.
type routeTable [math.MaxUint8 + 1]route

func (s *Server) buildRoutes() *routeTable {
	return &routeTable{
		protocol.TypeTopology:       {access.Discover, smallRequestBytes, true, handleJSON(s.handleTopology)},
		protocol.TypeWrite:          {access.Write, record.MaxBlobBytes + smallRequestBytes, false, s.handleWrite},
		protocol.TypeSpace:          {access.Write, smallRequestBytes, false, answerJSONAsync(s.head.CheckSpace)},
		protocol.TypeCompare:        {access.Write, record.MaxBlobBytes + smallRequestBytes, false, s.handleCompare},
		protocol.TypeRead:           {access.Describe, smallRequestBytes, false, s.handleRead},
		protocol.TypeIndex:          {access.Describe, smallRequestBytes, false, s.handleIndex},
		protocol.TypeCopies:         {access.Describe, smallRequestBytes, false, answerJSONAsync(s.countCopies)},
		protocol.TypeList:           {access.Read, smallRequestBytes, false, s.handleList},
		protocol.TypeWatch:          {access.Read, smallRequestBytes, false, s.handleWatch},
		protocol.TypeOccupancy:      {access.Describe, smallRequestBytes, false, s.handleOccupancy},
		protocol.TypeUsage:          {access.Read, smallRequestBytes, false, s.handleUsage},
		protocol.TypeStatus:         {access.Monitor, smallRequestBytes, true, s.handleStatus},
		protocol.TypeRegistryStatus: {access.Monitor, smallRequestBytes, false, s.handleRegistryStatus},
		protocol.TypeHistory:        {access.Monitor, smallRequestBytes, true, answerJSON(s.pageHistory)},

		protocol.TypeChangeMap:          {access.Administer, configurationBytes, false, s.handleChangeMap},
		protocol.TypeVerify:             {access.Administer, smallRequestBytes, false, answerAudited(s.verifyReplica, describeVerification)},
		protocol.TypeLosses:             {access.Administer, smallRequestBytes, false, answerJSONAsync(s.listLosses)},
		protocol.TypeWaive:              {access.Administer, configurationBytes, false, answerAudited(s.waivers.Waive, describeWaiver)},
		protocol.TypeCompactRevocations: {access.Administer, smallRequestBytes, false, answerAudited(s.compactRevocations, describeCompaction)},
		protocol.TypeRevocationList:     {access.ListRevocations, smallRequestBytes, false, handleJSON(s.handleRevocationList)},
		protocol.TypeFreeze:             {access.Administer, smallRequestBytes, true, answerAudited(s.freezeForRebuild, describeFreeze)},

		protocol.TypeMirrorPosition: {access.Discover, smallRequestBytes, true, s.handleMirrorPosition},
		protocol.TypeMirrorReport:   {access.CopyLogs, smallRequestBytes, true, answerJSONAsync(s.recordMirrorReport)},
		protocol.TypeMirrorPoll:     {access.CopyLogs, smallRequestBytes, true, answerJSONAsync(s.mirrorRelay.Poll)},
		protocol.TypeMirrorResult:   {access.CopyLogs, transport.MaxBodyBytes, false, s.handleMirrorResult},

		protocol.TypeHeartbeat: {access.Replicate, smallRequestBytes, true, handleJSON(s.handleHeartbeat)},
		protocol.TypeConfirm:   {access.Replicate, smallRequestBytes, true, s.handleConfirm},
		protocol.TypeSeal:      {access.Replicate, configurationBytes, true, answerJSONAsync(s.manager.Seal)},
		protocol.TypeFill:      {access.Replicate, smallRequestBytes, true, answerJSONAsync(s.fillRange)},
		protocol.TypeAdopt:     {access.Replicate, configurationBytes, true, answerJSONAsync(s.adoptProjection)},
		protocol.TypeLookup:    {access.Replicate, smallRequestBytes, true, answerJSONAsync(s.answerLookup)},
		protocol.TypeFrozen:    {access.Replicate, configurationBytes, true, s.handleFrozen},
		protocol.TypeFetch:     {access.CopyLogs, smallRequestBytes, true, s.handleFetch},
		protocol.TypeReplicate: {access.Replicate, smallRequestBytes, true, s.handleReplicate},
		protocol.TypeHoldings:  {access.Replicate, smallRequestBytes, true, answerJSON(s.repairer.Held)},
		protocol.TypePatch:     {access.Replicate, record.MaxBlobBytes + smallRequestBytes, false, s.handlePatch},
		protocol.TypeListPacks: {access.CopyLogs, smallRequestBytes, true, answerJSON(s.repairer.ListPacks)},
		protocol.TypeFetchPack: {access.CopyLogs, smallRequestBytes, true, handleJSON(s.handlePackFetch)},

		protocol.TypeReportDamage: {access.CopyLogs, smallRequestBytes, true, answerJSON(s.repairer.ReportDamage)},
		protocol.TypeListRecords:  {access.CopyLogs, smallRequestBytes, true, answerJSONAsync(s.repairer.ListRecords)},
		protocol.TypeListPackRows: {access.Replicate, smallRequestBytes, true, answerJSONAsync(s.store.ListPackRows)},

		protocol.TypeQuotaReport:       {access.Replicate, smallRequestBytes, true, answerJSON(s.reportQuotas)},
		protocol.TypeListRetainedNames: {access.Replicate, smallRequestBytes, true, answerJSONAsync(s.store.ListRetainedNames)},
	}
}

// handleJSON adapts a function that takes a decoded request and replies to it.
func handleJSON[Input any](handle func(session *session, request *transport.Request, input Input)) handler {
	return func(session *session, request *transport.Request) error {
		var input Input
		if err := request.DecodeJSON(&input); err != nil {
			return err
		}
		handle(session, request, input)
		return nil
	}
}

// answerJSON adapts a function that neither blocks nor fails.
func answerJSON[Input, Output any](answer func(Input) Output) handler {
	return handleJSON(func(_ *session, request *transport.Request, input Input) { request.ReplyJSON(answer(input), nil) })
}

// answerJSONAsync adapts a function that blocks, by giving it a task.
func answerJSONAsync[Input, Output any](answer func(Input) (Output, error)) handler {
	return handleJSON(func(session *session, request *transport.Request, input Input) {
		session.server.config.Runtime.Go(func() { request.ReplyJSON(answer(input)) })
	})
}

func (s *Server) handleHeartbeat(session *session, request *transport.Request, heartbeat protocol.Heartbeat) {
	session.hasSentHeartbeat = true
	request.ReplyJSON(s.manager.AnswerHeartbeat(heartbeat))
}

func (s *Server) handleWrite(session *session, request *transport.Request) (err error) {
	write := head.NewWrite(request, session.principal.Scopes)
	if write.Payload, err = write.Decode(request.Body.Bytes); err != nil {
		return err
	}
	name := write.Name
	session.setAuditTarget(selectWriteOperation(write.Kind), name)
	if write.NamesFile() {
		name, _ = record.SplitFileName(name)
	}
	if err := session.principal.AuthorizeName(name); err != nil {
		return err
	}
	if err := validateManifest(write); err != nil {
		return err
	}
	if err := s.checkStreamPart(&write.WriteRequest); err != nil {
		return err
	}
	// The index would otherwise forget the requests of a prefix that the caller may not write.
	if write.Acknowledged > 0 && session.hasForeignWriter(&write.Record) {
		write.Acknowledged = 0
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
	session.setAuditTarget("", name)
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
	session.setAuditTarget("", name)
	if query.Kind == protocol.QueryChunks {
		prefix, _ := record.SplitFileName(name)
		name = prefix + "/"
	}
	if err := session.principal.AuthorizeListing(name); err != nil {
		return err
	}
	s.tail.List(request, list, session.principal.MayUseSystemDirectory())
	return nil
}

func (s *Server) handleStatus(_ *session, request *transport.Request) error {
	var query protocol.StatusRequest
	if len(request.Body.Bytes) > 0 {
		if err := request.DecodeJSON(&query); err != nil {
			return err
		}
	}
	if query.ConfirmsEpoch {
		s.config.Runtime.Go(func() { request.ReplyJSON(s.confirmStatus(), nil) })
		return nil
	}
	status := s.Status()
	if query.RateDay != nil {
		status.WindowRates = s.manager.Peaks.ListWindowRates(*query.RateDay)
	}
	request.ReplyJSON(status, nil)
	return nil
}

func (s *Server) handleRegistryStatus(_ *session, request *transport.Request) error {
	s.config.Runtime.Go(func() { request.ReplyJSON(s.config.Registry.ListNodes(registryStatusTimeout), nil) })
	return nil
}

func (s *Server) pageHistory(request protocol.HistoryRequest) protocol.HistoryResponse {
	history := s.epochs.View().History
	page := history.Page(request.FromEpoch, protocol.MaxHistoryPage)
	highest := max(history.Length(), s.store.HighestStoredEpoch())
	return protocol.HistoryResponse{Projections: page, CommittedEpochs: s.epochs.ListCommittedEpochs(page), HighestStoredEpoch: highest}
}

func (s *Server) handleConfirm(_ *session, request *transport.Request) error {
	var confirm protocol.ConfirmRequest
	err := confirm.Decode(request.Body.Bytes)
	if err == nil {
		request.Reply(s.epochs.ExchangeWatermark(confirm).Append(nil), nil)
	}
	return err
}

func (s *Server) fillRange(request protocol.FillRequest) (struct{}, error) {
	return struct{}{}, s.repairer.AnswerFill(request)
}

func (s *Server) adoptProjection(projection cluster.Projection) (struct{}, error) {
	err := s.epochs.Adopt([]*cluster.Projection{&projection})
	if err != nil {
		s.epochs.RequestCatchUp()
	}
	return struct{}{}, err
}

func (s *Server) answerLookup(request protocol.LookupRequest) (protocol.LookupResponse, error) {
	if !request.Query.HasValidLimit() || s.topology.Snapshot().Chain == nil {
		return protocol.LookupResponse{}, protocol.Errorf(protocol.InvalidArgument, "limit %d is invalid, or %s is in no chain", request.Query.Limit, s.config.Name)
	}
	return s.finder.Answer(diskqueue.Requester{Class: diskqueue.SmallRead}, s.epochs.View().History, request)
}

func (s *Server) handleFrozen(_ *session, request *transport.Request) error {
	frozen := &protocol.FrozenRequest{}
	err := frozen.Decode(request.Body.Bytes)
	if err == nil {
		s.config.Runtime.Go(func() { s.slots.Answer(request, frozen) })
	}
	return err
}

func (s *Server) handleFetch(session *session, request *transport.Request) error {
	var fetch protocol.FetchRequest
	if err := request.DecodeJSON(&fetch); err != nil {
		return err
	}
	if err := authorizeFetch(session.principal, fetch); err != nil {
		return err
	}
	s.config.Runtime.Go(func() { s.repairer.ServeFetch(request, fetch) })
	return nil
}

func (s *Server) handlePackFetch(_ *session, request *transport.Request, fetch protocol.PackFetchRequest) {
	s.config.Runtime.Go(func() { s.repairer.ServePackFetch(request, fetch) })
}

// handleReplicate occupies the connection's reader until the stream ends.
func (s *Server) handleReplicate(_ *session, request *transport.Request) error {
	var stream protocol.ReplicateRequest
	if err := stream.Decode(request.Body.Bytes); err != nil {
		return err
	}
	view, err := s.epochs.Admit(stream.Epoch)
	switch {
	case err != nil:
	case stream.Kind == protocol.StreamDirect:
		view.Replica.ServeDirect(request.Detach(), stream.ID)
	case stream.Kind == protocol.StreamLane:
		view.Replica.ServeLane(request.Detach())
	default:
		view.Replica.ServeUpstream(request.Detach())
	}
	return err
}
