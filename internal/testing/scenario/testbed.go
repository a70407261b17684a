package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

// proxyHost is where a proxy listens, on its node's port.
const proxyHost = "127.0.0.2"

// httpSuffix follows the name of a server in the rules for its HTTP address.
const httpSuffix = "/http"

// The names of the two groups of clients in partition rules.
const (
	OrdinaryClients = "clients"
	IsolatedClients = "isolated-clients"
)

// clientHosts holds the address from which each group of clients connects.
var clientHosts = map[string]net.IP{OrdinaryClients: {127, 0, 0, 3}, IsolatedClients: {127, 0, 0, 4}}

// Layout describes the cluster of a Testbed.
type Layout struct {
	Chains int
	// HasProxies routes every connection through a proxy, which partitions need.
	HasProxies bool
	// HasLoopDisks puts each server's data on a filesystem of its own, which FreezeDisk needs.
	HasLoopDisks bool
	// HasSlowLinks is HasProxies for rate limits: the proxies have small buffers, and serve HTTP too.
	HasSlowLinks bool
	// HasDirectPeers leaves the proxies to the clients in this process. A load that starves the
	// process then cannot break the links between the servers.
	HasDirectPeers bool
	// HasLightWorkload makes the recorded workload negligible beside a small capacity.
	HasLightWorkload bool
	// FailureTimeout is zero for the default.
	FailureTimeout time.Duration
}

// Testbed is a local cluster whose faults and client operations are recorded.
// Its methods are safe for concurrent use on different nodes.
type Testbed struct {
	options   Options
	layout    Layout
	directory string
	cluster   *localcluster.Cluster
	proxies   *faultproxy.Network
	loopDisks map[string]*loopDisk
	// admin makes the requests that are not part of the history.
	admin    *client.Client
	recorder *history.Recorder
	// Client records its operations in the history.
	Client *history.Client
	// chainPrefixes holds, for each chain, a prefix whose first choice it is.
	chainPrefixes []string

	mutex      sync.Mutex
	operations []history.Operation
	// killed holds the nodes that are down on purpose.
	killed map[string]bool
	// commandPIDs holds the client processes by their names in the proxies' rules.
	commandPIDs map[string]int
	cleanups    []func()
}

