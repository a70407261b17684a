//go:build long

// Package cli tests the chainstore binary against clusters of real processes.
package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const (
	commandTimeout = 2 * time.Minute
	// assumeCompleteVariable lets a test pass input through a pipe. TestCompleteness runs without it.
	assumeCompleteVariable = "CHAINSTORE_ASSUME_COMPLETE=true"
)

// exitCodes is the table in docs/cli.md.
var exitCodes = map[string]int{
	"error": 1, "invalid argument": 2, "not found": 3, "unwritten": 4, "written": 5, "too large": 6, "checksum mismatch": 7,
	"unauthenticated": 8, "permission denied": 9, "wrong epoch": 10, "unavailable": 11, "data lost": 14, "quota exceeded": 15, "interrupted": 130,
}

// shell runs commands in its own working directory.
type shell struct {
	*testing.T
	cluster   *localcluster.Cluster
	directory string
	stateHome string
}

// newShell returns a shell for cluster, which is nil for commands that connect to none.
func newShell(t *testing.T, cluster *localcluster.Cluster) *shell {
	return &shell{t, cluster, t.TempDir(), t.TempDir()}
}

func startCluster(t *testing.T, chainCount int) *localcluster.Cluster {
	return clustertest.Start(t, localcluster.Config{Chains: chainCount, RegistryNodes: 1})
}

// runSubtests runs tests on one cluster, each with a new shell.
func runSubtests(t *testing.T, cluster *localcluster.Cluster, tests map[string]func(*shell)) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(newShell(t, cluster)) })
	}
}

// command is a process with captured output.
type command struct {
	*exec.Cmd
	t              *testing.T
	stdout, stderr bytes.Buffer
}

func (s *shell) newCommand(arguments ...string) *command {
	ctx, cancel := context.WithTimeout(s.Context(), commandTimeout)
	s.Cleanup(cancel)
	c := &command{Cmd: exec.CommandContext(ctx, clustertest.BuildExecutable(s), arguments...), t: s.T}
	c.Dir = s.directory
	c.Env = []string{"TMPDIR=" + s.directory, "XDG_STATE_HOME=" + s.stateHome, assumeCompleteVariable}
	c.Stdout = &c.stdout
	c.Stderr = &c.stderr
	if s.cluster != nil {
		c.Env = append(c.Env, "CHAINSTORE_ENDPOINTS="+strings.Join(s.cluster.Endpoints(), ","))
	}
	return c
}

func (c *command) withInput(input string) *command {
	c.Stdin = strings.NewReader(input)
	return c
}

func (c *command) waitForExit() int {
	c.t.Helper()
	if c.Process == nil {
		testutil.RequireNoError(c.t, c.Start())
	}
	_ = c.Wait() // The exit code describes the failure.
	return c.ProcessState.ExitCode()
}

// noMatchPattern matches the explanation of an empty result, which testEmptyResultsAreExplained checks.
var noMatchPattern = regexp.MustCompile(`^warning: nothing matches: .*\n$`)

// hasExplainedEmptyResult reports whether stdout has no entry, and stderr only says so. usage always prints its headings.
func (c *command) hasExplainedEmptyResult() bool {
	isEmpty := strings.Trim(c.stdout.String(), "[]\n") == "" || c.Args[1] == "usage"
	return isEmpty && noMatchPattern.Match(c.stderr.Bytes())
}

// requireSuccess returns stdout. Without a terminal, a command that succeeds prints nothing else to stderr.
func (c *command) requireSuccess() string {
	c.t.Helper()
	if actual := c.waitForExit(); actual != 0 || c.stderr.Len() > 0 && !c.hasExplainedEmptyResult() {
		c.t.Fatalf("%q: exit code = %d, stderr = %q; expected success", c.Args[1:], actual, &c.stderr)
	}
	return c.stdout.String()
}

// requireFailure checks the exit code, the first words of stderr, and that stderr contains details.
func (c *command) requireFailure(words string, details ...string) {
	c.t.Helper()
	if actual := c.waitForExit(); actual != exitCodes[words] || !strings.HasPrefix(c.stderr.String(), words) {
		c.t.Fatalf("%q: exit code = %d, stderr = %q; expected %d and %q", c.Args[1:], actual, &c.stderr, exitCodes[words], words)
	}
	checkContains(c.t, c.stderr.String(), details...)
}

func (s *shell) run(arguments ...string) string {
	s.Helper()
	return s.newCommand(arguments...).requireSuccess()
}

func decodeJSON[Value any](t testing.TB, text string) (value Value) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decode %q: %v", text, err)
	}
	return value
}

func generateContent(seed byte, sizeBytes int) string {
	return string(testutil.GenerateBytes(seed, sizeBytes))
}

func checkEqual[Value comparable](t testing.TB, description string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s = %.200q, expected %.200q", description, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

func checkContains(t testing.TB, actual string, fragments ...string) {
	t.Helper()
	for _, expected := range fragments {
		if !strings.Contains(actual, expected) {
			t.Errorf("output = %q, expected it to contain %q", actual, expected)
		}
	}
}

func (c *command) interrupt() *command {
	testutil.RequireNoError(c.t, c.Process.Signal(os.Interrupt))
	return c
}
