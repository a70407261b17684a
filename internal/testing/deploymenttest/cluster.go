//go:build linux

// Package deploymenttest runs a deployment on loopback the way an operator does:
// through `init`, the generated files and the command line.
package deploymenttest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/monitoring/health"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

const (
	portCount = 32
	// firstServerOffset leaves the first ports to the registry.
	firstServerOffset = 6
)

// Config describes a deployment. Host N is called "hN" and has one server, "hN-s0".
type Config struct {
	// The defaults are 3 hosts, no spares, 1 disk per host and 1 registry node.
	HostCount, SpareCount, DiskCount, RegistryCount int
	// ArchiveDiskCount archive disks per host take packs of 1 MiB.
	ArchiveDiskCount int
	// IsReclassified makes archive disks of the log disks, and adds a new log disk.
	IsReclassified bool
	// HasUnfinishedUpgrade gives the cluster the map that v0.5 would have created.
	HasUnfinishedUpgrade bool
	// DisablesScrubber leaves damage for the test's own command to find, however long that takes.
	DisablesScrubber bool
}

// Cluster is a running, secure deployment. Its methods fail the test on an error.
type Cluster struct {
	// Config may be edited before a call of Init.
	Config    Config
	Directory deployment.Directory
	Inventory *deployment.Inventory
	// Client has the admin token.
	Client *client.Client

	t         *testing.T
	root      string
	basePort  int
	processes map[string]*exec.Cmd
}

// Start deploys a cluster, waits until it is healthy, and stops it when the test ends.
func Start(t *testing.T, config Config) *Cluster {
	t.Helper()
	ports, err := localcluster.ReservePorts(portCount)
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	config.HostCount = cmp.Or(config.HostCount, 3)
	config.DiskCount = cmp.Or(config.DiskCount, 1)
	config.RegistryCount = cmp.Or(config.RegistryCount, 1)
	c := &Cluster{Config: config, t: t, root: t.TempDir(), basePort: ports.Base, processes: map[string]*exec.Cmd{}}
	c.Directory = deployment.Directory(filepath.Join(c.root, "lab's deployment"))
	// The commands find the binary on the path, as the scripts in deploy/ do.
	testutil.RequireNoError(t, os.Symlink(clustertest.BuildExecutable(t), c.JoinPath("chainstore")))
	testutil.RequireNoError(t, os.Mkdir(c.JoinPath("logs"), 0o700))
	t.Cleanup(func() {
		for name := range c.processes {
			c.Kill(name)
		}
		if t.Failed() {
			clustertest.LogNodeOutput(t, c.root)
		}
	})
	c.Init()
	if config.HasUnfinishedUpgrade {
		firstMap, err := c.Directory.ReadFirstMap()
		testutil.RequireNoError(t, err)
		firstMap.MinimumFormat = 0
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(string(c.Directory), "first-map.json"), firstMap.Encode(), 0o600))
	}
	for _, node := range c.Inventory.Registry.Nodes {
		c.Restart(node.Name)
	}
	for _, node := range c.Inventory.Servers {
		c.FormatAndRestart(node.Name)
	}
	c.Run("admin", "init-registry")
	c.Client = c.NewClient(c.Directory.AdminTokenFile())
	c.WaitUntilHealthy()
	return c
}

// JoinPath returns a path in the test's temporary directory, where commands run.
func (c *Cluster) JoinPath(elements ...string) string {
	return filepath.Join(append([]string{c.root}, elements...)...)
}

