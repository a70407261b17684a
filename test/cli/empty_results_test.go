//go:build long

package cli

import (
	"bufio"
	"strings"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func testEmptyResultsAreExplained(s *shell) {
	s.appendBlob("a", "site/camera")
	s.appendBlob("a", "site/camera/0")
	s.newCommand("put", "-", "site/run/a").withInput("x").requireSuccess()
	for arguments, expected := range map[string]string{
		"cat site/camera":                    "",
		"cat site/camera --until 1h":         "",
		"cat site/camrea":                    `prefix "site/camrea" has no blobs`,
		"cat site":                           `prefix "site" has no blobs`,
		"cat site/camrea --since 1h":         "has no blobs",
		"cat site/camrea --position-file at": "has no blobs",
		"ls site/run":                        "",
		"ls site/rnu --json":                 `no object name starts with "site/rnu"`,
		"ls site/run/*":                      "is no pattern",
		"ls site/ --since 2999-01-01":        "was stored in that time",
		"files site":                         "",
		"files site/cam":                     `no file is below the prefix "site/cam"`,
		"usage site --silent-for 1h":         "",
		"usage stie --silent-for 1h":         `no usage is recorded for the prefix "stie"`,
	} {
		command := s.newCommand(strings.Fields(arguments)...)
		command.requireSuccess()
		if actual := command.stderr.String(); !strings.Contains(actual, expected) || expected == "" && actual != "" {
			s.Errorf("%s: stderr = %q, expected %q", arguments, actual, expected)
		}
	}

	follower := s.newCommand("cat", "site/camrea", "--follow")
	follower.Stderr = nil
	stderr, err := follower.StderrPipe()
	testutil.RequireNoError(s, err)
	testutil.RequireNoError(s, follower.Start())
	line, _ := bufio.NewReader(stderr).ReadString('\n')
	checkContains(s, line, "has no blobs")
	testutil.RequireNoError(s, follower.Process.Kill())
	follower.waitForExit()
}
