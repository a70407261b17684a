package repair

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// patchTimeout covers the rewrite of one segment.
const patchTimeout = 10 * time.Second

// Patch makes this server hold payload in a batch that it has indexed.
func (r *Repairer) Patch(request protocol.PatchRequest, payload []byte) error {
	return r.Restorer.Patch(request.Batch.Log, request.Batch.Range, request.Position, payload)
}

// PatchServer runs Patch on the server called name.
func (r *Repairer) PatchServer(name string, request protocol.PatchRequest, payload []byte) error {
	if name == r.Name {
		return r.Patch(request, payload)
	}
	peer := r.Topology.Snapshot().FindPeer(name)
	if peer == nil {
		return fmt.Errorf("server %q is not in the cluster map", name)
	}
	// A call that times out may still send its buffer, so it gets a copy.
	body, err := peer.Bulk.Call(context.Background(), protocol.TypePatch, request.Append(nil), buffer.Copy(payload), patchTimeout)
	body.Release()
	return err
}
