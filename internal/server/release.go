package server

// This file keeps programs that cannot read the cluster map from acting on it.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const releaseQueryConcurrency = 32

// checkRelay refuses the requests that a server relays for its gateways if it cannot read the current map, and so accepts revoked tokens.
func (s *session) checkRelay(permission access.Permission) error {
	isRelayed := permission == access.Write || permission == access.Read || permission == access.Describe
	if !isRelayed || s.principal.Role != access.RoleMember || s.server.config.Authenticate == nil {
		return nil
	}
	return s.server.ClusterMap().CheckReaderFormat("the server of this gateway", s.mapFormat)
}

// checkFormatChange refuses a map that an earlier release may be unable to read, unless each of
// its servers and spares shows that it can. Such a server would stop at its next change of epoch. It blocks.
func (s *Server) checkFormatChange(current, next *cluster.Map) error {
	if next.SelectFormat() <= max(current.SelectFormat(), cluster.HandoverFormat) {
		return nil
	}
	servers := slices.Clone(next.Spares)
	for _, chain := range next.Chains {
		servers = append(servers, chain.UsableServers()...)
	}
	failures := make([]error, len(servers))
	platform.RunParallel(s.config.Runtime, len(servers), releaseQueryConcurrency, func(index int) {
		server := servers[index]
		client := transport.NewClient(s.config.Runtime, s.config.Network, server.Address, "")
		defer client.Disconnect()
		status, err := topology.FetchStatus(client, next.ClusterID, server.Name)
		if err != nil {
			failures[index] = fmt.Errorf("%s must show that it reads format %d of the cluster map: start it, or replace it: %w", server.Name, next.SelectFormat(), err)
			return
		}
		failures[index] = next.CheckReaderFormat(server.Name, status.MapFormat)
	})
	if err := cmp.Or(failures...); err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	return nil
}
