package client

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestListLossesWaitsForAStepThatExceedsTheTimeout(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, _ *Client) {
		c, err := New(platform.Inject(Config{Endpoints: listAddresses(listServers(m.clusterMap)), Timeout: time.Second}, m.process, m.sockets))
		m.requireSuccess(err)
		stepDuration := 2 * time.Second
		m.chains[0].intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeLosses {
				m.scheduler.Sleep(stepDuration)
			}
			return nil
		}
		_, err = c.ListLosses(t.Context(), 0)
		m.requireSuccess(err)

		stepDuration = time.Minute
		_, err = c.ListLosses(t.Context(), 0)
		expectCode(t, err, ErrUnavailable)
	})
}
