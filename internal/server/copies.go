package server

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const heartbeatPollInterval = 5 * time.Millisecond

// countCopies counts the complete copies in the epoch requested, from this server's status and
// the last heartbeats of its peers. It blocks.
func (s *Server) countCopies(requested cluster.EpochID) (protocol.CopiesResponse, error) {
	view, err := s.epochs.Admit(requested)
	if err != nil {
		return protocol.CopiesResponse{}, err
	}
	s.waitForMemberHeartbeats(view.Projection)
	if err := s.epochs.Confirm(view); err != nil {
		return protocol.CopiesResponse{}, err
	}
	s.transport.Admission.Reads.Resume(1)
	status := s.Status()
	if status.Projection.ID() != view.Projection.ID() {
		return protocol.CopiesResponse{}, s.epochs.View().NewWrongEpochError("%s has left epoch %d", s.config.Name, view.Projection.Epoch)
	}
	status.IsEpochConfirmed = true
	reports := []protocol.CopyReport{status.CopyReport()}
	for _, peer := range s.topology.Snapshot().ListAnsweringPeers() {
		reports = append(reports, peer.LastHeartbeat().CopyReport())
	}
	response := protocol.CopiesResponse{CopyCount: len(protocol.ListCompleteCopies(view.Projection, reports)), UnreadableBytes: math.MaxUint64, MapVersion: status.MapVersion}
	for _, report := range reports {
		response.UnreadableBytes = min(response.UnreadableBytes, *cmp.Or(report.MissingBytes, new(uint64)))
	}
	if response.UnreadableBytes > 0 {
		response.UnreadableDigest = s.computeDeficitDigest(view, response.UnreadableBytes)
	}
	return response, nil
}

// waitForMemberHeartbeats gives the members of a new epoch the time to report in it.
func (s *Server) waitForMemberHeartbeats(projection *cluster.Projection) {
	isBehind := func(peer *topology.Peer) bool {
		return projection.FindMember(peer.Name) >= 0 && peer.LastHeartbeat().Epoch.Number < projection.Epoch
	}
	for range membership.AnswerTimeout / heartbeatPollInterval {
		if !slices.ContainsFunc(s.topology.Snapshot().Peers, isBehind) {
			return
		}
		s.tasks.Sleep(heartbeatPollInterval)
	}
}
