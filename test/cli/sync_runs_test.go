//go:build long

package cli

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestSyncRuns(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){
		"single pass":                     testSinglePassOverRuns,
		"nested runs":                     testNestedRuns,
		"bad runs delay no other":         testBadRunsDelayNoOther,
		"late file and reused path":       testLateFileAndReusedPath,
		"renamed, moved and deleted runs": testRenamedRuns,
		"kills lose nothing":              testKillsLoseNoRun,
		"deleted after it is stored":      testDeletedStoredRun,
		"mapped write":                    testMappedWriteInStoredRun,
		"descriptor limit":                testRunsShareDescriptorLimit,
		"settling runs keep no slot":      testSettlingRunsKeepNoSlot,
		"bad flags":                       testBadRunsFlags,
	})
}

func (s *shell) newRunsSync(name string, arguments ...string) *command {
	return s.newCommand(append([]string{"sync", "root", name, "--runs", "--marker", "done*", "--settle", "100ms"}, arguments...)...)
}

// runsService is a watching sync --runs, whose output is in the file log.
type runsService struct {
	*command
	shell *shell
}

func (s *shell) startRunsService(name string, arguments ...string) runsService {
	c := s.newRunsSync(name, append(arguments, "--watch")...)
	log := s.openFile("log", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND)
	c.Stdout, c.Stderr = log, log
	testutil.RequireNoError(s, c.Start())
	return runsService{c, s}
}

func (r runsService) readLog() string {
	log, err := os.ReadFile(r.shell.resolvePath("log"))
	testutil.RequireNoError(r.shell, err)
	return string(log)
}

func (r runsService) waitForLog(fragments ...string) {
	r.shell.Helper()
	for _, fragment := range fragments {
		testutil.WaitUntil(r.shell, "the log has "+fragment, func() error {
			if log := r.readLog(); !strings.Contains(log, fragment) {
				return fmt.Errorf("it is %q", log)
			}
			return nil
		})
	}
}

func decodeRunStatuses(t testing.TB, output string) string {
	statuses := map[string]ingest.Status{}
	for line := range strings.Lines(output) {
		if result := decodeJSON[ingest.RunResult](t, line); result.Path != "" {
			statuses[result.Path] = result.Status
		}
	}
	return fmt.Sprint(statuses)
}

func testSinglePassOverRuns(s *shell) {
	s.writeFiles(map[string]string{
		"root/a/data": "1", "root/a/done.txt": "", "root/a/private": "", "root/b/data": "2", "root/loose": "",
		"root/.hidden/done": "", "root/c.tmp/done": "", "root/lost+found/done": "",
	})
	s.createLink("a", "root/latest")
	runPass := func(name string, arguments ...string) string {
		pass := s.newRunsSync(name, append(arguments, "--json")...)
		checkEqual(s, "exit code", pass.waitForExit(), 0)
		return pass.stdout.String()
	}
	checkEqual(s, "dry run", decodeRunStatuses(s, runPass("pass", "--dry-run")), "map[a:planned b:planned]")
	pass := s.newRunsSync("pass/", "--json", "--exclude", "/private")
	pass.requireExit("unwritten", `1 of 2 runs`, `run "b"`, `ignored: "latest"`, `ignored: ".hidden"`, `ignored: "c.tmp"`, "belong to no run")
	checkEqual(s, "statuses", decodeRunStatuses(s, pass.stdout.String()), "map[a:stored b:waiting]")
	checkEqual(s, "name", decodeResults(s, pass.stdout.String())["a/data"].Name, "pass/a/data")
	checkEqual(s, "paths", s.listPaths("pass"), "a/.sync-run a/data a/done.txt")

	s.writeFiles(map[string]string{"root/b/done": ""})
	output := runPass("pass", "--exclude", "/private")
	checkEqual(s, "statuses", decodeRunStatuses(s, output), "map[a:equal b:stored]")
	checkEqual(s, "files that were read", len(decodeResults(s, output)), 2)
	// The record of a stored run covers neither another selection nor another name.
	checkEqual(s, "statuses", decodeRunStatuses(s, runPass("pass")), "map[a:stored b:equal]")
	checkEqual(s, "statuses", decodeRunStatuses(s, runPass("pass-2")), "map[a:stored b:stored]")
	s.run("compare", "root/a", "pass/a")
	s.run("compare", "root/b", "pass-2/b")
}

func testNestedRuns(s *shell) {
	s.writeFiles(map[string]string{"root/x/s1/2027a/done": "1", "root/y/s2/2027b/done": "2", "root/y/s2/other/done": "3"})
	s.newRunsSync("nested", "--run-pattern", "*/*/2*").requireSuccess()
	checkEqual(s, "paths", s.listPaths("nested"), "x/s1/2027a/.sync-run x/s1/2027a/done y/s2/2027b/.sync-run y/s2/2027b/done")
	s.newRunsSync("nested", "--run-pattern", "z*").requireExit("not found", "no directory that matches")
}

