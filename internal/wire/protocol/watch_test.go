package protocol

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

func generateWatchResponse(random *rand.Rand) *WatchResponse {
	response := &WatchResponse{EndOffset: random.Uint64() >> random.IntN(64), NeedsListing: random.IntN(2) == 0}
	for range 1 + random.IntN(5) {
		appended := record.Record{Kind: record.KindAppend, Name: sampleFile.String(), Offset: random.Uint64N(1 << 30), Length: 1 + random.Uint64N(1<<20)}
		response.Entries = append(response.Entries, record.Entry{Record: appended})
	}
	return response
}

func TestWatchResponseSurvivesItsEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		actual, expected := &WatchResponse{}, generateWatchResponse(random)
		encoded := expected.Append(nil)
		if err := actual.Decode(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("Decode = %+v, %v; expected %+v", actual, err, expected)
		}
		if length := random.IntN(len(encoded)); actual.Decode(encoded[:length]) == nil && len(actual.Entries) == len(expected.Entries) {
			t.Fatalf("the first %d of %d bytes decode", length, len(encoded))
		}
	}
}

func FuzzDecodeWatchResponse(f *testing.F) {
	fuzzRoundTrip(f, generateWatchResponse(rand.New(rand.NewPCG(1, 2))))
}
