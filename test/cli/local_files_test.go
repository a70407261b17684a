//go:build long

package cli

// This file tests what happens to local files and their writers while a command runs.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestLocalFiles(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){
		"interrupted pipe":       testInterruptedPipe,
		"closed stdin":           testClosedStdin,
		"replaced partial file":  testReplacedPartialFile,
		"shared partial file":    testSharedPartialFile,
		"partial link":           testPartialLink,
		"filled empty file":      testFilledEmptyFile,
		"target appears":         testTargetAppears,
		"mapped writes settle":   testMappedWritesSettle,
		"mapped write is found":  testMappedWriteIsFound,
		"parent of a link":       testParentOfLink,
		"link inside the target": testLinkInsideTarget,
		"link to stdout":         testLinkToStdout,
		"directory becomes link": testDirectoryBecomesLink,
		"opened during compare":  testOpenedDuringCompare,
		"mapped during compare":  testMappedDuringCompare,
		"settle follows a close": testSettleFollowsClose,
		"every settled version":  testEverySettledVersion,
		"leased file":            testLeasedFile,
		"conflict among markers": testConflictAmongMarkers,
		"unrepresentable time":   testUnrepresentableTime,
	})
}

// firstProgress runs action when a transfer has copied its first bytes.
type firstProgress struct {
	once   sync.Once
	action func()
}

func (*firstProgress) SetTotal(int64) {}

func (p *firstProgress) Advance(int64) { p.once.Do(p.action) }

func (s *shell) getWithAction(ctx context.Context, name, target string, action func()) error {
	copier := &transfer.Copier{Client: s.connect(), Progress: &firstProgress{action: action}}
	_, err := copier.GetFile(ctx, name, s.resolvePath(target))
	return err
}

func (s *shell) findPartialFile() string {
	paths, err := filepath.Glob(s.resolvePath(".chainstore-*.partial"))
	if err != nil || len(paths) != 1 {
		s.Errorf("partial files = %q, %v; expected one", paths, err)
		return ""
	}
	return paths[0]
}

func (c *command) addRedirection(redirection string) *command {
	c.Args = append([]string{"sh", "-c", `exec "$0" "$@" ` + redirection, c.Path}, c.Args[1:]...)
	c.Path = "/bin/sh"
	return c
}

func testClosedStdin(s *shell) {
	newPut := func(path, name, redirection string) *command {
		return s.newCommand("put", path, name).addRedirection(redirection)
	}
	for _, path := range []string{"-", "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"} {
		newPut(path, "stdin/closed", "<&-").requireExit("invalid argument", "stdin is closed")
		newPut(path, "stdin/empty", "</dev/null").requireExit("")
	}
	newPut("/dev/null", "stdin/null", "<&-").requireExit("")
	checkEqual(s, "names", s.listNames("-r", "stdin/"), "stdin/empty|stdin/null")
}

// The signal follows the end of input, as it may when both processes of a pipeline get it.
func testInterruptedPipe(s *shell) {
	for _, arguments := range [][]string{{"put", "-", "pipe/a"}, {"put", "/dev/stdin", "pipe/b"}, {"append", "pipe/c"}} {
		c := s.newCommand(arguments...)
		input, err := c.StdinPipe()
		testutil.RequireNoError(s, errors.Join(err, c.Start()))
		// This exceeds the pipe's buffer, so the command is reading.
		_, err = io.WriteString(input, generateContent(1, 1<<20))
		testutil.RequireNoError(s, err)
		// While it is stopped, the end of input and the signal arrive together.
		testutil.RequireNoError(s, c.Process.Signal(syscall.SIGSTOP))
		var information unix.Siginfo
		testutil.RequireNoError(s, errors.Join(unix.Waitid(unix.P_PID, c.Process.Pid, &information, unix.WSTOPPED, nil), input.Close()))
		testutil.RequireNoError(s, c.interrupt().Process.Signal(syscall.SIGCONT))
		c.requireExit("interrupted")
	}
	checkEqual(s, "stored data", s.listNames("-r", "pipe")+s.run("cat", "pipe/c"), "")
}

