package transport

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestDialIsAbandonedOnlyAfterItsLookupAndItsTimeout(t *testing.T) {
	client := NewClient(platform.System{}, nil, "store.test:1", "")
	// No task dials for this session.
	client.session = &session{calls: map[uint64]*Call{}, cancelDial: func() {}}
	call := client.Start(protocol.TypeTopology, nil, nil, platform.System{}.NewSignal())
	if !call.AbandonDial(0) || call.IsDone() {
		t.Error("the dial was abandoned during its lookup, expected it to go on")
	}
	call.session.resolveTime.Store(new(time.Now().Add(-time.Minute)))
	if !call.AbandonDial(time.Hour) || call.IsDone() {
		t.Error("the dial was abandoned within its timeout, expected it to go on")
	}
	if call.AbandonDial(time.Second) || !call.IsDone() {
		t.Error("the dial goes on after its timeout, expected it to be abandoned")
	}
}
