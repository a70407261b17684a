//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const serverCount = 3

// chain is a local cluster in which target repairs from sources.
type chain struct {
	*localcluster.Cluster
	target  localcluster.Node
	sources []localcluster.Node
}

func runWithChain(ctx context.Context, run func(context.Context, *chain) error) error {
	directory, err := os.MkdirTemp(*parentDirectory, "repairbench-")
	if err != nil {
		return err
	}
	if *keepsDirectory {
		log.Print("the cluster is in ", directory)
	} else {
		defer os.RemoveAll(directory)
	}
	launcherPath, err := writeLauncher()
	if err != nil {
		return err
	}
	defer os.Remove(launcherPath)
	config := localcluster.Config{Executable: launcherPath, Directory: filepath.Join(directory, "cluster"), Chains: 1, Disks: *diskCount, RegistryNodes: 1, Secure: true}
	if *packSize != "" {
		config.ArchiveDisks = 2
		config.ServerArguments = []string{"--pack-size", *packSize}
	}
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	nodes := cluster.Nodes()
	return run(ctx, &chain{cluster, nodes[serverCount-1], nodes[:serverCount-1]})
}

// writeLauncher creates a script that starts each server with its binary, on its processors.
func writeLauncher() (path string, err error) {
	cpuLists := strings.Split(*serverCPUs, "/")
	if *serverCPUs != "" && len(cpuLists) != serverCount {
		return "", fmt.Errorf("-server-cpus has %d lists, expected %d", len(cpuLists), serverCount)
	}
	sourceBinary := cmp.Or(*sourceBinaryPath, *binaryPath)
	script := "#!/bin/sh\ncase \"$*\" in\n"
	for index, binary := range [serverCount]string{sourceBinary, sourceBinary, *binaryPath} {
		command := strconv.Quote(binary)
		if *serverCPUs != "" {
			command = fmt.Sprintf("taskset -c %q %s", cpuLists[index], command)
		}
		script += fmt.Sprintf("*/server-%d/*) exec %s \"$@\" ;;\n", index, command)
	}
	script += fmt.Sprintf("esac\nexec %q \"$@\"\n", sourceBinary)
	file, err := os.CreateTemp("", "repairbench-*.sh")
	if err != nil {
		return "", err
	}
	_, err = file.WriteString(script)
	return file.Name(), errors.Join(err, file.Chmod(0o700), file.Close())
}

func (c *chain) newClient() (*client.Client, error) { return client.New(c.ClientConfig()) }

// waitForStatus polls node until isReached is true.
func (c *chain) waitForStatus(ctx context.Context, node localcluster.Node, isReached func(protocol.ServerStatus) bool) (protocol.ServerStatus, error) {
	config := c.ClientConfig()
	connection := transport.NewClient(platform.System{}, platform.TLS{Client: func() *tls.Config { return config.TLS }}, node.Address, config.Token)
	defer connection.Disconnect()
	for {
		var status protocol.ServerStatus
		err := connection.CallJSON(ctx, protocol.TypeStatus, nil, &status, 5*time.Second)
		if err == nil && isReached(status) {
			return status, nil
		}
		if sleepError := platform.SleepContext(ctx, pollInterval); sleepError != nil {
			return status, fmt.Errorf("wait for %s: %w", node.Name, errors.Join(sleepError, err))
		}
	}
}

// createDeficit kills the target, and appends what it will lack. It then ends the epoch, so that the sources can archive all of that.
func (c *chain) createDeficit(ctx context.Context) (*bench.Load, error) {
	if !*losesDisk {
		if err := c.Kill(c.target.Name); err != nil {
			return nil, err
		}
	}
	deficit, err := bench.Start(ctx, bench.Config{NewClient: c.newClient, Profile: "mixed", Connections: connectionCount, Zipf: 1, MaxBytes: *deficitBytes, VerifyEvery: verifyEvery})
	if err != nil {
		return nil, err
	}
	<-deficit.Done()
	if *losesDisk {
		if err := c.destroyDisk(ctx); err != nil {
			return nil, err
		}
	}
	if err := c.Restart(c.sources[0].Name); err != nil {
		return nil, err
	}
	for _, node := range c.sources {
		if _, err := c.waitForStatus(ctx, node, func(status protocol.ServerStatus) bool {
			return status.IsServing && len(status.Projection.Members) == len(c.sources) && status.MissingBytes != nil && isArchived(status)
		}); err != nil {
			return nil, err
		}
	}
	return deficit, nil
}

// destroyDisk kills the target once it has archived its log, and deletes its last directory.
func (c *chain) destroyDisk(ctx context.Context) error {
	if err := errors.Join(c.Restart(c.sources[0].Name), c.WaitUntilHealthy(ctx)); err != nil {
		return err
	}
	if _, err := c.waitForStatus(ctx, c.target, isArchived); err != nil {
		return err
	}
	directories := slices.Concat(c.target.DataDirectories, c.target.ArchiveDirectories)
	return errors.Join(c.Kill(c.target.Name), os.RemoveAll(directories[len(directories)-1]))
}

func isArchived(status protocol.ServerStatus) bool {
	return status.UnarchivedBytes == nil || *status.UnarchivedBytes == 0
}

// verifyData reads a sample of each load's appends back, and then lets every server check its files.
func (c *chain) verifyData(ctx context.Context, loads ...*bench.Load) error {
	for _, load := range loads {
		result, err := load.Finish(ctx)
		if err := errors.Join(err, result.Err()); err != nil {
			return err
		}
	}
	admin, err := c.newClient()
	if err != nil {
		return err
	}
	defer admin.Close()
	results, err := admin.Verify(ctx, nil)
	for _, result := range results {
		if result.DamagedBytes > 0 {
			err = errors.Join(err, fmt.Errorf("%s had %d damaged bytes after the repair", result.Server, result.DamagedBytes))
		}
	}
	return err
}

func (c *chain) findPID(node localcluster.Node) int {
	nodes := c.Nodes()
	return nodes[slices.IndexFunc(nodes, func(other localcluster.Node) bool { return other.Name == node.Name })].PID
}

func (c *chain) measureCPUSeconds() (target, sources float64) {
	for _, node := range c.sources {
		sources += readCPUSeconds(c.findPID(node))
	}
	return readCPUSeconds(c.findPID(c.target)), sources
}

// readCPUSeconds returns 0 for a process that has exited, which fails the run anyway.
func readCPUSeconds(pid int) float64 {
	process, _ := procfs.NewProc(pid)
	stat, _ := process.Stat()
	return stat.CPUTime()
}

func readPeakResidentBytes(pid int) uint64 {
	process, _ := procfs.NewProc(pid)
	status, _ := process.NewStatus()
	return status.VmHWM
}