// RunTestbed starts a cluster, calls run, and stops the cluster. It also fails
// if a process exited by itself.
func RunTestbed(ctx context.Context, options Options, layout Layout, run func(*Testbed) error) error {
	directory, err := os.MkdirTemp(options.Directory, "cluster-")
	if err != nil {
		return err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	t := &Testbed{options: options, layout: layout, directory: directory, commandPIDs: map[string]int{}, killed: map[string]bool{}, loopDisks: map[string]*loopDisk{}}
	t.recorder = history.NewRecorder(platform.System{}, t.addOperation)
	err = t.run(ctx, layout, run)
	if err == nil || ctx.Err() != nil || errors.Is(err, errUnsupported) {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return errors.Join(err, t.saveHistory(), fmt.Errorf("logs, data and history are in %s", directory))
}

func (t *Testbed) run(ctx context.Context, layout Layout, run func(*Testbed) error) error {
	defer func() {
		for _, cleanup := range slices.Backward(t.cleanups) {
			cleanup()
		}
	}()
	if err := t.start(ctx, layout); err != nil {
		return err
	}
	if layout.FailureTimeout != 0 {
		if err := t.setFailureTimeout(ctx, layout.FailureTimeout); err != nil {
			return err
		}
	}
	err := run(t)
	if t.proxies != nil {
		err = errors.Join(t.proxies.Err(), err)
	}
	return errors.Join(t.checkProcesses(), err)
}

// addCleanup makes RunTestbed call cleanup before the ones that were added earlier.
func (t *Testbed) addCleanup(cleanup func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cleanups = append(t.cleanups, cleanup)
}

func (t *Testbed) start(ctx context.Context, layout Layout) error {
	if layout.HasProxies || layout.HasSlowLinks {
		t.proxies = faultproxy.New(t.identifyCaller)
		t.addCleanup(t.proxies.Close)
	}
	if layout.HasSlowLinks {
		t.proxies.LimitSocketBuffers()
	}
	startContext, cancel := context.WithCancelCause(ctx)
	defer time.AfterFunc(healthTimeout, func() { cancel(context.DeadlineExceeded) }).Stop()
	defer cancel(nil)
	started, err := localcluster.Start(startContext, localcluster.Config{
		Executable: t.options.Executable, Directory: t.directory, Chains: layout.Chains, Secure: t.options.Secure,
		Advertise: func(node localcluster.Node) string {
			if err := t.prepareNode(node, layout); err != nil {
				cancel(err)
			}
			if layout.HasDirectPeers {
				return node.Address
			}
			return t.findPublicAddress(node)
		},
	})
	if err != nil {
		return errors.Join(context.Cause(startContext), err)
	}
	t.cluster = started
	t.addCleanup(started.Stop)
	if t.admin, err = t.OpenClient(OrdinaryClients, 0); err != nil {
		return err
	}
	t.Client = t.recorder.Wrap("testbed", t.admin)
	t.options.Logger.Info("cluster started", "chains", layout.Chains, "directory", t.directory)
	return t.findChainPrefixes(ctx, layout.Chains)
}

func (t *Testbed) prepareNode(node localcluster.Node, layout Layout) error {
	if layout.HasLoopDisks && node.Kind == localcluster.KindServer {
		disk, err := mountLoopDisk(filepath.Join(t.directory, node.Name+".img"), node.DataDirectories[0])
		if err != nil {
			return err
		}
		t.loopDisks[node.Name] = disk
		t.addCleanup(disk.unmount)
	}
	if layout.HasSlowLinks && node.Kind == localcluster.KindServer {
		if err := t.proxies.Listen(node.Name+httpSuffix, findProxyAddress(node.HTTPAddress), node.HTTPAddress); err != nil {
			return err
		}
	}
	return t.startProxy(node)
}

func (t *Testbed) startProxy(node localcluster.Node) error {
	if t.proxies == nil {
		return nil
	}
	return t.proxies.Listen(node.Name, t.findPublicAddress(node), node.Address)
}

// findPublicAddress returns the address at which others reach node.
func (t *Testbed) findPublicAddress(node localcluster.Node) string {
	if t.proxies == nil {
		return node.Address
	}
	return findProxyAddress(node.Address)
}

func findProxyAddress(backendAddress string) string {
	_, port, _ := net.SplitHostPort(backendAddress)
	return net.JoinHostPort(proxyHost, port)
}

func (t *Testbed) identifyCaller(caller, proxy *net.TCPAddr) string {
	for group, host := range clientHosts {
		if caller.IP.Equal(host) {
			return group
		}
	}
	t.mutex.Lock()
	pids := maps.Clone(t.commandPIDs)
	t.mutex.Unlock()
	// The rules of slow links name no node as a caller, and searching the nodes' descriptors is slow.
	if t.layout.HasProxies {
		for _, node := range t.cluster.Nodes() {
			pids[node.Name] = node.PID
		}
	}
	// The lookup fails for a socket that is already closed, whose caller no longer matters.
	name, _ := faultproxy.FindSocketOwner(pids, caller, proxy)
	return name
}

// ClientConfig returns the configuration of a client with every permission.
func (t *Testbed) ClientConfig() client.Config { return t.cluster.ClientConfig() }

// NewClient returns an ordinary client, which the caller closes.
func (t *Testbed) NewClient() (*client.Client, error) {
	return client.New(platform.Inject(t.ClientConfig(), platform.System{}, t.selectNetwork(OrdinaryClients)))
}

// OpenClient returns a client of group that is closed with the testbed.
func (t *Testbed) OpenClient(group string, timeout time.Duration) (*client.Client, error) {
	config := t.ClientConfig()
	config.Timeout = timeout
	opened, err := client.New(platform.Inject(config, platform.System{}, t.selectNetwork(group)))
	if err == nil {
		t.addCleanup(func() { opened.Close() })
	}
	return opened, err
}

func (t *Testbed) selectNetwork(group string) platform.Network {
	network := sourceNetwork{tls: t.ClientConfig().TLS, isRedirected: t.layout.HasDirectPeers}
	if t.proxies != nil {
		network.source = &net.TCPAddr{IP: clientHosts[group]}
	}
	return network
}

func (t *Testbed) findNode(name string) localcluster.Node {
	nodes := t.cluster.Nodes()
	return nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == name })]
}

// FindAddress returns the address at which clients reach the server called name.
func (t *Testbed) FindAddress(name string) string { return t.findPublicAddress(t.findNode(name)) }

// listNodes returns the names of the nodes of one kind.
func (t *Testbed) listNodes(kind string) []string {
	var names []string
	for _, node := range t.cluster.Nodes() {
		if node.Kind == kind {
			names = append(names, node.Name)
		}
	}
	return names
}

// ListAllNodes returns the names of the servers and the registry nodes.
func (t *Testbed) ListAllNodes() []string {
	return slices.Concat(t.listNodes(localcluster.KindServer), t.listNodes(localcluster.KindRegistry))
}

func (t *Testbed) listAllServers() []string { return t.listNodes(localcluster.KindServer) }

// listServers returns the names of a chain's servers, whether or not they are members.
func (t *Testbed) listServers(chain int) []string {
	return slices.DeleteFunc(t.listNodes(localcluster.KindServer), func(name string) bool { return t.findNode(name).Chain != chain })
}

// exclude returns names without excluded.
func exclude(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}
