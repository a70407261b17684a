package etcdregistry

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// DifferentKeysError is the error that an embedded node adds to etcd's status while it disagrees with another node.
const DifferentKeysError = "chainstore: registry nodes have different keys"

// ProbeQuorum returns the state of one node, without its name. It fails unless a
// linearizable read proves a quorum. Unlike ListNodes it normally needs one connection.
func (c *Client) ProbeQuorum(timeout time.Duration) (protocol.RegistryNode, error) {
	status, _, err := callHedged(c, timeout, func(ctx context.Context, conn *grpc.ClientConn) (*etcdserverpb.StatusResponse, error) {
		if _, err := etcdserverpb.NewKVClient(conn).Range(ctx, &etcdserverpb.RangeRequest{Key: c.formatLatestKey(registry.MapStream)}); err != nil {
			return nil, err
		}
		return fetchStatus(ctx, conn)
	})
	if err != nil {
		return protocol.RegistryNode{}, fmt.Errorf("probe the registry's quorum: %w", err)
	}
	return convertStatus("", status), nil
}

func (e *endpoint) describeNode(ctx context.Context) protocol.RegistryNode {
	status, err := callEndpoint(ctx, e, fetchStatus)
	if err != nil {
		return protocol.RegistryNode{Name: e.name, Role: "unreachable"}
	}
	return convertStatus(e.name, status)
}

func fetchStatus(ctx context.Context, conn *grpc.ClientConn) (*etcdserverpb.StatusResponse, error) {
	return etcdserverpb.NewMaintenanceClient(conn).Status(ctx, &etcdserverpb.StatusRequest{})
}

func convertStatus(name string, status *etcdserverpb.StatusResponse) protocol.RegistryNode {
	// etcd lists the alarms of all members as text.
	isSpaceAlarm := func(text string) bool { return strings.Contains(text, etcdserverpb.AlarmType_NOSPACE.String()) }
	node := protocol.RegistryNode{
		Name: name, Role: "voter", IsLeaderless: status.Leader == 0, IsFull: slices.ContainsFunc(status.Errors, isSpaceAlarm),
		HasDifferentKeys: slices.Contains(status.Errors, DifferentKeysError),
		SizeBytes:        uint64(status.DbSize), QuotaBytes: uint64(max(status.DbSizeQuota, 0)),
	}
	if status.IsLearner {
		node.Role = "learner"
	}
	return node
}
