package cluster

import (
	"testing"
	"time"
)

func TestFailureTimeoutIsBoundedAndNeedsANewFormatUnlessDefault(t *testing.T) {
	for _, testCase := range []struct {
		timeout        time.Duration
		isValid        bool
		expectedFormat int
	}{
		{-time.Second, false, initialFormat},
		{0, false, initialFormat},
		{MinFailureTimeout - time.Millisecond, false, initialFormat},
		{MinFailureTimeout, true, MirrorFormat},
		{time.Second + time.Microsecond, false, initialFormat},
		{DefaultFailureTimeout, true, initialFormat},
		{MaxFailureTimeout, true, MirrorFormat},
		{MaxFailureTimeout + time.Millisecond, false, initialFormat},
	} {
		m := NewMap("cluster", [][]Server{{{Name: "a", Address: "a:1"}}})
		err := m.SetFailureTimeout(testCase.timeout)
		expected := DefaultFailureTimeout
		if testCase.isValid {
			expected = testCase.timeout
		}
		if actual := m.Next().FailureTimeout(); (err == nil) != testCase.isValid || actual != expected || m.SelectFormat() != testCase.expectedFormat {
			t.Errorf("timeout=%v: error=%v stored=%v format=%d, expected is_valid=%t stored=%v format=%d",
				testCase.timeout, err, actual, m.SelectFormat(), testCase.isValid, expected, testCase.expectedFormat)
		}
	}
}

func TestMapWithAFailureTimeoutOutOfRangeIsInvalid(t *testing.T) {
	m := NewMap("cluster", [][]Server{{{Name: "a", Address: "a:1"}}})
	m.FailureTimeoutMilliseconds = 1
	if _, err := DecodeMap(m.Encode()); err == nil {
		t.Error("DecodeMap accepted failure_timeout_ms=1")
	}
}
