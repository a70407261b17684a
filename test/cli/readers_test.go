//go:build long

package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestReaders(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 2), map[string]func(*shell){
		"cat selects by time":     testCatSelectsByTime,
		"ls selects by time":      testListSelectsByTime,
		"empty results":           testEmptyResultsAreExplained,
		"position is locked":      testPositionIsLocked,
		"cat resumes":             testCatResumes,
		"position follows output": testPositionFollowsOutput,
		"repeated SIGHUP":         testRepeatedHangupEndsBlockedOutput,
		"position after SIGHUP":   testPositionAfterHangup,
		"position after SIGPIPE":  testPositionAfterClosedPipe,
		"bad times and positions": testBadTimesAndPositions,
	})
}

func testCatSelectsByTime(s *shell) {
	for _, content := range []string{"a", "b", "c"} {
		s.appendBlob(content, "timed")
	}
	var times []string
	for line := range strings.Lines(s.run("cat", "timed", "--json")) {
		times = append(times, decodeJSON[client.Blob](s, line).Time.Format(time.RFC3339Nano))
	}
	checkEqual(s, "since", s.run("cat", "timed", "--since", times[1]), "bc")
	checkEqual(s, "until", s.run("cat", "timed", "--until", times[1]), "a")
	checkEqual(s, "both", s.run("cat", "timed", "--since", times[1], "--until", times[2]), "b")
	checkEqual(s, "since an age", s.run("cat", "timed", "--since", "1h"), "abc")
	checkEqual(s, "until an age", s.run("cat", "timed", "--until", "1h"), "")
}

func testListSelectsByTime(s *shell) {
	var times []string
	for _, name := range []string{"run/sub/old", "run/b", "run/a"} {
		object := decodeJSON[client.Object](s, s.newCommand("put", "-", name, "--json").withInput("x").requireSuccess())
		times = append(times, object.Time.Format(time.RFC3339Nano))
	}
	listNames := func(arguments ...string) (names string) {
		for _, object := range decodeJSON[[]client.Object](s, s.run(append([]string{"ls", "run", "--json"}, arguments...)...)) {
			names += object.Name + " "
		}
		return names
	}
	checkEqual(s, "since", listNames("-r", "--since", times[1]), "run/a run/b ")
	checkEqual(s, "until", listNames("-r", "--until", times[1]), "run/sub/old ")
	checkEqual(s, "one level", listNames("--since", times[1], "--until", times[2]), "run/b ")
	checkEqual(s, "a directory", listNames("--until", times[2]), "run/b run/sub/ ")
	checkEqual(s, "the future", listNames("--since", "2999-01-01"), "")
	checkEqual(s, "checksum lines", strings.Count(s.run("ls", "run", "--sha256sum", "--since", times[1]), "\n"), 2)
	s.newCommand("ls", "run", "--sha256sum", "--until", "1h").requireFailure("not found", "in that time")
}

// followUntil returns a running follower whose whole output so far is expected.
func (s *shell) followUntil(expected string, arguments ...string) *command {
	s.Helper()
	follower := s.newCommand(append(arguments, "--follow")...)
	follower.Stdout = nil
	output, err := follower.StdoutPipe()
	testutil.RequireNoError(s, err)
	testutil.RequireNoError(s, follower.Start())
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(output, actual)
	testutil.RequireNoError(s, err)
	checkEqual(s, "followed output", string(actual), expected)
	return follower
}

func testCatResumes(s *shell) {
	cat := []string{"cat", "resumed", "--position-file", "position"}
	store := s.connect()
	hole, err := store.Reserve(s.Context(), "resumed", 10)
	testutil.RequireNoError(s, err)
	writeByte := func(offset int64, text string) {
		_, err := store.Write(s.Context(), hole.File, hole.Offset+offset, []byte(text))
		testutil.RequireNoError(s, err)
	}
	writeByte(9, "a")
	s.appendBlob("b", "resumed")
	s.followUntil("ab", cat...).interrupt().requireSuccess()
	checkEqual(s, "output without new blobs", s.run(cat...), "")

	// A keyed append goes to the chain of its key.
	writeByte(0, "c")
	expected := "c"
	for files := map[string]bool{}; len(files) < 2; {
		content := fmt.Sprint(len(expected), ",")
		files[s.appendBlob(content, "resumed", "--idempotency-key", content).File] = true
		expected += content
	}
	checkEqual(s, "output after a hole was filled", s.run(cat...), expected)

	// An idle follower saves its position without a signal.
	saved := s.readFiles(".")["position"]
	writeByte(5, "d")
	follower := s.followUntil("d", cat...)
	testutil.WaitUntilTrue(s, "the position is saved", func() bool {
		current, err := os.ReadFile(s.resolvePath("position"))
		return err == nil && string(current) != saved
	})
	follower.kill()
	writeByte(1, "e")
	checkEqual(s, "output after SIGKILL", s.run(cat...), "e")
}

// catchHangup gives children the default action for SIGHUP: they inherit an ignored signal, but not a handled one.
func catchHangup() (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	return func() { signal.Stop(signals) }
}

