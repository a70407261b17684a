package s3api

import (
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
)

func TestDecodeNameReversesBothEncodingsOfASpace(t *testing.T) {
	alphabet := []rune("a/ +%2é")
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		characters := make([]rune, random.IntN(12))
		for index := range characters {
			characters[index] = alphabet[random.IntN(len(alphabet))]
		}
		expected := string(characters)
		for _, space := range []string{"+", "%20"} {
			text := strings.ReplaceAll(url.QueryEscape(expected), "+", space)
			name, literalName, err := decodeName(text)
			if isAmbiguous := strings.Contains(text, "+"); err != nil || name != expected || (literalName != name) != isAmbiguous {
				t.Fatalf("seed=%d: decodeName(%q) = %q, %q, %v; expected %q, is_ambiguous=%t", seed, text, name, literalName, err, expected, isAmbiguous)
			}
		}
	}
}

// FuzzDecodeName checks that both names have one length, which confirmsSpaces needs.
func FuzzDecodeName(f *testing.F) {
	for _, text := range []string{"a+b/c%2Bd%20e", "%", "%zz", "%ff;"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		name, literalName, err := decodeName(text)
		if err == nil && strings.ReplaceAll(name, "+", " ") != strings.ReplaceAll(literalName, "+", " ") {
			t.Errorf("decodeName(%q) = %q, %q; expected them to differ only in spaces and plus signs", text, name, literalName)
		}
	})
}