func testReplacedPartialFile(s *shell) {
	s.newCommand("put", "-", "replaced").withInput("content").requireSuccess()
	err := s.getWithAction(s.Context(), "replaced", "target", func() {
		path := s.findPartialFile()
		testutil.RequireNoError(s, errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, len("content")), 0o666)))
	})
	checkContains(s, fmt.Sprint(err), "was deleted or replaced")
	if _, err := os.Lstat(s.resolvePath("target")); err == nil {
		s.Error("target exists, expected no file")
	}
	s.findPartialFile()
}

// Another host completes and publishes the file that this download has open.
func testSharedPartialFile(s *shell) {
	content := generateContent(1, 100<<20)
	s.newCommand("put", "-", "shared").withInput(content).requireSuccess()
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	err := s.getWithAction(ctx, "shared", "target", func() {
		testutil.RequireNoError(s, os.Rename(s.findPartialFile(), s.resolvePath("target")))
		_, err := s.openFile("target", os.O_WRONLY).WriteString(content)
		testutil.RequireNoError(s, err)
		cancel()
	})
	if !errors.Is(err, context.Canceled) {
		s.Errorf("error = %v, expected a cancellation", err)
	}
	s.checkFiles(".", map[string]string{"target": content})
}

func testPartialLink(s *shell) {
	s.newCommand("put", "-", "linked").withInput("content").requireSuccess()
	var partialPath string
	testutil.RequireNoError(s, s.getWithAction(s.Context(), "linked", "target", func() { partialPath = s.findPartialFile() }))
	testutil.RequireNoError(s, os.Link(s.resolvePath("target"), partialPath))
	s.run("get", "linked", "target")
	s.checkFiles(".", map[string]string{"target": "content"})
}

func testFilledEmptyFile(s *shell) {
	s.newCommand("put", "-", "filled").withInput("content").requireSuccess()
	s.writeFiles(map[string]string{"written": "", "open": "", "private": ""})
	for target, action := range map[string]func(){
		"written": func() { s.appendToFile("written", "local") },
		"open":    func() { s.openFile("open", os.O_WRONLY) },
	} {
		if err := s.getWithAction(s.Context(), "filled", target, action); !errors.Is(err, client.ErrWritten) {
			s.Errorf("error for %q = %v, expected ErrWritten", target, err)
		}
	}
	testutil.RequireNoError(s, os.Chmod(s.resolvePath("private"), 0o600))
	s.run("get", "filled", "private")
	s.checkFiles(".", map[string]string{"written": "local", "open": "", "private": "content"})
	info, err := os.Stat(s.resolvePath("private"))
	testutil.RequireNoError(s, err)
	checkEqual(s, "mode", info.Mode(), 0o600)
}

func testTargetAppears(s *shell) {
	s.newCommand("put", "-", "appears").withInput("content").requireSuccess()
	s.writeFiles(map[string]string{"empty": ""})
	files := map[string]string{"equal": "content", "empty": "content", "other": "CONTENT"}
	for target, expected := range map[string]error{"equal": nil, "empty": nil, "other": client.ErrWritten} {
		err := s.getWithAction(s.Context(), "appears", target, func() { s.writeFiles(map[string]string{target: files[target]}) })
		if !errors.Is(err, expected) {
			s.Errorf("error for %q = %v, expected %v", target, err, expected)
		}
	}
	s.checkFiles(".", files)
}

func testParentOfLink(s *shell) {
	s.newCommand("put", "-", "parent/a").withInput("content").requireSuccess()
	s.writeFiles(map[string]string{"home/a": "unrelated", "data/run/b": ""})
	testutil.RequireNoError(s, os.Symlink("../data/run", s.resolvePath("home/current")))
	for _, target := range []string{"home/current/../a", "home/current/.."} {
		s.run("get", "parent/a", target, "--overwrite")
		testutil.RequireNoError(s, os.Remove(s.resolvePath("data/a")))
	}
	testutil.RequireNoError(s, transfer.ReplaceStateFile(s.directory+"/home/current/../run/state", nil))
	testutil.RequireNoError(s, os.Remove(s.resolvePath("home/current")))
	s.checkFiles(".", map[string]string{"home/a": "unrelated", "data/run/b": "", "data/run/state": ""})
}

func testLinkInsideTarget(s *shell) {
	s.writeFiles(map[string]string{"source/new/a": "new", "source/latest/a": "old", "source/latest/b": "old", "target/new/a": "new"})
	s.run("put", "-r", "source", "inside")
	testutil.RequireNoError(s, os.Symlink("new", s.resolvePath("target/latest")))
	s.newCommand("get", "-r", "inside", "target", "--overwrite").requireExit("written", "2 of 3 files failed", "expected a directory")
	s.checkFiles("target/new", map[string]string{"a": "new"})
}

