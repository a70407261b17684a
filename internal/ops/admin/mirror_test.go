package admin

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/testing/storetest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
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

func generateMirrorKeys(t *testing.T) repository.Keys {
	content, err := repository.GenerateKeyFile()
	testutil.RequireNoError(t, err)
	keys, err := repository.ParseKeys(content)
	testutil.RequireNoError(t, err)
	return keys
}

func TestEnableContinuesOnlyAGenerationThatTheClusterContains(t *testing.T) {
	ctx, keys, escrowKeys := t.Context(), generateMirrorKeys(t), generateMirrorKeys(t)
	earlier := cluster.NewMap("lab", [][]cluster.Server{{{Name: "a", Address: "a:1"}}})
	restored := earlier.Next()
	restored.Chains[0].AddGapLog(cluster.GapLog{Epoch: 1})
	for _, testCase := range []struct {
		name            string
		isRestore       bool
		stored, current *cluster.Map
		expected        string
	}{
		{"unused generation", false, nil, earlier, ""},
		{"after disable", false, earlier, earlier.Next(), ""},
		{"rolled-back map", false, earlier.Next(), earlier, "the cluster is behind generation"},
		{"restored site after disable", true, restored, restored.Next(), ""},
		{"interrupted restore", true, nil, earlier, "does not descend"},
		{"abandoned restore", true, restored, earlier, "does not descend"},
		{"abandoned restore below the cluster's version", true, restored, earlier.Next().Next(), "does not descend"},
	} {
		request, root := MirrorRequest{Store: storetest.NewMemoryStore(), Keys: keys}, layout.Root{ClusterID: "lab", Generation: 1}
		testutil.RequireNoError(t, repository.Initialize(ctx, request.Store, keys, escrowKeys, root, 0))
		target, err := repository.Open(ctx, request.Store, keys, root)
		if err == nil && testCase.isRestore {
			target, err = target.CreateChild(ctx, nil, 0)
		}
		if err == nil && testCase.stored != nil {
			err = target.Write(ctx, layout.Key{Kind: layout.KindMap, Number: testCase.stored.Version}, testCase.stored.Encode())
		}
		testutil.RequireNoError(t, err)
		err = checkGenerationIsContained(ctx, request, target.Root, testCase.current)
		if (err == nil) != (testCase.expected == "") || err != nil && !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: error = %v, expected %q", testCase.name, err, testCase.expected)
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
