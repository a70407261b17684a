package cluster_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// generateProjections includes seals that stay provisional for several epochs, and handovers.
func generateProjections(seed uint64, count int) (projections []*cluster.Projection) {
	random := rand.New(rand.NewPCG(seed, 0))
	var parent *cluster.Projection
	for range count {
		configuration := cluster.Configuration{Epoch: parent.ID().Number + 1, Parent: parent.ID(), Members: []cluster.Member{{Name: "a"}}}
		if parent != nil {
			configuration.Seals = append(slices.DeleteFunc(slices.Clone(parent.Seals), cluster.Seal.IsFinal), cluster.Seal{Epoch: parent.Epoch})
		}
		for index := range configuration.Seals {
			seal := &configuration.Seals[index]
			seal.Length += random.Uint64N(100)
			seal.PendingMembers = []string{"a"}[:random.IntN(2)]
		}
		isProvisional := func(seal cluster.Seal) bool { return !seal.IsFinal() }
		if parent != nil && random.IntN(2) == 0 && !slices.ContainsFunc(configuration.Seals, isProvisional) {
			start := uint32(configuration.Epoch)
			configuration.Grants = []cluster.Grant{{SlotRange: cluster.SlotRange{Start: start, End: start + 1}, To: 1}}
		}
		parent = cluster.NewProjection(configuration)
		projections = append(projections, parent)
	}
	return projections
}

func requireEqualHistory(t *testing.T, name string, actual *cluster.History, projections []*cluster.Projection) {
	t.Helper()
	expected, err := new(cluster.History).Extend(projections)
	testutil.RequireNoError(t, err)
	describe := func(h *cluster.History) []any {
		values := []any{h.Length(), h.Latest().ID(), h.SealedBytes(), h.FinalLengths(), len(h.ProvisionalSeals()), h.CountHandovers()}
		for number := range h.Length() + 2 {
			id := h.FindID(number)
			values = append(values, id, h.Find(number).ID(), h.VisibleLength(id, 1000), h.IsFinal(id))
			for _, projection := range h.Page(number, 7) {
				values = append(values, string(projection.Encoded()))
			}
		}
		return values
	}
	if !reflect.DeepEqual(describe(actual), describe(expected)) {
		t.Fatalf("%s: history = %v, expected %v", name, describe(actual), describe(expected))
	}
}

func TestBundlesChangeNoAnswerOfAHistory(t *testing.T) {
	for seed := range uint64(10) {
		t.Logf("seed=%d", seed)
		projections := generateProjections(seed, 24)
		history := new(cluster.History)
		var stored []*cluster.Bundle
		for batch := range slices.Chunk(projections, 1+int(seed)) {
			extended, err := history.Extend(batch)
			testutil.RequireNoError(t, err)
			var added []*cluster.Bundle
			history, added = extended.Compact(4)
			for _, bundle := range added {
				decoded, err := cluster.DecodeBundle(bundle.Encoded())
				testutil.RequireNoError(t, err)
				stored = append(stored, decoded)
			}
		}
		if actual := history.BundledLength(); actual != 20 {
			t.Fatalf("bundled length = %d, expected 20", actual)
		}
		requireEqualHistory(t, "compacted", history, projections)
		for length := 20; length <= len(projections); length++ {
			restored, err := cluster.RestoreHistory(stored, projections[20:length])
			testutil.RequireNoError(t, err)
			requireEqualHistory(t, "restored", restored, projections[:length])
		}
		for _, length := range []int{0, 1, 4, 5, 19, 20, 23} {
			truncated, err := history.Truncate(uint64(length))
			testutil.RequireNoError(t, err)
			requireEqualHistory(t, "truncated", truncated, projections[:length])
		}
		if _, err := cluster.RestoreHistory(stored, generateProjections(seed+100, 24)[20:]); err == nil {
			t.Error("the entries of another history follow the bundles, expected an error")
		}
	}
}

// The file holds the first 8 projections of seed 1, as version 1 of the format stored them.
func TestBundleOfVersion1Opens(t *testing.T) {
	encoded, err := os.ReadFile("testdata/version1.bundle")
	testutil.RequireNoError(t, err)
	bundle, err := cluster.DecodeBundle(encoded)
	testutil.RequireNoError(t, err)
	projections := generateProjections(1, 9)
	history, err := cluster.RestoreHistory([]*cluster.Bundle{bundle}, projections[8:])
	testutil.RequireNoError(t, err)
	requireEqualHistory(t, "fixture", history, projections)
	for name, invalid := range map[string][]byte{"newer version": append([]byte{2}, encoded[1:]...), "truncated table": bytes.Clone(encoded[:20])} {
		if _, err := cluster.DecodeBundle(invalid); err == nil {
			t.Errorf("%s: DecodeBundle succeeded, expected an error", name)
		}
	}
}
