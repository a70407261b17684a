//go:build long

package cli

// This file tests that a NAME of sync holds one run.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func TestRunIdentity(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 2), map[string]func(*shell){
		"other runs are refused":            testOtherRunsAreRefused,
		"other run before its marker":       testOtherRunBeforeItsMarker,
		"other run after the start":         testOtherRunAfterTheStart,
		"other run during the last pass":    testOtherRunDuringTheLastPass,
		"moved run keeps its name":          testMovedRunKeepsItsName,
		"rewritten earlier marker":          testRewrittenEarlierMarker,
		"late files":                        testLateFiles,
		"subset gets no marker":             testSubsetGetsNoMarker,
		"change before the list":            testChangeBeforeTheList,
		"mapped write after the list":       testMappedWriteAfterTheList,
		"modes exclude each other":          testModesExcludeEachOther,
		"name without a list":               testNameWithoutList,
		"second directory without a marker": testSecondDirectoryWithoutMarker,
		"name in another run":               testNameInAnotherRun,
		"lost list":                         testLostList,
		"unstorable file is not listed":     testUnstorableFileIsNotListed,
		"repeated pass stores nothing":      testRepeatedPassStoresNothing,
		"dry run reports refusals":          testDryRunReportsRefusals,
		"trees omit lists":                  testTreesOmitLists,
		"file named like a list":            testFileNamedLikeList,
	})
}

func (s *shell) newMarkerSync(directory, name string, flags ...string) *command {
	return s.newCommand(append([]string{"sync", directory, name, "--marker", "done", "--settle", "0s"}, flags...)...)
}

// listPaths returns the names below name, relative to it.
func (s *shell) listPaths(name string) string {
	s.Helper()
	var paths []string
	for object, err := range s.connect().ListObjects(s.Context(), name+"/") {
		testutil.RequireNoError(s, err)
		paths = append(paths, strings.TrimPrefix(object.Name, name+"/"))
	}
	return strings.Join(paths, " ")
}

func (s *shell) renameFile(oldPath, newPath string) {
	testutil.RequireNoError(s, os.Rename(s.resolvePath(oldPath), s.resolvePath(newPath)))
}

func (s *shell) createLink(target, path string) {
	testutil.RequireNoError(s, os.Symlink(target, s.resolvePath(path)))
}

// syncAllButMarker stores every file of directory but its marker, as an interrupted pass does.
func (s *shell) syncAllButMarker(directory, name, marker string) {
	s.createLink("missing", directory+"/link")
	s.newCommand("sync", directory, name, "--marker", marker, "--settle", "0s").requireExit("invalid argument", "the marker is not stored")
	testutil.RequireNoError(s, os.Remove(s.resolvePath(directory+"/link")))
}

// Every file has the same modification time, and every other run has the path of the first.
func testOtherRunsAreRefused(s *shell) {
	writeRun := func(files map[string]string) {
		testutil.RequireNoError(s, os.RemoveAll(s.resolvePath("run")))
		for path, content := range files {
			s.writeFiles(map[string]string{"run/" + path: content})
			testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/"+path), time.Time{}, time.Unix(1e9, 0)))
		}
	}
	writeRun(map[string]string{"done": "", "logs/a": "1"})
	s.newMarkerSync("run", "finished").requireSuccess()
	s.syncAllButMarker("run", "unfinished", "done")
	for _, other := range []struct {
		files map[string]string
		flags []string
	}{
		{map[string]string{"done": "", "b": "2"}, []string{"--marker", "done"}},
		{map[string]string{"done": "", "b": "2"}, []string{"--marker", "done", "--merge"}},
		{map[string]string{"done": "", "b": "2"}, []string{"--marker", "done", "--state-dir", "other-state"}},
		{map[string]string{"done": "", "logs/a": "2"}, []string{"--marker", "done"}},
		{map[string]string{"done": "x", "logs/a": "1", "b": "2"}, []string{"--marker", "done"}},
		{map[string]string{"done": "", "logs/a/part": "1"}, []string{"--marker", "done"}},
		{map[string]string{"done": "", "logs/a": "2", "b": "2"}, []string{"--marker", "done", "--exclude", "a"}},
		{map[string]string{"done": "", "logs/a": "2", "b": "2"}, []string{"--marker", "done", "--exclude", "logs/"}},
		{map[string]string{"done-2": "", "b": "2"}, []string{"--marker", "do*"}},
		{map[string]string{"done": "", "done-2": "", "b": "2"}, []string{"--marker", "do*"}},
		{map[string]string{"final": ""}, []string{"--marker", "final"}},
		{map[string]string{"done": "", "final": "", "b": "2"}, []string{"--marker", "fin*"}},
		{map[string]string{"done": "x", "logs/a": "1", "final": ""}, []string{"--marker", "final"}},
	} {
		writeRun(other.files)
		for _, name := range []string{"finished", "unfinished"} {
			s.newCommand(append([]string{"sync", "run", name, "--settle", "0s"}, other.flags...)...).requireExit("written", "choose another NAME")
		}
	}
	checkEqual(s, "finished run", s.listPaths("finished"), ".sync-run done logs/a")
	checkEqual(s, "unfinished run", s.listPaths("unfinished"), ".sync-run logs/a")
}

