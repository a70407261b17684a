package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/session"
)

const exitTimeout = 30 * time.Second

// node is an entry of cluster.json.
type node struct {
	Name               string   `json:"name"`
	Kind               string   `json:"kind"`
	HTTPAddress        string   `json:"http_address"`
	S3Address          string   `json:"s3_address"`
	DataDirectories    []string `json:"data_directories"`
	ArchiveDirectories []string `json:"archive_directories"`
	Command            []string `json:"command"`
	// PID is 0 while the node is not running.
	PID int `json:"pid"`
	// isRestarted is true if the process is not a child of `chainstore dev`.
	isRestarted bool
}

// Cluster controls the processes of a running `chainstore dev`. It is not safe for concurrent use.
type Cluster struct {
	directory string
	endpoints []string
	nodes     []*node
}

// OpenCluster reads the cluster.json in directory.
func OpenCluster(directory string) (*Cluster, error) {
	encoded, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	if err != nil {
		return nil, err
	}
	var description struct {
		Endpoints []string
		Nodes     []*node
	}
	if err := json.Unmarshal(encoded, &description); err != nil {
		return nil, fmt.Errorf("decode cluster.json in %s: %w", directory, err)
	}
	return &Cluster{directory: directory, endpoints: description.Endpoints, nodes: description.Nodes}, nil
}

// NewTarget returns what a client needs to reach the cluster.
func (c *Cluster) NewTarget(namespace string) session.Target {
	target := session.Target{Endpoints: c.endpoints, Namespace: namespace}
	for _, server := range c.listNodes("server") {
		target.HTTPEndpoints = append(target.HTTPEndpoints, server.HTTPAddress)
		if server.S3Address != "" {
			target.S3Endpoints = append(target.S3Endpoints, server.S3Address)
		}
		target.Binary = server.Command[0]
	}
	tokenFile := filepath.Join(c.directory, "admin.token")
	if _, err := os.Stat(tokenFile); err == nil {
		target.TokenFile = tokenFile
		target.S3CredentialsFile = filepath.Join(c.directory, "admin.s3-credentials")
		target.CAFile = filepath.Join(c.directory, "authority", "ca.crt")
	}
	return target
}

// AddServerFlags restarts every server with flags, which `chainstore dev` cannot pass on.
func (c *Cluster) AddServerFlags(flags []string) error {
	if len(flags) == 0 {
		return nil
	}
	servers := c.listNodes("server")
	if err := killNodes(servers); err != nil {
		return err
	}
	for _, server := range servers {
		server.Command = append(server.Command, flags...)
	}
	return c.startNodes(servers)
}

// Close kills the nodes that were restarted, which `chainstore dev` does not stop.
func (c *Cluster) Close() error {
	var restarted []*node
	for _, candidate := range c.nodes {
		if candidate.isRestarted {
			restarted = append(restarted, candidate)
		}
	}
	return killNodes(restarted)
}

func (c *Cluster) listNodes(kind string) []*node {
	var selected []*node
	for _, candidate := range c.nodes {
		if candidate.Kind == kind {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func signalNodes(nodes []*node, signal syscall.Signal) error {
	var failures []error
	for _, target := range nodes {
		if target.PID == 0 {
			continue
		}
		if err := syscall.Kill(target.PID, signal); err != nil {
			failures = append(failures, fmt.Errorf("send signal=%d to node=%s: %w", signal, target.Name, err))
		}
	}
	return errors.Join(failures...)
}

// killNodes returns once the processes have released their ports and directories.
func killNodes(nodes []*node) error {
	failure := signalNodes(nodes, syscall.SIGKILL)
	for _, target := range nodes {
		failure = errors.Join(failure, waitUntil(context.Background(), exitTimeout, func() error {
			if target.PID != 0 && syscall.Kill(target.PID, 0) == nil {
				return fmt.Errorf("node=%s still exists after SIGKILL", target.Name)
			}
			return nil
		}))
		target.PID = 0
	}
	return failure
}

func (c *Cluster) startNodes(nodes []*node) error {
	for _, target := range nodes {
		command, err := startProcess(target.Command, filepath.Join(c.directory, "logs", target.Name+".log"), syscall.SIGKILL)
		if err != nil {
			return err
		}
		target.PID = command.Process.Pid
		target.isRestarted = true
		go func() { _ = command.Wait() }() // An unexpected exit shows as an unhealthy cluster.
	}
	return nil
}

// startProcess starts a process that appends its output to logPath, and gets
// parentDeathSignal if this process dies.
func startProcess(arguments []string, logPath string, parentDeathSignal syscall.Signal) (*exec.Cmd, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: parentDeathSignal}
	return command, command.Start()
}
