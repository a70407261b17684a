//go:build long

package cli

import (
	"bufio"
	"os"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/demo"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func (s *shell) checkDirectoryIsEmpty() {
	entries, err := os.ReadDir(s.directory)
	testutil.RequireNoError(s, err)
	checkEqual(s, "number of temporary directories", len(entries), 0)
}

func TestDemoVerifiesEveryAppend(t *testing.T) {
	s := newShell(t, nil)
	run := s.newCommand("demo", "--json")
	if actual := run.waitForExit(); actual != 0 {
		t.Fatalf("exit code = %d, expected 0; stderr:\n%s", actual, &run.stderr)
	}
	if report := decodeJSON[demo.Report](t, run.stdout.String()); report.Appends < report.Instruments || report.Verified != report.Appends {
		t.Errorf("report = %+v, expected appends from the instruments, all verified", report)
	}
	checkContains(t, run.stderr.String(), "SIGKILL", "full member again", "All checks passed")
	s.checkDirectoryIsEmpty()
}

func TestDemoCleansUpWhenInterrupted(t *testing.T) {
	for _, step := range []string{"Starting", "Restarting"} {
		s := newShell(t, nil)
		run := s.newCommand("demo")
		run.Stdout = nil
		output, err := run.StdoutPipe()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, run.Start())
		for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), step); {
		}
		run.interrupt().requireFailure("interrupted")
		s.checkDirectoryIsEmpty()
	}
}
