package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestKernelOfAServerThatReadsNothingAcknowledges(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client := NewClient(platform.System{}, platform.TCP{}, listener.Addr().String(), "")
	defer client.Disconnect()
	call := client.Start(protocol.TypeWrite, []byte("frame"), nil, platform.System{}.NewSignal())
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), testTimeout, func() error {
		if !call.IsAcknowledged() {
			return errors.New("IsAcknowledged = false, expected true")
		}
		return nil
	}))
	if call.AbandonDial(0); call.Wait(t.Context(), time.Millisecond) {
		t.Error("AbandonDial has ended a call on an open connection, expected no effect")
	}
}
