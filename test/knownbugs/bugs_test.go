package knownbugs

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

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

func TestEveryScriptBelongsToAnOpenBug(t *testing.T) {
	paths, err := filepath.Glob("scripts/*.py")
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		if !slices.ContainsFunc(openBugs, func(bug bug) bool { return bug.scriptPath() == path }) {
			t.Errorf("%s has no row in openBugs", path)
		}
	}
}

func (b bug) scriptPath() string {
	return filepath.Join("scripts", b.script+".py")
}
