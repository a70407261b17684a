package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func TestSync(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 2), map[string]func(*shell){
		"finished tree":                  testSyncOfFinishedTree,
		"incomplete files wait":          testIncompleteFilesWait,
		"unsettled file waits":           testUnsettledFileWaits,
		"changed file":                   testChangedFile,
		"names wait for the marker":      testNamesWaitForMarker,
		"false marker binds no name":     testFalseMarkerBindsNoName,
		"open file delays every name":    testOpenFileDelaysNames,
		"failure withholds the marker":   testFailureWithholdsMarker,
		"late change delays the marker":  testLateChangeDelaysMarker,
		"wildcard in a directory":        testWildcardInDirectory,
		"watch outlasts its directory":   testWatchOutlastsDirectory,
		"compare refuses":                testCompareRefusals,
		"compare sees a change":          testCompareSeesLateChange,
		"vanished directory":             testVanishedDirectory,
		"dry run and patterns":           testDryRunAndPatterns,
		"bad flags":                      testBadSyncFlags,
		"damaged state is harmless":      testDamagedState,
		"marker of another run":          testMarkerOfAnotherRun,
		"finished run under used name":   testFinishedRunUnderUsedName,
		"other run with equal paths":     testOtherRunWithEqualPaths,
		"other run with several markers": testOtherRunWithSeveralMarkers,
		"other run during the last pass": testOtherRunDuringTheLastPass,
		"other run after the start":      testOtherRunAfterTheStart,
		"unfinished run keeps its name":  testUnfinishedRunKeepsItsName,
		"other run in same directory":    testOtherRunInTheSameDirectory,
		"takeover ends a reservation":    testTakeoverEndsReservation,
		"takeover checks omitted paths":  testTakeoverChecksOmittedPaths,
		"file named like a reservation":  testFileNamedLikeReservation,
		"repeated pass appends nothing":  testRepeatedPassAppendsNothing,
		"stored attempts":                testStoredAttempts,
		"stored reservation":             testStoredReservation,
		"dry run reports refusals":       testDryRunReportsRefusals,
		"stored marker without a time":   testStoredMarkerWithoutTime,
		"other literal marker":           testOtherLiteralMarker,
		"later wildcard marker":          testLaterWildcardMarker,
		"reserved path without a time":   testReservedPathWithoutTime,
		"retargeted link":                testRetargetedLink,
		"earlier marker, other bytes":    testEarlierMarkerWithOtherBytes,
		"state of a finished run":        testStateOfFinishedRun,
		"parent replaced by a link":      testParentReplacedByLink,
		"unusable state directory":       testUnusableState,
	})
}

