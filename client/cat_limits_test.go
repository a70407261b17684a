package client

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/resources"
)

func TestSortedBlobsFollowTheMemoryLimit(t *testing.T) {
	for memoryBytes, expected := range map[int]int{32 << 20: 16_384, 64 << 20: 16_384, 256 << 20: 65_536, 1 << 30: 262_144, resources.Unlimited: 262_144} {
		if actual := newCatOptions(resources.Limits{MemoryBytes: memoryBytes}).memoryBlobs; actual != expected {
			t.Errorf("memory_bytes=%d: memoryBlobs = %d, expected %d", memoryBytes, actual, expected)
		}
	}
}
