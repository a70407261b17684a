package timerange

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestParseAcceptsTimesDatesAndAges(t *testing.T) {
	expected := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	now := expected.Add(90 * time.Minute)
	for _, text := range []string{"2027-01-08T00:00:00Z", "2027-01-08T02:00:00.000+02:00", "2027-01-08", "1h30m"} {
		if actual, err := Parse(&text, nil, now); err != nil || !actual.Since.Equal(expected) || !actual.Until.IsZero() {
			t.Errorf("Parse(%q) = %v, %v; expected since=%v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "yesterday", "2027-01-08T00:00:00", "2027-13-01", "-1h", "5", "0001-01-01"} {
		if _, err := Parse(nil, &text, now); !errors.Is(err, protocol.InvalidArgument) {
			t.Errorf("Parse(%q) = %v, expected InvalidArgument", text, err)
		}
	}
}
