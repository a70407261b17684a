package cluster

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"
)

func newConfiguration() Configuration {
	return Configuration{
		ClusterID: "test", Chain: 1, Epoch: 3, Parent: EpochID{Number: 2, Checksum: 1<<64 - 1},
		Members: []Member{{Name: "a", Incarnation: 1<<64 - 1}, {Name: "b", Incarnation: 2}},
		Seals:   []Seal{{Epoch: 2, Length: 4096, PendingMembers: []string{"c"}}},
		Reason:  `<c> & "é" stopped`, Time: time.Unix(1, 2).UTC(),
	}
}

func TestProjectionSurvivesEmbeddingInJSON(t *testing.T) {
	expected := []*Projection{NewProjection(newConfiguration())}
	encoded, err := json.Marshal(expected)
	if err != nil {
		t.Fatal(err)
	}
	var actual []*Projection
	if err := json.Unmarshal(encoded, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("round trip = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestBitFlipNeverChangesDecodedProjection(t *testing.T) {
	expected := NewProjection(newConfiguration())
	for bit := range 8 * len(expected.Encoded()) {
		damaged := bytes.Clone(expected.Encoded())
		damaged[bit/8] ^= 1 << (bit % 8)
		// A change of case in a key of the envelope is harmless.
		if actual, err := DecodeProjection(damaged); err == nil && (actual.ID() != expected.ID() || !reflect.DeepEqual(actual.Configuration, expected.Configuration)) {
			t.Fatalf("bit=%d: projection = %+v, expected an error", bit, actual.Configuration)
		}
	}
}

func TestDecodeProjectionRejectsInvalidConfiguration(t *testing.T) {
	for name, modify := range map[string]func(*Configuration){
		"epoch zero":     func(c *Configuration) { c.Epoch, c.Parent.Number = 0, 1<<64-1 },
		"skipped epoch":  func(c *Configuration) { c.Epoch++ },
		"no members":     func(c *Configuration) { c.Members = nil },
		"repairing head": func(c *Configuration) { c.Members[0].Repairing = true },
		"seal of itself": func(c *Configuration) { c.Seals[0].Epoch = c.Epoch },
		"seal of zero":   func(c *Configuration) { c.Seals[0].Epoch = 0 },
	} {
		configuration := newConfiguration()
		modify(&configuration)
		if _, err := DecodeProjection(NewProjection(configuration).Encoded()); err == nil {
			t.Errorf("%s: decoding succeeded, expected an error", name)
		}
	}
}

func TestRoles(t *testing.T) {
	for _, roles := range []string{"only", "only repairing", "head tail", "head tail repairing repairing", "head middle tail"} {
		var configuration Configuration
		for index, role := range strings.Fields(roles) {
			configuration.Members = append(configuration.Members, Member{Incarnation: uint64(index), Repairing: role == "repairing"})
		}
		for index, expected := range strings.Fields(roles) {
			if actual := configuration.Role(index); actual != expected {
				t.Errorf("members=%q: Role(%d) = %q, expected %q", roles, index, actual, expected)
			}
		}
	}
}

func TestHasProcessComparesIncarnation(t *testing.T) {
	projection := NewProjection(newConfiguration())
	if !projection.HasProcess("b", 2) || projection.HasProcess("b", 3) || projection.HasProcess("c", 2) || (*Projection)(nil).HasProcess("b", 2) {
		t.Error("expected HasProcess to match only member b with incarnation 2")
	}
}

// addEnvelope lets a fuzzer's input pass the SHA-256 check.
func addEnvelope(content []byte) []byte {
	if !json.Valid(content) {
		return content
	}
	encoded, _ := encodeEnvelope(initialFormat, json.RawMessage(content))
	return encoded
}

func FuzzDecodeProjection(f *testing.F) {
	f.Add(mustMarshal(newConfiguration()))
	f.Add(NewProjection(newConfiguration()).Encoded())
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, encoded := range [][]byte{content, addEnvelope(content)} {
			projection, err := DecodeProjection(encoded)
			if err == nil && (projection.Tail().Repairing || projection.Role(0) != "head" && projection.Role(0) != "only") {
				t.Errorf("members = %+v, expected a head and a tail", projection.Members)
			}
		}
	})
}

// An earlier release records no disks in a projection, and reports none for a seal.
func TestEpochWithoutRecordedDisksHasNoEmptiedMember(t *testing.T) {
	recorded := Configuration{LogDiskIDs: map[string][]string{"a": {"log0", "log1"}}}
	for _, testCase := range []struct {
		name     string
		epoch    Configuration
		diskIDs  []string
		expected bool
	}{
		{"earlier proposer", Configuration{}, []string{"new"}, false},
		{"earlier reporter", recorded, nil, false},
		{"added disk", recorded, []string{"log0", "log1", "new"}, false},
		{"replaced disk", recorded, []string{"log0", "new"}, true},
	} {
		if actual := testCase.epoch.IsEmptied("a", testCase.diskIDs); actual != testCase.expected {
			t.Errorf("%s: IsEmptied = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