func (s *shell) connect() *client.Client {
	store, err := client.New(s.cluster.ClientConfig())
	testutil.RequireNoError(s, err)
	s.Cleanup(func() { store.Close() })
	return store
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
	checkEqual(s, "names", s.listNames("-r", "incomplete"), "incomplete/done")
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
	checkEqual(s, "state files", len((&shell{T: s.T, directory: s.stateHome}).readFiles(".")), 0)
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
	checkEqual(s, "names", s.listNames("-r", "false"), "false/log|false/summary_0/a|false/summary_1.txt")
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
	checkEqual(s, "names", s.listNames("-r", "withheld"), "withheld/a")

	s.writeFiles(map[string]string{"run/a": "2"})
	s.newCommand(append(arguments, "--exclude", "{pipe,line*}")...).requireExit("written", "the marker is not stored", "withheld/a.sha256-")
	s.newCommand("get", "withheld/done", "-").requireFailure("not found")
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

func testWatchOutlastsDirectory(s *shell) {
	s.writeFiles(map[string]string{"run/a": "1"})
	ctx, cancel := context.WithTimeout(s.Context(), commandTimeout)
	defer cancel()
	var statuses []string
	config := ingest.SyncConfig{IsWatching: true, OnNotice: func(string) {}}
	config.Config = s.newIngestConfig("outlasted", func(result ingest.FileResult) {
		statuses = append(statuses, fmt.Sprint(result.Path, " ", result.Status))
		switch result.Path {
		case "a":
			testutil.RequireNoError(s, os.Rename(s.resolvePath("run"), s.resolvePath("moved")))
		case ".":
			s.writeFiles(map[string]string{"run/b": "2"})
		default:
			cancel()
		}
	})
	_, _ = ingest.Sync(ctx, config) // It ends with ctx.
	checkEqual(s, "results", strings.Join(statuses, ", "), "a stored, . failed, b stored")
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
	s.newCommand("compare", "run", "refused", "--include", "none").requireFailure("not found", "contains no files")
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
	checkEqual(s, "names", s.listNames("-r", "filtered"), "filtered/a.jpg|filtered/b,c.txt")
	checkContains(s, s.run("sync", "run", "filtered", "--dry-run"), "1 planned, 2 equal")
}

func testBadSyncFlags(s *shell) {
	s.writeFiles(map[string]string{"run/a": "1", "run/directory/b": "2"})
	for _, flags := range [][]string{
		{"--marker", ""}, {"--marker", "../done"}, {"--marker", "/done"}, {"--marker", "[done"}, {"--settle=-1s"}, {"--watch", "--dry-run"},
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

func testOtherRunWithEqualPaths(s *shell) {
	s.writeFiles(map[string]string{"first/done": "", "first/a": "1", "second/done": "", "second/a": "2"})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("first/done"), time.Time{}, time.Unix(1e9, 0)))
	s.run("sync", "first", "equal-paths", "--marker", "done", "--settle", "0s")
	expected := s.listNames("-r", "equal-paths")
	s.newCommand("sync", "second", "equal-paths", "--marker", "done", "--settle", "0s").requireExit("written", "another NAME")
	checkEqual(s, "names", s.listNames("-r", "equal-paths"), expected)
}

func testOtherRunAfterTheStart(s *shell) {
	store := s.connect()
	large := generateContent(1, 5<<20)
	s.writeFiles(map[string]string{"first/done-1": ""})
	for name, storeOtherRun := range map[string]func(){
		"late-marker": func() { s.run("put", "-r", "first", "late-marker") },
		"late-reservation": func() {
			_, err := store.Append(s.Context(), "late-reservation/.sync-marker", []byte("done-1"), client.WithIdempotencyKey("marker"))
			testutil.RequireNoError(s, err)
		},
	} {
		s.writeFiles(map[string]string{name + "/large": large})
		watch := s.startCommand("sync", name, name, "--marker", "done-*", "--settle", "0s", "--watch")
		testutil.WaitUntilTrue(s, "the file is staged", func() bool { return s.countBlobBytes(store, name+"/large") == len(large) })
		storeOtherRun()
		s.writeFiles(map[string]string{name + "/done-2": ""})
		watch.requireExit("written", "choose another NAME")
		if _, err := store.StatObject(s.Context(), name+"/large"); !errors.Is(err, client.ErrNotFound) {
			s.Errorf("StatObject of the second run's file under %q = %v, expected ErrNotFound", name, err)
		}
	}
}

func testFinishedRunUnderUsedName(s *shell) {
	s.writeFiles(map[string]string{"first/done": "", "first/a": "1", "equal/done": "", "equal/b": "2", "other/done": "x", "other/c": "3"})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("first/done"), time.Time{}, time.Unix(1e9, 0)))
	s.run("sync", "first", "used", "--marker", "done", "--settle", "0s")
	for directory, name := range map[string]string{"equal": "used/b", "other": "used/c"} {
		s.newCommand("sync", directory, "used", "--marker", "done", "--settle", "0s").requireFailure("written", "done")
		if _, err := s.connect().StatObject(s.Context(), name); !errors.Is(err, client.ErrNotFound) {
			s.Errorf("StatObject(%q) = %v, expected ErrNotFound", name, err)
		}
	}
	// The same run may grow, and its marker may get another time.
	s.writeFiles(map[string]string{"first/report": "4"})
	s.run("sync", "first", "used", "--marker", "done", "--settle", "0s")
	s.writeFiles(map[string]string{"first/done": ""})
	s.run("sync", "first", "used", "--marker", "done", "--settle", "0s")
}