func testOtherRunBeforeItsMarker(s *shell) {
	s.writeFiles(map[string]string{"first/done": "", "first/a": "1", "second/large": generateContent(1, 1<<20)})
	s.newMarkerSync("first", "early/listed").requireSuccess()
	s.run("put", "-r", "first", "early/unlisted")
	for _, name := range []string{"early/listed", "early/unlisted"} {
		s.newMarkerSync("second", name, "--watch").requireFailure("written", "choose another NAME")
		checkEqual(s, "staged bytes", s.countBlobBytes(s.connect(), name+"/large"), 0)
	}
	// The same run may wait for a later marker.
	s.newCommand("sync", "first", "early/listed", "--marker", "analyzed", "--settle", "0s").requireExit("unwritten", "does not exist yet")
}

func testOtherRunAfterTheStart(s *shell) {
	store := s.connect()
	large := generateContent(1, 5<<20)
	s.writeFiles(map[string]string{"first/done-1": ""})
	for name, arguments := range map[string][]string{"late-put": {"put", "-r"}, "late-sync": {"sync", "--marker", "done-*", "--settle", "0s"}} {
		s.writeFiles(map[string]string{name + "/large": large})
		watch := s.startCommand("sync", name, name, "--marker", "done-*", "--settle", "0s", "--watch")
		testutil.WaitUntilTrue(s, "the file is staged", func() bool { return s.countBlobBytes(store, name+"/large") == len(large) })
		s.run(append(arguments, "first", name)...)
		expected := s.listPaths(name)
		s.writeFiles(map[string]string{name + "/done-2": ""})
		watch.requireExit("written", "choose another NAME")
		checkEqual(s, "paths", s.listPaths(name), expected)
	}
}

// The first run is resumed from another path, and has named nothing when the next run gets its old one.
func testOtherRunDuringTheLastPass(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/first": generateContent(1, 3<<20)})
	killed := s.newMarkerSync("run", "overlapping", "--bwlimit", "1K")
	testutil.RequireNoError(s, killed.Start())
	s.waitForObject(s.connect(), "overlapping/.sync-run")
	killed.kill()
	s.renameFile("run", "moved")
	s.writeFiles(map[string]string{"run/done": "", "run/second": "2"})
	resumed := s.newMarkerSync("moved", "overlapping", "--bwlimit", "1M")
	testutil.RequireNoError(s, resumed.Start())
	s.newMarkerSync("run", "overlapping").requireExit("written", "another NAME")
	resumed.requireExit("")
	checkEqual(s, "paths", s.listPaths("overlapping"), ".sync-run done first")
}

// The only name of the first run is that of a file which it got after its move.
func testMovedRunKeepsItsName(s *shell) {
	s.writeFiles(map[string]string{"run/done": ""})
	s.syncAllButMarker("run", "moved", "done")
	s.renameFile("run", "moved")
	s.writeFiles(map[string]string{"moved/report": "1", "run/done": "", "run/second": "2"})
	s.syncAllButMarker("moved", "moved", "done")
	s.newMarkerSync("run", "moved").requireExit("written", `"report" is missing`)
	s.newMarkerSync("moved", "moved", "--state-dir", "empty-state").requireSuccess()
	checkEqual(s, "paths", s.listPaths("moved"), ".sync-run .sync-run-1 done report")
}

