package cluster

import "testing"

func TestLogFormatIsStatedOrInferred(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		stated     LogFormat
		logDiskIDs map[string][]string
		expected   LogFormat
	}{
		{"proposer up to 785233b", 0, nil, ImitableLog},
		{"proposer of 2f5e6884 with an older head", 0, map[string][]string{"tail": {"1"}}, ImitableLog},
		{"proposer and head of 2f5e6884", 0, map[string][]string{"head": {"1"}}, UnambiguousLog},
		{"stated without log disks", UnambiguousLog, nil, UnambiguousLog},
		{"stated by a later release", LatestLogFormat + 1, nil, LatestLogFormat + 1},
	} {
		encoded := NewProjection(Configuration{
			Epoch: 1, Members: []Member{{Name: "head"}, {Name: "tail"}}, LogDiskIDs: testCase.logDiskIDs, StatedLogFormat: testCase.stated,
		}).Encoded()
		// A client decodes the projection of any log format.
		projection, err := DecodeProjection(encoded)
		if err != nil {
			t.Fatalf("%s: %v", testCase.name, err)
		}
		if actual := projection.LogFormat(); actual != testCase.expected || projection.MayHaveImitations() != (actual == ImitableLog) {
			t.Errorf("%s: log_format=%d may_have_imitations=%t, expected log_format=%d", testCase.name, actual, projection.MayHaveImitations(), testCase.expected)
		}
	}
}
