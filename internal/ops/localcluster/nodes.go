package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// The values of Node.Kind.
const (
	KindServer   = "server"
	KindRegistry = "registry"
)

const (
	// serverReserve is small so that a thousand servers fit on one disk.
	serverReserve = "8MiB"
	spareDelay    = 4 * time.Hour
)

// Node is one process, as cluster.json lists it.
type Node struct {
	Name string `json:"name"`
	Kind string `json:"kind"`
	// Chain is the chain that the server was created in, or -1 for a spare or a registry node.
	Chain int `json:"chain"`
	// PID is zero while the node is not running.
	PID int `json:"pid"`
	// Address is a server's listen address, or a registry node's client address.
	Address string `json:"address"`
	// HTTPAddress is empty for a registry node.
	HTTPAddress string `json:"http_address"`
	// S3Address is set only for a server of a cluster with S3.
	S3Address string `json:"s3_address,omitempty"`
	// PeerAddress is set only for a registry node.
	PeerAddress     string   `json:"peer_address,omitempty"`
	DataDirectories []string `json:"data_directories"`
	// ArchiveDirectories is empty unless the node is a server with archive disks.
	ArchiveDirectories []string `json:"archive_directories,omitempty"`
	// Command starts the node, also after its data directories were emptied.
	Command []string `json:"command"`

	// advertisedAddress is where other processes reach Address.
	advertisedAddress string
}

// planNodes returns the servers, then the registry nodes, without their commands.
func planNodes(config Config, l layout) []Node {
	nodes := make([]Node, l.countServers()+l.RegistryNodes)
	for index := range nodes {
		port := l.BasePort + portsPerNode*index
		node := Node{Chain: -1, Address: formatAddress(port)}
		if index < l.countServers() {
			node.Name = fmt.Sprintf("server-%d", index)
			node.Kind = KindServer
			node.HTTPAddress = formatAddress(port + 1)
			if l.S3 {
				node.S3Address = formatAddress(l.BasePort + l.countNodePorts() + index)
			}
			if chain := index / cluster.ReplicaCount; chain < l.Chains {
				node.Chain = chain
			}
			for disk := range l.Disks {
				node.DataDirectories = append(node.DataDirectories, filepath.Join(config.Directory, node.Name, fmt.Sprintf("disk-%d", disk)))
			}
			for disk := range l.ArchiveDisks {
				node.ArchiveDirectories = append(node.ArchiveDirectories, filepath.Join(config.Directory, node.Name, fmt.Sprintf("archive-%d", disk)))
			}
		} else {
			node.Name = fmt.Sprintf("registry-%d", index-l.countServers())
			node.Kind = KindRegistry
			node.PeerAddress = formatAddress(port + 1)
			node.DataDirectories = []string{filepath.Join(config.Directory, node.Name)}
		}
		node.advertisedAddress = node.Address
		if config.Advertise != nil {
			node.advertisedAddress = config.Advertise(node)
		}
		nodes[index] = node
	}
	return nodes
}

func (c *Cluster) servers() []Node { return c.nodes[:c.layout.countServers()] }

func (c *Cluster) registryNodes() []Node { return c.nodes[c.layout.countServers():] }

func (c *Cluster) buildCommand(node Node) []string {
	command := []string{c.config.Executable, node.Kind, "--name", node.Name, "--listen", node.Address}
	for _, directory := range node.DataDirectories {
		command = append(command, "--data-dir", directory)
	}
	for _, directory := range node.ArchiveDirectories {
		command = append(command, "--archive-dir", directory)
	}
	if c.layout.Secure {
		command = append(command, "--credentials", c.CredentialsDirectory(node.Name))
	}
	if node.Kind == KindRegistry {
		for _, peer := range c.registryNodes() {
			command = append(command, "--peers", peer.Name+"="+peer.PeerAddress)
		}
		return slices.Clip(append(command, "--bootstrap"))
	}
	for _, peer := range c.registryNodes() {
		command = append(command, "--registry", peer.Name+"="+peer.advertisedAddress)
	}
	command = append(command, "--cluster-id", c.layout.ClusterID, "--http", node.HTTPAddress, "--format-empty", "--reserve", serverReserve)
	if node.S3Address != "" {
		command = append(command, "--s3", node.S3Address)
	}
	return slices.Clip(OverrideFlags(command, c.config.ServerArguments))
}

// buildInitialMap returns version 1 of the cluster map.
func (c *Cluster) buildInitialMap() *cluster.Map {
	var servers []cluster.Server
	for _, node := range c.servers() {
		servers = append(servers, cluster.Server{Name: node.Name, Address: node.advertisedAddress, State: cluster.ServerActive})
	}
	memberCount := len(servers) - c.layout.Spares
	clusterMap := cluster.NewMap(c.layout.ClusterID, slices.Collect(slices.Chunk(servers[:memberCount], cluster.ReplicaCount)))
	clusterMap.MinimumFormat = cluster.LatestFormat
	clusterMap.Spares = servers[memberCount:]
	clusterMap.SpareDelaySeconds = uint64(spareDelay.Seconds())
	return clusterMap
}

// EmptyDirectory deletes a stopped node's files, and keeps directory itself, which may be a mount point.
func EmptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