func testRewrittenEarlierMarker(s *shell) {
	s.writeFiles(map[string]string{"run/early": "", "run/a": "1"})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("run/early"), time.Time{}, time.Unix(1e9, 0)))
	s.syncAllButMarker("run", "rewritten", "early")
	s.writeFiles(map[string]string{"run/done": ""})
	s.syncAllButMarker("run", "rewritten", "done")
	s.writeFiles(map[string]string{"run/early": ""})
	s.newMarkerSync("run", "rewritten").requireSuccess()
	checkEqual(s, "paths", s.listPaths("rewritten"), ".sync-run .sync-run-1 a done early")
}

func testLateFiles(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1", "stale/done": "", "stale/a": "1"})
	for _, path := range []string{"run/a", "run/b", "run/c"} {
		s.writeFiles(map[string]string{path: "1"})
		s.newMarkerSync("run", "growing").requireSuccess()
	}
	checkEqual(s, "state files", strings.Join(s.readStateFiles(), "|"), s.run("get", "growing/.sync-run-2", "-"))
	// A copy of an earlier state is stored already, but cannot grow in another way.
	s.newMarkerSync("stale", "growing").requireSuccess()
	s.writeFiles(map[string]string{"stale/d": "2"})
	s.newMarkerSync("stale", "growing").requireExit("written", "another NAME")
	checkEqual(s, "paths", s.listPaths("growing"), ".sync-run .sync-run-1 .sync-run-2 a b c done")
}

func testSubsetGetsNoMarker(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1", "partial/done": ""})
	s.syncAllButMarker("run", "subset", "done")
	s.newMarkerSync("partial", "subset").requireExit("written", `"a" is missing`)
	checkEqual(s, "paths", s.listPaths("subset"), ".sync-run a")
}

// The walk reports the link while it hashes the tree. A list with the first version would cost the run its NAME.
func testChangeBeforeTheList(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1"})
	s.createLink("missing", "run/link")
	config := s.newIngestConfig("changing", func(result ingest.FileResult) {
		if result.Path == "link" {
			_ = os.Remove(s.resolvePath("run/link")) // It may be reported twice.
		}
	})
	_, err := ingest.Sync(s.Context(), ingest.SyncConfig{Config: config, Marker: "done"})
	checkContains(s, fmt.Sprint(err), "the directory has changed")
	checkEqual(s, "paths", s.listPaths("changing"), "")
}

// The first bytes that a run uploads are those of its list. On tmpfs, the write then changes no timestamp.
func testMappedWriteAfterTheList(s *shell) {
	s.useMemoryDirectory()
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1"})
	config := s.newIngestConfig("mapped", func(ingest.FileResult) {})
	config.Copier.Progress = progressFunc(sync.OnceFunc(s.incrementMappedByte))
	_, err := ingest.Sync(s.Context(), ingest.SyncConfig{Config: config, Marker: "done", IsWatching: true, OnNotice: func(string) {}})
	checkContains(s, fmt.Sprint(err), `"a" has other bytes`)
	checkEqual(s, "paths", s.listPaths("mapped"), ".sync-run")
}

func testModesExcludeEachOther(s *shell) {
	s.writeFiles(map[string]string{"first/done": "", "first/a": "1", "second/a": "2", "third/b": "3"})
	s.newMarkerSync("first", "with-marker").requireSuccess()
	for _, directory := range []string{"second", "third"} {
		for _, flag := range []string{"--json", "--watch", "--merge", "--dry-run"} {
			s.newCommand("sync", directory, "with-marker", "--settle", "0s", flag).requireExit("written", "stored with --marker")
		}
	}
	checkContains(s, s.run("sync", "first", "with-marker", "--settle", "0s"), "2 equal")
	checkEqual(s, "paths", s.listPaths("with-marker"), ".sync-run a done")

	s.run("sync", "third", "without-marker", "--settle", "0s")
	for _, directory := range []string{"first", "second"} {
		s.newMarkerSync(directory, "without-marker", "--merge").requireExit("written", "stored without --marker")
	}
	checkEqual(s, "paths", s.listPaths("without-marker"), ".sync-run b")
}

