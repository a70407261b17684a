//go:build exclusive

package cluster_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// writeWrapper returns a program that runs the shell commands of setup, and then the product with its arguments.
func writeWrapper(t *testing.T, setup string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "chainstore")
	script := fmt.Sprintf("#!/bin/sh\nset -e\n%s\nexec '%s' \"$@\"\n", setup, clustertest.BuildExecutable(t))
	testutil.RequireNoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

// limitMemory returns shell commands that move their process into a cgroup of its own with limitMiB.
func limitMemory(t *testing.T, limitMiB int) string {
	t.Helper()
	if clustertest.HasRaceDetector(t, clustertest.BuildExecutable(t)) {
		t.Skip("the race detector's memory is not in the budgets")
	}
	memberships, _ := os.ReadFile("/proc/self/cgroup") // Without the file, nothing matches.
	match := regexp.MustCompile(`(?m)^\d+:memory:(.*)$`).FindSubmatch(memberships)
	if match == nil {
		t.Skip("there is no version 1 memory controller")
	}
	parent, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", string(match[1])), "chainstore-test-")
	if err != nil {
		t.Skipf("cannot create a cgroup: %v", err)
	}
	t.Cleanup(func() {
		children, _ := filepath.Glob(filepath.Join(parent, "[0-9]*")) // The pattern is valid.
		for _, directory := range append(children, parent) {
			testutil.WaitUntil(t, "the removal of "+directory, func() error { return os.Remove(directory) })
		}
	})
	return fmt.Sprintf("mkdir '%[1]s'/$$; echo %[2]dM >'%[1]s'/$$/memory.limit_in_bytes; echo $$ >'%[1]s'/$$/cgroup.procs", parent, limitMiB)
}

// createDiskDirectory skips the test on tmpfs, whose files count against their writer's memory limit.
func createDiskDirectory(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	if filesystemType, _ := exec.Command("stat", "-f", "-c", "%T", directory).Output(); string(filesystemType) == "tmpfs\n" {
		t.Skip("the temporary directory is on tmpfs")
	}
	return directory
}

func runClientCommand(t *testing.T, cluster *localcluster.Cluster, executable string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), "HOME="+t.TempDir(), "CHAINSTORE_ENDPOINTS="+strings.Join(cluster.Endpoints(), ","))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", arguments, err, output)
	}
}

func TestServersWorkWithinTheMemoryOfTheirCgroups(t *testing.T) {
	executable := writeWrapper(t, `if [ "$1" = server ]; then `+limitMemory(t, 256)+"; fi")
	cluster := clustertest.Start(t, localcluster.Config{Executable: executable, Directory: createDiskDirectory(t), Chains: 1})
	runClientCommand(t, cluster, executable, "bench", "--profile", "4k", "--prefixes", "9000", "--connections", "64", "--in-flight", "4", "--max-bytes", "200MB")
	runClientCommand(t, cluster, executable, "bench", "--profile", "8m", "--connections", "64", "--max-bytes", "400MB")
	for _, node := range cluster.Nodes() {
		if !cluster.IsRunning(node.Name) {
			t.Errorf("%s has exited, expected it to run", node.Name)
		}
	}
}

func TestTransfersWorkWithinTheLimitsOfTheirProcess(t *testing.T) {
	executable := writeWrapper(t, "ulimit -n 100; "+limitMemory(t, 96))
	source, destination := createDiskDirectory(t), t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(source, "large"), clustertest.GenerateContent(200<<20), 0o600))
	for index := range 600 {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(source, fmt.Sprint(index)), clustertest.GenerateContent(9000), 0o600))
	}
	cluster := clustertest.Start(t, localcluster.Config{Chains: 1})
	runClientCommand(t, cluster, executable, "put", "-r", source, "run/")
	runClientCommand(t, cluster, executable, "get", "-r", "run/", destination)
	runClientCommand(t, cluster, "diff", "-r", source, destination)
}

func TestServerRefusesLimitsThatAreTooLow(t *testing.T) {
	for expected, buildSetup := range map[string]func(*testing.T) string{
		"RLIMIT_NOFILE is 512":    func(*testing.T) string { return "ulimit -n 512" },
		"memory limit is 128 MiB": func(t *testing.T) string { return limitMemory(t, 128) },
	} {
		t.Run(expected, func(t *testing.T) {
			executable := writeWrapper(t, `if [ "$1" = server ]; then `+buildSetup(t)+"; fi")
			cluster, err := localcluster.Start(t.Context(), localcluster.Config{Executable: executable, Directory: t.TempDir(), Chains: 1})
			if err == nil {
				cluster.Stop()
			}
			if !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("Start = %v, expected an error with %q", err, expected)
			}
		})
	}
}
