//go:build long

package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func testCompareSeesChangeDuringWait(s *shell) {
	s.writeFiles(map[string]string{"run/a": "1"})
	s.run("put", "-r", "run", "waiting")
	config := s.newIngestConfig("waiting", func(ingest.FileResult) {})
	config.WaitUntilDurable = func() error {
		s.writeFiles(map[string]string{"run/late": "2"})
		return nil
	}
	_, err := ingest.Compare(s.Context(), config, 2)
	checkContains(s, fmt.Sprint(err), `"late" is new, modified or unreadable`)
}

func testSyncSeesChangeAfterLastUpload(s *shell) {
	for index, marker := range []string{"", "done"} {
		s.writeFiles(map[string]string{"run/done": ""})
		config := ingest.SyncConfig{Marker: marker, Config: s.newIngestConfig(fmt.Sprint("last-", index), func(result ingest.FileResult) {
			if result.Path == "done" {
				s.writeFiles(map[string]string{fmt.Sprint("run/late-", index): "2"})
			}
		})}
		if _, err := ingest.Sync(s.Context(), config); !errors.Is(err, client.ErrUnwritten) {
			s.Errorf("marker=%q: error = %v, expected ErrUnwritten", marker, err)
		}
	}

	s.writeFiles(map[string]string{"root/first/done": ""})
	config := ingest.RunsConfig{Pattern: "*", ParallelCount: 1, OnRunResult: func(ingest.RunResult) { s.writeFiles(map[string]string{"root/first/late": "2"}) }}
	config.SyncConfig = ingest.SyncConfig{Marker: "done", Config: s.newIngestConfig("last-runs", func(ingest.FileResult) {})}
	config.Directory = s.resolvePath("root")
	checkContains(s, fmt.Sprint(ingest.SyncRuns(s.Context(), config)), `"first" has appeared or changed`)
}

func TestSyncSeesMappedWriteAfterLastUpload(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t, 1))
	for lastPath, marker := range map[string]string{"a": "", "done": "done"} {
		s.useMemoryDirectory()
		s.writeFiles(map[string]string{"run/a": "1", "run/" + lastPath: "1"})
		config := ingest.SyncConfig{Marker: marker, Config: s.newIngestConfig(lastPath, func(result ingest.FileResult) {
			if result.Path == lastPath {
				s.incrementMappedByte()
			}
		})}
		_, err := ingest.Sync(s.Context(), config)
		checkContains(s, fmt.Sprint(err), "modified through a memory mapping")
	}
}

func testNameIsObjectOrDirectory(s *shell) {
	s.writeFiles(map[string]string{"run/sub/a": "1", "run/done": "", "notes": "2", "other/sub": "3", "other/done": ""})
	s.run("put", "-r", "run", "both/run")
	s.run("put", "notes", "both/notes")
	for arguments, expected := range map[string]string{
		"put notes both/run":    "is a directory",
		"put both -- true":      "is a directory",
		"put -r other both/run": "is a directory",
		"sync other both/run --merge --marker done --settle 0s": "is a directory",
		"put notes both/notes/a/b":                              `below the object "both/notes"`,
		"put -r run both/notes":                                 `below the object "both/notes"`,
		"sync run both/notes --marker done --settle 0s":         `below the object "both/notes"`,
		"sync run both/notes --assume-complete --settle 0s":     `below the object "both/notes"`,
	} {
		s.startCommand(strings.Fields(arguments)...).requireExit("written", expected)
	}
	checkEqual(s, "names", s.listNames("-r", "both"), "both/notes|both/run/done|both/run/sub/a")

	_, err := s.connect().PutObject(s.Context(), "both/run", strings.NewReader("2"))
	testutil.RequireNoError(s, err)
	s.run("put", "notes", "both/run")
	s.run("put", "-r", "run", "both/run")

	// An object that has the name of a directory does not block that directory.
	s.run("put", "notes", "both/run/new")
	s.newMarkerSync("run", "both/run/next").requireSuccess()
	s.startCommand("put", "notes", "both/run/new/a").requireExit("written", `below the object "both/run/new"`)
}

func TestSyncRestoresARecordedRunThatNoServerCanRead(t *testing.T) {
	t.Parallel()
	s := &mirrorShell{shell: newShell(t, startCluster(t, 1))}
	content := generateContent(1, 200_000)
	s.writeFiles(map[string]string{"root/run/reads": content, "root/run/done": ""})
	s.startCommand(s.newRunsSync("lab").Args[1:]...).requireExit("")
	s.damageEverywhere(content)
	s.newCommand("verify").waitForExit()
	testutil.WaitUntilTrue(t, "the chain reports unreadable bytes", func() bool { return len(s.connect().ListUnreadableBytes(t.Context())) > 0 })
	s.startCommand(s.newRunsSync("lab").Args[1:]...).requireExit("")
	checkEqual(t, "the file is readable", s.run("get", "lab/run/reads", "-") == content, true)
}

