package server

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const releaseQueryTimeout = time.Second

// checkRelease refuses a server that cannot decode the current map, and so accepts revoked tokens. It
// may neither relay its gateways' requests nor be a member. Only for a caller of an earlier release,
// which sends no hello, checkRelease blocks until that has answered once for this connection.
func (s *session) checkRelease(requestType protocol.Type, permission access.Permission) error {
	m := s.server.ClusterMap()
	if s.principal.Role != access.RoleMember || s.server.config.Authenticate == nil || m == nil {
		return nil
	}
	required := m.SelectFormat()
	isRelayed := permission == access.Write || permission == access.Read || permission == access.Describe
	// From cluster.HandoverFormat on, a heartbeat itself states its sender's format.
	isHeartbeat := requestType == protocol.TypeHeartbeat && required < cluster.HandoverFormat
	if !isRelayed && !isHeartbeat || max(s.mapFormat, 1) >= required {
		return nil
	}
	name := platform.PeerCertificate(s.conn).Subject.CommonName
	if s.mapFormat == 0 {
		var err error
		if s.mapFormat, err = s.server.fetchMapFormat(m, name); err != nil {
			return protocol.Errorf(protocol.Unavailable, "%s cannot check that %s reads the cluster map; upgrade that server: %v", s.server.config.Name, name, err)
		}
	}
	if s.mapFormat < required {
		return protocol.Errorf(protocol.Unavailable, "%s cannot read the cluster map of format %d, so it misses revocations; upgrade it", name, required)
	}
	return nil
}

// fetchMapFormat returns the newest format of the map that the server called name understands.
func (s *Server) fetchMapFormat(m *cluster.Map, name string) (int, error) {
	group := m.FindChain(name)
	if group == nil {
		group = &cluster.Chain{Servers: m.Spares}
	}
	server := group.FindServer(name)
	if server == nil {
		return 0, protocol.Errorf(protocol.Unavailable, "it is not in map version %d", m.Version)
	}
	var status protocol.ServerStatus
	if err := s.topology.FindRemote(*server).Control.CallJSON(context.Background(), protocol.TypeStatus, nil, &status, releaseQueryTimeout); err != nil {
		return 0, err
	}
	if status.Name != name {
		return 0, protocol.Errorf(protocol.Unavailable, "%s answers at its address", status.Name)
	}
	return max(status.MapFormat, 1), nil
}
