package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	minPollInterval  = 25 * time.Millisecond
	progressInterval = 10 * time.Second
)

// WaitUntilHealthy returns once every active server in the cluster map is a full
// member of its chain's latest epoch and misses no data.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	return c.waitForServers(ctx, func(cluster.Server) requirement { return requireComplete })
}

// waitForChains waits for the servers of this cluster, and not for those that an
// operator added, which may be down, nor for a repair, which may take long.
func (c *Cluster) waitForChains(ctx context.Context) error {
	return c.waitForServers(ctx, func(server cluster.Server) requirement {
		if slices.ContainsFunc(c.servers(), func(node Node) bool { return node.Name == server.Name }) {
			return requireMember
		}
		return requireNothing
	})
}

func (c *Cluster) waitForServers(ctx context.Context, selectRequirement func(cluster.Server) requirement) error {
	store, err := client.New(c.ClientConfig())
	if err != nil {
		return err
	}
	defer store.Close()
	return c.waitUntil(ctx, newChainCheck(ctx, store, selectRequirement))
}

// requirement is what a check demands of an active server.
type requirement int

const (
	requireNothing requirement = iota
	// requireMember admits a repairing member only while it has data to copy.
	requireMember
	requireComplete
)

// newChainCheck returns a check that succeeds once each chain has passed in some
// call. On a busy machine a thousand servers rarely all answer the same poll.
func newChainCheck(ctx context.Context, store *client.Client, require func(cluster.Server) requirement) func() error {
	var mapVersion uint64
	var pending []cluster.Chain
	return func() error {
		clusterMap, err := store.ClusterMap(ctx)
		if err != nil {
			return err
		}
		if clusterMap.Version != mapVersion {
			mapVersion = clusterMap.Version
			pending = slices.Clone(clusterMap.Chains)
		}
		status, err := store.Status(ctx)
		if err != nil {
			return err
		}
		statuses := map[string]protocol.ServerStatus{}
		for _, server := range status.Servers {
			statuses[server.Name] = server
		}
		pending = slices.DeleteFunc(pending, func(chain cluster.Chain) bool {
			chainError := checkChain(chain, statuses, require)
			err = cmp.Or(err, chainError)
			return chainError == nil
		})
		return err
	}
}

func checkChain(chain cluster.Chain, statuses map[string]protocol.ServerStatus, require func(cluster.Server) requirement) error {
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

// cancelOnExit cancels with the reason once a child has exited. It returns when ctx ends.
func (c *Cluster) cancelOnExit(ctx context.Context, cancel context.CancelCauseFunc) {
	for ; ctx.Err() == nil; time.Sleep(minPollInterval) {
		for _, node := range c.nodes {
			if p := c.lookupProcess(node.Name); p != nil && !p.isRunning() {
				path := c.LogPath(node.Name)
				cancel(fmt.Errorf("%s ended with %s; %s ends with:\n%s", node.Name, p.command.ProcessState, path, ReadLogTail(path, 10)))
			}
		}
	}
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
			if cause := context.Cause(ctx); !errors.Is(cause, ctx.Err()) {
				return cause
			}
			return fmt.Errorf("wait for the cluster in %s: %w: %w", c.config.Directory, ctx.Err(), lastError)
		case <-time.After(interval):
		}
	}
}
