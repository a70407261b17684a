package admin

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestSelectGeneration(t *testing.T) {
	second := &cluster.Mirror{Generation: 2}
	for _, testCase := range []struct {
		name             string
		current          *cluster.Mirror
		stored           uint32
		startsGeneration bool
		expected         uint32
	}{
		{"first mirror", nil, 0, false, 1},
		{"after disable", nil, 2, false, 2},
		{"repeated", second, 2, false, 2},
		{"new generation", second, 2, true, 3},
		{"empty store", second, 0, false, 3},
		{"rolled-back map", second, 4, false, 4},
	} {
		if actual := selectGeneration(testCase.current, testCase.stored, testCase.startsGeneration); actual != testCase.expected {
			t.Errorf("%s: generation = %d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}