func testLinkToStdout(s *shell) {
	s.newCommand("put", "-", "stdout").withInput("content").requireSuccess()
	checkEqual(s, "output", s.run("get", "stdout", "/dev/fd/1"), "content")
}

func testDirectoryBecomesLink(s *shell) {
	s.writeFiles(map[string]string{"run/sub/a": "inside", "outside/a": "secret"})
	tree, err := transfer.OpenTree(s.resolvePath("run"))
	testutil.RequireNoError(s, err)
	testutil.RequireNoError(s, errors.Join(os.RemoveAll(s.resolvePath("run/sub")), os.Symlink("../outside", s.resolvePath("run/sub"))))
	entry := tree.Stat("sub/a")
	_, readError := tree.ComputeSHA256(s.Context(), entry)
	if !errors.Is(entry.Err, os.ErrNotExist) || !errors.Is(readError, os.ErrNotExist) {
		s.Errorf("errors = %v, %v; expected the file to have vanished", entry.Err, readError)
	}
}

func testOpenedDuringCompare(s *shell) {
	s.writeFiles(map[string]string{"run/a": "1"})
	s.run("put", "-r", "run", "opened")
	_, err := ingest.Compare(s.Context(), s.newIngestConfig("opened", func(ingest.FileResult) { s.openFile("run/a", os.O_WRONLY|os.O_APPEND) }), 2)
	checkContains(s, fmt.Sprint(err), `"a": file is open for writing`)
}

// useMemoryDirectory moves the shell to a tmpfs.
func (s *shell) useMemoryDirectory() {
	directory, err := os.MkdirTemp("/dev/shm", "shell")
	testutil.RequireNoError(s, err)
	s.Cleanup(func() { os.RemoveAll(directory) })
	s.directory = directory
}

// incrementMappedByte changes no timestamp of run/a on tmpfs, because it reads the page first.
func (s *shell) incrementMappedByte() {
	file := s.openFile("run/a", os.O_RDWR)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	testutil.RequireNoError(s, err)
	if value := mapping[0]; value != 0 {
		mapping[0] = value + 1
	}
	testutil.RequireNoError(s, errors.Join(unix.Munmap(mapping), file.Close()))
}

// The write lies between two probes for writers, so only the content shows it.
func testMappedWritesSettle(s *shell) {
	s.useMemoryDirectory()
	s.writeFiles(map[string]string{"run/a": "1"})
	// A subdirectory is listed after the first probes of its parent's files.
	s.writeFiles(map[string]string{"run/later/b.tmp": ""})
	var status ingest.Status
	config := ingest.SyncConfig{SettleTime: 2 * time.Second, TemporaryPatterns: ingest.DefaultTemporaryPatterns}
	config.Config = s.newIngestConfig("settling", func(result ingest.FileResult) {
		if result.Path == "a" {
			status = result.Status
		} else {
			s.incrementMappedByte()
		}
	})
	_, _ = ingest.Sync(s.Context(), config) // The temporary file waits in any case.
	checkEqual(s, "status without a marker", status, ingest.StatusWaiting)

	s.writeFiles(map[string]string{"run/done": ""})
	var once sync.Once
	var writeTime time.Time
	config = ingest.SyncConfig{SettleTime: time.Second, Marker: "done", IsWatching: true}
	config.OnNotice = func(string) {
		once.Do(func() {
			time.Sleep(config.SettleTime / 2)
			writeTime = time.Now()
			s.incrementMappedByte()
		})
	}
	config.Config = s.newIngestConfig("settling-marked", func(result ingest.FileResult) {
		if elapsed := time.Since(writeTime); elapsed < config.SettleTime {
			s.Errorf("%q is %s %v after a write, expected at least %v", result.Path, result.Status, elapsed, config.SettleTime)
		}
	})
	_, err := ingest.Sync(s.Context(), config)
	testutil.RequireNoError(s, err)
}

