package ordering

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/protocol"
)

// parseRecords parses fields such as "a1@5": writer a, sequence 1, time 5. A suffix of
// "k" adds a fixed key, and "x" gives the record other content.
func parseRecords(t *testing.T, text string) (records []Record) {
	for field := range strings.FieldsSeq(text) {
		r := Record{Request: protocol.RequestID{Writer: protocol.Digest{field[0]}}}
		if _, err := fmt.Sscanf(strings.TrimRight(field[1:], "kx"), "%d@%d", &r.Request.Sequence, &r.UnixNanos); err != nil {
			t.Fatalf("field %q: %v", field, err)
		}
		if strings.Contains(field, "k") {
			r.Key = protocol.Digest{1}
		}
		if strings.Contains(field, "x") {
			r.Checksum = 1
		}
		records = append(records, r)
	}
	return records
}

func TestAdvance(t *testing.T) {
	testCases := []struct {
		name  string
		scans []string
		// expected separates the results of successive scans with "|".
		expected string
	}{
		{"sequence overrides a skewed clock", []string{"a2@1 a1@9", ""}, "|a1 a2"},
		{"writers interleave by time", []string{"a1@1 a2@3 b1@2 b2@4", ""}, "|a1 b1 a2 b2"},
		{"predecessor appears in the next scan", []string{"a2@2", "a1@1 a4@4", "a3@3"}, "|a1 a2|a3 a4"},
		{"copies in one scan", []string{"a1@1 a2@2 a1@3", ""}, "|a1 a2"},
		{"copy after the release", []string{"a1@1", "", "a1@2", ""}, "|a1||"},
		{"late blob that is no copy", []string{"a2@1", "", "a1@2", ""}, "|a2||a1"},
		{"same ID with other content", []string{"a1@1 a1@2x a1@3", ""}, "|a1 a1"},
		{"same key from two writers", []string{"a1@1k b1@2k", "c1@3k c2@4kx", ""}, "|a1|c2"},
	}
	for _, testCase := range testCases {
		merger := NewMerger(8)
		var results []string
		for _, scan := range testCase.scans {
			var fields []string
			for _, r := range merger.Advance(parseRecords(t, scan)) {
				fields = append(fields, fmt.Sprintf("%c%d", r.Request.Writer[0], r.Request.Sequence))
			}
			results = append(results, strings.Join(fields, " "))
		}
		if actual := strings.Join(results, "|"); actual != testCase.expected || merger.HasPending() {
			t.Errorf("%s: released %q with pending=%t, expected %q", testCase.name, actual, merger.HasPending(), testCase.expected)
		}
	}
}

func TestOnlyRecordsBelowWindowAreUndecidable(t *testing.T) {
	merger := NewMerger(2)
	merger.Advance(parseRecords(t, "a1@0 a3@0 a5@0 a7@0 a9@0"))
	for text, expected := range map[string]bool{"a1@0": true, "a2@0": true, "a3@0": true, "a4@0": false, "a5@0": false, "b1@0": false, "a1@0k": false} {
		if actual := merger.IsUndecidable(&parseRecords(t, text)[0]); actual != expected {
			t.Errorf("IsUndecidable(%s) = %t, expected %t", text, actual, expected)
		}
	}
}
