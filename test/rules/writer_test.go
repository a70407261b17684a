//go:build long

package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestR4OnlyAnAcknowledgmentUnderItsOwnPrefixDropsARequest(t *testing.T) {
	t.Parallel()
	bound := record.BindWriter(record.Digest{1}, "prefix")
	for name, testCase := range map[string]struct {
		writer record.Digest
		// kind and name are those of the record with the acknowledgment.
		kind      record.Kind
		name      string
		isDropped bool
	}{
		"append to another prefix": {bound, record.KindAppend, "other", false},
		"object":                   {bound, record.KindObject, "prefix", false},
		"append to its prefix":     {bound, record.KindAppend, "prefix", true},
		"ID of an earlier release": {record.Digest{1}, record.KindAppend, "other", true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				original := s.newAppend("original")
				original.Request.Writer, original.IsPinned = testCase.writer, true
				receipt := s.sendWrite(original).expectReceipt()
				acknowledgment := s.newWrite(testCase.kind, testCase.name, 0, "acknowledgment")
				acknowledgment.Request.Writer, acknowledgment.Acknowledged = testCase.writer, original.Request.Sequence
				s.sendWrite(acknowledgment).expectReceipt()
				// The next head has only the index to recognize the retry.
				s.restartAll()
				expectEqual(s, "the retry is stored again", s.sendWrite(original.asRetry()).expectReceipt() != receipt, testCase.isDropped)
			})
		})
	}
}