// Init writes the cluster file for Config and runs `init`.
func (c *Cluster) Init() {
	c.t.Helper()
	var file strings.Builder
	fmt.Fprintf(&file, "name = 'test'\nspares = %d\n[server]\nreserve = '4MiB'\npack-size = '1MiB'\n", c.Config.SpareCount)
	if c.Config.DisablesScrubber {
		file.WriteString("scrub-rate = '0'\n")
	}
	fmt.Fprintf(&file, "[registry]\nport = %d\ndirectory = %q\nhosts = [%s]\n", c.basePort, c.JoinPath("registry"), strings.Repeat("'h0',", c.Config.RegistryCount))
	logDisks := []string{c.JoinPath(fmt.Sprintf("disk{1..%d}", c.Config.DiskCount))}
	var archiveDisks []string
	switch {
	case c.Config.IsReclassified:
		archiveDisks = logDisks
		logDisks = []string{c.JoinPath("ssd")}
	case c.Config.ArchiveDiskCount > 0:
		archiveDisks = []string{c.JoinPath(fmt.Sprintf("archive{1..%d}", c.Config.ArchiveDiskCount))}
	}
	fmt.Fprintf(&file, "[defaults]\ndisks = %q\narchive-disks = %q\n", logDisks, archiveDisks)
	for host := range c.Config.HostCount {
		fmt.Fprintf(&file, "[[host]]\nname = 'h%d'\naddress = '127.0.0.1'\nport = %d\n", host, c.basePort+firstServerOffset+2*host)
	}
	testutil.RequireNoError(c.t, os.WriteFile(c.JoinPath("cluster.toml"), []byte(file.String()), 0o600))
	output, err := exec.Command(c.JoinPath("chainstore"), "init", c.JoinPath("cluster.toml"), "--deployment", string(c.Directory)).CombinedOutput()
	if err != nil {
		c.t.Fatalf("init: %v\n%s", err, output)
	}
	c.appendLog("commands", output)
	c.Inventory, err = c.Directory.ReadInventory()
	testutil.RequireNoError(c.t, err)
}

// FindNode returns the server or registry node called name.
func (c *Cluster) FindNode(name string) deployment.Node {
	c.t.Helper()
	nodes, err := deployment.SelectNodes(slices.Concat(c.Inventory.Servers, c.Inventory.Registry.Nodes), []string{name})
	testutil.RequireNoError(c.t, err)
	return nodes[0]
}

