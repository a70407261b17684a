//go:build linux

package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type initRegistryCommand struct {
	deploymentFlag
	Timeout time.Duration `default:"60s" help:"How long to wait for the registry to start."`
}

func (c *initRegistryCommand) Run(env *environment) error {
	config, err := c.directory().LoadRegistryConfig()
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "--deployment: %v", err)
	}
	firstMap, err := c.directory().ReadFirstMap()
	if err != nil {
		return err
	}
	store, err := etcdregistry.New(config)
	if err != nil {
		return err
	}
	defer store.Close()
	// Registry requests take no context, so an interrupt is observed between them.
	const requestTimeout = time.Second
	for deadline := time.Now().Add(c.Timeout); ; {
		current, err := store.ReadClusterMap(requestTimeout)
		isEmpty := errors.Is(err, etcdregistry.ErrNotInitialized)
		switch {
		case err == nil:
			fmt.Fprintf(env.stdout, "the registry holds map version %d of cluster %s; chains: %d, spares: %d\n", current.Version, current.ClusterID, len(current.Chains), len(current.Spares))
			return c.directory().RemoveFirstMap()
		case isEmpty && firstMap == nil:
			return fmt.Errorf("the registry of cluster %s was initialized before and is empty now: run `chainstore admin rebuild-registry`", config.ClusterID)
		case env.ctx.Err() != nil || time.Now().After(deadline):
			return protocol.Errorf(protocol.Unavailable, "registry %q after %s: %v", config.Endpoints, c.Timeout, err)
		case isEmpty:
			wasInitialized, err := probeInitialization(env.ctx, c.directory(), firstMap)
			switch {
			case err != nil:
				return err
			case wasInitialized:
				firstMap = nil
			default:
				_, _ = store.Initialize(firstMap, requestTimeout) // The next read shows the outcome.
			}
		}
	}
}

type rebuildRegistryCommand struct {
	Lost        []string `placeholder:"SERVER" help:"Servers that are permanently powered off. They become lost."`
	Registry    []string `placeholder:"HOST:PORT" help:"Client addresses of the empty registry (default: those of --deployment)."`
	Credentials string   `placeholder:"DIRECTORY" help:"Credentials of any node, for TLS to --registry."`
	dataLossFlag
	changeFlags
	deploymentFlag
	waitFlag
}

func (c *rebuildRegistryCommand) Run(env *environment) error {
	config, err := c.loadRegistryConfig()
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	return c.withSession(func(session *admin.Session) error {
		clusterMap, err := session.FetchClusterMap(env.ctx)
		if err != nil {
			return err
		}
		if config.ClusterID != "" && config.ClusterID != clusterMap.ClusterID {
			return protocol.Errorf(protocol.InvalidArgument, "--deployment is cluster %s, but --endpoints are servers of cluster %s", config.ClusterID, clusterMap.ClusterID)
		}
		config.ClusterID = clusterMap.ClusterID
		store, err := etcdregistry.New(config)
		if err != nil {
			return protocol.Errorf(protocol.InvalidArgument, "%v", err)
		}
		defer store.Close()
		plan, err := session.RebuildRegistry(env.ctx, clusterMap, admin.Rebuild{
			Registry: store, LostServers: c.Lost, AcceptsDataLoss: c.AcceptDataLoss, IsDryRun: c.DryRun, Timeout: c.Timeout,
		})
		if err != nil {
			return err
		}
		return c.reportAndWait(env, session, c.Wait, plan)
	})
}

func (c *rebuildRegistryCommand) loadRegistryConfig() (etcdregistry.Config, error) {
	if len(c.Registry) == 0 {
		config, err := c.directory().LoadRegistryConfig()
		if err != nil {
			return config, fmt.Errorf("pass --registry or --deployment: %w", err)
		}
		return config, nil
	}
	var tlsConfig *tls.Config
	if c.Credentials != "" {
		credentials, err := security.LoadCredentials(c.Credentials)
		if err != nil {
			return etcdregistry.Config{}, fmt.Errorf("--credentials: %w", err)
		}
		tlsConfig = credentials.ClientTLS()
	}
	return etcdregistry.Config{Endpoints: c.Registry, TLS: tlsConfig}, nil
}