func testPositionAfterHangup(s *shell) {
	defer catchHangup()()
	cat := []string{"cat", "hangup", "--position-file", "position"}
	s.appendBlob("a", "hangup")
	follower := s.followUntil("a", cat...)
	testutil.RequireNoError(s, follower.Process.Signal(syscall.SIGHUP))
	follower.requireSuccess()
	checkEqual(s, "output after SIGHUP", s.run(cat...), "")

	follower = s.newCommand(append(cat, "--follow")...)
	follower.Args = append([]string{"sh", "-c", `trap '' HUP; exec "$@"`, "sh"}, follower.Args...)
	follower.Path = "/bin/sh"
	follower.Stdout = nil
	output, err := follower.StdoutPipe()
	testutil.RequireNoError(s, errors.Join(err, follower.Start()))
	defer follower.kill()
	for range 3 {
		s.appendBlob("b", "hangup")
		_, err := io.ReadFull(output, make([]byte, 1))
		testutil.RequireNoError(s, errors.Join(err, follower.Process.Signal(syscall.SIGHUP)))
	}
}

func testRepeatedHangupEndsBlockedOutput(s *shell) {
	defer catchHangup()()
	s.appendBlob(strings.Repeat("a", 2<<20), "blocked")
	follower := s.newCommand("cat", "blocked", "--position-file", "position", "--follow")
	follower.Stdout = nil
	output, err := follower.StdoutPipe()
	testutil.RequireNoError(s, errors.Join(err, follower.Start()))
	_, err = io.ReadFull(output, make([]byte, 1))
	testutil.RequireNoError(s, err)
	timeout := time.AfterFunc(testutil.WaitTimeout, func() { _ = follower.Process.Kill() })
	defer timeout.Stop()
	go func() {
		for follower.Process.Signal(syscall.SIGHUP) == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	err = follower.Wait()
	if actual := follower.ProcessState.Sys().(syscall.WaitStatus).Signal(); actual != syscall.SIGHUP {
		s.Errorf("cat ended with %v, expected SIGHUP", err)
	}
}

func testPositionAfterClosedPipe(s *shell) {
	cat := []string{"cat", "closed", "--position-file", "position"}
	s.appendBlob("a", "closed")
	follower := s.newCommand(append(cat, "--follow")...)
	follower.Stdout = nil
	output, err := follower.StdoutPipe()
	testutil.RequireNoError(s, errors.Join(err, follower.Start()))
	_, err = io.ReadFull(output, make([]byte, 1))
	testutil.RequireNoError(s, errors.Join(err, output.Close()))
	s.appendBlob("b", "closed")
	follower.requireFailure("error", "broken pipe")
	checkEqual(s, "output after SIGPIPE", s.run(cat...), "b")
}

func testPositionFollowsOutput(s *shell) {
	s.appendBlob("a", "refused")
	failing := s.newCommand("cat", "refused", "--position-file", "position")
	s.writeFiles(map[string]string{"read-only": ""})
	failing.Stdout = s.openFile("read-only", os.O_RDONLY)
	failing.requireFailure("error")
	cat := []string{"cat", "refused", "--position-file", "position"}
	s.newCommand(cat...).addRedirection(">&-").requireExit("invalid argument", "stdout is closed")
	checkEqual(s, "output after a failed write", s.run(cat...), "a")
	s.appendBlob("b", "refused")
	s.newCommand(cat...).addRedirection(">/dev/null").requireExit("")
	checkEqual(s, "output after >/dev/null", s.run(cat...), "")
}

func testBadTimesAndPositions(s *shell) {
	s.appendBlob("a", "checked")
	s.run("cat", "checked", "--position-file", "position")
	s.writeFiles(map[string]string{"other.json": `{"samples": 3}`})
	for arguments, detail := range map[string]string{
		"cat checked --since yesterday":            "yesterday",
		"ls --until=":                              `until is ""`,
		"ls --since 2027-01-08 --until 2027-01-08": "until is 2027-01-09",
		"ls --since 1h --until 2h":                 "is before",
		"cat checked --follow --until 1h":          "exclude each other",
		"cat other --position-file position":       `prefix "other"`,
		"cat checked --position-file other.json":   "not a position",
		"cat checked --position-file .":            "directory",
		"cat checked --position-file=":             "is empty",
	} {
		s.newCommand(strings.Fields(arguments)...).requireFailure("invalid argument", detail)
	}
	checkEqual(s, "refused file", s.readFiles(".")["other.json"], `{"samples": 3}`)
	unwritable := s.newCommand("cat", "checked", "--position-file", "missing/position")
	unwritable.requireFailure("error", "missing/position")
	checkEqual(s, "output without a position", unwritable.stdout.String(), "")
}

func testPositionIsLocked(s *shell) {
	cat := []string{"cat", "locked", "--position-file", "position"}
	s.appendBlob("a", "locked")
	follower := s.followUntil("a", cat...)
	s.newCommand(cat...).requireExit("unavailable", "another process")
	follower.interrupt().requireSuccess()
	checkEqual(s, "output of the next run", s.run(cat...), "")
}
