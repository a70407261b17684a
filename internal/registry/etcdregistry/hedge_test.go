package etcdregistry

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestHungMinorityIsSkippedWithinOneConnectInterval(t *testing.T) {
	for nodeCount, expectedDelay := range map[int]time.Duration{3: connectInterval, 5: connectInterval / 2} {
		// No call is made, so nothing dials this address.
		client, err := New(Config{ClusterID: "test", Endpoints: slices.Repeat([]string{"node.invalid:1"}, nodeCount)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		synctest.Test(t, func(t *testing.T) {
			for elapsed, expected := range map[time.Duration]bool{expectedDelay - 1: false, expectedDelay: true} {
				client.lastConnect.Store(new(time.Now().Add(-elapsed)))
				if _, actual := client.selectEndpoint(0, true); actual != expected {
					t.Errorf("node_count=%d elapsed=%v: a hedge connects = %t, expected %t", nodeCount, elapsed, actual, expected)
				}
			}
		})
	}
}