func testMarkerOfAnotherRun(s *shell) {
	s.writeFiles(map[string]string{"first/done": "", "second/a": "1"})
	s.run("sync", "first", "reused", "--marker", "done", "--settle", "0s")
	s.newCommand("sync", "second", "reused", "--marker", "done", "--watch").requireFailure("written", "choose another NAME")

	for range 2 {
		s.run("sync", "first", "reused", "--marker", "do*", "--settle", "0s")
	}
	for _, path := range []string{"second/b", "second/done-2"} {
		s.writeFiles(map[string]string{path: ""})
		s.newCommand("sync", "second", "reused", "--marker", "do*", "--settle", "0s").requireFailure("written", "choose another NAME")
	}
}

func TestAppendTokenFindsWildcardMarkerOfAnotherRun(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Config{Chains: 1, RegistryNodes: 1, Secure: true}))
	authority, err := security.OpenAuthority(s.cluster.AuthorityDirectory())
	testutil.RequireNoError(t, err)
	token, _, err := authority.IssueToken(access.RoleAppend, []string{"lab/run"}, time.Hour)
	testutil.RequireNoError(t, err)
	s.writeFiles(map[string]string{"token": token, "first/done-1": "", "second/a": "1", "second/done-2": ""})
	newSync := func(directory string) *command {
		return s.newCommand("sync", directory, "lab/run", "--marker", "done-*", "--settle", "0s", "--ca-file", s.cluster.CAFile(), "--token-file", "token")
	}
	newSync("first").requireSuccess()
	newSync("second").requireFailure("written", "choose another NAME")
	if _, err := s.connect().StatObject(t.Context(), "lab/run/a"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("StatObject of the second run's file = %v, expected ErrNotFound", err)
	}
	s.writeFiles(map[string]string{"first/done-0": ""})
	newSync("first").requireSuccess()
}

func testOtherRunWithSeveralMarkers(s *shell) {
	s.writeFiles(map[string]string{"first/done-1": "", "second/done-1": "", "second/done-2": "", "second/b": "2"})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("first/done-1"), time.Time{}, time.Unix(1e9, 0)))
	s.run("sync", "first", "several-markers", "--marker", "done-*", "--settle", "0s")
	expected := s.listNames("-r", "several-markers")
	s.newCommand("sync", "second", "several-markers", "--marker", "done-*", "--settle", "0s").requireExit("written", "another NAME")
	checkEqual(s, "names", s.listNames("-r", "several-markers"), expected)
}

func testOtherRunDuringTheLastPass(s *shell) {
	store := s.connect()
	s.writeFiles(map[string]string{"first/done": "", "second/done": "", "second/a": "", "second/large": generateContent(1, 5<<20)})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("first/done"), time.Time{}, time.Unix(1e9, 0)))
	second := s.startCommand("sync", "second", "overlapping", "--marker", "done", "--settle", "0s", "--bwlimit", "1M")
	testutil.WaitUntilTrue(s, "the last pass has started", func() bool {
		_, err := store.StatObject(s.Context(), "overlapping/a")
		return err == nil
	})
	testutil.RequireNoError(s, second.Process.Signal(syscall.SIGSTOP))
	s.newCommand("sync", "first", "overlapping", "--marker", "done", "--settle", "0s").requireExit("written", "another NAME")
	s.run("put", "-r", "first", "overlapping") // Like an earlier release of sync, it ignores the reservation.
	testutil.RequireNoError(s, second.Process.Signal(syscall.SIGCONT))
	second.requireExit("written", "another NAME")
}

func testUnfinishedRunKeepsItsName(s *shell) {
	s.writeFiles(map[string]string{"first/done": "", "first/a": "1", "second/done": "", "second/b": "2"})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("second/done"), time.Time{}, time.Unix(1e9+1, 0)))
	testutil.RequireNoError(s, os.Symlink("a", s.resolvePath("first/link")))
	for name, marker := range map[string]string{"unfinished-literal": "done", "unfinished-wildcard": "do*"} {
		newSync := func(directory string, flags ...string) *command {
			return s.newCommand(append([]string{"sync", directory, name, "--marker", marker, "--settle", "0s"}, flags...)...)
		}
		testutil.RequireNoError(s, os.Chtimes(s.resolvePath("first/done"), time.Time{}, time.Unix(1e9, 0)))
		newSync("first").requireExit("invalid argument", "the marker is not stored")
		newSync("second").requireExit("written", "another NAME")
		// The same run continues without its state, or with a rewritten marker.
		newSync("first", "--state-dir", "empty-state").requireExit("invalid argument", "the marker is not stored")
		s.appendToFile("first/done", "rewritten")
		newSync("first", "--exclude", "link").requireExit("")
		checkEqual(s, "names", s.listNames("-r", name), name+"/a|"+name+"/done")
	}
}

