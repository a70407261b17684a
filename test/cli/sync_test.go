//go:build long

package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestSync(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 2), map[string]func(*shell){
		"finished tree":                    testSyncOfFinishedTree,
		"incomplete files wait":            testIncompleteFilesWait,
		"unsettled file waits":             testUnsettledFileWaits,
		"changed file":                     testChangedFile,
		"names wait for the marker":        testNamesWaitForMarker,
		"false marker binds no name":       testFalseMarkerBindsNoName,
		"open file delays every name":      testOpenFileDelaysNames,
		"failure withholds the marker":     testFailureWithholdsMarker,
		"late change delays the marker":    testLateChangeDelaysMarker,
		"wildcard in a directory":          testWildcardInDirectory,
		"compare refuses":                  testCompareRefusals,
		"compare sees a change":            testCompareSeesLateChange,
		"compare waits before its check":   testCompareSeesChangeDuringWait,
		"sync checks the tree last":        testSyncSeesChangeAfterLastUpload,
		"name is an object or a directory": testNameIsObjectOrDirectory,
		"vanished directory":               testVanishedDirectory,
		"dry run and patterns":             testDryRunAndPatterns,
		"misread rules":                    testMisreadRules,
		"bad flags":                        testBadSyncFlags,
		"damaged state is harmless":        testDamagedState,
		"unusable state directory":         testUnusableState,
	})
}

func (s *shell) connect() *client.Client {
	return clustertest.OpenClient(s, s.cluster.ClientConfig())
}

func (s *shell) startCommand(arguments ...string) *command {
	c := s.newCommand(arguments...)
	testutil.RequireNoError(s, c.Start())
	return c
}

func (c *command) kill() {
	testutil.RequireNoError(c.t, c.Process.Kill())
	c.waitForExit()
}

// requireExit checks the exit code, and that stderr contains details.
func (c *command) requireExit(words string, details ...string) {
	c.t.Helper()
	if actual := c.waitForExit(); actual != exitCodes[words] {
		c.t.Fatalf("%q: exit code = %d, stderr = %q; expected %d", c.Args[1:], actual, &c.stderr, exitCodes[words])
	}
	checkContains(c.t, c.stderr.String(), details...)
}

// countBlobBytes counts every blob that was stored for the object name, used or not.
func (s *shell) countBlobBytes(store *client.Client, name string) (sizeBytes int) {
	for file, err := range store.ListFiles(s.Context(), manifest.FormatBlobPrefix(name)) {
		testutil.RequireNoError(s, err)
		sizeBytes += int(file.Size)
	}
	return sizeBytes
}

func (s *shell) waitForObject(store *client.Client, name string) {
	s.Helper()
	testutil.WaitUntil(s, name+" exists", func() error {
		_, err := store.StatObject(s.Context(), name)
		return err
	})
}

func (s *shell) readStateFiles() []string {
	return slices.Collect(maps.Values((&shell{T: s.T, directory: s.stateHome}).readFiles(".")))
}

func (s *shell) appendToFile(path, text string) {
	file := s.openFile(path, os.O_WRONLY|os.O_APPEND)
	_, err := file.WriteString(text)
	testutil.RequireNoError(s, errors.Join(err, file.Close()))
}

// decodeResults returns the lines of --json by path.
func decodeResults(t testing.TB, output string) map[string]ingest.FileResult {
	results := map[string]ingest.FileResult{}
	for line := range strings.Lines(output) {
		if result := decodeJSON[ingest.FileResult](t, line); result.Path != "" {
			results[result.Path] = result
		}
	}
	return results
}

func (s *shell) newIngestConfig(name string, onResult func(ingest.FileResult)) ingest.Config {
	copier := &transfer.Copier{Client: s.connect(), StateDirectory: s.stateHome}
	return ingest.Config{Copier: copier, Directory: s.resolvePath("run"), Name: name, OnResult: onResult}
}

