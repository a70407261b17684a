//go:build long

package cli

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestResumption(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 2), map[string]func(*shell){
		"put after SIGKILL":       func(s *shell) { testKilledUpload(s, "put/file", "put", "run/file", "put/file") },
		"sync after SIGKILL":      func(s *shell) { testKilledUpload(s, "sync/file", "sync", "run", "sync", "--settle", "0s") },
		"get":                     func(s *shell) { testInterruptedGet(s, "cached", 5*client.MaxBlobBytes+1) },
		"get with direct I/O":     func(s *shell) { testInterruptedGet(s, "direct", 13*client.MaxBlobBytes+1) },
		"two gets of one target":  testConcurrentGets,
		"partial file":            testPartialFileIsNoUserFile,
		"lost blob":               testLostBlob,
		"unreadable subdirectory": testUnreadableDirectory,
	})
}

func testKilledUpload(s *shell, name string, arguments ...string) {
	// The limit of 4 MiB/s is also the most that the command has in flight.
	const sizeBytes, windowBytes = 24 << 20, 4 << 20
	store := s.connect()
	s.writeFiles(map[string]string{"run/file": generateContent(1, sizeBytes)})
	killed := s.startCommand(append(arguments, "--bwlimit", "4M")...)
	testutil.WaitUntilTrue(s, "half of the file is stored", func() bool { return s.countBlobBytes(store, name) >= sizeBytes/2 })
	killed.kill()
	s.newCommand("get", name, "-").requireFailure("not found")

	// The source changes meanwhile, in a part that is stored, and keeps its size and modification time.
	info, err := os.Stat(s.resolvePath("run/file"))
	testutil.RequireNoError(s, err)
	s.overwriteBytes("run/file", 100, "other bytes")
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/file"), info.ModTime(), info.ModTime()))
	s.run(arguments...)
	checkEqual(s, "content", s.run("get", name, "-"), s.readFiles("run")["file"])
	if actual, limit := s.countBlobBytes(store, name), sizeBytes+windowBytes+windowBytes/4; actual > limit {
		s.Errorf("stored bytes = %d, expected at most %d: the file, one window and one changed blob", actual, limit)
	}
}

func (s *shell) overwriteBytes(path string, offset int64, text string) {
	file := s.openFile(path, os.O_WRONLY)
	_, err := file.WriteAt([]byte(text), offset)
	testutil.RequireNoError(s, err)
	testutil.RequireNoError(s, file.Close())
}

// byteCounter is a transfer.Progress that passes the total so far to onAdvance.
type byteCounter struct {
	totalBytes atomic.Int64
	onAdvance  func(totalBytes int64)
}

func (*byteCounter) SetTotal(int64)            {}
func (c *byteCounter) Advance(sizeBytes int64) { c.onAdvance(c.totalBytes.Add(sizeBytes)) }

// interruptGet downloads 85% of the object name, and returns the path of the partial file.
func (s *shell) interruptGet(name string, sizeBytes int) string {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	copier := transfer.Copier{Client: s.connect(), Progress: &byteCounter{onAdvance: func(totalBytes int64) {
		if totalBytes >= int64(sizeBytes)*85/100 {
			cancel()
		}
	}}}
	_, err := copier.GetFile(ctx, name, s.resolvePath("target"))
	paths, _ := filepath.Glob(s.resolvePath("*")) // The pattern is valid.
	if err == nil || len(paths) != 1 || !strings.HasSuffix(paths[0], ".partial") {
		s.Fatalf("error = %v, files = %q; expected an error and one partial file", err, paths)
	}
	return filepath.Base(paths[0])
}

func (s *shell) countReadBytes() (sizeBytes int) {
	for _, server := range decodeJSON[client.Status](s, s.run("status", "--json")).Servers {
		sizeBytes += int(server.Counters.ReadBytes)
	}
	return sizeBytes
}

func testInterruptedGet(s *shell, name string, sizeBytes int) {
	content := generateContent(1, sizeBytes)
	s.newCommand("put", "-", name).withInput(content).requireSuccess()
	finish := func() {
		s.run("get", name, "target")
		s.checkFiles(".", map[string]string{"target": content})
		testutil.RequireNoError(s, os.Remove(s.resolvePath("target")))
	}
	s.interruptGet(name, sizeBytes)
	readBytes := s.countReadBytes()
	finish()
	if actual := s.countReadBytes() - readBytes; actual == 0 || actual > sizeBytes/2 {
		s.Errorf("the second attempt read %d of %d bytes, expected only the rest", actual, sizeBytes)
	}

	// A power loss can leave any bytes, and the second damage keeps the blob's checksum.
	s.overwriteBytes(s.interruptGet(name, sizeBytes), client.MaxBlobBytes+5, "damage")
	finish()
	s.overwriteBytes(s.interruptGet(name, sizeBytes), 0, string(testutil.BuildCollision([]byte(content[:100]), 5)))
	finish()
}

