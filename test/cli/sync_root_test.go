//go:build long

package cli

// This file moves and replaces the directory of a running command.

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestReplacedRoot(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){
		"retargeted link":              testRetargetedLink,
		"link to the moved run":        testLinkToMovedRun,
		"other run before the marker":  testOtherRunAtThePath,
		"other run after the marker":   testLinkAfterTheMarker,
		"other run without a marker":   testReplacedRootWithoutMarker,
		"directory without files":      testReplacedEmptyRoot,
		"put follows no replaced path": testPutFollowsNoReplacedParent,
	})
}

// watchRun calls change once sync waits for the marker of parent/run.
func (s *shell) watchRun(name string, change func()) error {
	ctx, cancel := context.WithTimeout(s.Context(), commandTimeout)
	defer cancel()
	config := s.newIngestConfig(name, func(ingest.FileResult) {})
	config.Directory = s.resolvePath("parent/run")
	changeOnce := sync.OnceFunc(change)
	_, err := ingest.Sync(ctx, ingest.SyncConfig{Config: config, Marker: "done", IsWatching: true, OnNotice: func(string) { changeOnce() }})
	return err
}

func (s *shell) replaceParentByLink() {
	s.renameFile("parent", "moved")
	s.createLink("other", "parent")
}

// Sync finishes the directory that it has resolved. Compare fails, since its caller deletes through the link.
func testRetargetedLink(s *shell) {
	s.writeFiles(map[string]string{"first/a": "1", "first/done": "", "second/b": "2", "second/done": ""})
	setLinkTarget := func(target string) {
		s.createLink(target, "next")
		s.renameFile("next", "run")
	}
	config := s.newIngestConfig("retargeted", func(ingest.FileResult) { setLinkTarget("second") })
	setLinkTarget("first")
	_, err := ingest.Sync(s.Context(), ingest.SyncConfig{Config: config, Marker: "done"})
	testutil.RequireNoError(s, err)
	checkEqual(s, "paths", s.listPaths("retargeted"), ".sync-run a done")
	setLinkTarget("first")
	_, err = ingest.Compare(s.Context(), config, 2)
	checkContains(s, fmt.Sprint(err), "no longer leads to")
}

func testLinkToMovedRun(s *shell) {
	s.writeFiles(map[string]string{"parent/run/sub/a": "1"})
	testutil.RequireNoError(s, s.watchRun("linked", func() {
		s.renameFile("parent/run", "moved")
		s.createLink("../moved", "parent/run")
		s.writeFiles(map[string]string{"parent/run/sub/b": "2"})
		s.writeFiles(map[string]string{"parent/run/done": ""})
	}))
	checkEqual(s, "paths", s.listPaths("linked"), ".sync-run done sub/a sub/b")
}

func testOtherRunAtThePath(s *shell) {
	s.writeFiles(map[string]string{"parent/run/a": "1", "other/run/b": "2", "other/run/done": ""})
	checkContains(s, fmt.Sprint(s.watchRun("replaced-parent", s.replaceParentByLink)), "now leads to another directory")
	checkEqual(s, "paths", s.listPaths("replaced-parent"), "")
}

// The link appears between the run's last survey and its first write, as during an outage.
func testLinkAfterTheMarker(s *shell) {
	s.writeFiles(map[string]string{"parent/run/a": "1", "parent/run/done": "", "other/run/b": "2", "other/run/done": ""})
	config := s.newIngestConfig("late-link", func(ingest.FileResult) {})
	config.Directory = s.resolvePath("parent/run")
	config.Copier.Progress = progressFunc(sync.OnceFunc(s.replaceParentByLink))
	_, err := ingest.Sync(s.Context(), ingest.SyncConfig{Config: config, Marker: "done"})
	testutil.RequireNoError(s, err)
	s.newMarkerSync("moved/run", "late-link").requireSuccess()
	checkEqual(s, "paths", s.listPaths("late-link"), ".sync-run a done")
}

// A moved directory is followed until another one takes its path.
func testReplacedRootWithoutMarker(s *shell) {
	s.writeFiles(map[string]string{"parent/run/a": "1", "other/run/secret": "3"})
	ctx, cancel := context.WithTimeout(s.Context(), commandTimeout)
	defer cancel()
	config := s.newIngestConfig("followed", func(result ingest.FileResult) {
		switch result.Path {
		case "a":
			s.renameFile("parent", "moved")
			s.writeFiles(map[string]string{"b": "2"})
			s.renameFile("b", "moved/run/b")
		case "b":
			s.createLink("other", "parent")
		default:
			cancel()
		}
	})
	config.Directory = s.resolvePath("parent/run")
	_, err := ingest.Sync(ctx, ingest.SyncConfig{Config: config, IsWatching: true, OnNotice: func(string) {}})
	checkContains(s, fmt.Sprint(err), "now leads to another directory")
	checkEqual(s, "paths", s.listPaths("followed"), ".sync-run a b")
}

// A service may start before the instrument creates its directory anew, or before that is mounted.
func testReplacedEmptyRoot(s *shell) {
	s.writeFiles(map[string]string{"parent/run/aborted": "1", "next/a": "2", "next/done": ""})
	testutil.RequireNoError(s, s.watchRun("recreated", func() {
		testutil.RequireNoError(s, os.RemoveAll(s.resolvePath("parent/run")))
		s.renameFile("next", "parent/run")
	}))
	checkEqual(s, "paths", s.listPaths("recreated"), ".sync-run a done")
}

// A file of the whole budget is uploaded alone, so the other one is opened after the link has appeared.
func testPutFollowsNoReplacedParent(s *shell) {
	s.writeFiles(map[string]string{"parent/run/large": strings.Repeat("x", 96<<20), "parent/run/sub/a": "inside", "other/run/sub/a": "secret"})
	copier := s.newIngestConfig("", nil).Copier
	copier.Progress = progressFunc(sync.OnceFunc(s.replaceParentByLink))
	_, err := copier.PutTree(s.Context(), s.resolvePath("parent/run"), "put")
	testutil.RequireNoError(s, err)
	checkEqual(s, "content", s.run("get", "put/sub/a", "-"), "inside")
}
