//go:build long

package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestCompleteness(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){
		"pipe needs an option": testPipeNeedsOption,
		"size and digest":      testSizeAndDigest,
		"command":              testPutOfCommand,
		"interrupted command":  testInterruptedCommand,
		"separator":            testSeparatorBeforeName,
		"sync needs an option": testSyncNeedsOption,
	})
}

// newDefaultCommand is newCommand without assumeCompleteVariable.
func (s *shell) newDefaultCommand(arguments ...string) *command {
	c := s.newCommand(arguments...)
	c.Env = slices.DeleteFunc(c.Env, func(variable string) bool { return variable == assumeCompleteVariable })
	c.Env = append(c.Env, "PATH="+os.Getenv("PATH"))
	return c
}

func testPipeNeedsOption(s *shell) {
	for _, path := range []string{"-", "/dev/stdin"} {
		s.newDefaultCommand("put", path, "pipe/refused").withInput("AC").
			requireFailure("invalid argument", "-- COMMAND", "--size", "--sha256", "--assume-complete", assumeCompleteVariable)
	}
	s.writeFiles(map[string]string{"file": "ACGT"})
	s.newDefaultCommand("put", "-", "pipe/file").addRedirection("<file").requireSuccess()
	s.newDefaultCommand("put", "/dev/null", "pipe/null").requireSuccess()
	s.newDefaultCommand("put", "-", "pipe/flag", "--assume-complete").withInput("AC").requireSuccess()
	checkEqual(s, "names", s.listNames("-r", "pipe/"), "pipe/file|pipe/flag|pipe/null")
}

func testSizeAndDigest(s *shell) {
	for _, sizeBytes := range []int{4, 9 << 20} {
		content := generateContent(1, sizeBytes)
		s.writeFiles(map[string]string{"truncated": content[:sizeBytes-1]})
		for flag, value := range map[string]string{"--size": fmt.Sprint(sizeBytes), "--sha256": fmt.Sprintf("%X", sha256.Sum256([]byte(content)))} {
			name := fmt.Sprint("expected/", sizeBytes, flag)
			for _, input := range []string{"", content[:sizeBytes-1], content + "x"} {
				s.newDefaultCommand("put", "-", name, flag, value).withInput(input).requireFailure("checksum mismatch", strings.ToLower(value))
			}
			s.newDefaultCommand("put", "truncated", name, flag, value).requireFailure("checksum mismatch", strings.ToLower(value))
			s.newCommand("get", name, "-").requireFailure("not found")
			s.newDefaultCommand("put", "-", name, flag, value).withInput(content).requireSuccess()
			checkEqual(s, "content", s.run("get", name, "-"), content)
		}
	}
	for _, flag := range []string{"--size=-1", "--size=", "--size=4K", "--sha256=", "--sha256=abc", "--sha256=" + strings.Repeat("g", 64)} {
		option, _, _ := strings.Cut(flag, "=")
		s.newCommand("put", "-", "expected/flag", flag).withInput("").requireFailure("invalid argument", option)
	}
	s.newCommand("put", "-r", ".", "expected/tree", "--size", "4").requireFailure("invalid argument", "--size")
}

func testPutOfCommand(s *shell) {
	content := generateContent(1, 9<<20)
	s.writeFiles(map[string]string{"large": content})
	for script, expected := range map[string]string{
		"printf AC; kill -KILL $$":    "killed",
		"cat large; exit 3":           "exit status 3",
		"printf AC; exec >&-; exit 4": "exit status 4",
		"echo reason >&2; exit 1":     "reason",
	} {
		s.newDefaultCommand("put", "command/a", "--", "sh", "-c", script).requireExit("error", expected, "no object was created")
	}
	s.newDefaultCommand("put", "command/a", "--", "missing-program").requireFailure("invalid argument", "missing-program")
	s.newDefaultCommand("put", "command/a", "--size", "3", "--", "yes").requireFailure("checksum mismatch", "--size")
	s.newDefaultCommand("put", "command//a", "--", "touch", "started").requireFailure("invalid argument", "command//a")
	s.newDefaultCommand("put", "command/a", "--", "cat").withInput("AC").requireFailure("invalid argument", "</dev/null", "--assume-complete")
	checkEqual(s, "names", s.listNames("-r", "command/"), "")
	checkEqual(s, "files", len(s.readFiles(".")), 1)

	s.newDefaultCommand("put", "--assume-complete", "command/a", "--", "cat", "--", "large", "-").withInput("end").requireSuccess()
	checkEqual(s, "content", s.run("get", "command/a", "-"), content+"end")
	s.newDefaultCommand("put", "command/b", "--", "printf", "%s|", "a,b", "", "--help", "-r").requireSuccess()
	checkEqual(s, "arguments", s.run("get", "command/b", "-"), "a,b||--help|-r|")
}

// The command answers Ctrl-C with exit code 0, as many recorders do.
func testInterruptedCommand(s *shell) {
	c := s.newDefaultCommand("put", "interrupted", "--", "sh", "-c", "trap 'exit 0' INT; printf AC; touch started; while :; do sleep 0.01; done")
	c.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	testutil.RequireNoError(s, c.Start())
	testutil.WaitUntilTrue(s, "the command has started", func() bool { return len(s.readFiles(".")) == 1 })
	testutil.RequireNoError(s, syscall.Kill(-c.Process.Pid, syscall.SIGINT))
	c.requireExit("interrupted")
	checkEqual(s, "names", s.listNames("interrupted"), "")
}

func testSeparatorBeforeName(s *shell) {
	s.writeFiles(map[string]string{"-file": "1", "file": "2"})
	s.run("put", "--", "-file", "separator/a")
	s.run("put", "file", "--", "-separator")
	s.newCommand("put", "-", "--", "separator/b").withInput("3").requireSuccess()
	checkEqual(s, "contents", s.run("get", "separator/a", "-")+s.run("get", "--", "-separator", "-")+s.run("get", "separator/b", "-"), "123")
	s.newCommand("put", "./file", "--", "./file").requireFailure("invalid argument", "omit --")
	s.newCommand("put", "file", "separator/c", "extra").requireFailure("invalid argument", `"extra"`)
	s.newCommand("put", "file", "separator/c", "--", "true").requireFailure("invalid argument", `"true"`)
}

func testSyncNeedsOption(s *shell) {
	s.writeFiles(map[string]string{"run/reads": "AC"})
	arguments := []string{"sync", "run", "fragment", "--settle", "0s"}
	s.newDefaultCommand(arguments...).requireFailure("invalid argument", "--marker", "--assume-complete", assumeCompleteVariable)
	checkContains(s, s.newDefaultCommand(append(arguments, "--dry-run")...).requireSuccess(), "1 planned")
	s.newDefaultCommand(append(arguments, "--marker", "done")...).requireExit("unwritten")
	checkEqual(s, "names", s.listNames("-r", "fragment"), "")
	s.newDefaultCommand(append(arguments, "--assume-complete")...).requireSuccess()
	checkEqual(s, "content", s.run("get", "fragment/reads", "-"), "AC")
}
