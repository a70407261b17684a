//go:build long

package cli

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestObjectCommands(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 2), map[string]func(*shell){
		"one file":                          testOneFile,
		"existing local files":              testExistingLocalFiles,
		"tree":                              testTree,
		"unsupported files spare the rest":  testUnsupportedFiles,
		"interrupted put resumes":           testResume,
		"changing source stores nothing":    testChangingSource,
		"get stays inside its directory":    testConfinement,
		"file and directory with one name":  testNameClash,
		"timeout does not bound a transfer": testSlowStream,
		"interrupted stream stores nothing": testInterruptedStream,
	})
}

func (s *shell) resolvePath(path string) string { return filepath.Join(s.directory, path) }

// writeFiles creates files from a map of relative paths to contents.
func (s *shell) writeFiles(files map[string]string) {
	for path, content := range files {
		testutil.RequireNoError(s, os.MkdirAll(filepath.Dir(s.resolvePath(path)), 0o777))
		testutil.RequireNoError(s, os.WriteFile(s.resolvePath(path), []byte(content), 0o666))
	}
}

// readFiles is the inverse of writeFiles for the regular files below directory.
func (s *shell) readFiles(directory string) map[string]string {
	files := map[string]string{}
	tree := os.DirFS(s.resolvePath(directory))
	testutil.RequireNoError(s, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(tree, path)
		files[path] = string(content)
		return err
	}))
	return files
}

func (s *shell) checkFiles(directory string, expected map[string]string) {
	s.Helper()
	if actual := s.readFiles(directory); !maps.Equal(actual, expected) {
		s.Errorf("files in %q = %.20q, expected %.20q", directory, actual, expected)
	}
}

func (s *shell) listNames(arguments ...string) string {
	s.Helper()
	var names []string
	for _, object := range decodeJSON[[]client.Object](s, s.run(append([]string{"ls", "--json"}, arguments...)...)) {
		names = append(names, object.Name)
	}
	return strings.Join(names, "|")
}

func testOneFile(s *shell) {
	for _, sizeBytes := range []int{0, 1, 2*client.MaxBlobBytes + 1} {
		name := fmt.Sprint("single/", sizeBytes)
		content := generateContent(1, sizeBytes)
		s.writeFiles(map[string]string{"source": content, "other": generateContent(2, max(sizeBytes, 1))})
		result := decodeJSON[transfer.Result](s, s.run("put", "source", name, "--json"))
		checkEqual(s, "checksum", result.Checksum, client.ComputeChecksum([]byte(content)))
		checkContains(s, s.run("put", "source", name), "already there")
		s.newCommand("put", "other", name).requireFailure("written", name)
		checkEqual(s, "stdout", s.run("get", name, "-"), content)
		s.run("get", name, os.DevNull)
		testutil.RequireNoError(s, os.Mkdir(s.resolvePath(fmt.Sprint(sizeBytes)), 0o777))
		s.run("get", name, fmt.Sprint(sizeBytes))
		s.checkFiles(fmt.Sprint(sizeBytes), map[string]string{fmt.Sprint(sizeBytes): content})
	}
	s.run("get", "single/1", "latin1-\xe9")
	_, err := os.Stat(s.resolvePath("latin1-\xe9"))
	testutil.RequireNoError(s, err)
	s.newCommand("get", "single/missing", "target").requireFailure("not found")
	s.newCommand("get", "single/1", "missing/").requireFailure("error", "missing")
	s.newCommand("get", "-r", "single/missing", "target").requireFailure("not found")
	s.newCommand("put", ".", "single/directory").requireFailure("invalid argument", "-r")
	s.newCommand("put", "source", "single//name").requireFailure("invalid argument", "single//name")
	if _, err := os.Lstat(s.resolvePath("target")); err == nil {
		s.Error("target exists, expected a failed get to create nothing")
	}
}