// One slot of each kind must suffice beside runs that are refused, blocked or abandoned.
func testBadRunsDelayNoOther(s *shell) {
	s.writeFiles(map[string]string{
		"other/data": "other", "other/done": "", "root/taken/data": "1", "root/taken/done": "", "root/link/done": "",
		"root/open/log": "", "root/open/done": "", "root/abandoned-1/data": "", "root/abandoned-2/data": "", "root/bad\xff/done": "",
	})
	s.run("sync", "other", "bad/taken", "--marker", "done", "--settle", "0s")
	s.createLink("done", "root/link/link")
	writer := s.openFile("root/open/log", os.O_WRONLY)
	service := s.startRunsService("bad", "--parallel-runs", "1")
	service.waitForLog("has other bytes", `run "link": the marker is not stored`, `waiting: run "open"`, `run "bad\xff"`)

	s.writeFiles(map[string]string{"root/new/large": generateContent(1, 1<<20)})
	service.waitForLog(`staged: "new/large"`)
	s.writeFiles(map[string]string{"root/new/done": ""})
	s.writeFiles(map[string]string{"root/abandoned-1/done": ""})
	service.waitForLog(`stored: run "new"`, `stored: run "abandoned-1"`)

	testutil.RequireNoError(s, writer.Close())
	testutil.RequireNoError(s, os.Remove(s.resolvePath("root/link/link")))
	service.waitForLog(`stored: run "open"`, `stored: run "link"`)
	checkEqual(s, "reports of the refusal", strings.Count(service.readLog(), "has other bytes"), 1)
	service.interrupt().waitForExit()
	for _, run := range []string{"new", "abandoned-1", "open", "link"} {
		s.run("compare", "root/"+run, "bad/"+run)
	}
	s.run("compare", "other", "bad/taken")
}

func testLateFileAndReusedPath(s *shell) {
	s.writeFiles(map[string]string{"root/run/data": "1", "root/run/done": ""})
	service := s.startRunsService("late")
	service.waitForLog(`stored: run "run"`)
	s.writeFiles(map[string]string{"root/run/analysis/report": "2"})
	service.waitForLog(`stored: run "run", 1 stored, 2 equal`)

	s.renameFile("root/run", "first")
	s.writeFiles(map[string]string{"second/data": "3", "second/extra": "4", "second/done": ""})
	s.renameFile("second", "root/run")
	service.waitForLog("choose another NAME")
	s.renameFile("root/run", "root/run-2")
	service.waitForLog(`stored: run "run-2"`)
	service.kill()
	checkEqual(s, "paths", s.listPaths("late/run"), ".sync-run .sync-run-1 analysis/report data done")
	s.run("compare", "first", "late/run")
	s.run("compare", "root/run-2", "late/run-2")
}

func testRenamedRuns(s *shell) {
	s.writeFiles(map[string]string{"root/old/data": "1", "root/moved/data": "2", "root/deleted/data": "3"})
	service := s.startRunsService("renamed")
	service.waitForLog(`run "old": waiting`, `run "moved": waiting`, `run "deleted": waiting`)
	s.renameFile("root/old", "root/new")
	s.renameFile("root/moved", "outside")
	testutil.RequireNoError(s, os.RemoveAll(s.resolvePath("root/deleted")))
	service.waitForLog(`run "old" was renamed`, `run "deleted": the directory was deleted`)
	s.writeFiles(map[string]string{"root/new/done": "", "outside/done": ""})
	service.waitForLog(`stored: run "new"`, `stored: run "moved"`)
	service.kill()
	checkEqual(s, "paths", s.listPaths("renamed"), "moved/.sync-run moved/data moved/done new/.sync-run new/data new/done")
}

// Each process is killed once it has named a file of the newest run.
func testKillsLoseNoRun(s *shell) {
	const runCount = 6
	for runIndex := range runCount {
		files := map[string]string{fmt.Sprintf("root/%d/done", runIndex): ""}
		for fileIndex := range 30 {
			files[fmt.Sprintf("root/%d/%d", runIndex, fileIndex)] = generateContent(byte(runIndex*30+fileIndex), 10_000*fileIndex)
		}
		s.writeFiles(files)
		service := s.startRunsService("killed", "--bwlimit", "10M")
		service.waitForLog(fmt.Sprintf(`stored: "%d/`, runIndex))
		service.kill()
	}
	service := s.startRunsService("killed")
	for runIndex := range runCount {
		service.waitForLog(fmt.Sprintf(`: run "%d", `, runIndex))
	}
	service.kill()
	s.run("compare", "root", "killed")
}

