//go:build linux

package cli

import (
	"net"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// newServerFlags name servers that join the cluster.
type newServerFlags struct {
	Servers []string `arg:"" name:"server" help:"Name of a spare, name of a server or host in the deployment, or HOST:PORT of a server."`
	changeFlags
	deploymentFlag
}

func (f *newServerFlags) addServers(env *environment, wait time.Duration, plan func(admin.Snapshot, []cluster.Server) (*admin.Plan, error)) error {
	return f.withSession(func(session *admin.Session) error {
		clusterMap, err := session.FetchClusterMap(env.ctx)
		if err != nil {
			return err
		}
		var servers []cluster.Server
		for _, argument := range f.Servers {
			resolved, err := f.resolveServers(env, session, clusterMap, argument)
			if err != nil {
				return err
			}
			for _, server := range resolved {
				if !slices.ContainsFunc(servers, func(other cluster.Server) bool { return other.Name == server.Name }) {
					servers = append(servers, server)
				}
			}
		}
		return f.applyChange(env, session, wait, admin.Change{
			Plan:       func(snapshot admin.Snapshot) (*admin.Plan, error) { return plan(snapshot, servers) },
			Candidates: servers,
		})
	})
}

// resolveServers returns the servers that one argument names. A host stands for
// those of its servers that are in no chain, or for all if there is none.
func (f *newServerFlags) resolveServers(env *environment, session *admin.Session, clusterMap *cluster.Map, argument string) ([]cluster.Server, error) {
	for _, spare := range clusterMap.Spares {
		if spare.Name == argument || spare.Address == argument {
			return []cluster.Server{spare}, nil
		}
	}
	if host, _, err := net.SplitHostPort(argument); err == nil {
		status, err := session.FetchStatus(env.ctx, argument)
		if err != nil {
			return nil, protocol.AsError(err)
		}
		return []cluster.Server{{Name: status.Name, Address: argument, Host: host, State: cluster.ServerActive}}, nil
	}
	inventory, err := f.directory().ReadInventory()
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%q is neither a spare nor HOST:PORT, and --deployment %v", argument, err)
	}
	nodes, err := deployment.SelectNodes(inventory.Servers, []string{argument})
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	var servers, unused []cluster.Server
	for _, node := range nodes {
		servers = append(servers, node.ToServer())
		if clusterMap.FindChain(node.Name) == nil {
			unused = append(unused, node.ToServer())
		}
	}
	if len(unused) > 0 {
		return unused, nil
	}
	return servers, nil
}

type addChainCommand struct {
	newServerFlags
	waitFlag
}

func (c *addChainCommand) Run(env *environment) error {
	return c.addServers(env, c.Wait, admin.PlanAddChains)
}

type addSpareCommand struct{ newServerFlags }

func (c *addSpareCommand) Run(env *environment) error {
	return c.addServers(env, 0, admin.PlanAddSpares)
}
