//go:build long

package simulation

import "testing"

// TestOverloadSeeds fills the servers' queues and limits the links. Such a seed takes longer, so it runs a quarter of -seeds.
func TestOverloadSeeds(t *testing.T) {
	runSeeds(t, drawOverloadProfile, *seedCount/4, []string{
		"history: periods checked for P5",
		"memory: requests wait for large_requests",
		"memory: requests wait for small_responses",
		"operation: append overloaded",
		"operation: read overloaded",
	})
}
