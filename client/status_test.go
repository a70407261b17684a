package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestLossCommandsOmitWhatIsDeclaredLost(t *testing.T) {
	chain := &cluster.Chain{Servers: []cluster.Server{{Name: "a", State: cluster.ServerLost}, {Name: "b", LostDisks: []string{"1"}}, {Name: "c"}}}
	reports := map[string]*ServerStatus{"b": {Disks: []protocol.DiskStatus{{ID: "1", State: protocol.DiskMissing}, {ID: "2", State: protocol.DiskFailed}}}}
	expected := []string{"chainstore admin declare-lost disk b 2 --accept-data-loss", "chainstore admin declare-lost server c --accept-data-loss"}
	if actual := listLossCommands(chain, []string{"a", "b", "c"}, reports); !slices.Equal(actual, expected) {
		t.Errorf("commands = %q, expected %q", actual, expected)
	}
}

func TestStatusUsesMapThatOnlyOneServerHas(t *testing.T) {
	runMock(t, 10, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		expected := m.clusterMap
		for _, chain := range m.chains {
			expected = expected.Next()
			chain.servers[1].ownMap = expected
			if status, err := c.Status(t.Context()); err != nil || status.MapVersion != expected.Version {
				t.Errorf("map version = %d, %v; expected %d", status.MapVersion, err, expected.Version)
			}
		}
	})
}

func TestInterruptedStatusFailsInsteadOfReportingUnreachableServers(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		m.chains[1].servers[2].process.SetPaused(true)
		ctx, cancel := context.WithCancel(t.Context())
		m.process.Go(func() {
			platform.Sleep(m.process, surveyTimeout/2)
			cancel()
		})
		if status, err := c.Status(ctx); !errors.Is(err, context.Canceled) {
			t.Errorf("after a cancellation: unreachable=%v error=%v, expected context.Canceled", status.Unreachable, err)
		}
		c.timeout = surveySlotTimeout / 2
		if status, err := c.Status(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("timeout=%v: unreachable=%v error=%v, expected context.DeadlineExceeded", c.timeout, status.Unreachable, err)
		}
		c.timeout = surveyTimeout / 2
		if status, err := c.Status(t.Context()); err != nil || len(status.Unreachable) != 1 {
			t.Errorf("timeout=%v: unreachable=%v error=%v, expected one server", c.timeout, status.Unreachable, err)
		}
	})
}
