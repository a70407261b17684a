package repair

import (
	"context"
	"encoding/json"
	"time"

	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// appendTotals counts the writes that one process of a head has acknowledged. The zero value means that it did not answer.
type appendTotals struct {
	headName    string
	incarnation uint64
	// epoch is the latest that the head knows.
	epoch      uint64
	count      uint64
	latencySum time.Duration
}

// computeMeanLatencySince returns zero if no write has ended since earlier.
func (t appendTotals) computeMeanLatencySince(earlier appendTotals) (meanLatency time.Duration, isKnown bool) {
	if t.headName == "" || t.headName != earlier.headName || t.incarnation != earlier.incarnation {
		return 0, false
	}
	if t.count <= earlier.count {
		return 0, true
	}
	return max((t.latencySum-earlier.latencySum)/time.Duration(t.count-earlier.count), 1), true
}

// sampleAppends asks the head, since only its latency includes every member and every queue, and is known outside the epoch. It blocks.
func (r *Repairer) sampleAppends() appendTotals {
	projection := r.Epochs.View().Projection
	if projection == nil {
		return appendTotals{}
	}
	name := projection.Members[0].Name
	var status protocol.ServerStatus
	if name == r.Name {
		status = r.ReportStatus()
	} else if peer := r.Topology.Snapshot().FindPeer(name); peer != nil && !peer.IsSilent() {
		status = r.fetchStatus(peer)
	}
	return appendTotals{status.Name, status.Incarnation, status.Projection.ID().Number, status.Counters.Appends, status.AppendLatency.Sum}
}

// fetchStatus returns the zero value after a failure. Unlike Client.Call, it leaves the heartbeats' connection open after a timeout.
func (r *Repairer) fetchStatus(peer *topology.Peer) (status protocol.ServerStatus) {
	call := peer.Control.Start(protocol.TypeStatus, nil, nil, r.Runtime.NewSignal())
	call.Wait(context.Background(), holdingsTimeout)
	body, err := call.Finish()
	defer body.Release()
	if err != nil || json.Unmarshal(body.Bytes, &status) != nil {
		return protocol.ServerStatus{}
	}
	return status
}