func testSyncOfFinishedTree(s *shell) {
	files := map[string]string{"run/empty": "", `run/a b/é\x`: "1", "run/large": generateContent(1, 3<<20)}
	s.writeFiles(files)
	modificationTime := time.Date(2020, 2, 3, 4, 5, 6, 7, time.UTC)
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/large"), time.Time{}, modificationTime))
	for _, testCase := range []struct {
		arguments []string
		expected  ingest.Status
	}{{[]string{"sync", "--settle", "200ms"}, "stored"}, {[]string{"sync", "--settle", "0s"}, "equal"}, {[]string{"compare"}, "equal"}} {
		results := decodeResults(s, s.run(append(testCase.arguments, "run", "finished/", "--json")...))
		for path, content := range files {
			path = strings.TrimPrefix(path, "run/")
			checkEqual(s, "result", results[path], ingest.FileResult{
				Path: path, Status: testCase.expected, Name: "finished/" + path, Size: int64(len(content)), SHA256: sha256.Sum256([]byte(content)), Copies: 3,
			})
		}
	}
	s.run("get", "-r", "finished", "copy")
	s.checkFiles("copy", s.readFiles("run"))
	info, err := os.Stat(s.resolvePath("copy/large"))
	testutil.RequireNoError(s, err)
	checkEqual(s, "modification time", info.ModTime().UTC(), modificationTime)

	check := exec.Command("sha256sum", "--check", "--strict")
	check.Dir = s.resolvePath("run")
	check.Stdin = strings.NewReader(s.run("ls", "--sha256sum", "finished"))
	if output, err := check.CombinedOutput(); err != nil || strings.Count(string(output), ": OK") != len(files) {
		s.Errorf("sha256sum printed %q, %v; expected %d matches", output, err, len(files))
	}
	s.newCommand("ls", "--sha256sum", "finish").requireFailure("not found")
}

func testIncompleteFilesWait(s *shell) {
	s.writeFiles(map[string]string{"run/done": "1", "run/open": "half", "run/reads.POD5.TMP": "half", "run/tmp/a": "half"})
	writer := s.openFile("run/open", os.O_WRONLY|os.O_APPEND)
	s.newCommand("sync", "run", "incomplete", "--settle", "0s").requireExit("unwritten", "3 files are not complete", "open for writing", "temporary")
	checkEqual(s, "names", s.listNames("-r", "incomplete"), "incomplete/.sync-run|incomplete/done")
	s.newCommand("compare", "run", "incomplete").requireExit("error", "3 paths failed")

	testutil.RequireNoError(s, writer.Close())
	s.run("sync", "run", "incomplete", "--settle", "0s", "--temporary", "")
	s.run("compare", "run", "incomplete")
}

func testUnsettledFileWaits(s *shell) {
	s.writeFiles(map[string]string{"run/log": "1\n"})
	// The walk reports the link after it has listed the log, and before that has settled.
	testutil.RequireNoError(s, os.Mkdir(s.resolvePath("run/sub"), 0o777))
	testutil.RequireNoError(s, os.Symlink("log", s.resolvePath("run/sub/link")))
	config := ingest.SyncConfig{SettleTime: time.Hour, IsWatching: true, OnNotice: func(string) {}}
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	config.Config = s.newIngestConfig("unsettled", func(ingest.FileResult) { time.AfterFunc(time.Second, cancel) })
	_, _ = ingest.Sync(ctx, config) // It ends with ctx.
	checkEqual(s, "names", s.listNames("-r", "unsettled"), "")
}

func testChangedFile(s *shell) {
	store := s.connect()
	s.writeFiles(map[string]string{"run/log": "1\n"})
	watch := s.startCommand("sync", "run", "changed", "--watch", "--settle", "100ms")
	s.waitForObject(store, "changed/log")
	s.appendToFile("run/log", "2\n")
	derivedName := fmt.Sprintf("changed/log.sha256-%.8x", sha256.Sum256([]byte("1\n2\n")))
	s.waitForObject(store, derivedName)
	watch.kill()
	checkEqual(s, "contents", s.run("get", "changed/log", "-")+s.run("get", derivedName, "-"), "1\n1\n2\n")
	s.newCommand("compare", "run", "changed").requireFailure("written", derivedName, "--accept-derived-names")
	s.newCommand("compare", "run", "changed", "--accept-derived-names").requireExit("", "changed:", derivedName)

	s.appendToFile("run/log", "3\n")
	s.newCommand("compare", "run", "changed", "--accept-derived-names").requireFailure("written", `"log"`)
	s.newCommand("sync", "run", "changed", "--settle", "0s").requireExit("", `changed: the name of "log"`)
	s.newCommand("compare", "run", "changed", "--accept-derived-names").requireExit("")
}