// An earlier release has stored the run, and its reservation.
func testNameWithoutList(s *shell) {
	for name, flag := range map[string]string{"unlisted-marker": "--marker=done", "unlisted-plain": "--assume-complete"} {
		newSync := func(flags ...string) *command {
			return s.newCommand(append([]string{"sync", name, name, "--settle", "0s", flag}, flags...)...)
		}
		s.writeFiles(map[string]string{name + "/done": "", name + "/a": "1"})
		s.run("put", "-r", name, name)
		s.newCommand("append", name+"/.sync-marker", "--idempotency-key", "marker").withInput("other").requireSuccess()
		checkContains(s, newSync().requireSuccess(), "2 equal")
		s.writeFiles(map[string]string{name + "/b": "2"})
		newSync().requireExit("written", "--merge")
		checkEqual(s, "paths", s.listPaths(name), "a done")
		newSync("--merge").requireSuccess()
		s.writeFiles(map[string]string{name + "/c": "3"})
		newSync().requireSuccess()
		checkContains(s, s.listPaths(name), ".sync-run ", "a b c done")
	}
	// --merge claims no NAME that contradicts the run.
	s.newCommand("put", "-", "contradicted/a").withInput("other").requireSuccess()
	s.newMarkerSync("unlisted-marker", "contradicted", "--merge").requireExit("written", "contradicted/a")
	checkEqual(s, "paths", s.listPaths("contradicted"), "a")
	// Only the exact directory counts.
	s.newMarkerSync("unlisted-marker", "contra").requireSuccess()
}

func testSecondDirectoryWithoutMarker(s *shell) {
	newSync := func(directory string, flags ...string) *command {
		return s.newCommand(append([]string{"sync", directory, "origin", "--settle", "0s"}, flags...)...)
	}
	s.writeFiles(map[string]string{"first/a": "1", "first/empty": "", "second/a": "2", "second/b": "2", "second/empty": ""})
	newSync("first").requireSuccess()
	newSync("second", "--state-dir", "second-state", "--include", "empty").requireSuccess()
	for _, flags := range [][]string{nil, {"--dry-run"}, {"--state-dir", "second-state"}} {
		newSync("second", flags...).requireExit("written", "--merge")
	}
	checkEqual(s, "paths", s.listPaths("origin"), ".sync-run a empty")

	// A directory continues after its stored files are deleted, after a move, without its state, and with that of v0.6.
	testutil.RequireNoError(s, os.RemoveAll(s.resolvePath("first")))
	s.writeFiles(map[string]string{"first/c": "3"})
	newSync("first").requireSuccess()
	testutil.RequireNoError(s, os.Rename(s.resolvePath("first"), s.resolvePath("moved")))
	s.writeFiles(map[string]string{"moved/d": "4"})
	newSync("moved", "--state-dir", "new-state").requireSuccess()
	testutil.RequireNoError(s, errors.Join(os.RemoveAll(s.resolvePath("moved")), os.RemoveAll(s.resolvePath("new-state/origins"))))
	s.writeFiles(map[string]string{"moved/e": "5", "third/f": "6"})
	newSync("moved", "--state-dir", "new-state").requireSuccess()
	newSync("third", "--merge").requireSuccess()
	checkEqual(s, "paths", s.listPaths("origin"), ".sync-run a c d e empty f")

	// Its only stored file has a derived name.
	s.writeFiles(map[string]string{"third/f": "66"})
	newSync("third").requireExit("")
	s.writeFiles(map[string]string{"third/g": "7"})
	newSync("third", "--state-dir", "third-state").requireExit("")
}

func testNameInAnotherRun(s *shell) {
	s.writeFiles(map[string]string{"first/done": "", "first/a": "1", "second/done": "", "second/b": "2"})
	s.newMarkerSync("first", "lab/outer").requireSuccess()
	s.newMarkerSync("second", "lab/outer/sub/inner").requireExit("written", `lies in the run "lab/outer"`)
	s.newMarkerSync("second", "lab").requireExit("written", "has objects")
	checkEqual(s, "paths", s.listPaths("lab"), "outer/.sync-run outer/a outer/done")
	s.newMarkerSync("second", "lab/outer/sub/inner", "--merge").requireSuccess()
}

