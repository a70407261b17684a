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
		servers, err := f.resolveArguments(env, session, clusterMap)
		if err != nil {
			return err
		}
		return f.applyChange(env, session, wait, admin.Change{
			Plan:       func(snapshot admin.Snapshot) (*admin.Plan, error) { return plan(snapshot, servers) },
			Candidates: servers,
		})
	})
}

func (f *newServerFlags) resolveArguments(env *environment, session *admin.Session, clusterMap *cluster.Map) (_ []cluster.Server, err error) {
	groups := make([][]cluster.Server, len(f.Servers))
	for index, argument := range f.Servers {
		if groups[index], err = f.resolveServers(env, session, clusterMap, argument); err != nil {
			return nil, err
		}
	}
	return selectNewServers(clusterMap, groups), nil
}

// selectNewServers returns the servers of groups that are in no chain. If a group has none,
// the command is a repetition, and the result has every server that is not lost.
func selectNewServers(clusterMap *cluster.Map, groups [][]cluster.Server) (selected []cluster.Server) {
	isUnused := func(server cluster.Server) bool { return clusterMap.FindChain(server.Name) == nil }
	isPresent := func(server cluster.Server) bool {
		return isUnused(server) || !clusterMap.FindChain(server.Name).IsLost(server.Name)
	}
	isSelected := isUnused
	if slices.ContainsFunc(groups, func(group []cluster.Server) bool { return !slices.ContainsFunc(group, isUnused) }) {
		isSelected = isPresent
	}
	for _, group := range groups {
		// The plan refuses a group that has only lost servers.
		isLost := !slices.ContainsFunc(group, isPresent)
		for _, server := range group {
			if (isLost || isSelected(server)) && !slices.ContainsFunc(selected, func(other cluster.Server) bool { return other.Name == server.Name }) {
				selected = append(selected, server)
			}
		}
	}
	return selected
}

// locateServer gives server the host and rack of the known server with its name, or else of one
// whose address has the same host part.
func locateServer(server cluster.Server, known []cluster.Server) cluster.Server {
	index := slices.IndexFunc(known, func(other cluster.Server) bool { return other.Name == server.Name })
	if index < 0 {
		index = slices.IndexFunc(known, func(other cluster.Server) bool {
			host, _, _ := net.SplitHostPort(other.Address)
			return host == server.Host && other.Host != ""
		})
	}
	if index >= 0 {
		server.Host = known[index].Host
		server.Rack = known[index].Rack
	}
	return server
}

// listKnownServers returns the servers of the deployment directory, if there is one, and those of clusterMap.
func (f *newServerFlags) listKnownServers(clusterMap *cluster.Map) (known []cluster.Server) {
	if inventory, err := f.directory().ReadInventory(); err == nil {
		for _, node := range inventory.Servers {
			known = append(known, node.ToServer())
		}
	}
	for _, chain := range clusterMap.Chains {
		known = append(known, chain.Servers...)
	}
	return append(known, clusterMap.Spares...)
}

// resolveServers returns the servers that one argument names.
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
		server := cluster.Server{Name: status.Name, Address: argument, Host: host, State: cluster.ServerActive}
		return []cluster.Server{locateServer(server, f.listKnownServers(clusterMap))}, nil
	}
	inventory, err := f.directory().ReadInventory()
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%q is neither a spare nor HOST:PORT, and --deployment %v", argument, err)
	}
	nodes, err := deployment.SelectNodes(inventory.Servers, []string{argument})
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	var servers []cluster.Server
	for _, node := range nodes {
		servers = append(servers, node.ToServer())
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
