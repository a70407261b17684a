package etcdregistry

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// DifferentKeysError is the error that an embedded node adds to etcd's status while it disagrees with another node.
const DifferentKeysError = "chainstore: registry nodes have different keys"

// ProbeQuorum returns the state of one node, without its name. It fails unless a
// linearizable read proves a quorum that has a cluster map. Unlike ListNodes it normally needs one connection.
func (c *Client) ProbeQuorum(timeout time.Duration) (protocol.RegistryNode, error) {
	node, _, err := callHedged(c, timeout, func(ctx context.Context, conn *grpc.ClientConn) (protocol.RegistryNode, error) {
		return c.fetchNode(ctx, conn, false)
	})
	if err == nil && node.IsEmpty {
		err = errors.New("it has no cluster map")
	}
	if err != nil {
		return protocol.RegistryNode{}, fmt.Errorf("probe the registry's quorum: %w", err)
	}
	return node, nil
}

func (c *Client) describeNode(ctx context.Context, e *endpoint) protocol.RegistryNode {
	var handshake sync.WaitGroup
	var expiry time.Time
	var refusal string
	handshake.Go(func() { expiry, refusal = e.checkCertificate(ctx) })
	node, err := callEndpoint(ctx, e, func(ctx context.Context, conn *grpc.ClientConn) (protocol.RegistryNode, error) {
		return c.fetchNode(ctx, conn, true)
	})
	if err != nil {
		node.Role = "unreachable"
	}
	handshake.Wait()
	node.Name, node.CertificateExpiry, node.CertificateError = e.name, expiry, refusal
	return node
}

// fetchNode returns the state of the node of conn, without its name. Unless isLocal, it needs a quorum.
func (c *Client) fetchNode(ctx context.Context, conn *grpc.ClientConn, isLocal bool) (protocol.RegistryNode, error) {
	var status *etcdserverpb.StatusResponse
	var statusError error
	var group sync.WaitGroup
	group.Go(func() {
		status, statusError = etcdserverpb.NewMaintenanceClient(conn).Status(ctx, &etcdserverpb.StatusRequest{})
	})
	latest, err := etcdserverpb.NewKVClient(conn).Range(ctx, &etcdserverpb.RangeRequest{Key: c.formatLatestKey(registry.MapStream), Serializable: isLocal})
	group.Wait()
	// A node that is rejoining states its role, but may serve no read.
	if statusError != nil || err != nil && !isLocal {
		return protocol.RegistryNode{}, cmp.Or(err, statusError)
	}
	node := convertStatus(status)
	node.IsEmpty = err == nil && len(latest.Kvs) == 0
	return node, nil
}

// checkCertificate makes a new handshake, because an open connection shows neither an expiry nor a renewal.
// Both results are zero if it gets no certificate.
func (e *endpoint) checkCertificate(ctx context.Context) (expiry time.Time, refusal string) {
	if e.tlsConfig == nil {
		return time.Time{}, ""
	}
	conn, err := (&tls.Dialer{Config: e.tlsConfig}).DialContext(ctx, "tcp", e.hostPort)
	if failure, isRefused := errors.AsType[*tls.CertificateVerificationError](err); isRefused {
		return failure.UnverifiedCertificates[0].NotAfter, failure.Err.Error()
	}
	if err != nil {
		return time.Time{}, ""
	}
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0].NotAfter, ""
}

func convertStatus(status *etcdserverpb.StatusResponse) protocol.RegistryNode {
	// etcd lists the alarms of all members as text.
	isSpaceAlarm := func(text string) bool { return strings.Contains(text, etcdserverpb.AlarmType_NOSPACE.String()) }
	node := protocol.RegistryNode{
		Role: "voter", IsLeaderless: status.Leader == 0, IsFull: slices.ContainsFunc(status.Errors, isSpaceAlarm),
		HasDifferentKeys: slices.Contains(status.Errors, DifferentKeysError),
		SizeBytes:        uint64(status.DbSize), QuotaBytes: uint64(max(status.DbSizeQuota, 0)),
	}
	if status.IsLearner {
		node.Role = "learner"
	}
	return node
}
