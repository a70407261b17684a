package client

import (
	"bytes"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestReadToWritesNothingOfAShortRangeWithAHoleAfterAStripe(t *testing.T) {
	const writtenBytes = 4096
	runMock(t, 1, func(m *mockCluster, c *Client) {
		reservation, err := c.Reserve(t.Context(), "camera", 2*protocol.StripeBytes)
		m.requireSuccess(err)
		written, err := c.Write(t.Context(), reservation.File, protocol.StripeBytes-writtenBytes, make([]byte, writtenBytes))
		m.requireSuccess(err)
		var output bytes.Buffer
		expectCode(t, c.ReadTo(t.Context(), &output, written.File, written.Offset, writtenBytes+1), ErrUnwritten)
		if output.Len() > 0 {
			t.Errorf("output has %d bytes, expected none", output.Len())
		}
	})
}