func testOtherRunInTheSameDirectory(s *shell) {
	for name, secondPath := range map[string]string{"reused-other-path": "/b", "reused-same-path": "/a"} {
		arguments := []string{"sync", name, name, "--marker", "done", "--settle", "0s"}
		s.writeFiles(map[string]string{name + "/done": "", name + "/a": "1"})
		testutil.RequireNoError(s, os.Chtimes(s.resolvePath(name+"/done"), time.Time{}, time.Unix(1e9, 0)))
		testutil.RequireNoError(s, os.Symlink("a", s.resolvePath(name+"/link")))
		s.newCommand(arguments...).requireExit("invalid argument", "the marker is not stored")
		for _, path := range []string{"/done", "/a", "/link"} {
			testutil.RequireNoError(s, os.Remove(s.resolvePath(name+path)))
		}
		s.writeFiles(map[string]string{name + "/done": "", name + secondPath: "2", name + "/c": "2"})
		s.newCommand(arguments...).requireExit("written", "another NAME")
		checkEqual(s, "names", s.listNames("-r", name), name+"/a")
	}
}

func testTakeoverEndsReservation(s *shell) {
	for name, isTakenOver := range map[string]bool{"takeover": true, "failed-takeover": false} {
		newSync := func(directory string, flags ...string) *command {
			return s.newCommand(append([]string{"sync", directory, name, "--marker", "done", "--settle", "0s"}, flags...)...)
		}
		// The link fails each pass after the reservation.
		createRun := func(fileName string, markerTime time.Time) {
			s.writeFiles(map[string]string{name + "/done": "", name + "/" + fileName: "1"})
			testutil.RequireNoError(s, os.Chtimes(s.resolvePath(name+"/done"), time.Time{}, markerTime))
			testutil.RequireNoError(s, os.Symlink(fileName, s.resolvePath(name+"/link")))
		}
		createRun("a", time.Unix(1e9, 0))
		newSync(name, "--exclude", "a").requireExit("invalid argument", "the marker is not stored")
		if !isTakenOver {
			newSync(name).requireExit("invalid argument", "the marker is not stored")
		}
		testutil.RequireNoError(s, os.Rename(s.resolvePath(name), s.resolvePath(name+"-moved")))
		createRun("b", time.Unix(1e9+1, 0))
		if isTakenOver {
			newSync(name).requireExit("invalid argument", "the marker is not stored")
			newSync(name+"-moved", "--exclude", "link").requireExit("written", "another NAME")
			newSync(name, "--exclude", "link").requireExit("")
			checkEqual(s, "names", s.listNames("-r", name+"/"), name+"/b|"+name+"/done")
		} else {
			newSync(name).requireExit("written", "another NAME")
			newSync(name+"-moved", "--exclude", "link").requireExit("")
			checkEqual(s, "names", s.listNames("-r", name+"/"), name+"/a|"+name+"/done")
		}
	}
}

