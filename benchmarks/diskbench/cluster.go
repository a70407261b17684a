//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

const (
	serverCount  = 3
	pollInterval = 250 * time.Millisecond
	// setupTimeout bounds each wait outside a timed interval.
	setupTimeout = 3 * time.Minute
)

// layout describes the disks of each server. Without archive disks, all
// hardDiskCount disks are data directories.
type layout struct {
	hardDiskCount  int
	hasHardLogDisk bool
	hasNoArchive   bool
}

// testbed is one chain and its disks. Nothing stops them but the runner's exit.
type testbed struct {
	// keepsPageCache makes a measurement continue the previous one.
	keepsPageCache             bool
	caseName, directory        string
	disks                      *diskSet
	hasArchive, hasHardLogDisk bool
	endpoints                  []string
	servers                    []*server
}

type server struct {
	Name               string   `json:"name"`
	Kind               string   `json:"kind"`
	HTTPAddress        string   `json:"http_address"`
	PID                int      `json:"pid"`
	DataDirectories    []string `json:"data_directories"`
	ArchiveDirectories []string `json:"archive_directories"`
	Command            []string `json:"command"`

	// process is nil while the server is stopped.
	process atomic.Pointer[exec.Cmd]
}

// getHardDisks returns the directories that hold most of the server's data.
func (s *server) getHardDisks() []string {
	if len(s.ArchiveDirectories) > 0 {
		return s.ArchiveDirectories
	}
	return s.DataDirectories
}

func supportsFlag(command, name string) (bool, error) {
	help, err := runCommand(*binaryPath, command, "--help")
	return bytes.Contains(help, []byte(name)), err
}

// mountDisks mounts every server's disks, and returns the matching flags of `dev`.
func (t *testbed) mountDisks(disks layout) (devFlags []string, err error) {
	dataCount, archiveCount := disks.hardDiskCount, 0
	switch {
	case t.hasArchive && disks.hasHardLogDisk:
		dataCount, archiveCount = 1, disks.hardDiskCount-1
	case t.hasArchive:
		dataCount, archiveCount = 0, disks.hardDiskCount
	}
	t.hasHardLogDisk = dataCount > 0
	var mountPoints []string
	for index := range serverCount {
		parent := fmt.Sprintf("%s/cluster/server-%d", t.directory, index)
		if dataCount == 0 {
			if err := mountFilesystem("tmpfs", parent+"/disk-0", "tmpfs", fmt.Sprint("size=", applyScale(*logSizeFlag, 12<<30))); err != nil {
				return nil, err
			}
		}
		for disk := range dataCount {
			mountPoints = append(mountPoints, fmt.Sprintf("%s/disk-%d", parent, disk))
		}
		for disk := range archiveCount {
			mountPoints = append(mountPoints, fmt.Sprintf("%s/archive-%d", parent, disk))
		}
	}
	devFlags = []string{"--disks", strconv.Itoa(max(dataCount, 1))}
	if t.hasArchive {
		devFlags = append(devFlags, "--archive-disks", strconv.Itoa(archiveCount))
	}
	t.disks, err = mountHardDisks(mountPoints)
	return devFlags, err
}