func testMappedWriteIsFound(s *shell) {
	s.useMemoryDirectory()
	store := s.connect()
	s.writeFiles(map[string]string{"run/a": "1"})
	s.run("sync", "run", "found", "--settle", "0s")
	s.incrementMappedByte()
	watch := s.startCommand("sync", "run", "found", "--watch", "--settle", "0s")
	defer watch.kill()
	for _, content := range []string{"2", "3"} {
		s.waitForObject(store, fmt.Sprintf("found/a.sha256-%.8x", sha256.Sum256([]byte(content))))
		s.incrementMappedByte()
	}
}

func testMappedDuringCompare(s *shell) {
	s.useMemoryDirectory()
	s.writeFiles(map[string]string{"run/a": "1"})
	s.run("put", "-r", "run", "mapped")
	s.run("compare", "run", "mapped")
	_, err := ingest.Compare(s.Context(), s.newIngestConfig("mapped", func(ingest.FileResult) {
		s.incrementMappedByte()
	}), 2)
	checkContains(s, fmt.Sprint(err), "the directory has changed")
}

// No timestamp shows how recently a file was closed, or whether the clock that stamped it is slow.
func testSettleFollowsClose(s *shell) {
	const settleTime = 500 * time.Millisecond
	s.writeFiles(map[string]string{"run/a": "1", "run/done": ""})
	writer := s.openFile("run/a", os.O_WRONLY)
	time.Sleep(settleTime)
	testutil.RequireNoError(s, writer.Close())
	for _, marker := range []string{"", "done"} {
		start := time.Now()
		config := ingest.SyncConfig{SettleTime: settleTime, Marker: marker}
		config.Config = s.newIngestConfig("closed"+marker, func(result ingest.FileResult) {
			if elapsed := time.Since(start); elapsed < settleTime {
				s.Errorf("%q is %s after %v, expected at least %v", result.Path, result.Status, elapsed, settleTime)
			}
		})
		_, err := ingest.Sync(s.Context(), config)
		testutil.RequireNoError(s, err)
	}
}

// A settle time that doubled with each version would exceed the timeout.
func testEverySettledVersion(s *shell) {
	const versionCount = 9
	store := s.connect()
	s.writeFiles(map[string]string{"run/frame": "0"})
	start := time.Now()
	watch := s.startCommand("sync", "run", "versions", "--watch", "--settle", "500ms")
	defer watch.kill()
	s.waitForObject(store, "versions/frame")
	for version := 1; version < versionCount; version++ {
		content := strings.Repeat("v", version)
		s.writeFiles(map[string]string{"run/frame": content})
		s.waitForObject(store, fmt.Sprintf("versions/frame.sha256-%.8x", sha256.Sum256([]byte(content))))
	}
	if elapsed := time.Since(start); elapsed > time.Minute {
		s.Errorf("%d versions took %v, expected under a minute", versionCount, elapsed)
	}
}

func testLeasedFile(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/summary": "early", "run/log": ""})
	_, err := unix.FcntlInt(s.openFile("run/log", os.O_RDWR).Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	testutil.RequireNoError(s, err)
	s.newCommand("sync", "run", "leased", "--marker", "done", "--settle", "0s").requireExit("unwritten", `"log": file is open for writing`)
	checkEqual(s, "names", s.listNames("-r", "leased"), "")
}

func testConflictAmongMarkers(s *shell) {
	s.writeFiles(map[string]string{"run/done_a": "1", "run/done_b": "1"})
	for _, conflicting := range []string{"done_a", "done_b"} {
		name := "markers/" + conflicting
		s.newCommand("put", "-", name+"/"+conflicting).withInput("2").requireSuccess()
		s.newCommand("sync", "run", name, "--marker", "done_*", "--settle", "0s").requireExit("written", "the marker is not stored")
		checkEqual(s, "names", s.listNames("-r", name), name+"/"+conflicting)
	}
}

func testUnrepresentableTime(s *shell) {
	s.useMemoryDirectory()
	s.writeFiles(map[string]string{"a": "1"})
	modificationTime := unix.Timespec{Sec: time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC).Unix()}
	testutil.RequireNoError(s, unix.UtimesNano(s.resolvePath("a"), []unix.Timespec{modificationTime, modificationTime}))
	s.run("put", "a", "future")
	object, err := s.connect().StatObject(s.Context(), "future")
	if err != nil || !object.ModificationTime.IsZero() {
		s.Errorf("modification time = %v, %v; expected none", object.ModificationTime, err)
	}
}
