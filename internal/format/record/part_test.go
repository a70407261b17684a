package record

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
)

func newPartRecord(sequence, length uint64, attributes []byte) *Record {
	return &Record{Kind: KindAppend, Length: length, Request: RequestID{Writer: Digest{1}, Sequence: sequence}, Attributes: attributes}
}

// Logs and packs hold these bytes.
var partFixtures = []struct {
	encoded          string
	sequence, length uint64
	part             Part
}{
	{"0101", 1, 5, Part{}},
	{"03ac02", 1000, MaxBlobBytes, Part{ReceiptCount: 700, Continues: true}},
	{"0501" + "ab000000000000000000000000000000" + "09", 1, 5, Part{Predecessor: RequestID{Writer: Digest{0xab}, Sequence: 9}}},
	{"0102" + "814003" + "0e", 2, 3*4096 + 7, Part{Frames: []FrameRun{{4096, 3}, {7, 1}}}},
	{"018100", 1, 5, Part{StartsFrame: true}},
	{"03ac8200", 1000, MaxBlobBytes, Part{ReceiptCount: 700, Continues: true, StartsFrame: true}},
	{"0101" + "0102", 1, 1, Part{Frames: []FrameRun{{0, 2}}}},
}

func TestPartMatchesItsFixtures(t *testing.T) {
	for _, fixture := range partFixtures {
		encoded := fixture.part.Append(nil, fixture.sequence)
		if actual := hex.EncodeToString(encoded); actual != fixture.encoded {
			t.Errorf("Append(%+v) = %s, expected %s", fixture.part, actual, fixture.encoded)
		}
		actual, err := DecodePart(newPartRecord(fixture.sequence, fixture.length, encoded))
		if err != nil || !reflect.DeepEqual(actual, fixture.part) {
			t.Errorf("DecodePart(%s) = %+v, %v; expected %+v", fixture.encoded, actual, err, fixture.part)
		}
	}
}

func TestDecodePartRefusesInvalidAttributes(t *testing.T) {
	const otherWriter = "ab000000000000000000000000000000"
	for name, encoded := range map[string]string{
		"flag of a later version":       "0901",
		"not dense":                     "0001",
		"own receipt":                   "0100",
		"negative receipt count":        "0103",
		"truncated":                     "01",
		"predecessor of a later part":   "0501" + otherWriter + "09",
		"frames that continue":          "0301" + "0a",
		"frames shorter than a payload": "0101" + "08",
		"empty run":                     "0101" + "0a" + "0300",
		"too many frames":               "0101" + "0a" + "01808004",
	} {
		attributes, _ := hex.DecodeString(encoded)
		if part, err := DecodePart(newPartRecord(2, 5, attributes)); err == nil {
			t.Errorf("%s: DecodePart(%s) = %+v, expected an error", name, encoded, part)
		}
	}
}

func TestRandomPartsRoundTripWithinTheAttributeLimit(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := Part{Predecessor: RequestID{Writer: Digest{2}, Sequence: math.MaxUint64}}
		sequence := uint64(1)
		if seed%2 == 0 {
			sequence = random.Uint64() | 1
			expected = Part{ReceiptCount: random.Uint64N(sequence)}
		}
		var length uint64
		for range random.IntN(MaxFrameRuns + 1) {
			run := FrameRun{Length: random.Uint32N(MaxBlobBytes + 1), Count: 1 + random.Uint32N(MaxPartFrames/MaxFrameRuns)}
			expected.Frames = append(expected.Frames, run)
			length += uint64(run.Length) * uint64(run.Count)
		}
		encoded := expected.Append(nil, sequence)
		actual, err := DecodePart(newPartRecord(sequence, max(length, 1), encoded))
		if err != nil || !reflect.DeepEqual(actual, expected) || len(encoded) > MaxAttributeBytes {
			t.Fatalf("seed=%d: DecodePart(%d bytes) = %+v, %v; expected %+v", seed, len(encoded), actual, err, expected)
		}
	}
}

func FuzzDecodePart(f *testing.F) {
	for _, fixture := range partFixtures {
		f.Add(fixture.sequence, fixture.length, fixture.part.Append(nil, fixture.sequence))
	}
	f.Fuzz(func(t *testing.T, sequence, length uint64, attributes []byte) {
		expected, err := DecodePart(newPartRecord(sequence, length, attributes))
		if err != nil {
			return
		}
		actual, err := DecodePart(newPartRecord(sequence, length, expected.Append(nil, sequence)))
		if err != nil || !reflect.DeepEqual(actual, expected) || expected.ReceiptCount >= sequence {
			t.Fatalf("DecodePart = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}