func testBadRunsFlags(s *shell) {
	s.writeFiles(map[string]string{"root/run/done": ""})
	for _, pattern := range []string{"", ".", "../*", "/data/*", "[", "**", `a\b`} {
		s.newRunsSync("flags", "--run-pattern", pattern).requireFailure("invalid argument", "--run-pattern")
	}
	s.newRunsSync("flags", "--parallel-runs", "0").requireFailure("invalid argument", "--parallel-runs")
	s.newRunsSync("flags", "--watch", "--state-dir", "root/state").requireFailure("invalid argument", "--state-dir")
	s.newCommand("sync", "root", "flags", "--runs", "--assume-complete").requireFailure("invalid argument", "--runs needs --marker")
	s.newCommand("sync", "root", "flags", "--marker", "done", "--run-pattern", "*").requireFailure("invalid argument", "need --runs")
	checkEqual(s, "paths", s.listPaths("flags"), "")
}

func testDeletedStoredRun(s *shell) {
	s.writeFiles(map[string]string{"root/run/a": "1", "root/run/b": "2", "root/run/done": ""})
	s.writeFiles(map[string]string{"older/done": "other"})
	s.writeFiles(map[string]string{"root/reused/a": "1", "root/reused/done": ""})
	s.newRunsSync("deleted").requireSuccess()
	service := s.startRunsService("deleted")
	service.waitForLog(`equal: run "run"`, `equal: run "reused"`)
	testutil.RequireNoError(s, os.Remove(s.resolvePath("root/run/done")))
	service.waitForLog("its local files are being deleted")
	testutil.RequireNoError(s, os.RemoveAll(s.resolvePath("root/run")))
	// Another directory is no deletion, although it has fewer and older files.
	s.renameFile("root/reused", "moved")
	s.renameFile("older", "root/reused")
	service.waitForLog("choose another NAME")
	service.kill()
	checkEqual(s, "lines about the deleted run", strings.Count(service.readLog(), `run "run"`), 2)

	// Nor is a directory that was moved into a run, whose files keep their change times.
	s.writeFiles(map[string]string{"stage/table": "unstored"})
	s.writeFiles(map[string]string{"root/exchanged/scratch/a": "1", "root/exchanged/scratch/b": "2", "root/exchanged/done": ""})
	testutil.RequireNoError(s, os.RemoveAll(s.resolvePath("root/reused")))
	s.newRunsSync("exchanged").requireSuccess()
	service = s.startRunsService("exchanged")
	service.waitForLog(`equal: run "exchanged"`)
	s.renameFile("root/exchanged/scratch", "scratch")
	s.renameFile("stage", "root/exchanged/results")
	service.waitForLog("choose another NAME")
}

func testMappedWriteInStoredRun(s *shell) {
	s.useMemoryDirectory()
	s.writeFiles(map[string]string{"run/a": "1", "run/done": ""})
	newPass := func() *command {
		return s.startCommand("sync", ".", "mapped", "--runs", "--marker", "done", "--settle", "0s")
	}
	newPass().requireExit("")
	repeat := newPass()
	repeat.requireExit("")
	checkContains(s, repeat.stdout.String(), `equal: run "run"`)
	s.incrementMappedByte()
	newPass().requireExit("written", `"a" has other bytes`)
}

func testRunsShareDescriptorLimit(s *shell) {
	for index := range 8 * 200 {
		s.writeFiles(map[string]string{fmt.Sprintf("root/%d/done-%d", index%8, index%8): "", fmt.Sprintf("root/%d/%d", index%8, index): ""})
	}
	pass := s.newRunsSync("descriptors", "--parallel-runs", "8")
	pass.Path, pass.Err = exec.LookPath("sh")
	pass.Args = append([]string{"sh", "-c", `ulimit -n 256 && exec "$@"`, "sh"}, pass.Args...)
	pass.requireSuccess()
}

// The last run has no marker, so it is reported at once, if it gets the slot.
func testSettlingRunsKeepNoSlot(s *shell) {
	s.writeFiles(map[string]string{"root/a/done": "", "root/b/done": "", "root/c/data": ""})
	testutil.RequireNoError(s, os.Chtimes(s.resolvePath("root/c"), time.Time{}, time.Now().Add(time.Hour)))
	var outcomes []string
	config := ingest.RunsConfig{Pattern: "*", ParallelCount: 1, OnRunResult: func(result ingest.RunResult) {
		outcomes = append(outcomes, fmt.Sprint(result.Path, " ", result.Status))
		if result.Path == "c" {
			s.writeFiles(map[string]string{"root/b/late": ""})
		}
	}}
	config.SyncConfig = ingest.SyncConfig{Marker: "done", SettleTime: 2 * time.Second, Config: s.newIngestConfig("settling", func(ingest.FileResult) {})}
	config.Directory = s.resolvePath("root")
	checkContains(s, fmt.Sprint(ingest.SyncRuns(s.Context(), config)), "2 of 3 runs")
	checkEqual(s, "first outcome", outcomes[0], "c waiting")
	checkEqual(s, "paths", s.listPaths("settling"), "a/.sync-run a/done")
}
