package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/registry/stamp"
)

const registryTimeout = time.Second

// Description is the content of cluster.json.
type Description struct {
	ClusterID string   `json:"cluster_id"`
	Endpoints []string `json:"endpoints"`
	Nodes     []Node   `json:"nodes"`
}

// Start creates or reopens the cluster in config.Directory. It returns once every
// registry node votes and every server is a member of its chain, and has then
// written cluster.json. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if config.Directory == "" {
		return nil, errors.New("--dir is empty")
	}
	var err error
	if config.Executable == "" {
		if config.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, processes: map[string]*process{}}
	if c.lock, err = filesystem.CreateAndLock(config.Directory); err != nil {
		return nil, err
	}
	if err = c.prepare(); err == nil {
		err = c.startNodes(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// prepare assigns the ports and creates the files that the nodes need.
func (c *Cluster) prepare() (err error) {
	if err := os.Remove(c.DescriptionPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if c.layout, err = loadLayout(c.config); err != nil {
		return err
	}
	if c.config.NeedsArchiveDisk {
		c.layout.ArchiveDisks = max(c.layout.ArchiveDisks, 1)
	}
	if c.layout.BasePort != 0 {
		// The caller may hold the reservation, and checkNode finds real conflicts.
		c.ports, _ = reserveBlocks(c.layout.BasePort, c.layout.countPorts())
	} else if c.ports, err = ReservePorts(c.layout.countPorts()); err != nil {
		return err
	}
	c.layout.BasePort = c.ports.Base
	c.nodes = planNodes(c.config, c.layout)
	c.registryConfig.ClusterID = c.layout.ClusterID
	for index, node := range c.nodes {
		c.nodes[index].Command = c.buildCommand(node)
		if err := c.checkNode(&c.nodes[index]); err != nil {
			return err
		}
		if node.Kind == KindServer {
			c.clientConfig.Endpoints = append(c.clientConfig.Endpoints, node.advertisedAddress)
		} else {
			c.registryConfig.Endpoints = append(c.registryConfig.Endpoints, node.Name+"="+node.Address)
		}
	}
	if err := errors.Join(c.checkRegistryDirectories(), c.saveLayout()); err != nil {
		return err
	}
	directories := []string{filepath.Dir(c.LogPath(""))}
	for _, node := range c.nodes {
		directories = slices.Concat(directories, node.DataDirectories, node.ArchiveDirectories)
	}
	for _, directory := range directories {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	if c.layout.Secure {
		return c.prepareCredentials()
	}
	return nil
}

// checkRegistryDirectories fails if the registry's nodes would wait for ever, because most of their directories are copies.
func (c *Cluster) checkRegistryDirectories() error {
	var failures []error
	for _, node := range c.registryNodes() {
		if err := stamp.CheckDirectory(node.DataDirectories[0]); err != nil && node.PID == 0 {
			failures = append(failures, err)
		}
	}
	if len(failures) > len(c.registryNodes())/2 {
		return failures[0]
	}
	return nil
}

func (c *Cluster) saveLayout() error {
	return writeJSONFile(filepath.Join(c.config.Directory, layoutFileName), c.layout)
}

// checkNode checks that a node's ports are free, or sets its PID if it was
// restarted by hand and is still running.
func (c *Cluster) checkNode(node *Node) error {
	for _, address := range []string{node.Address, cmp.Or(node.HTTPAddress, node.PeerAddress), cmp.Or(node.S3Address, node.Address)} {
		err := checkAddress(address)
		if err == nil {
			continue
		}
		if !c.layout.IsInitialized {
			return fmt.Errorf("%s cannot use its address: %w; stop the process that holds it or choose another --base-port", node.Name, err)
		}
		node.PID = findProcess(node.Command)
		if node.PID == 0 {
			return fmt.Errorf("%s cannot use its address: %w; stop the process that holds it", node.Name, err)
		}
		c.reportProgress("%s is already running as process %d, and will be left running.", node.Name, node.PID)
		break
	}
	return nil
}

func (c *Cluster) startNodes(ctx context.Context) error {
	registry, err := etcdregistry.New(c.registryConfig)
	if err != nil {
		return err
	}
	defer registry.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go c.cancelOnExit(ctx, cancel)
	if err := c.startNewNodes(c.registryNodes()); err != nil {
		return err
	}
	if err := c.waitUntil(ctx, func() error { return checkRegistry(registry) }); err != nil {
		return err
	}
	clusterMap, err := c.waitForClusterMap(ctx, registry)
	if err != nil {
		return err
	}
	if err := c.startNewNodes(c.selectServers(clusterMap)); err != nil {
		return err
	}
	if err := c.waitForChains(ctx); err != nil {
		return err
	}
	return writeJSONFile(c.DescriptionPath(), Description{ClusterID: c.layout.ClusterID, Endpoints: c.Endpoints(), Nodes: c.Nodes()})
}

// startNewNodes starts those of nodes that have had no process yet.
func (c *Cluster) startNewNodes(nodes []Node) error {
	for _, node := range nodes {
		if node.PID == 0 && c.lookupProcess(node.Name) == nil {
			if err := c.Restart(node.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForClusterMap initializes a new cluster's registry, and returns the latest map.
func (c *Cluster) waitForClusterMap(ctx context.Context, registry *etcdregistry.Client) (clusterMap *cluster.Map, err error) {
	if !c.layout.IsInitialized {
		if err := c.waitUntil(ctx, func() error {
			_, err := registry.Initialize(c.buildInitialMap(), registryTimeout)
			return err
		}); err != nil {
			return nil, err
		}
		c.layout.IsInitialized = true
		if err := c.saveLayout(); err != nil {
			return nil, err
		}
	}
	err = c.waitUntil(ctx, func() (err error) {
		if clusterMap, err = registry.ReadClusterMap(registryTimeout); errors.Is(err, etcdregistry.ErrNotInitialized) {
			// The rebuild reads the servers' projection stores.
			return cmp.Or(c.startNewNodes(c.servers()), fmt.Errorf("%w; run 'chainstore admin rebuild-registry'", err))
		}
		return err
	})
	return clusterMap, err
}

// selectServers omits the servers that were declared lost, which must stay off.
func (c *Cluster) selectServers(clusterMap *cluster.Map) []Node {
	return slices.DeleteFunc(slices.Clone(c.servers()), func(node Node) bool {
		chain := clusterMap.FindChain(node.Name)
		isLost := chain != nil && chain.FindServer(node.Name).State == cluster.ServerLost
		if isLost {
			c.reportProgress("%s was declared lost, and is not started.", node.Name)
		}
		return isLost
	})
}
