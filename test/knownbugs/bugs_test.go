package knownbugs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var issueLine = regexp.MustCompile(`^- .+ \(([\w-]+)\)\.$`)

// readKnownIssues returns the ID of each list item under "Known issues" in the README.
func readKnownIssues(t *testing.T) []string {
	t.Helper()
	readme, err := os.ReadFile("../../README.md")
	testutil.RequireNoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var ids []string
	for line := range strings.SplitSeq(section, "\n") {
		if match := issueLine.FindStringSubmatch(line); match != nil {
			ids = append(ids, match[1])
		} else if strings.HasPrefix(line, "- ") {
			t.Errorf(`known issue %q does not end with "(ID)."`, line)
		}
	}
	return ids
}

func TestManualListsExactlyTheOpenBugs(t *testing.T) {
	unmatchedIDs := readKnownIssues(t)
	for _, bug := range openBugs {
		index := slices.Index(unmatchedIDs, bug.id)
		if index < 0 {
			t.Errorf("%s has a row in openBugs, but no line in the known issues", bug.id)
			continue
		}
		unmatchedIDs = slices.Delete(unmatchedIDs, index, index+1)
	}
	for _, id := range unmatchedIDs {
		t.Errorf("%s has a line in the known issues, but no row in openBugs", id)
	}
}

func TestEveryBugHasEitherScriptOrReason(t *testing.T) {
	for _, bug := range openBugs {
		if (bug.script == "") == (bug.unreproduced == "") {
			t.Errorf("%s: script=%q unreproduced=%q, expected exactly one", bug.id, bug.script, bug.unreproduced)
		} else if bug.script != "" {
			if _, err := os.Stat(bug.scriptPath()); err != nil {
				t.Errorf("%s: %v", bug.id, err)
			}
		}
	}
}

func TestEveryScriptBelongsToABug(t *testing.T) {
	paths, err := filepath.Glob("scripts/*.py")
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		if !slices.ContainsFunc(slices.Concat(openBugs, fixedBugs), func(bug bug) bool { return bug.scriptPath() == path }) {
			t.Errorf("%s has no row in openBugs or fixedBugs", path)
		}
	}
}

func (b bug) scriptPath() string {
	return filepath.Join("scripts", b.script+".py")
}
