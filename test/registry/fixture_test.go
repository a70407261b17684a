//go:build long

// Package registry_test runs real registry and server processes through registry failures.
package registry_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const (
	callTimeout = 15 * time.Second
	testStream  = "test"
)

func reservePorts(t *testing.T, count int) (basePort int) {
	t.Helper()
	ports, err := localcluster.ReservePorts(count)
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	return ports.Base
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// startCommand starts a process that appends to logPath and ends with the test.
func startCommand(t *testing.T, arguments []string, logPath string) *exec.Cmd {
	t.Helper()
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(logPath), 0o700))
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testutil.RequireNoError(t, err)
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout = logFile
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { killCommand(command) })
	return command
}

// killCommand ignores the errors of a process that has already exited.
func killCommand(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

// newLoggedDirectory returns a directory whose logs/ are shown if the test fails.
func newLoggedDirectory(t *testing.T) string {
	directory := t.TempDir()
	t.Cleanup(func() {
		if t.Failed() {
			clustertest.LogNodeOutput(t, directory)
		}
	})
	return directory
}

func waitForLog(t *testing.T, path, expected string) {
	t.Helper()
	testutil.WaitUntil(t, "the message is logged", func() error {
		if content, _ := os.ReadFile(path); !strings.Contains(string(content), expected) {
			return fmt.Errorf("%s does not contain %q", path, expected)
		}
		return nil
	})
}

func emptyDirectory(t *testing.T, directory string) {
	t.Helper()
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
}

func openRegistry(t *testing.T, config etcdregistry.Config) *etcdregistry.Client {
	t.Helper()
	client, err := etcdregistry.New(config)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func waitForVoters(t *testing.T, client *etcdregistry.Client) {
	t.Helper()
	testutil.WaitUntil(t, "every node is a voter", func() error {
		for _, node := range client.ListNodes(time.Second) {
			if node.Role != "voter" {
				return fmt.Errorf("%s is %s", node.Name, node.Role)
			}
		}
		return nil
	})
}

// nodeGroup is a registry without servers.
type nodeGroup struct {
	t         *testing.T
	directory string
	basePort  int
	processes []*exec.Cmd
	client    *etcdregistry.Client
	// entryCount is the number of entries that appendEntries has stored.
	entryCount uint64
}

// newNodeGroup starts no process.
func newNodeGroup(t *testing.T, nodeCount int) *nodeGroup {
	g := &nodeGroup{t: t, directory: newLoggedDirectory(t), basePort: reservePorts(t, 2*nodeCount), processes: make([]*exec.Cmd, nodeCount)}
	g.client = g.openClient(g.listIndexes()...)
	return g
}

// startNodeGroup returns a registry of voters that holds some entries.
func startNodeGroup(t *testing.T, nodeCount int) *nodeGroup {
	g := newNodeGroup(t, nodeCount)
	g.start(g.listIndexes()...)
	waitForVoters(t, g.client)
	g.appendEntries()
	return g
}

func (g *nodeGroup) listIndexes() (indexes []int) {
	for index := range g.processes {
		indexes = append(indexes, index)
	}
	return indexes
}

func formatNodeName(index int) string { return "registry-" + strconv.Itoa(index) }

func (g *nodeGroup) formatClientAddress(index int) string { return formatAddress(g.basePort + 2*index) }

func (g *nodeGroup) formatDataPath(index int) string {
	return filepath.Join(g.directory, formatNodeName(index))
}

func (g *nodeGroup) formatLogPath(index int) string {
	return filepath.Join(g.directory, "logs", formatNodeName(index)+".log")
}

func (g *nodeGroup) openClient(indexes ...int) *etcdregistry.Client {
	config := etcdregistry.Config{ClusterID: "test"}
	for _, index := range indexes {
		config.Endpoints = append(config.Endpoints, formatNodeName(index)+"="+g.formatClientAddress(index))
	}
	return openRegistry(g.t, config)
}

// buildCommand omits --bootstrap.
func (g *nodeGroup) buildCommand(index int) []string {
	command := []string{
		clustertest.BuildExecutable(g.t), "registry", "--name", formatNodeName(index),
		"--listen", g.formatClientAddress(index), "--data-dir", g.formatDataPath(index),
	}
	return append(command, g.buildPeerFlags()...)
}

func (g *nodeGroup) buildPeerFlags() (flags []string) {
	for peer := range g.processes {
		flags = append(flags, "--peers", formatNodeName(peer)+"="+formatAddress(g.basePort+2*peer+1))
	}
	return flags
}

func (g *nodeGroup) start(indexes ...int) {
	for _, index := range indexes {
		g.processes[index] = startCommand(g.t, append(g.buildCommand(index), "--bootstrap"), g.formatLogPath(index))
	}
}

func (g *nodeGroup) kill(indexes ...int) {
	for _, index := range indexes {
		killCommand(g.processes[index])
	}
}

func (g *nodeGroup) signal(index int, signal syscall.Signal) {
	g.t.Helper()
	testutil.RequireNoError(g.t, g.processes[index].Process.Signal(signal))
}

func formatEntry(number uint64) registry.Entry {
	return registry.Entry{Number: number, Value: fmt.Appendf(nil, "value %d", number)}
}

func (g *nodeGroup) appendEntries() {
	g.t.Helper()
	for range 5 {
		g.entryCount++
		if isStored, err := g.client.Append(testStream, formatEntry(g.entryCount), callTimeout); err != nil || !isStored {
			g.t.Fatalf("Append(%d) = %t, %v; expected true", g.entryCount, isStored, err)
		}
	}
}

// checkEntries checks that every node is a voter with exactly the appended entries.
func (g *nodeGroup) checkEntries() {
	g.t.Helper()
	waitForVoters(g.t, g.client)
	for index := range g.processes {
		entries, err := g.openClient(index).Read(testStream, 0, 1<<30, callTimeout)
		if err != nil || uint64(len(entries)) != g.entryCount {
			g.t.Fatalf("node %d has %d entries, error %v; expected %d", index, len(entries), err, g.entryCount)
		}
		for position, actual := range entries {
			if expected := formatEntry(uint64(position + 1)); actual.Number != expected.Number || string(actual.Value) != string(expected.Value) {
				g.t.Fatalf("node %d has entry %d %q, expected %d %q", index, actual.Number, actual.Value, expected.Number, expected.Value)
			}
		}
	}
}
