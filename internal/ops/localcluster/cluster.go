// Package localcluster runs a cluster on loopback, with every node in its own
// child process. It backs the dev and demo commands and the integration tests.
//
// A cluster's directory contains:
//
//	layout.json              the settings that are fixed at creation
//	cluster.json             the nodes, while the cluster is up
//	server-N/disk-M/         a server's data directories
//	registry-N/              a registry node's data directory
//	logs/NAME.log            each node's output
//	authority/, credentials/NAME/, admin.token   if the cluster is secure
//	mirror.key, mirror-escrow.key, mirror.token  after StartMirror
package localcluster

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
)

// maxEqualPriorityServers is the size above which servers run at a lower priority,
// because their number would otherwise leave the registry no processor time.
const maxEqualPriorityServers = 100

// Config describes a cluster. A zero count or port means the stored value if
// Directory holds a cluster, and otherwise the default.
type Config struct {
	// Executable is the chainstore binary. It defaults to the running one.
	Executable string
	Directory  string
	// The defaults are 2 chains, 1 disk per server, no spares and 3 registry nodes.
	Chains, Disks, ArchiveDisks, Spares, RegistryNodes int
	// NeedsArchiveDisk gives each server one if it would have none.
	NeedsArchiveDisk bool
	// BasePort is the first of two ports per node. It defaults to a free range.
	BasePort int
	// Secure enables TLS and tokens.
	Secure bool
	// S3 gives every server an S3 port, after the ports of all nodes. A reopened cluster keeps it.
	S3 bool
	// ServerArguments are flags for every server's command, and replace its own.
	ServerArguments []string
	// Advertise, if not nil, returns the address at which other processes reach
	// node.Address, such as a proxy's. It is called once per node before any starts.
	Advertise func(node Node) string
	// Progress, if not nil, receives a line when Start waits for long or skips a node.
	Progress io.Writer
}

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	config         Config
	layout         layout
	clientConfig   client.Config
	registryConfig etcdregistry.Config
	lock           io.Closer
	ports          *PortRange
	// nodes is immutable once Start returns. PID is set only for a node that was
	// already running, and that the cluster therefore neither starts nor stops.
	nodes []Node

	mutex     sync.Mutex
	processes map[string]*process
	isStopped bool
}

// ClusterID returns the cluster's ID.
func (c *Cluster) ClusterID() string { return c.layout.ClusterID }

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return c.config.Directory }

// DescriptionPath returns the path of cluster.json.
func (c *Cluster) DescriptionPath() string { return filepath.Join(c.config.Directory, "cluster.json") }

// LogPath returns the file that holds the output of a node's processes.
func (c *Cluster) LogPath(name string) string {
	return filepath.Join(c.config.Directory, "logs", name+".log")
}

// Endpoints returns the advertised address of every server.
func (c *Cluster) Endpoints() []string { return slices.Clone(c.clientConfig.Endpoints) }

// ClientConfig returns the configuration of a client with the admin role.
func (c *Cluster) ClientConfig() client.Config {
	config := c.clientConfig
	config.Endpoints = c.Endpoints()
	return config
}

// RegistryConfig returns the configuration of a registry client. It bypasses Config.Advertise.
func (c *Cluster) RegistryConfig() etcdregistry.Config { return c.registryConfig }

// Nodes returns the servers and then the registry nodes, with their current PIDs.
func (c *Cluster) Nodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes := slices.Clone(c.nodes)
	for index, node := range nodes {
		if p := c.processes[node.Name]; p.isRunning() {
			nodes[index].PID = p.command.Process.Pid
		}
	}
	return nodes
}

// IsRunning reports whether the node has a child process that has not exited.
func (c *Cluster) IsRunning(name string) bool { return c.lookupProcess(name).isRunning() }

// Signal sends signal to a running node.
func (c *Cluster) Signal(name string, signal os.Signal) error {
	p := c.lookupProcess(name)
	if !p.isRunning() {
		return fmt.Errorf("node %q is not a running child process", name)
	}
	return p.command.Process.Signal(signal)
}

// Kill sends SIGKILL to a node, unless it has exited, and waits for its exit.
func (c *Cluster) Kill(name string) error {
	if _, err := c.findNode(name); err != nil {
		return err
	}
	killProcesses(c.lookupProcess(name))
	return nil
}

// Restart kills a node if it is running, and starts its command with the flags in
// extraArguments, which replace its own. It does not wait for the node to become ready.
func (c *Cluster) Restart(name string, extraArguments ...string) error {
	node, err := c.findNode(name)
	if err != nil {
		return err
	}
	killProcesses(c.lookupProcess(name))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped || c.processes[name].isRunning() {
		return fmt.Errorf("start node %s: the cluster was stopped or the node restarted concurrently", name)
	}
	hasLowPriority := node.Kind == KindServer && c.layout.countServers() > maxEqualPriorityServers
	p, err := startProcess(OverrideFlags(node.Command, extraArguments), c.LogPath(name), hasLowPriority)
	if err != nil {
		return fmt.Errorf("start node %s: %w", name, err)
	}
	c.processes[name] = p
	return nil
}

// Stop kills the child processes, waits for them, and releases the directory and
// the ports. The data stays. It may be called more than once.
func (c *Cluster) Stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return
	}
	c.isStopped = true
	// The registry goes first, so that the last servers commit no needless epoch.
	processes := []*process{c.processes[MirrorAgentName]}
	for _, node := range slices.Backward(c.nodes) {
		processes = append(processes, c.processes[node.Name])
	}
	killProcesses(processes...)
	_ = os.Remove(c.DescriptionPath()) // The next Start removes it too.
	if c.ports != nil {
		c.ports.Release()
	}
	c.lock.Close()
}

func (c *Cluster) lookupProcess(name string) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[name]
}

// findNode returns a node that the cluster controls.
func (c *Cluster) findNode(name string) (Node, error) {
	index := slices.IndexFunc(c.nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Node{}, fmt.Errorf("the cluster has no node %q", name)
	}
	if pid := c.nodes[index].PID; pid != 0 {
		return Node{}, fmt.Errorf("node %s is process %d, which this cluster did not start", name, pid)
	}
	return c.nodes[index], nil
}

func (c *Cluster) reportProgress(format string, arguments ...any) {
	if c.config.Progress != nil {
		fmt.Fprintf(c.config.Progress, format+"\n", arguments...)
	}
}