func testTakeoverChecksOmittedPaths(s *shell) {
	for name, testCase := range map[string]struct{ path, content, exclusion, expectedError string }{
		"omitted-file":      {"logs/a", "2", "a", "written"},
		"omitted-parent":    {"logs/a", "2", "logs/", "written"},
		"omitted-directory": {"logs/a/part", "2", "link", "written"},
		"omitted-equal":     {"logs/a", "1", "a", ""},
	} {
		newSync := func(markerSeconds int64, flags ...string) *command {
			testutil.RequireNoError(s, os.Chtimes(s.resolvePath(name+"/done"), time.Time{}, time.Unix(markerSeconds, 0)))
			return s.newCommand(append([]string{"sync", name, name, "--marker", "done", "--settle", "0s"}, flags...)...)
		}
		// The link fails the first pass after it has stored logs/a.
		s.writeFiles(map[string]string{name + "/done": "", name + "/logs/a": "1"})
		testutil.RequireNoError(s, os.Symlink("done", s.resolvePath(name+"/link")))
		newSync(1e9).requireExit("invalid argument", "the marker is not stored")
		testutil.RequireNoError(s, os.RemoveAll(s.resolvePath(name)))
		s.writeFiles(map[string]string{name + "/done": "", name + "/" + testCase.path: testCase.content})
		newSync(1e9+1, "--exclude", testCase.exclusion).requireExit(testCase.expectedError)
		if testCase.expectedError != "" {
			checkEqual(s, "names", s.listNames("-r", name+"/"), name+"/logs/a")
		}
	}
}

// Without a marker, sync must not read the reservation. That read needs every chain, and fails for this object.
func testFileNamedLikeReservation(s *shell) {
	s.writeFiles(map[string]string{"run/.sync-marker": "1"})
	for range 2 {
		s.run("sync", "run", "unmarked", "--settle", "0s")
	}
}

func testRepeatedPassAppendsNothing(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1", "run/changed": "2"})
	s.run("put", "run/a", "repeated-pass/changed")
	testutil.RequireNoError(s, os.Symlink("a", s.resolvePath("run/link")))
	var reservations []string
	for range 3 {
		if s.newCommand("sync", "run", "repeated-pass", "--marker", "done", "--settle", "0s").Run() == nil {
			s.Fatal("sync succeeded, expected the link and the changed file to fail")
		}
		reservations = append(reservations, s.run("cat", "repeated-pass/.sync-marker"))
	}
	checkEqual(s, "content", s.run("get", "repeated-pass/a", "-"), "1")
	checkEqual(s, "reservation", reservations[2], reservations[0])
}

// The keys and the blobs are a fixture of the stored format.
func testStoredAttempts(s *shell) {
	const key = "time-a4c3ed04a95a3da14a9d235c83d868bed7c0f45cf7f3faa751ee8f50598d2211"
	store := s.connect()
	for suffix, content := range map[string]string{"": "1000000000000000000", "-nonce": "NONCE", "-1": "1000000001000000000"} {
		_, err := store.Append(s.Context(), "attempts/.sync-marker", []byte(content), client.WithIdempotencyKey(key+suffix))
		testutil.RequireNoError(s, err)
	}
	s.writeFiles(map[string]string{"run/done": ""})
	newSync := func(markerSeconds int64, stateDirectory string) *command {
		testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/done"), time.Time{}, time.Unix(markerSeconds, 0)))
		return s.newCommand("sync", "run", "attempts", "--marker", "done", "--settle", "0s", "--state-dir", stateDirectory)
	}
	// Only a state with both times continues. The last attempt has no nonce, and still gets a successor.
	newSync(1e9, "first-state").requireExit("written", "another NAME")
	newSync(1e9+1, "second-state").requireExit("written", "another NAME")
	newSync(1e9, "second-state").requireExit("")
	_, err := store.Append(s.Context(), "attempts/.sync-marker", []byte("1000000001000000000"), client.WithIdempotencyKey(key+"-2"))
	if !errors.Is(err, client.ErrInvalidArgument) {
		s.Errorf("Append of another time for attempt 2 = %v, expected ErrInvalidArgument", err)
	}
}

// The key and the blob are a fixture of the stored format.
func testStoredReservation(s *shell) {
	const key = "time-a4c3ed04a95a3da14a9d235c83d868bed7c0f45cf7f3faa751ee8f50598d2211"
	_, err := s.connect().Append(s.Context(), "reserved/.sync-marker", []byte("1000000000000000000"), client.WithIdempotencyKey(key))
	testutil.RequireNoError(s, err)
	s.writeFiles(map[string]string{"run/done": ""})
	arguments := []string{"sync", "run", "reserved", "--marker", "done", "--settle", "0s"}
	s.newCommand(arguments...).requireExit("written", "another NAME")
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/done"), time.Time{}, time.Unix(1e9, 0)))
	s.run(arguments...)
}

