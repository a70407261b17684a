package client

import (
	"strconv"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// TestCatOrdersSequentialWriters uses a new writer for each blob, as the append command
// does. Stalled heads log abandoned copies late, and each chain is listed at a different time.
func TestCatOrdersSequentialWriters(t *testing.T) {
	const blobCount = 300
	runMock(t, 3, func(m *mockCluster, c *Client) {
		for _, chain := range m.chains {
			chain.intercept = func(requestType protocol.Type) error {
				if requestType == protocol.TypeList || requestType == protocol.TypeWrite && m.scheduler.DrawBool(0.2) {
					m.scheduler.Sleep(m.scheduler.DrawDuration(0, 2*time.Second))
				}
				return nil
			}
		}
		m.process.Go(func() {
			for index := range blobCount {
				writer := m.newClient()
				m.appendText(writer, "camera", strconv.Itoa(index))
				m.scheduler.Sleep(20 * time.Millisecond)
			}
		})
		for _, options := range [][]CatOption{{Follow()}, nil} {
			index := 0
			for blob, err := range c.Cat(t.Context(), "camera", options...) {
				m.requireSuccess(err)
				if string(blob.Data) != strconv.Itoa(index) {
					t.Errorf("follow=%t: blob = %q, expected %d", options != nil, blob.Data, index)
					return
				}
				index++
				if index == blobCount {
					break
				}
			}
			if index != blobCount {
				t.Errorf("follow=%t: %d blobs, expected %d", options != nil, index, blobCount)
			}
		}
		if recordCount := len(m.chains[0].entries) + len(m.chains[1].entries) + len(m.chains[2].entries); recordCount <= blobCount {
			t.Errorf("%d records, expected the test to create copies", recordCount)
		}
	})
}
