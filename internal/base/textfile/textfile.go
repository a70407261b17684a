// Package textfile reads the text files that users edit or copy, such as configuration, tokens and keys.
package textfile

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/rivenmoor/chainstore/internal/base/resources"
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
	content, err := ReadRaw(path)
	return Decode(content), err
}

// maxSizeBytes is far above any configuration. A position file is the largest.
const maxSizeBytes = 256 << 20

// ReadRaw is os.ReadFile that refuses a data file, which a mistaken path may name, before it exhausts the memory.
func ReadRaw(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	limitBytes := int64(resources.ReadLimits().LimitClientBytes(maxSizeBytes))
	tooLarge := fmt.Errorf("%q has more than %d bytes, expected a small text file", path, limitBytes)
	if info, err := file.Stat(); err == nil && info.Size() > limitBytes {
		return nil, tooLarge
	}
	content, err := io.ReadAll(io.LimitReader(file, limitBytes+1))
	if int64(len(content)) > limitBytes {
		return nil, tooLarge
	}
	return content, err
}
