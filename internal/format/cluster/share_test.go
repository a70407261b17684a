package cluster

import (
	"math"
	"slices"
	"testing"
)

func TestComputeShares(t *testing.T) {
	for name, testCase := range map[string]struct {
		chains   []Chain
		expected []float64
	}{
		"weights":      {[]Chain{{Weight: 1}, {Weight: 3}}, []float64{0.25, 0.75}},
		"equal use":    {[]Chain{{Weight: 1, UsedPercent: 90}, {Weight: 1, UsedPercent: 90}}, []float64{0.5, 0.5}},
		"free space":   {[]Chain{{Weight: 1, UsedPercent: 60}, {Weight: 1, UsedPercent: 20}}, []float64{0.2, 0.8}},
		"closed":       {[]Chain{{Weight: ZeroWeight}, {Weight: 1, UsedPercent: 100}}, []float64{0, 1}},
		"all closed":   {[]Chain{{Weight: ZeroWeight}, {Weight: ZeroWeight}}, []float64{0.5, 0.5}},
		"full, not 0%": {[]Chain{{Weight: 1, UsedPercent: 100}, {Weight: 1}}, []float64{0.0001, 0.9999}},
	} {
		actual := ComputeShares(testCase.chains)
		isNear := func(a, b float64) bool { return math.Abs(a-b) < 0.001 && (a == 0) == (b == 0) }
		if !slices.EqualFunc(actual, testCase.expected, isNear) {
			t.Errorf("%s: shares = %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestNewChainGetsBoundedShare(t *testing.T) {
	chains := append(slices.Repeat([]Chain{{Weight: 1, UsedPercent: 90}}, 20), Chain{Weight: 1})
	if shares := ComputeShares(chains); shares[20] < 2*shares[0] || shares[20] > 2.2*shares[0] {
		t.Errorf("the new chain has share %g and an old one %g, expected about twice as much", shares[20], shares[0])
	}
}

// Chain 0 is so fast that it takes 3.7 times its share, until it is full.
func TestChainsFillTogetherDespiteUnevenSpeed(t *testing.T) {
	const chainCount, stepCount = 20, 10_000
	chains := slices.Repeat([]Chain{{Weight: 1}}, chainCount)
	used := make([]float64, chainCount)
	step := 0
	for ; used[0] < 1; step++ {
		shares := ComputeShares(chains)
		total := 1 + 2.7*shares[0]
		shares[0] *= 3.7
		for index, share := range shares {
			used[index] += share / total * chainCount / stepCount
			chains[index].UsedPercent = int(100*used[index]) / 3 * 3
		}
	}
	// Without steering, it would be full when the cluster is 31% full.
	t.Logf("the first chain is full at %d%%", 100*step/stepCount)
	if step < stepCount*9/10 {
		t.Errorf("the first chain is full after %d of %d steps, expected at least 90%%", step, stepCount)
	}
}
