package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A pause of the test lets the kernel's timer acknowledge a request, so the exchange is repeated.
func TestRequestAfterASlowResponseIsNotAcknowledgedAtOnce(t *testing.T) {
	s := startContentServer(t)
	conn := s.dial(t)
	exchangeSlowly := func() (isAcknowledged bool) {
		conn.Send(Frame{Type: protocol.TypeSpace, CallID: 1, IsImmediate: true})
		request := <-s.held
		isAcknowledged = platform.MeasureBacklog(conn.stream) == 0
		time.Sleep(2 * acknowledgmentDelay)
		request.Reply(nil, nil)
		expectReplies(t, conn, nil, 1)
		return isAcknowledged
	}
	exchangeSlowly()
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), testTimeout, func() error {
		if exchangeSlowly() {
			return errors.New("the request was acknowledged on arrival, expected a delay")
		}
		return nil
	}))
}
