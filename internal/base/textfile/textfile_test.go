package textfile

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"unicode/utf16"
	"unicode/utf8"
)

// checkEncodings requires that each encoding of text with a byte order mark decodes to text.
func checkEncodings(t *testing.T, text string) {
	t.Helper()
	marked := "\ufeff" + text
	littleEndian, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune(marked)))
	bigEndian, _ := binary.Append(nil, binary.BigEndian, utf16.Encode([]rune(marked)))
	for _, content := range [][]byte{[]byte(marked), littleEndian, bigEndian} {
		if actual := Decode(content); string(actual) != text {
			t.Fatalf("Decode(%q) = %q, expected %q", content, actual, text)
		}
	}
}

func TestDecodeReturnsTextOfEachEncoding(t *testing.T) {
	alphabet := []rune("a \r\n\x00é€🧬")
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := make([]rune, random.IntN(1+int(seed)*20))
		for index := range text {
			text[index] = alphabet[random.IntN(len(alphabet))]
		}
		checkEncodings(t, string(text))
		if actual := Decode([]byte(string(text))); string(actual) != string(text) {
			t.Fatalf("seed=%d: Decode(%q) = %q, expected no change", seed, string(text), actual)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, content := range []string{"", "a", "\xe9", "\xef\xbb", "\xff\xfea", "\xfe\xff\xd8\x00", "é\r\n"} {
		f.Add([]byte(content))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		actual := Decode(content)
		switch {
		case bytes.HasPrefix(content, []byte("\xff\xfe")), bytes.HasPrefix(content, []byte("\xfe\xff")):
			if !utf8.Valid(actual) || len(content) > 2 && len(actual) == 0 {
				t.Fatalf("Decode(%q) = %q, expected UTF-8 for every code unit", content, actual)
			}
		case !bytes.Equal(actual, bytes.TrimPrefix(content, []byte("\ufeff"))):
			t.Fatalf("Decode(%q) = %q, expected only the removal of a byte order mark", content, actual)
		case utf8.Valid(content):
			checkEncodings(t, string(content))
		}
	})
}
