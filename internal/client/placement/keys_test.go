package placement

import (
	"fmt"
	"math"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestKeyBalancerMovesOnlyTheExcess(t *testing.T) {
	const keyCount = 20_000
	for _, testCase := range []struct {
		name string
		// The first two chains own the slots.
		weights, expectedShares []float64
		expectedMovedFraction   float64
	}{
		{"equal weights", []float64{1, 1}, []float64{0.5, 0.5}, 0},
		{"within the tolerance", []float64{1, 1.2}, []float64{0.5, 0.5}, 0},
		{"unequal weights", []float64{1, 3}, []float64{0.25, 0.75}, 0.25},
		{"added chains", []float64{1, 1, 1, 2}, []float64{0.2, 0.2, 0.2, 0.4}, 0.6},
		{"tiny weight", []float64{0.001, 1, 1}, []float64{0, 0.5, 0.5}, 0.5},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			m := cluster.NewMap("test", make([][]cluster.Server, 2))
			for chain, weight := range testCase.weights {
				if chain >= len(m.Chains) {
					m.AddChain(nil)
				}
				m.Chains[chain].Weight = weight
			}
			balancer, shares, movedFraction := NewKeyBalancer(m), make([]float64, len(m.Chains)), 0.0
			for number := range keyCount {
				key := record.ComputeKey("prefix", fmt.Sprint(number))
				owner := m.SlotOwner(cluster.ComputeSlot(key[:]))
				selected := balancer.SelectChain(key[:], owner)
				shares[selected] += 1.0 / keyCount
				if selected != owner {
					movedFraction += 1.0 / keyCount
				}
			}
			for chain, expected := range testCase.expectedShares {
				if math.Abs(shares[chain]-expected) > 0.02 {
					t.Errorf("share of chain %d = %.3f, expected %.3f", chain, shares[chain], expected)
				}
			}
			if math.Abs(movedFraction-testCase.expectedMovedFraction) > 0.02 {
				t.Errorf("moved fraction = %.3f, expected %.3f", movedFraction, testCase.expectedMovedFraction)
			}
		})
	}
}
