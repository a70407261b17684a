package epoch

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// adoptionTimeout is how long a request from a newer epoch waits for this server to adopt it.
const adoptionTimeout = time.Second

// matchesEpoch compares only the number if requested has no checksum.
func matchesEpoch(requested, current cluster.EpochID) bool {
	return requested.Number == current.Number && (requested.Checksum == 0 || requested.Checksum == current.Checksum)
}

func (k *Keeper) isWedged() bool { return k.clearedWedges.Load() < k.node.Counters.Wedges.Load() }

// TryAdmit returns the view that serves a request in the epoch requested, or nil
// if the caller must use Admit. It does not block.
func (k *Keeper) TryAdmit(requested cluster.EpochID) *View {
	if view := k.View(); view.IsServing() && matchesEpoch(requested, view.Projection.ID()) && !k.isWedged() {
		return view
	}
	return nil
}

// Admit returns the view that serves a request in the epoch requested, or a
// WrongEpoch error (R6). It may wait for a confirmation or an adoption.
func (k *Keeper) Admit(requested cluster.EpochID) (*View, error) {
	view := k.View()
	current := view.Projection.ID()
	isUnknown := requested.Number >= current.Number && !matchesEpoch(requested, current)
	if isUnknown && view.IsServing() {
		k.node.Counters.Wedges.Add(1)
		k.node.Logger.Debug("server wedged", "request_epoch", requested.Number, "server_epoch", current.Number)
	}
	if isUnknown && (!view.IsServing() || k.Confirm(view) != nil) {
		k.waitForEpoch(requested.Number)
		view = k.View()
	}
	switch {
	case !matchesEpoch(requested, view.Projection.ID()):
		return nil, view.NewWrongEpochError("request_epoch=%d is not the epoch of %s", requested.Number, k.node.Name)
	case !view.IsServing():
		return nil, view.NewWrongEpochError("%s is sealed or not a member", k.node.Name)
	case k.isWedged():
		if err := k.Confirm(view); err != nil {
			return nil, err
		}
	}
	return view, nil
}

func (k *Keeper) waitForEpoch(number uint64) {
	k.RequestCatchUp()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.adopted.WaitUntil(k.node.Runtime, &k.mutex, adoptionTimeout, func() bool { return k.View().History.Length() >= number })
}

// AnswerConfirmation is this server's answer to a peer that is confirming an epoch (R7).
func (k *Keeper) AnswerConfirmation(id cluster.EpochID) protocol.ConfirmResponse {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch view := k.View(); {
	case k.sealedThrough >= id.Number || view.History.Length() > id.Number || view.History.Contradicts(id):
		return protocol.ConfirmSuperseded
	case view.IsServing() && view.Projection.ID() == id:
		return protocol.ConfirmServing
	}
	return protocol.ConfirmNotSealed
}
