package bench

import (
	"bytes"
	"compress/flate"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/rivenmoor/chainstore/client"
)

func TestPayloadMatchesOnlyItsOwnBytes(t *testing.T) {
	generator := newPayloadGenerator()
	for _, id := range []uint64{0, poolBytes - 1, math.MaxUint64} {
		payload := generator.generate(id, largeBlobBytes).Bytes
		if !generator.matches(id, payload) {
			t.Errorf("id=%d: payload does not match itself", id)
		}
		if generator.matches(id+poolBytes, payload) {
			t.Errorf("id=%d: payload matches another ID with the same pool offset", id)
		}
		for _, index := range []int{0, stampBytes, stampInterval, largeBlobBytes - 1} {
			damaged := bytes.Clone(payload)
			damaged[index] ^= 1
			if generator.matches(id, damaged) {
				t.Errorf("id=%d: payload matches with byte %d changed", id, index)
			}
		}
	}
}

func TestPayloadIsIncompressible(t *testing.T) {
	payload := newPayloadGenerator().generate(7, 1<<20).Bytes
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, _ = writer.Write(payload)
	writer.Close()
	if actual, expected := compressed.Len(), len(payload)*99/100; actual < expected {
		t.Errorf("compressed size = %d, expected at least %d", actual, expected)
	}
}

func TestMixedProfileHasMeanOf13Kilobytes(t *testing.T) {
	mixed, _ := findProfile("mixed")
	const drawCount = 2_000_000
	totalBytes := 0
	for range drawCount {
		totalBytes += mixed.drawSize()
	}
	// The exact mean is 13,386 bytes, and the tolerance is 10 standard errors.
	if actual := totalBytes / drawCount; actual < 12_850 || actual > 13_920 {
		t.Errorf("mean size = %d, expected about 13386", actual)
	}
}

func TestConnectionsShareFewerPrefixesByPopularity(t *testing.T) {
	testCases := []struct {
		exponent float64
		expected map[string]int
	}{
		{0, map[string]int{"p/0": 22, "p/1": 22, "p/2": 22}},
		{1, map[string]int{"p/0": 36, "p/1": 18, "p/2": 12}},
	}
	for _, testCase := range testCases {
		table := newPrefixTable("p", 3, 66, testCase.exponent)
		actual := map[string]int{}
		for connection := range 66 {
			actual[table.choosePrefix(connection)]++
		}
		if difference := cmp.Diff(testCase.expected, actual); difference != "" {
			t.Errorf("exponent=%g: connections per prefix (-expected +actual):\n%s", testCase.exponent, difference)
		}
	}
}

func TestGroupBlobRunsJoinsOnlyAdjacentBlobs(t *testing.T) {
	blobs := []blob{
		{"b", 40, 10, 6}, {"a", 10, 10, 2}, {"a", 0, 10, 1}, {"a", 20, 10, 3},
		{"a", 31, 9, 4}, {"a", 31, 9, 4}, {"b", 50, 100, 7},
	}
	var actual [][]uint64
	for _, group := range groupBlobRuns(blobs, 25) {
		var ids []uint64
		for _, member := range group {
			ids = append(ids, member.id)
		}
		actual = append(actual, ids)
	}
	if expected := [][]uint64{{1, 2}, {3}, {4}, {4}, {6}, {7}}; !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("runs = %v, expected %v", actual, expected)
	}
}

func TestMeterReportsEachIntervalAndTheTotal(t *testing.T) {
	m := newMeter()
	at := func(milliseconds int) time.Time { return m.start.Add(time.Duration(milliseconds) * time.Millisecond) }
	m.recordAppend(0, 4096, 3, at(9), at(10))
	m.recordAppend(1, 1<<20, 2, at(698), at(700))
	first, _ := m.sample(at(1000))
	m.recordError(2)
	second, total := m.sample(at(2000))

	type figures struct {
		appends, degraded, errors uint64
		smallMax, maxMs, maxGap   float64
	}
	expected := []figures{{2, 1, 0, 1, 2, 690}, {0, 0, 1, 0, 0, 1300}, {2, 1, 1, 1, 2, 1300}}
	for index, s := range []Statistics{first, second, total} {
		actual := figures{s.Appends, s.DegradedAppends, s.Errors, s.SmallMaxMilliseconds, s.MaxMilliseconds, s.MaxGapMilliseconds}
		if actual != expected[index] {
			t.Errorf("statistics %d = %+v, expected %+v", index, actual, expected[index])
		}
	}
}

func TestStartNamesTheInvalidSetting(t *testing.T) {
	testCases := map[string]Config{
		`profile is "2k"`:    {Profile: "2k", Connections: 1},
		"connections is 0":   {Profile: "4k"},
		"rate is NaN":        {Profile: "4k", Connections: 1, Rate: math.NaN()},
		"read-fraction is 2": {Profile: "4k", Connections: 1, ReadFraction: 2},
		"read-bytes needs":   {Profile: "4k", Connections: 1, ReadBytes: 1},
	}
	for expected, config := range testCases {
		if _, err := Start(t.Context(), config); !errors.Is(err, client.ErrInvalidArgument) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Start error = %v, expected invalid argument with %q", err, expected)
		}
	}
}

// BenchmarkGenerator measures what the generator adds to the client's cost of one append.
func BenchmarkGenerator(b *testing.B) {
	mixed, _ := findProfile("mixed")
	generator := newPayloadGenerator()
	m := newMeter()
	for b.Loop() {
		start := time.Now()
		sizeBytes := mixed.drawSize()
		generator.generate(rand.Uint64(), sizeBytes).Release()
		m.recordAppend(0, sizeBytes, fullCopyCount, start, time.Now())
	}
}
