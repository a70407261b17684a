package admission

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/resources"
)

func TestPoolsFollowTheMemoryLimit(t *testing.T) {
	const largestRequestBytes = 16 << 20
	for memoryBytes, expectedMiB := range map[int]int{resources.Unlimited: 928, 3 << 30: 928, 1 << 30: 280, 512 << 20: 160, 256 << 20: 139} {
		c := newController(platform.System{}, resources.Limits{MemoryBytes: memoryBytes}, 1)
		if actualMiB := c.SumStatus().LimitBytes >> 20; actualMiB != expectedMiB {
			t.Errorf("memory_bytes=%d: the pools total %d MiB, expected %d", memoryBytes, actualMiB, expectedMiB)
		}
		for _, pool := range []*Pool{c.Requests.Large, c.Responses.Large, c.Peers.Large, c.Gateway.Large, c.Streams, c.completion} {
			if _, err := pool.Acquire(Caller{ID: 1}, largestRequestBytes, nil); err != nil {
				t.Errorf("memory_bytes=%d: %v", memoryBytes, err)
			}
		}
	}
}