func testNamesWaitForMarker(s *shell) {
	store := s.connect()
	large := generateContent(1, 5<<20)
	s.writeFiles(map[string]string{"run/large": large, "run/log": "1\n", "run/left.tmp": "kept"})
	s.newCommand("sync", "run", "marked", "--marker", "done_*.txt", "--settle", "0s").requireExit("unwritten", "does not exist yet")
	checkEqual(s, "staged bytes", s.countBlobBytes(store, "marked/large"), len(large))
	watch := s.startCommand("sync", "run", "marked", "--marker", "done_*.txt", "--settle", "200ms", "--watch", "--json", "--exclude", "*.txt")
	s.writeFiles(map[string]string{"run/new/later": large})
	testutil.WaitUntilTrue(s, "the new file is staged", func() bool { return s.countBlobBytes(store, "marked/new/later") == len(large) })
	checkEqual(s, "names", s.listNames("-r", "marked"), "")

	s.appendToFile("run/log", "2\n")
	s.appendToFile("run/large", "footer")
	s.writeFiles(map[string]string{"run/done_1.txt": ""})
	watch.requireExit("")
	lines := strings.Split(strings.TrimSpace(watch.stdout.String()), "\n")
	checkContains(s, lines[len(lines)-2], `"path":"done_1.txt","status":"stored"`)
	s.run("get", "-r", "marked", "copy")
	s.checkFiles("copy", s.readFiles("run"))
	checkEqual(s, "stored bytes", s.countBlobBytes(store, "marked/large"), len(large+"footer"))
	checkEqual(s, "state files", strings.Join(s.readStateFiles(), "|"), s.run("get", "marked/.sync-run", "-"))
}

func testFalseMarkerBindsNoName(s *shell) {
	s.writeFiles(map[string]string{"run/log": "1\n", "run/summary_1.txt.tmp": "", "run/summary_0/a": "", "run/excluded/done": ""})
	testutil.RequireNoError(s, os.Symlink("missing", s.resolvePath("run/link")))
	arguments := []string{"sync", "run", "false", "--settle", "0s", "--exclude", "excluded/**", "--exclude", "link", "--marker"}
	for marker, expected := range map[string]string{
		"summary_*.txt*": "does not exist yet",
		"summary_?":      "does not exist yet",
		"summary_0":      "is a directory",
		"link":           "a symbolic link",
		"excluded/done":  "excluded",
		// Its lstat fails, as it does after an I/O error.
		"log/done": `"log/done"`,
	} {
		c := s.newCommand(append(arguments, marker)...)
		if c.Run() == nil {
			s.Errorf("--marker %q succeeded, expected a failure", marker)
		}
		checkContains(s, c.stderr.String(), expected)
		checkEqual(s, "names with --marker "+marker, s.listNames("-r", "false"), "")
	}
	testutil.RequireNoError(s, os.Rename(s.resolvePath("run/summary_1.txt.tmp"), s.resolvePath("run/summary_1.txt")))
	s.run(append(arguments, "summary_*")...)
	checkEqual(s, "names", s.listNames("-r", "false"), "false/.sync-run|false/log|false/summary_0/a|false/summary_1.txt")
}

func testOpenFileDelaysNames(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/closed": "1", "run/open": "half"})
	writer := s.openFile("run/open", os.O_WRONLY|os.O_APPEND)
	s.newCommand("sync", "run", "delayed", "--marker", "done", "--settle", "0s").requireExit("unwritten", `the marker exists, but "open": file is open for writing`)
	checkEqual(s, "names", s.listNames("-r", "delayed"), "")
	testutil.RequireNoError(s, writer.Close())
	s.run("sync", "run", "delayed", "--marker", "done", "--settle", "300ms")
	s.run("compare", "run", "delayed")
}

func testFailureWithholdsMarker(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1", "run/line\nbreak": "2"})
	testutil.RequireNoError(s, syscall.Mkfifo(s.resolvePath("run/pipe"), 0o666))
	arguments := []string{"sync", "run", "withheld", "--marker", "done", "--settle", "0s", "--watch"}
	s.newCommand(arguments...).requireExit("invalid argument", "the marker is not stored", "2 paths failed", `"pipe": a pipe`)
	checkEqual(s, "names", s.listNames("-r", "withheld"), "withheld/.sync-run|withheld/a")

	s.writeFiles(map[string]string{"run/a": "2"})
	s.newCommand(append(arguments, "--exclude", "{pipe,line*}")...).requireExit("written", "the marker is not stored", `"a" has other bytes`)
	checkEqual(s, "names", s.listNames("-r", "withheld"), "withheld/.sync-run|withheld/a")
}

