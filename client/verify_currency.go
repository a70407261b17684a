package client

// This file checks that a verified replica is a current copy of its chain.

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// currencyTimeout is how long a verification waits for an epoch change or a repair in progress.
const currencyTimeout = 15 * time.Second

// waitForCurrentCopy fails unless server is a complete copy, apart from the loss that its verification
// has reported. A server verifies only the logs that it knows of.
func (c *Client) waitForCurrentCopy(ctx context.Context, m *ClusterMap, server cluster.Server, hasReportedLoss bool) *Error {
	o := c.startOperation(ctx)
	for deadline := c.runtime.Now().Add(currencyTimeout); ; {
		failure := o.checkCurrentCopy(m, server, hasReportedLoss)
		if failure == nil || c.runtime.Now().After(deadline) || o.pause(recheckInterval) != nil {
			return failure
		}
	}
}

func (o *operation) checkCurrentCopy(m *ClusterMap, server cluster.Server, hasReportedLoss bool) *Error {
	request := transport.EncodeJSON(protocol.StatusRequest{ConfirmsEpoch: true})
	own := surveyServers[ServerStatus](o, []string{server.Address}, protocol.TypeStatus, request, nil)[0]
	if own.err != nil {
		return classifyError(own.err)
	}
	status := &own.response
	if status.Name != server.Name || status.ClusterID != m.ClusterID {
		return protocol.Errorf(ErrUnavailable, "server %q of cluster %q answers at its address %s", status.Name, status.ClusterID, server.Address)
	}
	reports := []protocol.CopyReport{status.CopyReport()}
	if hasReportedLoss {
		reports[0].MissingBytes = new(uint64(0))
	}
	if len(protocol.ListCompleteCopies(status.Projection, reports)) > 0 {
		return nil
	}
	return protocol.Errorf(ErrUnavailable, "it is not a confirmed, complete member of its chain's latest epoch, so it may lack data; see 'chainstore status'")
}
