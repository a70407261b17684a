package record

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
)

func TestLinkedWriterMatchesItsFixture(t *testing.T) {
	predecessor := RequestID{Writer: Digest{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xfe}, Sequence: 7}
	linked := LinkWriter(Digest{1, 2, 3, 4, 5, 6, 7, 8, 9}, predecessor, "camera")
	if actual, expected := hex.EncodeToString(linked[:writerTagStart]), "010203040000100005b7"; actual != expected || linked != BindWriter(linked, "camera") {
		t.Errorf("LinkWriter = %x, expected a bound ID that starts with %s", linked, expected)
	}
}

func TestLinkLeadsPastUnknownWritersOnlyForward(t *testing.T) {
	for seed := range uint64(1000) {
		source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
		random := rand.New(source)
		drawWriter := func() (writer Digest) {
			_, _ = source.Read(writer[:]) // It never fails.
			return writer
		}
		known := RequestID{drawWriter(), 1 + random.Uint64N(1<<45)}
		expected := LinkDistance{random.Uint64N(maxLinkWriters), random.Uint64N(1000)}
		successor := LinkWriter(drawWriter(), RequestID{known.Writer, known.Sequence + expected.PartCount}, "camera")
		for range expected.WriterCount {
			partCount := 1 + random.Uint64N(1000)
			successor, expected.PartCount = LinkWriter(drawWriter(), RequestID{successor, partCount}, "camera"), expected.PartCount+partCount
		}
		if actual, isLinked := MeasureLink(known, successor); !isLinked || actual != expected {
			t.Fatalf("seed=%d: MeasureLink = %+v, %t; expected %+v", seed, actual, isLinked, expected)
		}
		for _, part := range []RequestID{{known.Writer, known.Sequence + expected.PartCount + 1}, {successor, 1}, {drawWriter(), 1}} {
			if actual, isLinked := MeasureLink(part, successor); isLinked {
				t.Fatalf("seed=%d: MeasureLink(%v, %x) = %+v, expected no link", seed, part, successor, actual)
			}
		}
	}
}
