package server

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/server/accounting"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func (s *Server) listCommittedLogs() accounting.Logs {
	view := s.epochs.View()
	logs := accounting.Logs{History: view.History}
	if view.Replica != nil {
		logs.Watermark = view.Replica.Watermark()
	}
	if snapshot := s.topology.Snapshot(); snapshot.Chain != nil {
		logs.LostRanges, logs.QuotaNames = snapshot.Chain.LostRanges, snapshot.Map.ListQuotaNames()
		if gap := snapshot.Chain.Gap; gap != nil && len(gap.QuotaBytes) > 0 {
			logs.RestoredEpoch, logs.RestoredBytes = gap.FindLastEpoch(), gap.QuotaBytes
		}
	}
	return logs
}

func (s *Server) handleUsage(session *session, request *transport.Request) error {
	var query protocol.UsageRequest
	if err := request.DecodeJSON(&query); err != nil {
		return err
	}
	session.setAuditTarget("", "")
	if err := session.principal.AuthorizeUsage(); err != nil {
		return err
	}
	scopes := session.principal.Scopes
	request.ExpectResponse(usage.MaxTableBytes)
	s.config.Runtime.Go(func() {
		if err := s.replyWithUsage(request, query.Chain, scopes); err != nil {
			request.Fail(err)
		}
	})
	return nil
}

// replyWithUsage confirms the epoch first, because a removed server would take its old logs for all.
func (s *Server) replyWithUsage(request *transport.Request, chain uint32, scopes []string) error {
	view := s.epochs.View()
	if !view.IsServing() || view.Projection.Chain != chain {
		return protocol.Errorf(protocol.Unavailable, "%s is not a serving member of chain %d", s.config.Name, chain)
	}
	// The head can acknowledge a write before another member than the tail has its watermark.
	durable := view.Replica.Progress().Durable
	if err := s.epochs.Confirm(view); err != nil {
		return err
	}
	s.transport.Admission.Reads.Resume(1)
	if !view.Replica.IsHead() && !view.Replica.IsTail() && view.Replica.Watermark() < durable {
		return protocol.Errorf(protocol.Unavailable, "%s does not know whether the log of chain %d is committed up to offset %d", s.config.Name, chain, durable)
	}
	if err := request.ReserveResponse(usage.MaxTableBytes); err != nil {
		return err
	}
	encoded := s.usage.EncodeResponse(scopes)
	if s.epochs.View().Projection.ID() != view.Projection.ID() {
		return protocol.Errorf(protocol.Unavailable, "epoch %d of chain %d has ended", view.Projection.Epoch, chain)
	}
	response := buffer.Get(len(encoded))
	copy(response.Bytes, encoded)
	request.Reply(nil, response)
	return nil
}
