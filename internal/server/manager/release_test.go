package manager

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func TestServerThatCannotReadTheMapTakesNoPartInAnEpoch(t *testing.T) {
	servertest.RunCase(t, "b runs v0.5", func(t *testing.T) {
		const peerFormat = cluster.HandoverFormat
		older := servertest.NewPeer(t, "b", func(request *transport.Request) {
			if request.Type == protocol.TypeHeartbeat {
				request.ReplyJSON(protocol.Heartbeat{Name: "b", MapFormat: peerFormat}, nil)
				return
			}
			request.ReplyJSON(protocol.SealResponse{Name: "b", MapFormat: peerFormat, Logs: make([]protocol.LogReport, 1)}, nil)
		})
		f := newFixture(t, []string{"a", "b"}, older)
		for _, format := range []int{peerFormat, cluster.LatestFormat} {
			snapshot := f.topology.Snapshot()
			snapshot.Map.MinimumFormat = format
			p := &proposal{Manager: f.manager, base: f.epochs.view, chain: snapshot.Chain, plan: &membership.Plan{Members: []string{"a", "b"}, Reporters: []string{"a", "b"}}}
			if err := p.sealServers(); err != nil || p.members[0].Name != "a" || len(p.members) != 1 {
				t.Errorf("minimum_format=%d: members = %+v, %v; expected only a", format, p.members, err)
			}
			_, sealError := f.manager.Seal(protocol.SealRequest{ClusterID: servertest.ClusterID, Epoch: f.epochs.view.Projection.ID(), MapFormat: peerFormat})
			_, requestError := f.manager.AnswerHeartbeat(protocol.Heartbeat{ClusterID: servertest.ClusterID, Name: "b", MapFormat: peerFormat})
			_, responseError := f.manager.exchangeHeartbeats(older, &certificateVerifier{})
			for name, err := range map[string]error{"seal": sealError, "heartbeat request": requestError, "heartbeat response": responseError} {
				if err == nil || !strings.Contains(err.Error(), "runs a release before") {
					t.Errorf("minimum_format=%d: the %s of b gets %v, expected the refusal of its release", format, name, err)
				}
			}
		}
	})
}

func TestLogOfAnUnknownFormatIsNotReported(t *testing.T) {
	for _, format := range []cluster.LogFormat{0, cluster.LatestLogFormat, cluster.LatestLogFormat + 1} {
		servertest.RunCase(t, "seal", func(t *testing.T) {
			f := newFixture(t, []string{"a", "b"})
			projection := f.epochs.view.Projection
			projection.StatedLogFormat = format
			_, err := f.manager.Seal(protocol.SealRequest{ClusterID: servertest.ClusterID, Epoch: projection.ID(), MapFormat: cluster.LatestFormat, Logs: []cluster.EpochID{projection.ID()}})
			if isRefused := err != nil && strings.Contains(err.Error(), "log_format"); isRefused != (format > cluster.LatestLogFormat) {
				t.Errorf("log_format=%d: error = %v", format, err)
			}
		})
	}
}