func testPartialFileIsNoUserFile(s *shell) {
	const sizeBytes = 5 * client.MaxBlobBytes
	s.newCommand("put", "-", "unfinished/target").withInput(generateContent(1, sizeBytes)).requireSuccess()
	partialName := filepath.Base(s.interruptGet("unfinished/target", sizeBytes))
	s.newCommand("put", "-r", ".", "unfinished").requireFailure("invalid argument", partialName, "unfinished download")
	s.newCommand("sync", ".", "unfinished", "--merge", "--settle", "0s", "--temporary", "").requireFailure("invalid argument", "unfinished download")
	checkEqual(s, "names", s.listNames("-r", "unfinished"), "unfinished/.sync-run|unfinished/target")

	// The download of target would overwrite this object's file, and rename it.
	s.newCommand("put", "-", "unfinished/"+partialName).withInput("user data").requireSuccess()
	s.newCommand("get", "-r", "unfinished", "copy").requireFailure("invalid argument", partialName)
	s.run("get", "unfinished/"+partialName, "renamed")
}

func testConcurrentGets(s *shell) {
	content := generateContent(1, 3<<20)
	s.newCommand("put", "-", "concurrent").withInput(content).requireSuccess()
	hasStarted := false
	copier := transfer.Copier{Client: s.connect(), Progress: progressFunc(func() {
		if !hasStarted {
			hasStarted = true
			s.run("get", "concurrent", "target")
			s.overwriteBytes("target", 2<<20, "edited")
		}
	})}
	if _, err := copier.GetFile(s.Context(), "concurrent", s.resolvePath("target")); err == nil {
		s.Error("the first get succeeded, expected it to find the target of the second")
	}
	s.checkFiles(".", map[string]string{"target": content[:2<<20] + "edited" + content[2<<20+len("edited"):]})
}

func testLostBlob(s *shell) {
	stored := generateContent(11, 1<<20)
	staged := generateContent(12, 1<<20)
	s.writeFiles(map[string]string{"stored/file": stored, "staged/file": staged})
	s.run("put", "-r", "stored", "lost/stored")
	arguments := []string{"sync", "staged", "lost/staged", "--marker", "done", "--settle", "0s"}
	s.newCommand(arguments...).requireExit("unwritten")
	var directories []string
	for _, node := range s.cluster.Nodes() {
		directories = append(directories, node.DataDirectories...)
	}
	testutil.InvertStoredBytes(s, directories, []byte(stored[1000:1032]), 1)
	testutil.InvertStoredBytes(s, directories, []byte(staged[1000:1032]), 1)
	// The second comparison shows that the first one has changed nothing.
	for range 2 {
		s.newCommand("compare", "stored", "lost/stored").requireFailure("data lost", "keep its source")
	}
	s.run("sync", "stored", "lost/stored", "--settle", "0s")
	s.run("compare", "stored", "lost/stored")

	s.writeFiles(map[string]string{"staged/done": ""})
	s.run(arguments...)
	checkEqual(s, "content", s.run("get", "lost/staged/file", "-"), staged)
}

func testUnreadableDirectory(s *shell) {
	s.writeFiles(map[string]string{"run/a": "1", "run/done": "", "run/locked/b": "2"})
	testutil.RequireNoError(s, os.Chmod(s.resolvePath("run/locked"), 0))
	s.Cleanup(func() { _ = os.Chmod(s.resolvePath("run/locked"), 0o777) })
	newCommand := s.prepareUnprivilegedCommands()
	for _, path := range []string{"run/a", "run/done"} {
		_ = os.Chown(s.resolvePath(path), 65534, 65534) // Without root, the command's account owns them already.
	}
	newCommand("sync", "run", "unreadable", "--marker", "done", "--settle", "0s").requireFailure("error", `"locked"`, "permission denied", "the marker is not stored")
	checkEqual(s, "names", s.listNames("-r", "unreadable"), "")
	newCommand("sync", "run", "unreadable", "--marker", "done", "--settle", "0s", "--exclude", "/locked/**").requireSuccess()
	newCommand("compare", "run", "unreadable").requireFailure("error", `"locked"`, "permission denied")
}

// prepareUnprivilegedCommands returns a newCommand that runs as another account if this one is root.
func (s *shell) prepareUnprivilegedCommands() func(arguments ...string) *command {
	// If this process wrote the copy, a concurrent fork could inherit the descriptor, and exec would fail with ETXTBSY.
	testutil.RequireNoError(s, exec.CommandContext(s.Context(), "install", "-m", "755", clustertest.BuildExecutable(s), s.resolvePath("chainstore")).Run())
	for _, directory := range []string{filepath.Dir(s.directory), s.directory, s.stateHome} {
		testutil.RequireNoError(s, os.Chmod(directory, 0o777))
	}
	return func(arguments ...string) *command {
		c := s.newCommand(arguments...)
		// Permissions do not apply to root.
		if os.Geteuid() == 0 {
			c.Path = s.resolvePath("chainstore")
			c.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		}
		return c
	}
}
