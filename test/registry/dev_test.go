//go:build long

package registry_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// clusterFile spells out the fields of cluster.json that users rely on.
type clusterFile struct {
	Endpoints []string `json:"endpoints"`
	Nodes     []struct {
		Name            string   `json:"name"`
		Kind            string   `json:"kind"`
		PID             int      `json:"pid"`
		Address         string   `json:"address"`
		HTTPAddress     string   `json:"http_address"`
		DataDirectories []string `json:"data_directories"`
		Command         []string `json:"command"`
	} `json:"nodes"`
}

// startDev returns once the command has written cluster.json.
func startDev(t *testing.T, directory string, arguments ...string) (dev *exec.Cmd, file clusterFile) {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "dev.log")
	dev = startCommand(t, append([]string{clustertest.BuildExecutable(t), "dev", "--dir", directory}, arguments...), logPath)
	waitForLog(t, logPath, "is ready")
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, json.Unmarshal(content, &file))
	return dev, file
}

func checkDevFails(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(clustertest.BuildExecutable(t), append([]string{"dev"}, arguments...)...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expected) {
		t.Errorf("dev %v: output %q, error %v; expected a failure with %q", arguments, output, err, expected)
	}
}

// checkExited accepts a zombie, which a container's init process may never reap.
func checkExited(pid int) error {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	isZombie := strings.Contains(string(status), "State:\tZ") && strings.Contains(string(status), "Threads:\t1\n")
	if err == nil && !isZombie {
		return fmt.Errorf("process %d is running", pid)
	}
	return nil
}

func stopDev(t *testing.T, dev *exec.Cmd, file clusterFile, signal syscall.Signal) {
	t.Helper()
	testutil.RequireNoError(t, dev.Process.Signal(signal))
	testutil.RequireNoError(t, dev.Wait())
	for _, node := range file.Nodes {
		testutil.RequireNoError(t, checkExited(node.PID))
	}
}

func TestDevStartsStopsAndReopens(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(newLoggedDirectory(t), "a b,c")
	basePort := reservePorts(t, 18)
	dev, file := startDev(t, directory, "--base-port", strconv.Itoa(basePort), "--disks", "2")
	if len(file.Endpoints) != 6 || len(file.Nodes) != 9 {
		t.Fatalf("cluster.json = %+v, expected 6 endpoints and 9 nodes", file)
	}
	if node := file.Nodes[0]; node.Name != "server-0" || node.Kind != "server" || node.Address != formatAddress(basePort) ||
		node.HTTPAddress != formatAddress(basePort+1) || len(node.DataDirectories) != 2 || file.Nodes[8].Kind != "registry" {
		t.Fatalf("nodes = %+v", file.Nodes)
	}
	store := clustertest.OpenClient(t, client.Config{Endpoints: file.Endpoints})
	receipt := checkAppendAndRead(t, store)
	checkDevFails(t, "in use by another process", "--dir", directory)
	stopDev(t, dev, file, syscall.SIGTERM)

	checkDevFails(t, "--chains is 3", "--dir", directory, "--chains", "3")
	dev, reopened := startDev(t, directory)
	if !slices.Equal(reopened.Endpoints, file.Endpoints) {
		t.Fatalf("endpoints = %v, expected %v", reopened.Endpoints, file.Endpoints)
	}
	checkRead(t, store, receipt)
	stopDev(t, dev, reopened, syscall.SIGINT)
}

func TestDevNodesRestartByCommand(t *testing.T) {
	t.Parallel()
	directory := newLoggedDirectory(t)
	dev, file := startDev(t, directory, "--base-port", strconv.Itoa(reservePorts(t, 12)), "--chains", "1")
	store := clustertest.OpenClient(t, client.Config{Endpoints: file.Endpoints})
	receipt := checkAppendAndRead(t, store)
	restartedPIDs := map[int]int{}
	for _, index := range []int{0, 3} {
		node := file.Nodes[index]
		testutil.RequireNoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		testutil.WaitUntil(t, "the node has exited", func() error { return checkExited(node.PID) })
		emptyDirectory(t, node.DataDirectories[0])
		restartedPIDs[index] = startCommand(t, node.Command, filepath.Join(directory, "logs", node.Name+".log")).Process.Pid
	}
	testutil.WaitUntil(t, "both nodes have rejoined", func() error {
		status, err := store.Status(t.Context())
		if err == nil && (!status.Chains[0].Writable || len(status.Chains[0].Members) != 3 || len(status.Registry) != 3 || status.Registry[0].Role != "voter") {
			return fmt.Errorf("status = %+v, %+v", status.Chains, status.Registry)
		}
		return err
	})
	stopDev(t, dev, file, syscall.SIGTERM)

	// The two processes outlive dev, and the reopened cluster includes them.
	_, reopened := startDev(t, directory)
	for index, expected := range restartedPIDs {
		if actual := reopened.Nodes[index].PID; actual != expected {
			t.Errorf("%s has PID %d, expected %d", reopened.Nodes[index].Name, actual, expected)
		}
	}
	checkRead(t, store, receipt)
	checkAppendAndRead(t, store)
}

func TestKilledDevLeavesNoProcess(t *testing.T) {
	t.Parallel()
	dev, file := startDev(t, newLoggedDirectory(t), "--base-port", strconv.Itoa(reservePorts(t, 14)), "--chains", "1", "--spares", "1", "--secure")
	testutil.RequireNoError(t, syscall.Kill(file.Nodes[0].PID, syscall.SIGSTOP))
	killCommand(dev)
	testutil.WaitUntil(t, "every node has exited", func() (err error) {
		for _, node := range file.Nodes {
			err = errors.Join(err, checkExited(node.PID))
		}
		return err
	})
}

func TestDevRefusesInvalidStart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	basePort := reservePorts(t, 18)
	listener, err := net.Listen("tcp", formatAddress(basePort+3))
	testutil.RequireNoError(t, err)
	defer listener.Close()
	arguments := []string{"--dir", directory, "--base-port", strconv.Itoa(basePort)}
	checkDevFails(t, formatAddress(basePort+3)+": bind: address already in use", arguments...)
	checkDevFails(t, "--chains is 0", append(arguments, "--chains", "0")...)
	checkDevFails(t, "--base-port is 65530", "--dir", directory, "--base-port", "65530")
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("directory contains %v, error %v; expected nothing after failed starts", entries, err)
	}
}
