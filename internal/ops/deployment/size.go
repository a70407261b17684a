package deployment

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// sizePattern has no comma, since humanize reads "1,5GB" as 15 GB. A fraction needs a unit above bytes, or "4.096" would be 4.
var sizePattern = regexp.MustCompile(`^(?i:[0-9]+\s*b?|([0-9]+\.?[0-9]*|\.[0-9]+)\s*[kmgtpe]i?b?)$`)

// ParseSize parses a number of bytes with an optional unit, and rounds down to whole bytes.
func ParseSize(text string) (uint64, error) {
	trimmed := strings.TrimSpace(text)
	// ParseBytes computes with floats, so that "2.01MB" is one byte short.
	sizeBytes, err := humanize.ParseBigBytes(trimmed)
	if err != nil || !sizePattern.MatchString(trimmed) || !sizeBytes.IsUint64() {
		return 0, fmt.Errorf("%q is not a size such as 4096, 256MiB or 10GB", text)
	}
	return sizeBytes.Uint64(), nil
}