func TestSyncComparesARunOnlyOnceForTheSameForeignDamage(t *testing.T) {
	t.Parallel()
	s := &mirrorShell{shell: newShell(t, startCluster(t, 1))}
	foreign, content := generateContent(1, 200_000), generateContent(2, 200_000)
	s.writeFiles(map[string]string{"root/run/reads": content, "root/run/done": ""})
	s.newCommand("append", "other").withInput(foreign).requireSuccess()
	runPass := func() string { return s.newRunsSync("lab").requireSuccess() }
	runPass()
	var known client.UnreadableBytes
	addDamage := func(content string) {
		s.damageEverywhere(content)
		s.newCommand("verify").waitForExit()
		earlierCount := known.Count
		testutil.WaitUntilTrue(t, "the chain identifies more unreadable bytes", func() bool {
			known = s.connect().ListUnreadableBytes(t.Context())[0]
			return known.Count > earlierCount && known.Digest != ""
		})
	}
	addDamage(foreign)
	// A pass whose request for the damage times out skips the run, or compares it once more.
	testutil.WaitUntilTrue(t, "a pass compares the run", func() bool { return strings.Contains(runPass(), "stored: run") })
	testutil.WaitUntilTrue(t, "a pass skips the run", func() bool { return !strings.Contains(runPass(), "stored: run") })
	addDamage(content)
	testutil.WaitUntilTrue(t, "a pass compares the run", func() bool { return strings.Contains(runPass(), "stored: run") })
	checkEqual(t, "the file is readable", s.run("get", "lab/run/reads", "-") == content, true)
}

func TestNameCheckStaysInTheScope(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Config{Chains: 1, RegistryNodes: 1, Secure: true}))
	s.issueToken(access.RoleAppend, "lab/sequencer")
	s.writeFiles(map[string]string{"run/done": ""})
	newCommand := func(arguments string) *command {
		return s.newCommand(append(strings.Fields(arguments), "--ca-file", s.cluster.CAFile(), "--token-file", "append")...)
	}
	newCommand("put run/done lab/sequencer/file").requireSuccess()
	newCommand("sync run lab/sequencer/run --marker done --settle 0s").requireSuccess()
	newCommand("put run/done lab/sequencer/run").requireFailure("written", "is a directory")
	s.issueToken(access.RoleRead, "lab/sequencer")
	for _, arguments := range [][]string{{"ls"}, {"ls", "-r"}} {
		listing := s.newCommand(append(arguments, "lab/sequencer", "--ca-file", s.cluster.CAFile(), "--token-file", "read")...)
		checkContains(t, listing.requireSuccess(), "lab/sequencer/file")
	}
	newCommand("put run/done outside").requireFailure("permission denied")
	testutil.WaitUntilTrue(t, "a server logs the last refusal", func() (isLogged bool) {
		for _, node := range s.cluster.Nodes() {
			log := localcluster.ReadLogTail(s.cluster.LogPath(node.Name), 1000)
			if strings.Contains(log, " name=lab ") || strings.Contains(log, " name=lab/.sync-run ") {
				t.Fatalf("%s has logged a refusal above the scope: %s", node.Name, log)
			}
			isLogged = isLogged || strings.Contains(log, " name=outside ")
		}
		return isLogged
	})
}

// The names exceed the count that gets a query each, so a listing must find the directories.
func TestManyNamesBesideDirectories(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t, 2))
	for index := range 20 {
		s.writeFiles(map[string]string{fmt.Sprintf("first/%d/a", index): "", fmt.Sprint("second/", index): "", fmt.Sprintf("second/%d.txt", index): ""})
	}
	s.run("put", "-r", "first", "many")
	s.startCommand("put", "-r", "second", "many").requireExit("written", "20 of 40 files failed", "is a directory")
}

func TestRetryTimeoutEndsTheWaitForAStoppedChain(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t, 1))
	store := s.connect()
	_, err := store.HasObjectsBelow(t.Context(), "lab")
	testutil.RequireNoError(t, err)
	s.cluster.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	_, err = store.HasObjectsBelow(protocol.WithRetryTimeout(ctx, time.Millisecond), "lab")
	if !transfer.IsOutage(err) || errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		t.Errorf("error = %v, expected an outage before the deadline", err)
	}
}
