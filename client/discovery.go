package client

// This file selects the cluster of a client. Without TLS, no authority
// refuses another cluster's server that has taken over an endpoint.

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// clusterSampleSize bounds the other endpoints that are asked for their cluster.
	clusterSampleSize = 8
	// clusterSampleTimeout bounds the wait for them, beyond twice the duration of the first answer.
	clusterSampleTimeout = time.Second
)

// pinCluster sets the only cluster to use. clusterID may be empty only with TLS or on loopback.
func (t *topology) pinCluster(clusterID string) error {
	t.pinnedClusterID = clusterID
	if clusterID != "" || !t.isUnencrypted {
		return nil
	}
	for _, endpoint := range t.endpoints {
		if host, _, _ := net.SplitHostPort(endpoint); host != "" && !security.IsLoopbackHost(host) {
			return protocol.Errorf(ErrInvalidArgument, "endpoint %q is not on loopback, and without TLS another cluster could answer there: "+
				"set --cluster-id, CHAINSTORE_CLUSTER_ID or Config.ClusterID to the cluster-id of its servers, or --ca-file if they have credentials", endpoint)
		}
	}
	return nil
}

func (t *topology) mayUseCluster(clusterID string) bool {
	return t.pinnedClusterID == "" || clusterID == t.pinnedClusterID
}

// checkDirectCluster fails if the server of a direct view, which uses no map, is not in the pinned cluster.
func (o *operation) checkDirectCluster() error {
	t, address := o.client.topology, o.client.direct.address
	if t.pinnedClusterID == "" {
		return nil
	}
	request := transport.EncodeJSON(protocol.TopologyRequest{MapFormat: cluster.LatestFormat})
	body, err := o.callServer(address, protocol.TypeTopology, request, nil, o.deadline)
	if err != nil {
		return o.classifyFailure(err)
	}
	var response protocol.TopologyResponse
	if err := decodeJSON(body, &response); err != nil {
		return err
	}
	return t.checkPinnedCluster(address, response.ClusterID)
}

func (t *topology) checkPinnedCluster(address, clusterID string) error {
	if !t.mayUseCluster(clusterID) {
		return protocol.Errorf(ErrUnavailable, "server %s belongs to cluster %q, expected %q", address, clusterID, t.pinnedClusterID)
	}
	return nil
}

// checkFirstCluster fails unless the client may adopt first, which is the map of the endpoint at address.
func (t *topology) checkFirstCluster(address string, first *cluster.Map) error {
	if t.pinnedClusterID == "" && t.isUnencrypted {
		return t.checkMajorityCluster(address, first)
	}
	return t.checkPinnedCluster(address, first.ClusterID)
}

// checkMajorityCluster fails unless more endpoints belong to the cluster of first than
// to other clusters. It blocks until a majority agrees or all have answered.
func (t *topology) checkMajorityCluster(address string, first *cluster.Map) error {
	others := slices.DeleteFunc(t.listAllAddresses(), func(other string) bool { return other == address })
	others = others[:min(len(others), clusterSampleSize)]
	signal := t.runtime.NewSignal()
	request := append(transport.EncodeJSON(protocol.TopologyRequest{MapFormat: cluster.LatestFormat, KnownMapVersion: first.Version}), '\n')
	var calls []pooledCall
	for _, other := range others {
		calls = append(calls, t.pool.start(other, protocol.TypeTopology, request, nil, signal))
	}
	sameCount, foreignCount := 1, 0
	finishCall := func(call pooledCall) {
		var response protocol.TopologyResponse
		switch body, err := t.pool.finish(call, discoveryIdleTimeout); {
		case err != nil || decodeJSON(body, &response) != nil:
		case response.ClusterID == first.ClusterID:
			sameCount++
		default:
			foreignCount++
		}
	}
	deadline := t.runtime.Now().Add(clusterSampleTimeout + 2*t.mapPoller.getAnswerDuration())
	for len(calls) > 0 && sameCount <= foreignCount+len(calls) {
		if index := slices.IndexFunc(calls, func(call pooledCall) bool { return call.IsDone() }); index >= 0 {
			finishCall(calls[index])
			calls = slices.Delete(calls, index, index+1)
		} else if !t.pool.waitWithGrace(context.Background(), signal, deadline, deadline.Add(maxGrace)) {
			break
		}
	}
	for _, call := range calls {
		finishCall(call)
	}
	if sameCount <= foreignCount {
		return protocol.Errorf(ErrUnavailable, "the endpoints belong to different clusters: %d, including %s, to cluster %q, and %d to others",
			sameCount, address, first.ClusterID, foreignCount)
	}
	return nil
}