func testExistingLocalFiles(s *shell) {
	s.newCommand("put", "-", "existing").withInput("ACGT").requireSuccess()
	s.writeFiles(map[string]string{"equal": "ACGT", "different": "ACGA", "replaced": "A", "empty": ""})
	checkContains(s, s.run("get", "existing", "equal"), "already there")
	s.newCommand("get", "existing", "different").requireFailure("written", "--overwrite")
	s.run("get", "existing", "replaced", "--overwrite")
	s.run("get", "existing", "empty")
	s.checkFiles(".", map[string]string{"equal": "ACGT", "different": "ACGA", "replaced": "ACGT", "empty": "ACGT"})
}

func testTree(s *shell) {
	longName := strings.Repeat("n", 255)
	files := map[string]string{".hidden": "1", "a b/é/<deep>": generateContent(1, 1<<20), "empty": "", longName: "2"}
	s.writeFiles(files)
	expected := transfer.Summary{CopiedCount: 4, CopiedBytes: 2 + 1<<20}
	checkEqual(s, "summary", decodeJSON[transfer.Summary](s, s.run("put", "-r", ".", "tree/", "--json")), expected)
	s.run("put", "empty", "tree10/sibling")

	checkEqual(s, "names", s.listNames("tree"), "tree/.hidden|tree/a b/|tree/empty|tree/"+longName+"|tree10/")
	checkEqual(s, "names", s.listNames("-r", "tree/a"), "tree/a b/é/<deep>")
	checkContains(s, s.run("ls", "tree/"), "directory  tree/a b/\n", " 0  tree/empty\n")

	checkEqual(s, "summary", decodeJSON[transfer.Summary](s, s.run("get", "-r", "tree", "new/copy", "--json")), expected)
	s.checkFiles("new/copy", files)
	testutil.RequireNoError(s, os.Remove(s.resolvePath("new/copy/empty")))
	checkContains(s, s.run("get", "-r", "tree", "new/copy"), "1 files copied", "3 already there")
	s.checkFiles("new/copy", files)
}

func testUnsupportedFiles(s *shell) {
	s.writeFiles(map[string]string{"a": "1", "line\nbreak": "2", "z": "3"})
	testutil.RequireNoError(s, os.Symlink("a", s.resolvePath("link")))
	testutil.RequireNoError(s, syscall.Mkfifo(s.resolvePath("pipe"), 0o666))
	put := s.newCommand("put", "-r", ".", "unsupported")
	put.requireFailure("invalid argument", `"link": a symbolic link`, `"pipe": a pipe`, `"line\nbreak"`, "3 of 5 files failed")
	checkEqual(s, "names", s.listNames("unsupported/"), "unsupported/a|unsupported/z")
}

func testResume(s *shell) {
	const fileCount = 3000
	files := map[string]string{}
	for index := range fileCount {
		files[fmt.Sprintf("%d/%d", index%10, index)] = generateContent(byte(index), index)
	}
	s.writeFiles(files)
	store := s.connect()

	killed := s.newCommand("put", "-r", ".", "resume")
	testutil.RequireNoError(s, killed.Start())
	testutil.WaitUntilTrue(s, "the first object exists", func() bool {
		_, err := store.StatObject(s.Context(), "resume/0/0")
		return err == nil
	})
	testutil.RequireNoError(s, killed.Process.Kill())
	killed.waitForExit()
	summary := decodeJSON[transfer.Summary](s, s.run("put", "-r", ".", "resume", "--json"))
	if summary.SkippedCount == 0 || summary.SkippedCount+summary.CopiedCount != fileCount {
		s.Errorf("summary = %+v, expected some of %d files skipped and the others copied", summary, fileCount)
	}
	s.run("get", "-r", "resume", "copy")
	s.checkFiles("copy", files)
}

func testChangingSource(s *shell) {
	s.writeFiles(map[string]string{"source": generateContent(1, 2*client.MaxBlobBytes)})
	store := s.connect()
	// The progress callback modifies the file at a known point: after the first read.
	copier := transfer.Copier{Client: store, Progress: progressFunc(func() {
		s.writeFiles(map[string]string{"source": strings.Repeat("A", 2*client.MaxBlobBytes)})
	})}
	_, err := copier.PutFile(s.Context(), s.resolvePath("source"), "changing")
	checkContains(s, fmt.Sprint(err), transfer.ErrSourceChanged.Error())
	checkEqual(s, "names", s.listNames("changing"), "")
}