// data_lost is also the answer for a name that may never have existed, so it is no reason for exit code 5.
func testLostList(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/only-in-the-lost-list": "1"})
	s.newMarkerSync("run", "lost").requireSuccess()
	list := s.run("get", "lost/.sync-run", "-")
	var directories []string
	for _, node := range s.cluster.Nodes() {
		directories = append(directories, node.DataDirectories...)
	}
	testutil.InvertStoredBytes(s, directories, []byte("  only-in-the-lost-list\n"), 1)
	for _, name := range []string{"lost", "lost/inner"} {
		s.newMarkerSync("run", name, "--state-dir", "empty-state").requireExit("data lost")
	}
	s.newMarkerSync("run", "lost/inner").requireExit("data lost")

	// The saved copy restores the list, also for a tree that has grown.
	s.writeFiles(map[string]string{"run/late": "2"})
	s.newMarkerSync("run", "lost").requireSuccess()
	checkEqual(s, "list", s.run("get", "lost/.sync-run", "-"), list)
	s.run("compare", "run", "lost")

	// So does a put of its bytes.
	s.writeFiles(map[string]string{"other/done": "", "other/only-in-the-other-list": "1"})
	s.newMarkerSync("other", "lost-other").requireSuccess()
	s.writeFiles(map[string]string{"list": s.run("get", "lost-other/.sync-run", "-")})
	testutil.InvertStoredBytes(s, directories, []byte("  only-in-the-other-list\n"), 1)
	s.newMarkerSync("other", "lost-other", "--state-dir", "empty-state").requireExit("data lost")
	s.run("put", "list", "lost-other/.sync-run")
	s.newMarkerSync("other", "lost-other", "--state-dir", "empty-state").requireSuccess()
}

func testUnstorableFileIsNotListed(s *shell) {
	paths := []string{"line\nbreak", "a\uFFFF", "\xff"}
	for _, path := range paths {
		s.writeFiles(map[string]string{"run/done": "", "run/" + path: "1"})
	}
	s.newMarkerSync("run", "unstorable").requireExit("invalid argument", "3 paths failed")
	for index, path := range paths {
		s.renameFile("run/"+path, fmt.Sprint("run/", index))
	}
	s.newMarkerSync("run", "unstorable").requireSuccess()
	checkEqual(s, "paths", s.listPaths("unstorable"), ".sync-run .sync-run-1 0 1 2 done")
}

func testRepeatedPassStoresNothing(s *shell) {
	files := map[string]string{"run/done": ""}
	// The list is too large for a manifest.
	for index := range 300 {
		files[fmt.Sprintf("run/%0200d", index)] = ""
	}
	s.writeFiles(files)
	for range 3 {
		s.syncAllButMarker("run", "repeated", "done")
	}
	list := s.run("get", "repeated/.sync-run", "-")
	checkEqual(s, "stored bytes", s.countBlobBytes(s.connect(), "repeated/.sync-run"), len(list))
	checkEqual(s, "lists", strings.Count(s.listPaths("repeated"), ".sync-run"), 1)
}

func testDryRunReportsRefusals(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/a": "1", "finished/done": "", "finished/b": "2", "unfinished/c": "3"})
	newSync := func(directory, flag string) *command {
		return s.newCommand("sync", directory, "dry-run", "--marker", "done", flag)
	}
	newSync("run", "--dry-run").requireExit("")
	checkEqual(s, "paths and state", s.listPaths("dry-run")+strings.Join(s.readStateFiles(), ""), "")
	newSync("run", "--settle=0s").requireExit("")
	newSync("run", "--dry-run").requireExit("")
	s.appendToFile("run/a", "2")
	for _, directory := range []string{"run", "finished", "unfinished"} {
		for _, flag := range []string{"--dry-run", "--settle=0s"} {
			newSync(directory, flag).requireExit("written", "another NAME")
		}
	}
}

