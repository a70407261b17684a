package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// holdWatches makes chain hold every subscription without an answer. The result counts them.
func (m *mockCluster) holdWatches(chain int) *int {
	watchCount := new(0)
	m.chains[chain].intercept = func(requestType protocol.Type) error {
		if requestType == protocol.TypeWatch {
			*watchCount++
			m.scheduler.Sleep(time.Hour)
		}
		return nil
	}
	return watchCount
}

// watchObjectsFor runs a subscription that gets no object.
func (m *mockCluster) watchObjectsFor(c *Client, duration time.Duration, config WatchConfig) {
	ctx, cancel := context.WithCancel(m.t.Context())
	defer cancel()
	m.scheduler.After(duration, cancel)
	for _, err := range c.WatchObjects(ctx, "lab/", config) {
		if ctx.Err() == nil {
			m.t.Errorf("the subscription ends with %v", err)
		}
	}
}

func TestSubscriptionWaitsForTheMapThatAnEpochNames(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.clusterMap.MinimumFormat = cluster.StreamFormat
		setMaps := func(ownMap *cluster.Map) {
			for _, s := range m.chains[0].servers {
				s.ownMap = ownMap
			}
		}
		setMaps(m.clusterMap)
		m.addChain()
		m.holdWatches(0)
		watchCount := m.holdWatches(1)
		m.scheduler.After(5*time.Second, func() { setMaps(nil) })
		m.watchObjectsFor(c, 10*time.Second, WatchConfig{})
		if *watchCount == 0 {
			t.Error("the added chain has had no subscription")
		}
	})
}

func TestSubscriptionThatStartsInAnOutageWarns(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		m.clusterMap.MinimumFormat = cluster.StreamFormat
		m.holdWatches(0)
		for _, s := range m.chains[1].servers {
			s.kill()
		}
		warningCount := 0
		m.watchObjectsFor(c, 15*time.Second, WatchConfig{OnOutage: func(error) { warningCount++ }})
		if warningCount != 1 {
			t.Errorf("%d warnings, expected 1", warningCount)
		}
	})
}

func TestFollowerScansWhileItsCursorIsRefused(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.chains[0].intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeWatch {
				return protocol.Errorf(ErrInvalidArgument, "the position names an epoch that is not in the history")
			}
			return nil
		}
		m.process.Go(func() {
			m.scheduler.Sleep(5 * time.Second)
			m.appendText(c, "camera", "later")
		})
		for blob, err := range c.Cat(t.Context(), "camera", Follow()) {
			if err != nil || string(blob.Data) != "later" {
				t.Errorf("blob = %q, %v; expected the later one", blob.Data, err)
			}
			break
		}
	})
}

func TestFollowerThatStartsInAnOutageWaits(t *testing.T) {
	for failedChain := range 2 {
		runMock(t, 2, func(m *mockCluster, c *Client) {
			position := &Position{}
			m.expectFrames(c, position, m.appendTexts(c, 1))
			m.appendText(c, "camera", "second")
			for _, s := range m.chains[failedChain].servers {
				s.kill()
				m.scheduler.After(25*time.Second, s.start)
			}
			var actual []string
			warningCount := 0
			for blob, err := range m.newClient().Cat(t.Context(), "camera", Follow(), ResumeFrom(position), ReportOutages(func(error) { warningCount++ })) {
				m.requireSuccess(err)
				actual = append(actual, string(blob.Data))
				break
			}
			if !slices.Equal(actual, []string{"second"}) || warningCount == 0 {
				t.Errorf("blobs = %q after %d warnings, expected the second after a warning", actual, warningCount)
			}
		})
	}
}