type progressFunc func()

func (progressFunc) SetTotal(int64)  {}
func (f progressFunc) Advance(int64) { f() }

func testConfinement(s *shell) {
	s.writeFiles(map[string]string{"source/directory/a": "1", "source/file": "2", "source/z": "3", "outside/file": "original"})
	s.run("put", "-r", "source", "confined")
	testutil.RequireNoError(s, os.Mkdir(s.resolvePath("target"), 0o777))
	testutil.RequireNoError(s, os.Symlink("../outside", s.resolvePath("target/directory")))
	testutil.RequireNoError(s, os.Symlink("../outside/file", s.resolvePath("target/file")))
	get := s.newCommand("get", "-r", "confined", "target", "--overwrite")
	if get.waitForExit() == 0 {
		s.Error("exit code = 0, expected a failure")
	}
	checkContains(s, get.stderr.String(), `"confined/directory/a"`, `"confined/file"`, "2 of 3 files failed")
	s.checkFiles("outside", map[string]string{"file": "original"})
	s.checkFiles("target", map[string]string{"z": "3"})
}

func testNameClash(s *shell) {
	for _, name := range []string{"clash/a", "clash/a/b", "clash/z"} {
		_, err := s.connect().PutObject(s.Context(), name, strings.NewReader(name))
		testutil.RequireNoError(s, err)
	}
	s.newCommand("get", "-r", "clash", ".").requireFailure("written", "1 of 3 files failed")
	s.checkFiles(".", map[string]string{"a/b": "clash/a/b", "z": "clash/z"})
	checkContains(s, s.run("ls", "/"), "clash/")
}

// startStream starts a put from stdin, and returns once the command has read from it.
func (s *shell) startStream(arguments ...string) (*command, io.WriteCloser) {
	put := s.newCommand(append([]string{"put", "-"}, arguments...)...)
	input, err := put.StdinPipe()
	testutil.RequireNoError(s, err)
	testutil.RequireNoError(s, put.Start())
	_, err = input.Write(make([]byte, client.MaxBlobBytes+1))
	testutil.RequireNoError(s, err)
	return put, input
}

func testSlowStream(s *shell) {
	const timeout = 4 * time.Second
	put, input := s.startStream("slow", "--timeout", timeout.String())
	time.Sleep(timeout + time.Second)
	testutil.RequireNoError(s, input.Close())
	checkContains(s, put.requireSuccess(), "8.4 MB")
}

func testInterruptedStream(s *shell) {
	put, _ := s.startStream("interrupted")
	put.interrupt().requireFailure("interrupted")
	checkEqual(s, "names", s.listNames("interrupted"), "")
}

func TestLargeGetIsCompleteOrLeavesNoTarget(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t, 1))
	// The object is larger than what a download prefetches, and is written with direct I/O.
	content := generateContent(1, 13*client.MaxBlobBytes+1)
	s.newCommand("put", "-", "large").withInput(content).requireSuccess()
	s.run("get", "large", "target")
	s.checkFiles(".", map[string]string{"target": content})
	testutil.RequireNoError(t, os.Remove(s.resolvePath("target")))

	config := s.cluster.ClientConfig()
	config.Timeout = 3 * time.Second
	store := clustertest.OpenClient(t, config)
	copier := transfer.Copier{Client: store, Progress: progressFunc(func() {
		if _, err := os.Lstat(s.resolvePath("target")); err == nil {
			t.Error("target exists during the download, expected only a temporary file")
		}
		s.cluster.Stop()
	})}
	_, err := copier.GetFile(t.Context(), "large", s.resolvePath("target"))
	checkContains(t, fmt.Sprint(err), "unavailable")
	entries, err := os.ReadDir(s.directory)
	testutil.RequireNoError(t, err)
	for index, entry := range entries {
		if isPartial, _ := filepath.Match(".chainstore-*.partial", entry.Name()); !isPartial || index > 0 {
			t.Errorf("%q exists, expected at most one partial file", entry.Name())
		}
	}
}
