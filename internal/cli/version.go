package cli

import (
	"fmt"
	"regexp"
	"runtime/debug"
)

// pseudoVersionPattern captures the abbreviated commit of a module pseudo-version.
var pseudoVersionPattern = regexp.MustCompile(`[-.][0-9]{14}-([0-9a-f]{12})(\+|$)`)

// readVersion returns the output of --version for the running binary.
func readVersion() string {
	info, hasInfo := debug.ReadBuildInfo()
	if !hasInfo {
		return "chainstore (no build information)"
	}
	return formatVersion(info)
}

func formatVersion(info *debug.BuildInfo) string {
	return fmt.Sprintf("chainstore %s, commit %s, built with %s", info.Main.Version, describeCommit(info), info.GoVersion)
}

// describeCommit returns the commit that Go recorded. A build in a Git clone has it in its
// settings, and `go install MODULE@COMMIT` only in the module's pseudo-version.
func describeCommit(info *debug.BuildInfo) string {
	settings := make(map[string]string)
	for _, setting := range info.Settings {
		settings[setting.Key] = setting.Value
	}
	revision := settings["vcs.revision"]
	match := pseudoVersionPattern.FindStringSubmatch(info.Main.Version)
	switch {
	case revision != "" && settings["vcs.modified"] == "true":
		return revision + " with uncommitted changes"
	case revision != "":
		return revision
	case match != nil:
		return match[1]
	}
	return "unknown (build in a Git clone with -buildvcs=auto)"
}