func testDryRunReportsRefusals(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1", "finished/done": "", "finished/b": "2", "unfinished/c": "3"})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/done"), time.Time{}, time.Unix(1e9, 0)))
	newSync := func(directory, flag string) *command {
		return s.newCommand("sync", directory, "dry-run", "--marker", "done", flag)
	}
	for _, flag := range []string{"--dry-run", "--settle=0s", "--dry-run"} {
		newSync("run", flag).requireExit("")
	}
	s.appendToFile("run/a", "2")
	for _, directory := range []string{"run", "finished", "unfinished"} {
		// The real pass stores a derived name, which the second dry run finds.
		for _, flag := range []string{"--dry-run", "--settle=0s", "--dry-run"} {
			newSync(directory, flag).requireExit("written", "another NAME")
		}
	}
	s.newCommand("sync", "run", "dry-run", "--dry-run").requireExit("")
}

func testStoredMarkerWithoutTime(s *shell) {
	_, err := s.connect().PutObject(s.Context(), "without-time/done", strings.NewReader(""))
	testutil.RequireNoError(s, err)
	s.writeFiles(map[string]string{"first/done": "", "second/done": "", "second/b": "2"})
	s.run("sync", "first", "without-time", "--marker", "done", "--settle", "0s")
	s.newCommand("sync", "second", "without-time", "--marker", "done", "--settle", "0s").requireExit("written", "another NAME")
	checkEqual(s, "names", s.listNames("-r", "without-time"), "without-time/done")
}

func testOtherLiteralMarker(s *shell) {
	s.writeFiles(map[string]string{"first/done-1": "", "second/done-2": "", "third/done-1": "", "third/done-3": ""})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("first/done-1"), time.Time{}, time.Unix(1e9, 0)))
	s.run("sync", "first", "literal", "--marker", "done-1", "--settle", "0s")
	for directory, marker := range map[string]string{"second": "done-2", "third": "done-3"} {
		s.newCommand("sync", directory, "literal", "--marker", marker, "--settle", "0s").requireExit("written", "another NAME")
	}
	// The same run may have a later marker.
	s.writeFiles(map[string]string{"first/analyzed": ""})
	s.run("sync", "first", "literal", "--marker", "analyzed", "--settle", "0s")
	checkEqual(s, "names", s.listNames("-r", "literal"), "literal/analyzed|literal/done-1")
}

func testLaterWildcardMarker(s *shell) {
	s.writeFiles(map[string]string{"first/copied": "", "second/final-2": "", "third/copied": "", "third/final-3": ""})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("first/copied"), time.Time{}, time.Unix(1e9, 0)))
	newSync := func(directory, marker string) *command {
		return s.newCommand("sync", directory, "later-wildcard", "--marker", marker, "--settle", "0s")
	}
	newSync("first", "copied").requireExit("")
	s.writeFiles(map[string]string{"first/analysis": "1", "first/final-1": ""})
	for range 2 {
		newSync("second", "final-*").requireExit("written", "another NAME")
		newSync("third", "final-*").requireExit("written", "another NAME")
		newSync("first", "final-*").requireExit("")
	}
	checkEqual(s, "names", s.listNames("-r", "later-wildcard"), "later-wildcard/analysis|later-wildcard/copied|later-wildcard/final-1")
}

// A pass that finds its wildcard marker stored reserves only the path, so the stored object has the only time.
func testReservedPathWithoutTime(s *shell) {
	s.writeFiles(map[string]string{"first/copied": "", "second/copied": "", "second/final-2": ""})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("first/copied"), time.Time{}, time.Unix(1e9, 0)))
	newSync := func(directory, marker string) *command {
		return s.newCommand("sync", directory, "path-only", "--marker", marker, "--settle", "0s")
	}
	s.run("put", "-r", "first", "path-only")
	newSync("first", "cop*").requireExit("")
	for _, marker := range []string{"final-*", "final-2"} {
		newSync("second", marker).requireExit("written", "another NAME")
	}
	s.writeFiles(map[string]string{"first/final-1": ""})
	newSync("first", "final-*").requireExit("")
	checkEqual(s, "names", s.listNames("-r", "path-only"), "path-only/copied|path-only/final-1")
}

