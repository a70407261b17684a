package server

import (
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/mirrorlag"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// observeChain returns false if the server is in no chain. It does not block.
func (s *Server) observeChain(view *epoch.View) (now mirrorlag.Observation, isInChain bool) {
	snapshot := s.topology.Snapshot()
	if snapshot.Chain == nil {
		return now, false
	}
	return mirrorlag.Observation{
		Time: s.config.Runtime.Now(), Chain: snapshot.Chain.ID, Mirror: snapshot.Map.Mirror,
		History: view.History, CommittedBytes: s.repairer.FindCommittedLength(view.Projection.ID()).Bytes,
	}, true
}

// measureMirror returns nil if the server's chain has no mirror. It does not block.
func (s *Server) measureMirror() *protocol.MirrorStatus {
	if now, isInChain := s.observeChain(s.epochs.View()); isInChain {
		return s.mirror.Measure(now)
	}
	return nil
}

func (s *Server) handleMirrorPosition(session *session, request *transport.Request) error {
	principal := session.principal
	return answerJSONAsync(func(query protocol.MirrorPositionRequest) (protocol.MirrorPosition, error) {
		return s.answerMirrorPosition(principal, query)
	})(session, request)
}

// answerMirrorPosition blocks while a tail confirms its epoch, or the server its map.
func (s *Server) answerMirrorPosition(principal access.Principal, request protocol.MirrorPositionRequest) (position protocol.MirrorPosition, err error) {
	if request.ConfirmsMap {
		if err = principal.Authorize(access.CopyLogs, nil); err == nil {
			err = s.topology.RefreshMap()
		}
		if err != nil {
			return position, err
		}
	}
	view, needsConfirmation := s.epochs.View(), request.Epoch != cluster.EpochID{}
	if needsConfirmation {
		if view, err = s.epochs.Admit(request.Epoch); err != nil {
			return position, err
		}
	}
	now, isInChain := s.observeChain(view)
	if !isInChain {
		return position, protocol.Errorf(protocol.Unavailable, "%s is in no chain", s.config.Name)
	}
	isConfirmed := view.IsServing() && view.Projection.Tail().Name == s.config.Name && s.epochs.Confirm(view) == nil
	if needsConfirmation && !isConfirmed {
		return position, s.epochs.View().NewWrongEpochError("%s could not confirm epoch %d as its tail", s.config.Name, request.Epoch.Number)
	}
	position = protocol.MirrorPosition{
		ClusterID: s.config.ClusterID, Chain: now.Chain, Committed: now.Position(), MapVersion: s.topology.Snapshot().MapVersion(),
		IsConfirmed: isConfirmed, HasProvisionalSeal: len(view.History.ProvisionalSeals()) > 0, IsMapConfirmed: request.ConfirmsMap,
	}
	if target := request.Target; target != nil {
		if view.History.IsFinal(target.Epoch) && view.History.FindSeal(target.Epoch.Number).Bytes < target.Bytes {
			return position, protocol.Errorf(protocol.DataLost, "chain %d has lost the end of the log of epoch %d before it was mirrored", now.Chain, target.Epoch.Number)
		}
		position.IsTargetMirrored, position.Omission = s.mirror.IsMirrored(now, *target)
	} else if principal.Authorize(access.CopyLogs, nil) == nil {
		position.QuotaBytes = s.quotas.ListLargestCounts()
	}
	position.Mirror = s.measureMirror()
	return position, nil
}

func (s *Server) recordMirrorReport(report protocol.MirrorReport) (struct{}, error) {
	now, isInChain := s.observeChain(s.epochs.View())
	switch {
	case !isInChain || report.ClusterID != s.config.ClusterID || report.Chain != now.Chain:
		return struct{}{}, protocol.Errorf(protocol.InvalidArgument, "%s is not in chain %d of cluster %.100q", s.config.Name, report.Chain, report.ClusterID)
	case len(report.Problem) > protocol.MaxMirrorProblemBytes || report.Coverage != nil && len(report.Coverage.Logs) > protocol.MaxMirroredLogs:
		return struct{}{}, protocol.Errorf(protocol.TooLarge, "a mirror report may have %d logs and a problem of %d bytes", protocol.MaxMirroredLogs, protocol.MaxMirrorProblemBytes)
	}
	s.mirror.Record(now, report)
	return struct{}{}, nil
}

func (s *Server) handleMirrorResult(_ *session, request *transport.Request) error {
	err := s.mirrorRelay.Complete(request.Body.Bytes)
	if err == nil {
		request.Reply(nil, nil)
	}
	return err
}

// authorizeFetch limits a mirror agent to the mode that neither changes the server nor passes its other reads.
func authorizeFetch(principal access.Principal, fetch protocol.FetchRequest) error {
	if fetch.Mode == protocol.FetchRaw && !fetch.IsUrgent {
		return nil
	}
	return principal.Authorize(access.Replicate, nil)
}
