package embedded

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
)

func TestRemovedMemberReturnsAnErrorInsteadOfPanicking(t *testing.T) {
	cluster := membership.NewCluster(zap.NewNop())
	_, err := callMember(cluster, 1, func() (any, error) { return cluster.IsLocalMemberLearner(), nil })
	if !errors.Is(err, rpctypes.ErrGRPCStopped) {
		t.Errorf("error = %v, expected ErrGRPCStopped", err)
	}
}