func (c *Cluster) openLog(name string) *os.File {
	file, err := os.OpenFile(c.JoinPath("logs", name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testutil.RequireNoError(c.t, err)
	return file
}

func (c *Cluster) appendLog(name string, output []byte) {
	file := c.openLog(name)
	defer file.Close()
	_, err := file.Write(output)
	testutil.RequireNoError(c.t, err)
}

// Restart kills a node if it is running, and starts it.
func (c *Cluster) Restart(name string, extraArguments ...string) {
	c.t.Helper()
	c.Kill(name)
	logFile := c.openLog(name)
	defer logFile.Close()
	command := exec.Command(c.JoinPath("chainstore"), append(c.BuildNodeArguments(name), extraArguments...)...)
	command.Stdout = logFile
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(c.t, command.Start())
	c.processes[name] = command
}

// FormatAndRestart formats a server's empty disks before it starts the server.
func (c *Cluster) FormatAndRestart(name string) {
	c.t.Helper()
	c.Kill(name)
	c.Run(append(c.BuildNodeArguments(name), "--format-only")...)
	c.Restart(name)
}

// RestartHosts restarts every node as the runbook does, one at a time. load may be nil.
func (c *Cluster) RestartHosts(load *Load) {
	c.t.Helper()
	for _, server := range c.Inventory.Servers {
		c.Run("admin", "drain", server.Host)
		c.Kill(server.Name)
		if load != nil {
			load.WaitForProgress()
		}
		c.Restart(server.Name)
		c.Run("admin", "undrain", server.Host)
	}
	for _, node := range c.Inventory.Registry.Nodes {
		c.Restart(node.Name)
		c.WaitForVoters()
	}
}

// WaitForVoters waits until every registry node votes. A chain is healthy before that.
func (c *Cluster) WaitForVoters() {
	c.t.Helper()
	c.WaitUntil(func() error {
		status, err := c.Client.Status(c.t.Context())
		if len(status.Registry) != c.Config.RegistryCount || slices.ContainsFunc(status.Registry, func(node client.RegistryNode) bool { return node.Role != "voter" }) {
			return cmp.Or(err, fmt.Errorf("registry = %+v, expected %d voters", status.Registry, c.Config.RegistryCount))
		}
		return nil
	})
}

// Kill sends SIGKILL to those of the nodes that are running, then waits for them.
func (c *Cluster) Kill(names ...string) {
	for _, name := range names {
		if command := c.processes[name]; command != nil {
			_ = command.Process.Kill() // Fails only if it has exited.
		}
	}
	for _, name := range names {
		if command := c.processes[name]; command != nil {
			_ = command.Wait() // The signal is the expected result.
			delete(c.processes, name)
		}
	}
}

// TryProgram runs a program with the deployment's environment file, and returns
// its combined output, which it also adds to logs/commands.log.
func (c *Cluster) TryProgram(program string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testutil.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", slices.Concat([]string{"-c", `. "$0" && exec "$@"`, c.Directory.EnvironmentFile(), program}, arguments)...)
	command.Dir = c.root
	command.Env = append(os.Environ(), "PATH="+c.root+":"+os.Getenv("PATH"))
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	c.appendLog("commands", fmt.Appendf(nil, "$ %s %s\n%s", program, strings.Join(arguments, " "), output))
	return string(bytes.TrimSpace(output)), err
}

// Run runs a chainstore command that must succeed.
func (c *Cluster) Run(arguments ...string) string {
	c.t.Helper()
	output, err := c.TryProgram("chainstore", arguments...)
	if err != nil {
		c.t.Fatalf("chainstore %q: %v\n%s", arguments, err, output)
	}
	return output
}

// ExpectFailure runs a chainstore command that must fail with expectedText in its output.
func (c *Cluster) ExpectFailure(expectedText string, arguments ...string) {
	c.t.Helper()
	if output, err := c.TryProgram("chainstore", arguments...); err == nil || !strings.Contains(output, expectedText) {
		c.t.Fatalf("chainstore %q = %q, %v; expected a failure with %q", arguments, output, err, expectedText)
	}
}

// CAFile returns the certificate that clients trust.
func (c *Cluster) CAFile() string {
	return filepath.Join(c.Directory.OperatorDirectory(), security.CAFileName)
}

// NewClient returns a client with the token in tokenFile that is closed when the test ends.
func (c *Cluster) NewClient(tokenFile string) *client.Client {
	c.t.Helper()
	store, err := client.New(c.BuildClientConfig(tokenFile))
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { store.Close() })
	return store
}

// BuildClientConfig returns the configuration of NewClient.
func (c *Cluster) BuildClientConfig(tokenFile string) client.Config {
	c.t.Helper()
	var config client.Config
	var err error
	for _, node := range c.Inventory.Servers {
		config.Endpoints = append(config.Endpoints, node.FormatAddress())
	}
	config.TLS, err = security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(c.t, err)
	config.Token, err = security.ReadTokenFile(tokenFile)
	testutil.RequireNoError(c.t, err)
	return config
}

// WaitUntil polls until check returns nil.
func (c *Cluster) WaitUntil(check func() error) {
	c.t.Helper()
	testutil.RequireNoError(c.t, platform.PollUntil(context.Background(), testutil.WaitTimeout, check))
}

// WaitForStatus polls until the server called name answers and check accepts its
// status, which it returns.
func (c *Cluster) WaitForStatus(name, expectation string, check func(protocol.ServerStatus) bool) (actual protocol.ServerStatus) {
	c.t.Helper()
	c.WaitUntil(func() error {
		status, err := c.Client.Status(c.t.Context())
		for _, actual = range status.Servers {
			if actual.Name == name && check(actual) {
				return nil
			} else if actual.Name == name {
				return fmt.Errorf("status of %s = %+v, expected: %s", name, actual, expectation)
			}
		}
		return cmp.Or(err, fmt.Errorf("%s does not answer", name))
	})
	return actual
}

// FetchClusterMap returns the current map.
func (c *Cluster) FetchClusterMap() *cluster.Map {
	c.t.Helper()
	clusterMap, err := c.Client.ClusterMap(c.t.Context())
	testutil.RequireNoError(c.t, err)
	return clusterMap
}

// WaitUntilHealthy waits until every chain has 3 serving members that lack
// nothing, and no provisional seal.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	c.WaitUntil(func() error {
		status, err := c.Client.Status(c.t.Context())
		for _, chain := range status.Chains {
			isUnknown := slices.ContainsFunc(chain.Members, func(member client.MemberStatus) bool { return member.MissingBytes == nil })
			if isUnknown || health.AssessChain(chain, nil).State.Label != health.StateHealthy {
				return fmt.Errorf("chain is not healthy: %+v", chain)
			}
		}
		return err
	})
}
