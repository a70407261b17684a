package cluster

import (
	"bytes"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

func appendEpoch(t *testing.T, h *History, waivers []Waiver) *History {
	configuration := Configuration{Epoch: h.Length() + 1, Parent: h.Latest().ID(), Members: []Member{{Name: "a"}}, Waivers: waivers}
	next, err := h.Extend([]*Projection{NewProjection(configuration)})
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func newWaiver(start, rowCount uint64, isEnded bool) Waiver {
	return Waiver{UnidentifiedLoss{Epoch: 1, Range: rangeset.Range{Start: start, End: start + 4096}, Digest: RowDigest{RowCount: rowCount}}, isEnded}
}

func TestChangesAddReplaceAndEndWaivers(t *testing.T) {
	first, second := newWaiver(0, 5, false), newWaiver(4096, 0, false)
	h := appendEpoch(t, &History{}, []Waiver{second})
	for _, testCase := range []struct {
		name              string
		changes, expected []Waiver
	}{
		{"earlier range", []Waiver{first, first}, []Waiver{first, second}},
		{"end of another digest", []Waiver{newWaiver(0, 4, true)}, []Waiver{first, second}},
		{"end", []Waiver{newWaiver(0, 5, true)}, []Waiver{newWaiver(0, 5, true), second}},
		{"repeated command", []Waiver{first}, []Waiver{first, second}},
		{"end that precedes its waiver", []Waiver{newWaiver(0, 3, true), newWaiver(0, 3, false)}, []Waiver{newWaiver(0, 3, true), second}},
	} {
		h = appendEpoch(t, h, h.StateWaivers(testCase.changes))
		if actual := h.Waivers(); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: waivers = %+v, expected %+v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestWaiversOutlastBundlesAndProposersThatOmitThem(t *testing.T) {
	const bundleEpochCount, epochCount = 4, 200
	expected := []Waiver{newWaiver(0, 5, false)}
	h := appendEpoch(t, &History{}, expected)
	for number := range epochCount {
		var stated []Waiver
		if isUpgraded := number >= epochCount/2; isUpgraded {
			stated = h.StateWaivers(nil)
		}
		compacted, _ := appendEpoch(t, h, stated).Compact(bundleEpochCount)
		var err error
		h, err = RestoreHistory(compacted.Bundles(), compacted.Page(compacted.BundledLength()+1, epochCount))
		if err != nil || !slices.Equal(h.Waivers(), expected) {
			t.Fatalf("waivers after epoch %d = %+v, %v; expected %+v", compacted.Length(), h.Waivers(), err, expected)
		}
	}
	if count := h.Length() - h.BundledLength(); count > waiverRestatementInterval+2*bundleEpochCount {
		t.Errorf("%d epochs are outside the bundles, expected at most about %d", count, waiverRestatementInterval)
	}
}

// A release that lacks a field must still store and relay the bytes that the checksum covers.
func TestProjectionKeepsAnUnknownField(t *testing.T) {
	encoded, _ := encodeEnvelope(initialFormat, map[string]any{"epoch": 1, "members": []Member{{Name: "a"}}, "unknown": 1})
	decoded, err := DecodeProjection(encoded)
	if err != nil || !bytes.Equal(decoded.Encoded(), encoded) {
		t.Errorf("projection = %v, %v; expected the bytes %s", decoded, err, encoded)
	}
}
