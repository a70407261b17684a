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

// WedgeCount returns how often a request has wedged this server.
func (t *Tracker) WedgeCount() uint64 { return t.wedgeCount.Load() }

func (t *Tracker) isWedged() bool { return t.clearedWedgeCount.Load() < t.wedgeCount.Load() }

// TryAdmit returns the view that serves a request in the epoch requested, or nil
// if the caller must use Admit. It does not block.
func (t *Tracker) TryAdmit(requested cluster.EpochID) *View {
	if view := t.View(); view.IsServing() && matchesEpoch(requested, view.Projection.ID()) && !t.isWedged() {
		return view
	}
	return nil
}

// Admit returns the view that serves a request in the epoch requested, or a
// WrongEpoch error. It may wait for a confirmation or an adoption.
func (t *Tracker) Admit(requested cluster.EpochID) (*View, error) {
	view := t.View()
	current := view.Projection.ID()
	isUnknown := requested.Number >= current.Number && !matchesEpoch(requested, current)
	if isUnknown && view.IsServing() {
		t.wedgeCount.Add(1)
		t.Logger.Debug("server wedged", "request_epoch", requested.Number, "server_epoch", current.Number)
	}
	if isUnknown && (!view.IsServing() || t.Confirm(view) != nil) {
		t.WaitForEpoch(requested.Number, adoptionTimeout)
		view = t.View()
	}
	switch {
	case !matchesEpoch(requested, view.Projection.ID()):
		return nil, view.NewWrongEpochError("request_epoch=%d is not the epoch of %s", requested.Number, t.Name)
	case !view.IsServing():
		return nil, view.NewWrongEpochError("%s is sealed or not a member", t.Name)
	case t.isWedged():
		if err := t.Confirm(view); err != nil {
			return nil, err
		}
	}
	return view, nil
}

// WaitForEpoch looks for newer epochs, and returns once the history has number, or after timeout.
func (t *Tracker) WaitForEpoch(number uint64, timeout time.Duration) {
	t.RequestCatchUp()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adopted.WaitUntil(t.Runtime, &t.mutex, timeout, func() bool { return t.View().History.Length() >= number })
}

// ExchangeWatermark is AnswerConfirmation that also takes the watermark of request, and returns this member's.
func (t *Tracker) ExchangeWatermark(request protocol.ConfirmRequest) protocol.ConfirmAnswer {
	answer := protocol.ConfirmAnswer{Response: t.AnswerConfirmation(request.Epoch)}
	if view := t.View(); request.HasWatermark && answer.Response == protocol.ConfirmServing && view.Projection.ID() == request.Epoch {
		if !view.Replica.IsTail() {
			view.raiseSharedWatermark(request.Watermark)
		}
		answer.Watermark, answer.HasWatermark = view.findKnownWatermark(), true
	}
	return answer
}

// AnswerConfirmation is this server's answer to a peer that is confirming an epoch.
func (t *Tracker) AnswerConfirmation(id cluster.EpochID) protocol.ConfirmResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	view := t.View()
	switch {
	case t.sealedThrough >= id.Number || view.History.Length() > id.Number || view.History.Contradicts(id):
		return protocol.ConfirmSuperseded
	case view.IsServing() && view.Projection.ID() == id:
		return protocol.ConfirmServing
	}
	return protocol.ConfirmNotSealed
}