func testLateChangeDelaysMarker(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/sub/done": "", "run/a": "1"})
	var order []string
	config := ingest.SyncConfig{Marker: "done", IsWatching: true, OnNotice: func(string) {}}
	config.Config = s.newIngestConfig("late", func(result ingest.FileResult) {
		order = append(order, result.Path)
		if result.Path == "a" {
			s.writeFiles(map[string]string{"run/late": "2"})
		}
	})
	_, err := ingest.Sync(s.Context(), config)
	testutil.RequireNoError(s, err)
	checkEqual(s, "order", strings.Join(order, " "), "a late sub/done done")
}

func testWildcardInDirectory(s *shell) {
	s.writeFiles(map[string]string{"run/done/ok": "", "run/a": "1"})
	var order []string
	config := ingest.SyncConfig{Marker: "done/*", IsWatching: true, OnNotice: func(string) {}}
	config.Config = s.newIngestConfig("wildcard-directory", func(result ingest.FileResult) {
		order = append(order, result.Path)
		if result.Path == "a" {
			s.writeFiles(map[string]string{"run/late": "2"})
		}
	})
	_, err := ingest.Sync(s.Context(), config)
	testutil.RequireNoError(s, err)
	checkEqual(s, "order", strings.Join(order, " "), "a late done/ok")
}

func testCompareRefusals(s *shell) {
	first, second := generateCollidingPair(s, 128<<10)
	s.writeFiles(map[string]string{"run/a": first})
	s.run("put", "-r", "run", "refused")
	s.run("compare", "run", "refused")
	s.newCommand("compare", "run", "refused", "--min-copies", "4").requireFailure("unavailable", "3 complete copies")

	info, err := os.Stat(s.resolvePath("run/a"))
	testutil.RequireNoError(s, err)
	s.writeFiles(map[string]string{"run/a": second})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/a"), time.Time{}, info.ModTime()))
	s.newCommand("compare", "run", "refused").requireFailure("written", `keep "run"`)

	s.writeFiles(map[string]string{"run/a": first, "run/new.tmp": ""})
	s.newCommand("compare", "run", "refused").requireFailure("not found", "new.tmp")
	checkContains(s, s.run("compare", "run", "refused", "--exclude", "*.tmp"), "1 equal, 1 excluded and not compared")
	s.newCommand("compare", "run", "refused", "--include", "none").requireExit("not found", "contains no files")
	s.openFile("run/a", os.O_WRONLY)
	s.newCommand("compare", "run", "refused", "--exclude", "*.tmp").requireFailure("error", "open for writing")

	testutil.RequireNoError(s, os.MkdirAll(s.resolvePath("empty/empty"), 0o777))
	for _, name := range []string{"sync", "compare"} {
		s.newCommand(name, "empty", "refused").requireFailure("not found", "contains no files")
		s.newCommand(name, "missing", "refused").requireFailure("error", "missing")
	}
	checkEqual(s, "names", s.listNames("-r", "refused"), "refused/a")
}

func testCompareSeesLateChange(s *shell) {
	s.writeFiles(map[string]string{"run/a": "1"})
	s.run("put", "-r", "run", "racing")
	_, err := ingest.Compare(s.Context(), s.newIngestConfig("racing", func(ingest.FileResult) { s.writeFiles(map[string]string{"run/a": "12"}) }), 2)
	checkContains(s, fmt.Sprint(err), `"a" is new, modified or unreadable`)
}

func testVanishedDirectory(s *shell) {
	s.writeFiles(map[string]string{"run/sub/a": "1"})
	tree, err := transfer.OpenTree(s.resolvePath("run"))
	testutil.RequireNoError(s, err)
	entries := slices.Collect(tree.Walk(".", func(path string) bool {
		return path != "sub" || os.RemoveAll(s.resolvePath("run/sub")) == nil
	}))
	if len(entries) != 1 || entries[0].Path != "sub" || !errors.Is(entries[0].Err, fs.ErrNotExist) {
		s.Errorf("entries = %+v, expected an error for sub", entries)
	}
}

func testDryRunAndPatterns(s *shell) {
	s.writeFiles(map[string]string{"run/a.jpg": "1", "run/b,c.txt": "2", "run/Thumbs/d.txt": "3", "patterns": "\ufeff# images\r\n*.{jpg,png}\r\nThumbs/**\r\n"})
	checkEqual(s, "output", s.run("sync", "run", "filtered", "-n", "--exclude-from", "patterns"), "planned: \"b,c.txt\", 1 B\n1 planned; 1 B\n")
	checkEqual(s, "names", s.listNames("-r", "filtered"), "")
	s.run("sync", "run", "filtered", "--settle", "0s", "--include", "b,c.*", "--include", "/*.jpg", "--bwlimit", "1M")
	checkEqual(s, "names", s.listNames("-r", "filtered"), "filtered/.sync-run|filtered/a.jpg|filtered/b,c.txt")
	checkContains(s, s.run("sync", "run", "filtered", "--dry-run"), "1 planned, 2 equal")
}

