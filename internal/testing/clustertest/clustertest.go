// Package clustertest starts local clusters of real processes for tests.
package clustertest

import (
	"context"
	"debug/buildinfo"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
)

const (
	startTimeout = time.Minute
	// logLineCount lines of each of the first logNodeCount nodes are shown after a failure.
	logLineCount, logNodeCount = 25, 12
)

// buildExecutable lets the Go build cache hold the binary, so that the tests of
// all packages share one link step and leave no file behind.
var buildExecutable = sync.OnceValues(func() (path string, err error) {
	root, err := runGo("", "list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", err
	}
	// The test cache tracks the directories that a test reads. Without this walk it
	// would reuse a result after the binary's source has changed.
	for _, directory := range []string{"client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(string, fs.DirEntry, error) error { return nil }); err != nil {
			return "", err
		}
	}
	// A run that links prints a temporary path, and the next one the cached path.
	for range 5 {
		if path, err = runGo(root, "run", "-exec", "echo", "./cmd/chainstore"); err != nil {
			return "", err
		}
		if _, err = os.Stat(path); err == nil {
			break
		}
	}
	return path, err
})

func runGo(directory string, arguments ...string) (string, error) {
	var diagnostics strings.Builder
	command := exec.Command("go", arguments...)
	command.Dir = directory
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, &diagnostics)
	}
	return strings.TrimSpace(string(output)), nil
}

// BuildExecutable returns the path of a chainstore binary built from the current source.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildExecutable()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// HasRaceDetector reports whether executable was built with -race.
func HasRaceDetector(t testing.TB, executable string) bool {
	t.Helper()
	info, err := buildinfo.ReadFile(executable)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Start starts a cluster that is stopped when the test ends. Executable defaults
// to BuildExecutable and Directory to a temporary one. If the test fails, it logs
// the end of each node's log.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Executable == "" {
		config.Executable = BuildExecutable(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	t.Cleanup(func() {
		if t.Failed() {
			LogNodeOutput(t, config.Directory)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		t.Fatalf("start cluster: %v", err)
	}
	t.Cleanup(cluster.Stop)
	return cluster
}

// LogNodeOutput logs the end of each node's log in a cluster's directory.
func LogNodeOutput(t testing.TB, directory string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*.log")) // A malformed pattern only omits the logs.
	for _, path := range paths[:min(len(paths), logNodeCount)] {
		t.Logf("end of %s:\n%s", filepath.Base(path), localcluster.ReadLogTail(path, logLineCount))
	}
}

// OpenClient returns a client that is closed when the test ends.
func OpenClient(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	store, err := client.New(config)
	if err != nil {
		t.Fatalf("create client: %v", err)
	}
	t.Cleanup(func() { store.Close() })
	return store
}
