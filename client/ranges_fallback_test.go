package client

import (
	"bytes"
	"testing"
)

// The mock servers refuse protocol.ReadRanges.
func TestReadRangesReadsSinglyFromAServerThatRefusesSeveral(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		content := GenerateBytes(1000)
		receipt, err := c.Append(t.Context(), "camera", content)
		m.requireSuccess(err)
		ranges := []Range{{Offset: 900, Length: 100}, {Offset: 0, Length: 10}, {Offset: 5, Length: 0}, {Offset: 5, Length: 300}}
		results, err := c.ReadRanges(t.Context(), receipt.File, ranges)
		m.requireSuccess(err)
		for index, r := range ranges {
			if expected := content[r.Offset:][:r.Length]; !bytes.Equal(results[index], expected) {
				t.Errorf("range %+v = %x, expected %x", r, results[index], expected)
			}
		}
		_, err = c.ReadRanges(t.Context(), receipt.File, []Range{{Offset: 0, Length: 10}, {Offset: 999, Length: 2}})
		expectCode(t, err, ErrUnwritten)
	})
}
