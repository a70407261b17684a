package admin

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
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

func TestMirrorNeedsEveryServerToReadItsFormat(t *testing.T) {
	m := cluster.NewMap("lab", [][]cluster.Server{{{Name: "a", Address: "a:1"}}})
	next := m.Next()
	next.Mirror = &cluster.Mirror{Generation: 1}
	for format, expectsRefusal := range map[int]bool{cluster.HandoverFormat: true, cluster.MirrorFormat: false} {
		snapshot := Snapshot{Map: m, Statuses: map[string]*protocol.ServerStatus{"a": {MapFormat: format}}}
		if err := snapshot.checkReaderFormats(next); (err != nil) != expectsRefusal {
			t.Errorf("format %d: error = %v, expected is_refused=%t", format, err, expectsRefusal)
		}
	}
}
