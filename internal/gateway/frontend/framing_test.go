package frontend

import "testing"

func TestChunkedFramingEndsWithTrailers(t *testing.T) {
	for body, expected := range map[string]bool{
		"0\r\n\r\n":                     true,
		"1\r\na\r\n0\r\n\r\n":           true,
		"1\r\na\r\n0\r\nA: b\r\n\r\n":   true,
		"1\r\na\r\n0\r\nX-Check":        true,
		"1\r\na\r\n0\r\n\r":             true,
		"1\r\na\r\n0\r\n\r\nGET / HTTP": true,
		"1\r\na":                        true,
		"0\r\n1\r\n2\r\n":               false,
		"0\r\n1,2 12:00\r\n":            false,
		"1\r\n5\r\n0\r\n7\r\n":          false,
	} {
		if actual := hasChunkedFraming([]byte(body), uint64(len(body))); actual != expected {
			t.Errorf("hasChunkedFraming(%q) = %t, expected %t", body, actual, expected)
		}
	}
}
