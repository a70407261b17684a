package protocol

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestMirrorResultHeaderRoundTrip(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected, result := MirrorResultHeader{ID: random.Uint64()}, bytes.Repeat([]byte{byte(seed)}, random.IntN(100))
		if random.IntN(2) == 0 {
			expected.Failure = Errorf(NotFound, "object %d", seed)
		}
		prefix := expected.Encode()
		body := append(bytes.Clone(prefix), result...)
		var actual MirrorResultHeader
		if offset, err := actual.Decode(body); err != nil || !reflect.DeepEqual(actual, expected) || !bytes.Equal(body[offset:], result) {
			t.Fatalf("seed=%d: header = %+v at offset %d, %v; expected %+v", seed, actual, offset, err, expected)
		}
		if _, err := actual.Decode(prefix[:random.IntN(len(prefix))]); err == nil {
			t.Fatalf("seed=%d: a truncated header was accepted", seed)
		}
	}
}

func FuzzMirrorResultHeader(f *testing.F) {
	f.Add(append(MirrorResultHeader{ID: 1, Failure: Errorf(NotFound, "absent")}.Encode(), "result"...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, body []byte) {
		if offset, err := new(MirrorResultHeader).Decode(body); err == nil && (offset <= 0 || offset > len(body)) {
			t.Errorf("offset = %d in a body of %d bytes", offset, len(body))
		}
	})
}