func testMisreadRules(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1", "run/Private/donors.csv": generateContent(1, 1<<20), "patterns": `Private\*.csv` + "\r\n"})
	for _, flags := range [][]string{{"--exclude-from", "patterns"}, {"--include-from", "patterns"}, {"--exclude", "Private"}, {"--include", "private/**"}} {
		for _, arguments := range [][]string{{"sync", "--marker", "done"}, {"sync", "--marker", "absent"}, {"sync"}, {"compare"}} {
			s.newCommand(slices.Concat(arguments, []string{"run", "misread"}, flags)...).requireFailure("invalid argument", flags[0])
		}
	}
	checkEqual(s, "stored data", s.listNames("-r", "misread")+fmt.Sprint(s.countBlobBytes(s.connect(), "misread/Private/donors.csv")), "0")

	// A rule that matches nothing is reported once, before any name.
	var events []string
	config := s.newIngestConfig("misread", func(result ingest.FileResult) { events = append(events, result.Path) })
	config.Copier.OnWarning = func(warning error) { events = append(events, warning.Error()) }
	var err error
	config.Filter, err = ingest.NewFilter(ingest.FilterRules{Exclude: []string{"Private/**", "Thumbs.db"}})
	testutil.RequireNoError(s, err)
	_, err = ingest.Sync(s.Context(), ingest.SyncConfig{Config: config, Marker: "done"})
	testutil.RequireNoError(s, err)
	checkEqual(s, "events", strings.Join(events, "|"), `--exclude "Thumbs.db" has matched no file|a|done`)
}

func testBadSyncFlags(s *shell) {
	s.writeFiles(map[string]string{"run/a": "1", "run/directory/b": "2"})
	for _, flags := range [][]string{
		{"--marker", ""}, {"--marker", "../done"}, {"--marker", "/done"}, {"--marker", "[done"}, {"--marker", `Logs\done`}, {"--marker", "D:/run/done"},
		{"--settle=-1s"}, {"--watch", "--dry-run"},
		{"--bwlimit", "10Mbit"}, {"--exclude", ""}, {"--exclude", `Data\Images`}, {"--exclude-from", "missing"}, {"--temporary", "[a"}, {"--state-dir", "run/new/state"},
	} {
		option, _, _ := strings.Cut(flags[0], "=")
		s.newCommand(append([]string{"sync", "run", "flags"}, flags...)...).requireFailure("invalid argument", option)
	}
	s.newCommand("sync", "run/a", "flags").requireFailure("invalid argument", "not a directory")
	s.newCommand("sync", "run", "flags//a").requireFailure("invalid argument", "flags//a")
	checkEqual(s, "names", s.listNames("-r", "flags"), "")
}

func testDamagedState(s *shell) {
	s.writeFiles(map[string]string{"run/large": generateContent(1, 1<<20)})
	arguments := []string{"sync", "run", "damaged", "--marker", "done", "--settle", "0s"}
	s.newCommand(arguments...).requireExit("unwritten")
	state := &shell{T: s.T, directory: s.stateHome}
	stateFiles := state.readFiles(".")
	checkEqual(s, "state files", len(stateFiles), 2)
	for path := range stateFiles {
		state.writeFiles(map[string]string{path: generateContent(2, 1001)})
	}
	s.newCommand(arguments...).requireExit("unwritten")
	s.writeFiles(map[string]string{"run/done": ""})
	s.run(arguments...)
	s.run("get", "-r", "damaged", "copy")
	s.checkFiles("copy", s.readFiles("run"))
	checkEqual(s, "stored bytes", s.countBlobBytes(s.connect(), "damaged/large"), 2<<20)
}

func testUnusableState(s *shell) {
	s.writeFiles(map[string]string{"run/large": generateContent(1, 1<<20), "state/uploads": "not a directory"})
	s.newCommand("sync", "run", "unusable", "--marker", "done", "--settle", "0s", "--state-dir", "state").requireFailure("error", "cannot save the progress")
	s.newCommand("sync", "run", "unusable", "--state-dir", filepath.Join("state", "uploads")).requireFailure("error", "--state-dir")
	s.run("put", "run/large", "unusable/large", "--state-dir", "state")
}
