package cluster

import (
	"reflect"
	"testing"
)

// extendWithGrants returns history with one more epoch of chain, and that epoch's handover.
func extendWithGrants(t *testing.T, history *History, chain uint32, grants ...Grant) (*History, Handover) {
	t.Helper()
	configuration := Configuration{Chain: chain, Epoch: history.Length() + 1, Parent: history.Latest().ID(), Members: []Member{{Name: "a"}, {Name: "b"}}, Grants: grants}
	if history.Length() > 0 {
		configuration.Seals = []Seal{{Epoch: history.Length()}}
	}
	next, err := history.Extend([]*Projection{NewProjection(configuration)})
	if err != nil {
		t.Fatal(err)
	}
	return next, Handover{Chain: chain, Epoch: next.Latest().ID(), Grants: grants}
}

func TestResolveSlotAcrossAHandBack(t *testing.T) {
	const slot = 7
	slots := SlotRange{End: 100}
	initial, _ := extendWithGrants(t, &History{}, 0)
	frozen, first := extendWithGrants(t, initial, 0, Grant{slots, 1})
	frozenAgain, third := extendWithGrants(t, frozen, 0, Grant{slots, 2})
	recipient, _ := extendWithGrants(t, &History{}, 1)
	returned, second := extendWithGrants(t, recipient, 1, Grant{slots, 0})
	handovers := []Handover{first, second, third}
	tenures := []Tenure{{0, first.Epoch}, {1, second.Epoch}}
	for _, testCase := range []struct {
		name           string
		history        *History
		publishedCount int
		expected       SlotRole
	}{
		{"first owner", initial, 0, SlotRole{IsOwner: true}},
		{"frozen and not published", frozen, 0, SlotRole{Owner: 1, FreezeEpoch: 2}},
		{"recipient before the publication", recipient, 0, SlotRole{}},
		{"frozen and published", frozen, 1, SlotRole{Owner: 1, FreezeEpoch: 2, Earlier: tenures[:0]}},
		{"recipient", recipient, 1, SlotRole{Owner: 1, IsOwner: true, Earlier: tenures[:1]}},
		{"recipient that has frozen", returned, 1, SlotRole{FreezeEpoch: 2, Earlier: tenures[:1]}},
		{"handed back", frozen, 2, SlotRole{IsOwner: true, Earlier: tenures}},
		{"handed back to a stale history", initial, 2, SlotRole{}},
		{"frozen again", frozenAgain, 2, SlotRole{Owner: 2, FreezeEpoch: 3, Earlier: tenures}},
		{"frozen again with the first map", frozenAgain, 0, SlotRole{Owner: 1, FreezeEpoch: 2}},
		{"frozen again and published", frozenAgain, 3, SlotRole{Owner: 2, FreezeEpoch: 3, Earlier: tenures}},
	} {
		m := newTestMap(3)
		m.Handovers = handovers[:testCase.publishedCount]
		if actual := m.ResolveSlot(testCase.history, slot); !reflect.DeepEqual(actual, testCase.expected) {
			t.Errorf("%s: role = %+v, expected %+v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestApplyFallbackEpochs(t *testing.T) {
	slots := SlotRange{End: 100}
	initial, _ := extendWithGrants(t, &History{}, 0)
	original, lost := extendWithGrants(t, initial, 0, Grant{slots, 1})
	rebuilt, _ := extendWithGrants(t, initial, 0)
	_, handBack := extendWithGrants(t, &History{}, 1, Grant{slots, 0})
	m := newTestMap(2)
	m.Handovers = []Handover{lost, handBack}
	if next := m.ApplyFallbackEpochs(rebuilt); next != nil {
		t.Errorf("without a rebuild: handovers = %+v, expected no change", next.Handovers)
	}
	m.Handovers[0].FallbackEpoch = 2
	for name, history := range map[string]*History{"before the fallback epoch": initial, "with the original epoch": original} {
		if next := m.ApplyFallbackEpochs(history); next != nil {
			t.Errorf("%s: handovers = %+v, expected no change", name, next.Handovers)
		}
	}
	expected := SlotRole{IsOwner: true, Earlier: []Tenure{{0, rebuilt.Latest().ID()}, {1, handBack.Epoch}}}
	if actual := m.ApplyFallbackEpochs(rebuilt).ResolveSlot(rebuilt, 0); !reflect.DeepEqual(actual, expected) {
		t.Errorf("role = %+v, expected %+v", actual, expected)
	}
}

func TestValidateHandovers(t *testing.T) {
	for _, testCase := range []struct {
		name    string
		grant   Grant
		isValid bool
	}{
		{"owned slots", Grant{SlotRange{1, SlotCount / 2}, 1}, true},
		{"another chain's slot", Grant{SlotRange{1, SlotCount/2 + 1}, 1}, false},
		{"no slots", Grant{SlotRange{1, 1}, 1}, false},
		{"to itself", Grant{SlotRange{0, 1}, 0}, false},
		{"to an unknown chain", Grant{SlotRange{0, 1}, 2}, false},
	} {
		current := newTestMap(2)
		next := current.Next()
		next.Handovers = []Handover{{Grants: []Grant{testCase.grant}}}
		if _, err := DecodeMap(next.Encode()); (err == nil) != testCase.isValid || next.SelectFormat() != HandoverFormat {
			t.Errorf("%s: error = %v and format = %d, expected is_valid=%t and format %d", testCase.name, err, next.SelectFormat(), testCase.isValid, HandoverFormat)
		}
		if current.ValidateSuccessor(next) == nil {
			t.Errorf("%s: an operator may add the handover, expected an error", testCase.name)
		}
	}
}

func TestOperatorCannotLowerTheMinimumFormat(t *testing.T) {
	current := newTestMap(1)
	current.MinimumFormat = HandoverFormat
	next := current.Next()
	next.MinimumFormat = 0
	if current.ValidateSuccessor(next) == nil {
		t.Error("minimum_format was removed, expected an error")
	}
}

func TestProjectionWithGrantsNeedsFinalSeals(t *testing.T) {
	configuration := Configuration{
		Epoch: 2, Parent: EpochID{Number: 1}, Members: []Member{{Name: "a"}, {Name: "b"}},
		Seals: []Seal{{Epoch: 1, PendingMembers: []string{"c"}}}, Grants: []Grant{{SlotRange{End: 1}, 1}},
	}
	if _, err := DecodeProjection(NewProjection(configuration).Encoded()); err == nil {
		t.Error("grants with a provisional seal are valid, expected an error")
	}
}
