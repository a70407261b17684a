// Package textfile reads the text files that users edit or copy, such as configuration, tokens and keys.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode removes a byte order mark, and converts the UTF-16 that it may announce, as after a redirection in
// Windows PowerShell, to UTF-8. It returns the bytes of any other content unchanged.
func Decode(content []byte) []byte {
	// The decoder replaces invalid UTF-16 with U+FFFD, and has no other failure.
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return decoded
}

// Read returns the decoded content of path.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return Decode(content), err
}
