package layout

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

var allKinds = []Kind{KindGeneration, KindMap, KindRevocations, KindAuthority, KindCheckpoint, KindProjection, KindChunk, KindPack, KindVerified, KindIncomplete, KindDamaged, KindAbandoned}

func drawKey(random *rand.Rand) Key {
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(64) }
	key := Key{Kind: allKinds[random.IntN(len(allKinds))], Attempt: drawNumber()}
	switch key.Kind {
	case KindGeneration, KindMap, KindCheckpoint:
		key.Number = drawNumber()
		return key
	case KindRevocations, KindAuthority:
		key.Name = fmt.Sprintf("%016x%016x", drawNumber(), drawNumber())
		return key
	case KindVerified, KindIncomplete, KindDamaged, KindAbandoned:
		key.Number = drawNumber()
	}
	key.Chain, key.Log = random.Uint32N(cluster.MaxChainCount), cluster.EpochID{Number: max(drawNumber(), 1), Checksum: drawNumber()}
	if key.Kind != KindProjection {
		key.Range.Start = drawNumber() >> 13 * batch.Alignment
		key.Range.End = key.Range.Start + (1+random.Uint64N(MaxChunkBytes/batch.Alignment))*batch.Alignment
	}
	return key
}

// checkCanonical verifies that a text which parses is the only text of its key.
func checkCanonical(t *testing.T, text string) {
	t.Helper()
	key, isValid := ParseKey(text)
	if isValid && key.String() != text || !isValid && key != (Key{}) {
		t.Errorf("ParseKey(%q) = %+v, %t; expected the key of that text, or zero", text, key, isValid)
	}
	if root, isValid := ParseRoot(text); isValid && root.Prefix() != text {
		t.Errorf("ParseRoot(%q) = %+v, expected the root of that prefix", text, root)
	}
}

func TestParseKeyInvertsString(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := drawKey(random)
		text := expected.String()
		if actual, isValid := ParseKey(text); !isValid || actual != expected {
			t.Fatalf("seed=%d: ParseKey(%q) = %+v, %t; expected %+v", seed, text, actual, isValid, expected)
		}
		if !strings.HasPrefix(text, expected.Kind.Prefix()) || !expected.Range.IsEmpty() && !strings.HasPrefix(text, expected.Kind.LogPrefix(expected.Chain, expected.Log)) {
			t.Fatalf("seed=%d: a listing would miss %q", seed, text)
		}
		index := random.IntN(len(text))
		for _, replacement := range []string{"", "0", "A", "/", "-", ".", " ", "+1"} {
			checkCanonical(t, text[:index]+replacement+text[index+1:])
		}
	}
}

func TestParseKeyRefusesInvalidKeys(t *testing.T) {
	valid := Key{Kind: KindChunk, Log: cluster.EpochID{Number: 1}, Range: rangeset.Range{End: batch.Alignment}}
	for name, edit := range map[string]func(*Key){
		"unknown kind":    func(key *Key) { key.Kind = "other" },
		"epoch 0":         func(key *Key) { key.Log.Number = 0 },
		"chain too high":  func(key *Key) { key.Chain = cluster.MaxChainCount },
		"empty range":     func(key *Key) { key.Range.Start = key.Range.End },
		"unaligned range": func(key *Key) { key.Range.End++ },
		"oversized chunk": func(key *Key) { key.Range.End += MaxChunkBytes },
	} {
		key := valid
		edit(&key)
		if actual, isValid := ParseKey(key.String()); isValid {
			t.Errorf("%s: ParseKey = %+v, expected a refusal", name, actual)
		}
	}
	if actual, isValid := ParseKey(valid.String() + ".tmp"); isValid {
		t.Errorf("temporary file: ParseKey = %+v, expected a refusal", actual)
	}
}

func TestParseRootInvertsPrefix(t *testing.T) {
	for _, expected := range []Root{{"lab", 1}, {"a/b c%ü", 1<<32 - 1}} {
		if actual, isValid := ParseRoot(expected.Prefix()); !isValid || actual != expected || strings.Count(expected.Prefix(), "/") != 2 {
			t.Errorf("ParseRoot(%q) = %+v, %t; expected %+v in two segments", expected.Prefix(), actual, isValid, expected)
		}
	}
}

func FuzzParseKey(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(drawKey(rand.New(rand.NewPCG(seed, 0))).String())
	}
	f.Add(Root{"lab", 1}.Prefix())
	f.Fuzz(checkCanonical)
}
