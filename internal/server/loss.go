package server

import (
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *Server) listLosses(request protocol.LossRequest) (protocol.LossResponse, error) {
	view := s.epochs.View()
	switch {
	case request.Cursor.Offset%batch.Alignment != 0:
		return protocol.LossResponse{}, protocol.Errorf(protocol.InvalidArgument, "cursor offset %d is not a batch boundary", request.Cursor.Offset)
	case view.Projection == nil:
		return protocol.LossResponse{}, protocol.Errorf(protocol.Unavailable, "%s knows no epoch", s.config.Name)
	}
	watermark := s.config.Store.State(view.Projection.ID()).RecordedWatermark
	if view.Replica != nil {
		watermark = view.Replica.Watermark()
	}
	return s.finder.ListLosses(view.History, watermark, request.Cursor)
}

// verifyReplica is one step of a verification. It blocks.
func (s *Server) verifyReplica(request protocol.VerifyRequest) (protocol.VerifyResponse, error) {
	var metadataBytes uint64
	var err error
	if isFirstStep := len(request.Disks) == 0 && request.Cursor == (protocol.LogPosition{}); isFirstStep {
		if metadataBytes, err = s.repairMetadata(); err != nil {
			return protocol.VerifyResponse{}, err
		}
	}
	response, err := s.repairer.Verify(request)
	response.CheckedBytes += metadataBytes
	response.DamagedBytes += metadataBytes
	if err != nil || !response.IsDone {
		return response, err
	}
	// A verification often follows a declaration at once. It also works without the registry.
	if err := s.epochs.SynchronizeWithRegistry(); err != nil {
		s.config.Logger.Warn("the verification uses the last known map and epoch", "error", err)
	}
	response.LostEpochs = s.listLostEpochs(s.epochs.View().History)
	return response, nil
}

// listLostEpochs returns the epochs whose seals can become final only through a waiver.
func (s *Server) listLostEpochs(history *cluster.History) (epochs []uint64) {
	chain := s.topology.Snapshot().Chain
	if chain == nil {
		return nil
	}
	for _, open := range seal.ListOpenSeals(history) {
		if !open.IsFinal() && chain.NeedsWaiver(open, history.Find(open.Epoch)) {
			epochs = append(epochs, open.Epoch)
		}
	}
	return epochs
}
