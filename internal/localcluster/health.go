package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
)

const (
	minPollInterval  = 25 * time.Millisecond
	progressInterval = 10 * time.Second
)

// WaitUntilHealthy returns once every active server in the cluster map is a full
// member of its chain's latest epoch and misses no data.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	store, err := client.New(c.ClientConfig())
	if err != nil {
		return err
	}
	defer store.Close()
	return c.waitUntil(ctx, func() error {
		clusterMap, err := store.ClusterMap(ctx)
		if err != nil {
			return err
		}
		return checkChains(ctx, store, clusterMap, func(cluster.Server) requirement { return requireComplete })
	})
}

// waitForChains waits for the servers of this cluster, and not for those that an
// operator added, which may be down, nor for a repair, which may take long.
func (c *Cluster) waitForChains(ctx context.Context, registry *etcdregistry.Client) error {
	store, err := client.New(c.ClientConfig())
	if err != nil {
		return err
	}
	defer store.Close()
	return c.waitForStartup(ctx, func() error {
		clusterMap, err := registry.ReadClusterMap(registryTimeout)
		if errors.Is(err, etcdregistry.ErrNotInitialized) {
			return fmt.Errorf("%w; run 'chainstore admin rebuild-registry'", err)
		} else if err != nil {
			return err
		}
		return checkChains(ctx, store, clusterMap, func(server cluster.Server) requirement {
			if slices.ContainsFunc(c.servers(), func(node Node) bool { return node.Name == server.Name }) {
				return requireMember
			}
			return requireNothing
		})
	})
}

// requirement is what checkChains demands of an active server.
type requirement int

const (
	requireNothing requirement = iota
	// requireMember admits a repairing member only while it has data to copy.
	requireMember
	requireComplete
)

// checkChains returns the first unmet requirement as an error.
func checkChains(ctx context.Context, store *client.Client, clusterMap *cluster.Map, require func(cluster.Server) requirement) error {
	status, err := store.Status(ctx)
	if err != nil {
		return err
	}
	statuses := map[string]protocol.ServerStatus{}
	for _, server := range status.Servers {
		statuses[server.Name] = server
	}
	for _, chain := range clusterMap.Chains {
		var latestEpoch uint64
		for _, server := range chain.Servers {
			latestEpoch = max(latestEpoch, statuses[server.Name].Projection.ID().Number)
		}
		for _, server := range chain.Servers {
			if level := require(server); server.State == cluster.ServerActive && level != requireNothing {
				if err := checkMember(statuses[server.Name], latestEpoch, level); err != nil {
					return fmt.Errorf("%s of chain %d %w", server.Name, chain.ID, err)
				}
			}
		}
	}
	return nil
}

func checkMember(status protocol.ServerStatus, latestEpoch uint64, level requirement) error {
	switch {
	case status.Name == "":
		return errors.New("does not answer")
	case !status.IsServing || status.Projection.Epoch != latestEpoch:
		return fmt.Errorf("is not a member of epoch %d", max(latestEpoch, 1))
	case status.MissingBytes == nil:
		return errors.New("has not determined its missing bytes")
	case *status.MissingBytes > 0 && level == requireComplete:
		return fmt.Errorf("is missing %d bytes", *status.MissingBytes)
	case *status.MissingBytes == 0 && status.Projection.Members[status.Projection.FindMember(status.Name)].Repairing:
		return errors.New("is repairing")
	}
	return nil
}

func checkRegistry(registry *etcdregistry.Client) error {
	for _, node := range registry.ListNodes(registryTimeout) {
		if node.Role != "voter" {
			return fmt.Errorf("%s is %s", node.Name, node.Role)
		}
	}
	return nil
}

// waitForStartup is waitUntil, and also fails as soon as a child exits.
func (c *Cluster) waitForStartup(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var exitError error
	err := c.waitUntil(ctx, func() error {
		if exitError = c.checkProcesses(); exitError != nil {
			cancel()
			return exitError
		}
		return check()
	})
	return cmp.Or(exitError, err)
}

func (c *Cluster) checkProcesses() error {
	for _, node := range c.nodes {
		if p := c.lookupProcess(node.Name); p != nil && !p.isRunning() {
			path := c.LogPath(node.Name)
			return fmt.Errorf("%s ended with %s; %s ends with:\n%s", node.Name, p.command.ProcessState, path, ReadLogTail(path, 10))
		}
	}
	return nil
}

// waitUntil polls until check returns nil. A poll queries every server, so the
// interval grows with their number.
func (c *Cluster) waitUntil(ctx context.Context, check func() error) error {
	interval := max(minPollInterval, time.Duration(len(c.nodes))*time.Millisecond)
	lastReportTime := time.Now()
	var lastError error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if time.Since(lastReportTime) > progressInterval {
			c.reportProgress("Waiting: %v.", err)
			lastReportTime = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the cluster in %s: %w: %w", c.config.Directory, ctx.Err(), lastError)
		case <-time.After(interval):
		}
	}
}
