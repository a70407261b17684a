//go:build long

package registry_test

import (
	"bytes"
	"context"
	"net/http"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func (g *nodeGroup) formatPeerURL(index int) string {
	return "http://" + formatAddress(g.basePort+2*index+1)
}

// removeMember removes the member of the node at index.
func (g *nodeGroup) removeMember(service etcdserverpb.ClusterClient, index int) {
	g.t.Helper()
	testutil.WaitUntil(g.t, "the member is removed", func() error {
		ctx, cancel := context.WithTimeout(g.t.Context(), callTimeout)
		defer cancel()
		list, err := service.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
		for _, member := range list.GetMembers() {
			if member.PeerURLs[0] == g.formatPeerURL(index) {
				_, err = service.MemberRemove(ctx, &etcdserverpb.MemberRemoveRequest{ID: member.ID})
			}
		}
		return err
	})
}

// writeLearnerWAL gives a stopped node the directory of a learner that was killed between its first heartbeat and its first snapshot.
func (g *nodeGroup) writeLearnerWAL(index int, added *etcdserverpb.MemberAddResponse) {
	g.t.Helper()
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &added.Member.ID, ClusterID: &added.Header.ClusterId})
	testutil.RequireNoError(g.t, err)
	emptyDirectory(g.t, g.formatDataPath(index))
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(filepath.Join(g.formatDataPath(index), "etcd")), metadata)
	testutil.RequireNoError(g.t, err)
	testutil.RequireNoError(g.t, log.Save(&raftpb.HardState{Term: &added.Header.RaftTerm}, nil))
	testutil.RequireNoError(g.t, log.Close())
}

// sendHeartbeat delivers one heartbeat to the added learner, from the node at senderIndex, which has added it.
func (g *nodeGroup) sendHeartbeat(senderIndex int, added *etcdserverpb.MemberAddResponse) {
	g.t.Helper()
	body, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &added.Header.MemberId, To: &added.Member.ID, Term: &added.Header.RaftTerm})
	testutil.RequireNoError(g.t, err)
	request, err := http.NewRequestWithContext(g.t.Context(), http.MethodPost, added.Member.PeerURLs[0]+rafthttp.RaftPrefix, bytes.NewReader(body))
	testutil.RequireNoError(g.t, err)
	request.Header.Set("X-Etcd-Cluster-ID", types.ID(added.Header.ClusterId).String())
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-Server-From", types.ID(added.Header.MemberId).String())
	request.Header.Set("X-PeerURLs", g.formatPeerURL(senderIndex))
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(g.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		g.t.Fatalf("the heartbeat got status %d, expected %d", response.StatusCode, http.StatusNoContent)
	}
}

// A node that is killed while it replaces its learner leaves a proposed removal, which
// the next leader commits after its first heartbeat. The test fixes that order of events.
func TestResumedLearnerRejoinsAfterItsRemoval(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	g.kill(0)
	conn, err := etcdregistry.Dial(g.formatClientAddress(1), nil)
	testutil.RequireNoError(t, err)
	defer conn.Close()
	service := etcdserverpb.NewClusterClient(conn)
	var added *etcdserverpb.MemberAddResponse
	testutil.WaitUntil(t, "a learner is added", func() (err error) {
		g.removeMember(service, 0)
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		added, err = service.MemberAdd(ctx, &etcdserverpb.MemberAddRequest{PeerURLs: []string{g.formatPeerURL(0)}, IsLearner: true})
		return err
	})
	g.writeLearnerWAL(0, added)
	g.removeMember(service, 0)
	g.appendEntries()
	g.kill(1, 2)

	g.start(0, 1)
	waitForLog(t, g.formatLogPath(0), "mode=resume")
	g.sendHeartbeat(1, added)
	g.start(2)
	g.checkEntries()
	g.checkLastStartMode(0, "join")
}