// startCluster lets `dev` create the cluster and run the registry. It then
// replaces the servers with its own children, which have further flags.
func (t *testbed) startCluster(disks layout) error {
	supportsArchive, err := supportsFlag("dev", "--archive-disks")
	if err != nil {
		return err
	}
	supportsPackSize, err := supportsFlag("server", "--pack-size")
	if err != nil {
		return err
	}
	t.hasArchive = supportsArchive && !disks.hasNoArchive && !*noArchive
	devFlags, err := t.mountDisks(disks)
	if err != nil {
		return err
	}
	if _, err := t.startProcess("dev", append([]string{*binaryPath, "dev", "--chains", "1", "--dir", t.directory + "/cluster"}, devFlags...)); err != nil {
		return err
	}
	var description struct {
		Endpoints []string  `json:"endpoints"`
		Nodes     []*server `json:"nodes"`
	}
	err = t.waitUntil(time.Minute, func() error {
		encoded, err := os.ReadFile(t.directory + "/cluster/cluster.json")
		if err != nil {
			return err
		}
		return json.Unmarshal(encoded, &description)
	})
	if err != nil {
		return err
	}
	t.endpoints = description.Endpoints
	t.servers = slices.DeleteFunc(description.Nodes, func(node *server) bool { return node.Kind != "server" })
	for index, node := range t.servers {
		node.Command = slices.Concat(node.Command, []string{"--pprof", fmt.Sprint("127.0.0.1:606", index)}, strings.Fields(*serverFlags))
		if t.hasArchive && supportsPackSize && !slices.Contains(node.Command, "--pack-size") {
			node.Command = append(node.Command, "--pack-size", fmt.Sprintf("%dMiB", applyScale(*packSizeFlag, 4<<30)>>20))
		}
		if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
			return err
		}
	}
	err = t.waitUntil(setupTimeout, func() error {
		if slices.ContainsFunc(t.servers, func(node *server) bool { return syscall.Kill(node.PID, 0) == nil }) {
			return errors.New("a server of dev has not exited")
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.restartServers()
}

func (t *testbed) startProcess(name string, command []string) (*exec.Cmd, error) {
	output, err := os.OpenFile(filepath.Join(*logDirectory, t.caseName+"-"+name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	process := exec.Command(command[0], command[1:]...)
	process.Stdout, process.Stderr = output, output
	return process, process.Start()
}

func (t *testbed) startServer(node *server) error {
	process, err := t.startProcess(node.Name, node.Command)
	if err == nil {
		node.process.Store(process)
	}
	return err
}

func stopServers(nodes ...*server) {
	for _, node := range nodes {
		if process := node.process.Swap(nil); process != nil {
			_ = process.Process.Signal(syscall.SIGTERM) // It fails only if the server has exited.
			timer := time.AfterFunc(30*time.Second, func() { _ = process.Process.Kill() })
			defer timer.Stop()
			defer func() { _ = process.Wait() }() // The exit status of a stopped server is irrelevant.
		}
	}
}

// startServersOnTimedLogDisks keeps the delays of hard log disks on during the start, because a server measures those disks then.
func (t *testbed) startServersOnTimedLogDisks() error {
	wasTimed := t.disks.isTimed
	if _, err := t.disks.setTiming(wasTimed || t.hasHardLogDisk); err != nil {
		return err
	}
	for _, node := range t.servers {
		if err := t.startServer(node); err != nil {
			return err
		}
	}
	err := t.waitUntil(setupTimeout, func() error {
		status, err := t.fetchStatus()
		if err == nil && !status.isComplete() {
			return errors.New("the chain is incomplete")
		}
		return err
	})
	_, timingError := t.disks.setTiming(wasTimed)
	return errors.Join(err, timingError)
}

// restartServers ends the epoch, and waits until the chain is complete and its data is archived.
func (t *testbed) restartServers() error {
	stopServers(t.servers...)
	if err := t.startServersOnTimedLogDisks(); err != nil {
		return err
	}
	return t.waitUntil(setupTimeout, func() error {
		status, err := t.fetchStatus()
		if err != nil {
			return err
		}
		if !status.isComplete() || status.getUnarchivedBytes() > 0 {
			encoded, _ := json.Marshal(status.Chains) // The type has no unsupported values.
			return fmt.Errorf("the chain is incomplete or has unarchived data: %s", encoded)
		}
		return nil
	})
}

// waitUntil polls until check returns nil. After timeout it prints the end of each log.
func (t *testbed) waitUntil(timeout time.Duration, check func() error) error {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if time.Since(start) > timeout {
			paths, _ := filepath.Glob(filepath.Join(*logDirectory, t.caseName+"-*.log")) // The logs are only a diagnostic.
			output, _ := runCommand("tail", append([]string{"-n", "8"}, paths...)...)
			log.Printf("logs:\n%s", output)
			return fmt.Errorf("timeout after %s: %w", timeout, err)
		}
	}
}

// runClientCommand decodes the command's JSON output into result. An exit status
// that comes with such output reports a state, not a failure of the command.
func (t *testbed) runClientCommand(result any, arguments ...string) error {
	command := exec.Command(*binaryPath, append(arguments, "--json", "--endpoints", strings.Join(t.endpoints, ","))...)
	if slices.Contains(arguments, "--interval") {
		command.Stderr = os.Stderr
	}
	output, err := collectOutput(command)
	if decodeError := json.Unmarshal(output, result); decodeError != nil {
		return errors.Join(err, decodeError)
	}
	return nil
}

func (t *testbed) openClient() (*client.Client, error) {
	return client.New(client.Config{Endpoints: t.endpoints})
}

// clusterStatus is the part of `status --json` that the cases use. Chains has one element.
type clusterStatus struct {
	Chains [1]struct {
		Epoch    int64 `json:"epoch"`
		Writable bool  `json:"writable"`
		Members  []struct {
			Role            string `json:"role"`
			MissingBytes    *int64 `json:"missing_bytes"`
			UnarchivedBytes int64  `json:"unarchived_bytes"`
		} `json:"members"`
	} `json:"chains"`
	Servers []struct {
		Name     string         `json:"name"`
		Counters serverCounters `json:"counters"`
	} `json:"servers"`
}

type serverCounters struct {
	RepairedBytes int64 `json:"repaired_bytes"`
	ScrubbedBytes int64 `json:"scrubbed_bytes"`
}

func (t *testbed) fetchStatus() (status clusterStatus, err error) {
	err = t.runClientCommand(&status, "status")
	return status, err
}

func (s *clusterStatus) isComplete() bool {
	completeCount := 0
	for _, member := range s.Chains[0].Members {
		if member.Role != "repairing" && member.MissingBytes != nil && *member.MissingBytes == 0 {
			completeCount++
		}
	}
	return s.Chains[0].Writable && completeCount == serverCount
}

// getUnarchivedBytes returns the maximum over the members.
func (s *clusterStatus) getUnarchivedBytes() (sizeBytes int64) {
	for _, member := range s.Chains[0].Members {
		sizeBytes = max(sizeBytes, member.UnarchivedBytes)
	}
	return sizeBytes
}

func (s *clusterStatus) getCounters(name string) serverCounters {
	for _, report := range s.Servers {
		if report.Name == name {
			return report.Counters
		}
	}
	return serverCounters{}
}