// Sync finishes the directory that it has resolved. Compare fails, since its caller deletes through the link.
func testRetargetedLink(s *shell) {
	s.writeFiles(map[string]string{"first/a": "1", "first/done": "", "second/b": "2", "second/done": ""})
	setLinkTarget := func(target string) {
		testutil.RequireNoError(s, errors.Join(os.Symlink(target, s.resolvePath("next")), os.Rename(s.resolvePath("next"), s.resolvePath("run"))))
	}
	config := s.newIngestConfig("retargeted", func(ingest.FileResult) { setLinkTarget("second") })
	setLinkTarget("first")
	_, err := ingest.Sync(s.Context(), ingest.SyncConfig{Config: config, Marker: "done"})
	testutil.RequireNoError(s, err)
	checkEqual(s, "names", s.listNames("-r", "retargeted"), "retargeted/a|retargeted/done")
	setLinkTarget("first")
	_, err = ingest.Compare(s.Context(), config, 2)
	checkContains(s, fmt.Sprint(err), "no longer leads to")
}

func testEarlierMarkerWithOtherBytes(s *shell) {
	s.writeFiles(map[string]string{"first/copied": "1", "second/copied": "2", "second/reads": "2", "second/final-2": ""})
	for _, path := range []string{"first/copied", "second/copied"} {
		testutil.RequireNoError(s, os.Chtimes(s.resolvePath(path), time.Time{}, time.Unix(1e9, 0)))
	}
	s.run("sync", "first", "earlier-bytes", "--marker", "copied", "--settle", "0s")
	for _, marker := range []string{"final-*", "final-2"} {
		s.newCommand("sync", "second", "earlier-bytes", "--marker", marker, "--settle", "0s").requireExit("written")
	}
	checkEqual(s, "names", s.listNames("-r", "earlier-bytes"), "earlier-bytes/copied")
}

func testStateOfFinishedRun(s *shell) {
	s.writeFiles(map[string]string{"run/copied": "", "run/reads": "1"})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/copied"), time.Time{}, time.Unix(1e9, 0)))
	newSync := func(marker, stateDirectory string) *command {
		return s.newCommand("sync", "run", "stale-state", "--marker", marker, "--settle", "0s", "--state-dir", s.resolvePath(stateDirectory))
	}
	// The link fails the pass before its marker, so its state file remains.
	testutil.RequireNoError(s, os.Symlink("reads", s.resolvePath("run/link")))
	newSync("copied", "first-state").requireExit("invalid argument", "symbolic link")
	testutil.RequireNoError(s, os.Remove(s.resolvePath("run/link")))
	newSync("copied", "second-state").requireExit("")

	s.writeFiles(map[string]string{"run/copied": "", "run/next-reads": "2", "run/final": ""})
	newSync("final", "first-state").requireExit("written", "another NAME")
	checkEqual(s, "names", s.listNames("-r", "stale-state"), "stale-state/copied|stale-state/reads")
}

func testParentReplacedByLink(s *shell) {
	s.writeFiles(map[string]string{"parent/run/a": "1", "other/run/b": "2", "other/run/done": ""})
	config := s.newIngestConfig("replaced-parent", func(ingest.FileResult) {})
	config.Directory = s.resolvePath("parent/run")
	// The first notice reports the missing marker.
	replaceParent := sync.OnceFunc(func() {
		testutil.RequireNoError(s, errors.Join(os.Rename(s.resolvePath("parent"), s.resolvePath("moved")), os.Symlink("other", s.resolvePath("parent"))))
	})
	_, err := ingest.Sync(s.Context(), ingest.SyncConfig{Config: config, Marker: "done", IsWatching: true, OnNotice: func(string) { replaceParent() }})
	checkContains(s, fmt.Sprint(err), "now resolves to")
	if _, err := config.Copier.Client.StatObject(s.Context(), "replaced-parent/b"); !errors.Is(err, client.ErrNotFound) {
		s.Fatalf("StatObject of the other tree's file: err=%v, expected ErrNotFound", err)
	}
}
