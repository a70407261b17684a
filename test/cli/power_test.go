//go:build long

package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestPowerLossOfTheClient(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){
		"staged file": testStagedFileSurvives, "marker": testMarkedRunSurvives, "download": testDownloadSurvives,
		"marker during an upload": testMarkerDuringUpload, "nested mount": testNestedMountSurvives, "many runs in an outage": testRunsSurviveAnOutage,
		"without a marker": testUnsettledFileSurvives, "late file": testLateFileSurvives,
	})
}

// mountDisk mounts a new ext4 at "disk". cutPower drops what is not synced, and mounts it again.
func (s *shell) mountDisk() (cutPower func()) {
	// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH.
	const shutdownRequest, withoutLogFlush = 0x8004587d, 2
	image, directory := s.resolvePath("image"), s.resolvePath("disk")
	mount := func() error { return exec.Command("mount", "-o", "loop,commit=600", image, directory).Run() }
	testutil.RequireNoError(s, os.Mkdir(directory, 0o777))
	if err := errors.Join(exec.Command("mkfs.ext4", "-q", image, "32M").Run(), mount()); err != nil {
		s.Skipf("mount ext4: %v", err)
	}
	s.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
	return func() {
		root := s.openFile("disk", os.O_RDONLY)
		testutil.RequireNoError(s, errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, withoutLogFlush), root.Close()))
		// A process that another test is starting may hold a descriptor for a moment.
		testutil.WaitUntil(s, "the disk is unmounted", func() error { return unix.Unmount(directory, 0) })
		// Another mount namespace may keep the shut-down filesystem, which a mount of the same file would share.
		content, err := os.ReadFile(image)
		testutil.RequireNoError(s, errors.Join(err, os.Remove(image), os.WriteFile(image, content, 0o600), mount()))
	}
}

func testStagedFileSurvives(s *shell) {
	cutPower := s.mountDisk()
	content := generateContent(1, 1<<20)
	s.writeFiles(map[string]string{"disk/run/reads": content})
	s.newCommand("sync", "disk/run", "staged", "--marker", "done", "--settle", "0s").requireExit("unwritten")
	cutPower()
	s.checkFiles("disk/run", map[string]string{"reads": content})
}

func testDownloadSurvives(s *shell) {
	cutPower := s.mountDisk()
	s.newCommand("put", "-", "download/sub/a").withInput("content").requireSuccess()
	s.run("get", "-r", "download", "disk/copy")
	cutPower()
	s.checkFiles("disk/copy", map[string]string{"sub/a": "content"})
}

func testMarkedRunSurvives(s *shell) {
	cutPower := s.mountDisk()
	files := map[string]string{"disk/run/summary": "small", "disk/run/log": "", "disk/run/done": ""}
	s.writeFiles(files)
	writer := s.openFile("disk/run/log", os.O_WRONLY)
	s.newCommand("sync", "disk/run", "marked", "--marker", "done", "--settle", "0s").requireExit("unwritten")
	testutil.RequireNoError(s, writer.Close())
	cutPower()
	s.checkFiles("disk/run", map[string]string{"summary": "small", "log": "", "done": ""})
}

func testNestedMountSurvives(s *shell) {
	s.mountDisk()
	summary := generateContent(3, 500)
	s.writeFiles(map[string]string{"disk/lane/summary": summary, "disk/lane/log": ""})
	// The run is on a tmpfs, so that the test does not sync the machine's filesystem.
	run, mountPoint := s.resolvePath("run"), s.resolvePath("run/lane 1")
	testutil.RequireNoError(s, errors.Join(os.Mkdir(run, 0o777), unix.Mount("tmpfs", run, "tmpfs", 0, "")))
	s.Cleanup(func() { _ = unix.Unmount(run, unix.MNT_DETACH) })
	testutil.RequireNoError(s, errors.Join(os.Mkdir(mountPoint, 0o777), unix.Mount(s.resolvePath("disk/lane"), mountPoint, "", unix.MS_BIND, "")))
	s.writeFiles(map[string]string{"run/done": ""})
	writer := s.openFile("run/lane 1/log", os.O_WRONLY)
	s.newCommand("sync", "run", "nested", "--marker", "done", "--settle", "0s").requireExit("unwritten")
	image, err := os.ReadFile(s.resolvePath("image"))
	testutil.RequireNoError(s, errors.Join(err, writer.Close()))
	if !strings.Contains(string(image), summary) {
		s.Error("the disk image lacks the summary")
	}
}

// testMarkerDuringUpload blocks an upload's task until the content of a later file has reached the disk image.
func testMarkerDuringUpload(s *shell) {
	s.mountDisk()
	s.writeFiles(map[string]string{"disk/run/reads": generateContent(1, 1<<20)})
	ctx, cancel := context.WithCancel(s.Context())
	staged, finished := make(chan struct{}, 1), make(chan struct{})
	config := s.newIngestConfig("backlog", func(result ingest.FileResult) {
		if result.Path == "reads" {
			staged <- struct{}{}
			<-ctx.Done()
		}
	})
	config.Directory = s.resolvePath("disk/run")
	var syncError error
	go func() {
		defer close(finished)
		_, syncError = ingest.Sync(ctx, ingest.SyncConfig{Config: config, Marker: "done*"})
	}()
	defer func() {
		cancel()
		<-finished
	}()
	select {
	case <-staged:
	case <-finished:
		s.Fatalf("Sync returned before it staged a file: %v", syncError)
	}
	s.expectFinishedRunBecomesDurable()
}

func testRunsSurviveAnOutage(s *shell) {
	s.mountDisk()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(s, err)
	defer silent.Close()
	service := s.startCommand("sync", "disk", "outage", "--runs", "--marker", "done*", "--watch", "--endpoints", silent.Addr().String())
	defer service.kill()
	s.expectFinishedRunBecomesDurable()
}

func testUnsettledFileSurvives(s *shell) {
	s.mountDisk()
	service := s.startCommand("sync", "disk", "unsettled", "--watch", "--settle", "1h")
	defer service.kill()
	s.expectFinishedRunBecomesDurable()
}

// The callback blocks the scheduler, so no recheck of the stored run can find the late files.
func testLateFileSurvives(s *shell) {
	s.mountDisk()
	s.writeFiles(map[string]string{"disk/run/done": ""})
	config := ingest.RunsConfig{Pattern: "run", ParallelCount: 1}
	config.SyncConfig = ingest.SyncConfig{Marker: "done", Config: s.newIngestConfig("late", func(ingest.FileResult) {})}
	config.Directory = s.resolvePath("disk")
	config.OnRunResult = func(ingest.RunResult) { s.expectFinishedRunBecomesDurable() }
	checkContains(s, fmt.Sprint(ingest.SyncRuns(s.Context(), config)), "has appeared or changed")
}

// expectFinishedRunBecomesDurable writes a file and a marker to disk/run.
func (s *shell) expectFinishedRunBecomesDurable() {
	summary := generateContent(2, 500)
	s.writeFiles(map[string]string{"disk/run/summary": summary, "disk/run/done-1": ""})
	testutil.WaitUntil(s, "the summary is durable", func() error {
		image, err := os.ReadFile(s.resolvePath("image"))
		// With commit=600, only a sync writes the directory entry.
		if text := string(image); err == nil && (!strings.Contains(text, summary) || !strings.Contains(text, "done-1")) {
			return errors.New("the disk image lacks the summary or the marker")
		}
		return err
	})
}
