package statuspage

import (
	"fmt"
	"regexp"
)

// bidiControl matches the characters that change the direction of the text after them.
var bidiControl = regexp.MustCompile(`[\x{202A}-\x{202E}\x{2066}-\x{2069}]`)

// RevealBidiControls replaces each such character with its escape, so that no name looks like another. No style neutralizes them.
func RevealBidiControls(text string) string {
	return bidiControl.ReplaceAllStringFunc(text, func(control string) string { return fmt.Sprintf(`\u%04x`, []rune(control)[0]) })
}
