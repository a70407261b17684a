package server

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// firstEpochTimeout is how long a listing of losses waits for the history on a spare that has just joined its chain.
const firstEpochTimeout = 5 * time.Second

func (s *Server) listLosses(request protocol.LossRequest) (protocol.LossResponse, error) {
	if s.epochs.View().Projection == nil {
		s.epochs.WaitForEpoch(1, firstEpochTimeout)
	}
	view := s.epochs.View()
	switch {
	case request.Cursor.Offset%batch.Alignment != 0:
		return protocol.LossResponse{}, protocol.Errorf(protocol.InvalidArgument, "cursor offset %d is not a batch boundary", request.Cursor.Offset)
	case view.Projection == nil:
		return protocol.LossResponse{}, protocol.Errorf(protocol.Unavailable, "%s knows no epoch", s.config.Name)
	}
	watermark := s.store.State(view.Projection.ID()).RecordedWatermark
	if view.Replica != nil {
		watermark = view.Replica.Watermark()
	}
	if request.Cursor == (protocol.LogPosition{}) {
		if err := s.finder.CheckLogEndsLost(view.History, s.listLostEpochs(view.History)); err != nil {
			return protocol.LossResponse{}, err
		}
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
		s.store.AdoptFiles(s.epochs.View().History.FinalLengths())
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
	history := s.epochs.View().History
	response.LostEpochs = s.listLostEpochs(history)
	return response, s.checkDiskLossReported(history)
}

// checkDiskLossReported fails while this server has lost or lacks a disk of an epoch, and the seal has neither
// recorded that nor heard another member. listLostEpochs cannot tell yet whether that epoch is lost.
func (s *Server) checkDiskLossReported(history *cluster.History) error {
	chain, name := s.topology.Snapshot().Chain, s.config.Name
	if chain == nil || chain.FindServer(name) == nil {
		return nil
	}
	health := s.store.Health()
	diskIDs, _ := protocol.ListDiskIDs(health.Disks)
	// The store learns a declaration later than the topology does.
	diskIDs = slices.DeleteFunc(diskIDs, func(id string) bool { return slices.Contains(chain.FindServer(name).LostDisks, id) })
	for _, open := range seal.ListOpenSeals(history) {
		epoch := history.Find(open.Epoch)
		isUnreported := !open.IsFinal() && chain.Gap.FindLog(open.Epoch) == nil && !chain.IsLogEndSettled(open, epoch) && !slices.Contains(open.EmptiedMembers, name)
		if isUnreported && epoch.IsEmptied(name, diskIDs) && !epoch.HasProcess(name, s.incarnation) {
			return protocol.Errorf(protocol.Unavailable, "%s has lost a log disk of epoch %d, whose seal does not have its report yet", name, open.Epoch)
		}
		if isUnreported && !health.HasAllDisks && slices.Contains(open.PendingMembers, name) && !epoch.HasProcess(name, s.incarnation) {
			return protocol.Errorf(protocol.Unavailable, "the end of epoch %d is unknown, and may be on a missing or failed disk of %s; see 'chainstore status'", open.Epoch, name)
		}
	}
	return nil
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