func testTreesOmitLists(s *shell) {
	s.writeFiles(map[string]string{"run/done": "", "run/sub/a": "1"})
	s.newMarkerSync("run", "omitting/run").requireSuccess()
	s.run("get", "-r", "omitting", "copy")
	s.checkFiles("copy/run", s.readFiles("run"))
	checkEqual(s, "checksum lines", strings.Count(s.run("ls", "--sha256sum", "omitting"), "\n"), 2)

	// Another program downloads the list with the run.
	s.run("get", "omitting/run/.sync-run", "copy/run")
	check := exec.Command("sha256sum", "--check", ".sync-run")
	check.Dir = s.resolvePath("copy/run")
	if output, err := check.CombinedOutput(); err != nil || strings.Count(string(output), ": OK") != 2 {
		s.Errorf("sha256sum printed %q, %v; expected 2 matches", output, err)
	}
	s.run("compare", "copy/run", "omitting/run")
	s.newMarkerSync("copy/run", "omitting/run").requireSuccess()
	s.run("put", "-r", "copy", "omitting-copy")
	checkEqual(s, "paths", s.listPaths("omitting-copy"), "run/done run/sub/a")
}

func testFileNamedLikeList(s *shell) {
	content := strings.Repeat("user data\n", 10)
	s.writeFiles(map[string]string{"run/done": "", "run/.sync-run-1": content, "run/sub/.sync-run": content, "run/.sync-marker": content})
	s.run("put", "-r", "run", "lookalike-put")
	s.run("get", "-r", "lookalike-put", "copy")
	s.checkFiles("copy", s.readFiles("run"))
	s.newMarkerSync("run", "lookalike-marker").requireExit("invalid argument", "reserved")
	s.newCommand("sync", "run", "lookalike-plain", "--settle", "0s").requireExit("invalid argument", "reserved")
	s.newCommand("compare", "run", "lookalike-plain").requireExit("invalid argument", "reserved")
	checkEqual(s, "paths", s.listPaths("lookalike-plain"), ".sync-marker .sync-run done sub/.sync-run")
	s.writeFiles(map[string]string{"other/done": ""})
	s.newMarkerSync("other", "lookalike-put/sub").requireExit("written", "is no list of a run")
}

// issueToken writes a token for scope to the file called role.
func (s *shell) issueToken(role access.Role, scope string) string {
	authority, err := security.OpenAuthority(s.cluster.AuthorityDirectory())
	testutil.RequireNoError(s, err)
	token, _, err := authority.IssueToken(role, []string{scope}, time.Hour)
	testutil.RequireNoError(s, err)
	s.writeFiles(map[string]string{string(role): token})
	return token
}

func TestAppendTokenKeepsRunsApart(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Config{Chains: 2, RegistryNodes: 1, Secure: true}))
	s.issueToken(access.RoleAppend, "lab/sequencer")
	s.writeFiles(map[string]string{"first/done-1": "", "second/a": "1", "second/done-2": ""})
	newCommand := func(arguments ...string) *command {
		return s.newCommand(append(arguments, "--ca-file", s.cluster.CAFile(), "--token-file", "append")...)
	}
	newSync := func(directory, name string, flags ...string) *command {
		return newCommand(append([]string{"sync", directory, "lab/sequencer/" + name, "--marker", "done-*", "--settle", "0s"}, flags...)...)
	}
	newSync("first", "listed").requireSuccess()
	newCommand("put", "-r", "first", "lab/sequencer/unlisted").requireSuccess()
	for _, name := range []string{"listed", "unlisted"} {
		newSync("second", name).requireFailure("written", "choose another NAME")
	}
	newSync("first", "listed", "--state-dir", "empty-state").requireSuccess()

	// Only the saved list shows this token that a late file extends the run.
	s.writeFiles(map[string]string{"first/done-0": ""})
	newSync("first", "listed", "--state-dir", "other-state").requireFailure("written", "--state-dir")
	damaged := &shell{T: t, directory: s.resolvePath("empty-state")}
	for path, content := range damaged.readFiles(".") {
		header, _, _ := strings.Cut(content, "\n")
		damaged.writeFiles(map[string]string{path: header + "\n"})
	}
	newSync("second", "listed", "--state-dir", "empty-state").requireFailure("written", "choose another NAME")
	newSync("first", "listed").requireSuccess()
	checkEqual(t, "paths", s.listPaths("lab/sequencer"), "listed/.sync-run listed/.sync-run-1 listed/done-0 listed/done-1 unlisted/done-1")
}
