package server

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func (s *Server) handleTopology(session *session, request *transport.Request, topology protocol.TopologyRequest) {
	// Without TLS every caller is a member. A client of an earlier release can use any map.
	if s.config.Authenticate == nil && !session.hasSentHeartbeat {
		topology.MapFormat = cluster.LatestFormat
	}
	if s.topology.Snapshot().MapVersion() > topology.KnownMapVersion {
		topology.AwaitedEpoch = 0
	}
	principal := session.principal
	request.ReleaseBody()
	s.epochWaiters.hold(topology.AwaitedEpoch, func() { request.ReplyJSON(s.describeTopology(principal, topology), nil) })
}

func (s *Server) describeTopology(principal access.Principal, topology protocol.TopologyRequest) protocol.TopologyResponse {
	response := protocol.TopologyResponse{ClusterID: s.config.ClusterID, Load: new(s.head.MeasureLoad()), ConnectionCount: s.transport.ConnectionCount()}
	response.Load.IsStarved = s.manager.HasLateTimer()
	if projection := s.epochs.View().Projection; projection.ID().Number > topology.KnownEpoch {
		response.Projection = projection
	}
	if snapshot := s.topology.Snapshot(); snapshot.MapVersion() > topology.KnownMapVersion {
		response.Map = selectMapFor(principal, topology.MapFormat, snapshot.Map)
	} else if snapshot.MapVersion() < topology.KnownMapVersion {
		s.epochs.RequestCatchUp()
	}
	return response
}

// selectMapFor returns what a caller that reads mapFormat gets of m, or nil.
func selectMapFor(principal access.Principal, mapFormat int, m *cluster.Map) *cluster.Map {
	switch {
	case principal.Authorize(access.ListRevocations, nil) != nil:
		reduced := m.OmitRevocations()
		reduced.Quotas = slices.DeleteFunc(slices.Clone(m.Quotas), func(quota cluster.Quota) bool { return !principal.OverlapsName(quota.Name) })
		return reduced.OmitQuotaBytes()
	case principal.Authorize(access.CopyLogs, nil) == nil && max(mapFormat, 1) < m.SelectFormat():
		// An older server or mirror agent would ignore the revocation lists and the handovers.
		return nil
	}
	return m
}

func (s *Server) handleChangeMap(session *session, request *transport.Request) error {
	callerFormat := session.mapFormat
	changeMap := func(next cluster.Map) (struct{}, error) { return s.changeMap(next, callerFormat) }
	return answerAudited(changeMap, s.describeMapChange)(session, request)
}

// changeMap commits next, which a command that reads callerFormat has derived from the current map.
func (s *Server) changeMap(next cluster.Map, callerFormat int) (struct{}, error) {
	if err := s.topology.RefreshMap(); err != nil {
		return struct{}{}, err
	}
	current := s.ClusterMap()
	if next.Version > current.Version {
		if err := cmp.Or(current.CheckReaderFormat("this command", callerFormat), current.ValidateSuccessor(&next)); err != nil {
			return struct{}{}, protocol.Errorf(protocol.InvalidArgument, "%v", err)
		}
		if err := s.checkFormatChange(current, &next); err != nil {
			return struct{}{}, err
		}
		if isCommitted, err := s.topology.CommitMap(&next); isCommitted || err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, protocol.Errorf(protocol.Written, "cluster map version %d exists", next.Version)
}

// freezeForRebuild stops an older command before it writes to the registry. It would omit
// the fields of the map that it does not know, and so undo revocations and handovers.
func (s *Server) freezeForRebuild(request protocol.FreezeRequest) (protocol.FreezeResponse, error) {
	if m := s.ClusterMap(); m != nil && max(request.MapFormat, 1) < m.SelectFormat() {
		return protocol.FreezeResponse{}, protocol.Errorf(protocol.InvalidArgument,
			"the cluster map has format %d, which this command may not preserve; use the command of the servers' release", m.SelectFormat())
	}
	return s.manager.Freeze(request)
}

func (s *Server) compactRevocations(struct{}) (struct{}, error) {
	return struct{}{}, s.topology.CompactRevocations()
}

func (s *Server) handleRevocationList(_ *session, request *transport.Request, query protocol.RevocationListRequest) {
	list := s.ClusterMap().FindRevocationList(query.Name)
	if list == nil {
		request.Fail(protocol.Errorf(protocol.Unavailable, "%s has no revocation list %.100q", s.config.Name, query.Name))
		return
	}
	request.Reply(list.Encode(), nil)
}
