package cli

import (
	"runtime/debug"
	"testing"
)

func TestVersionNamesTheCommit(t *testing.T) {
	const revision = "0123456789abcdef0123456789abcdef01234567"
	const unknown = "unknown (build in a Git clone with -buildvcs=auto)"
	buildSettings := func(isModified string) []debug.BuildSetting {
		return []debug.BuildSetting{{Key: "vcs.revision", Value: revision}, {Key: "vcs.modified", Value: isModified}}
	}
	testCases := []struct {
		name, version  string
		settings       []debug.BuildSetting
		expectedCommit string
	}{
		{"tagged clone", "v1.2.0", buildSettings("false"), revision},
		{"modified clone", "v1.2.0+dirty", buildSettings("true"), revision + " with uncommitted changes"},
		{"module at a commit", "v0.0.0-20270108110000-0123456789ab", nil, "0123456789ab"},
		{"module at a commit after a tag", "v1.2.1-0.20270108110000-0123456789ab", nil, "0123456789ab"},
		{"module at a tag", "v1.2.0", nil, unknown},
		{"no repository", "(devel)", nil, unknown},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			info := &debug.BuildInfo{GoVersion: "go1.26.0", Main: debug.Module{Version: testCase.version}, Settings: testCase.settings}
			actual := formatVersion(info)
			expected := "chainstore " + testCase.version + ", commit " + testCase.expectedCommit + ", built with go1.26.0"
			if actual != expected {
				t.Errorf("version = %q, expected %q", actual, expected)
			}
		})
	}
}
