package daemon

import (
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// seedAddress is the only endpoint of the HTTP interface's client. It is never resolved.
const seedAddress = "local-server:1"

// seedNetwork dials the local server's address in the cluster map in place of
// seedAddress. The listen address cannot serve as the endpoint: it may be a
// wildcard, and the server's certificate need not name it.
type seedNetwork struct {
	platform.Network
	name       string
	clusterMap func() *cluster.Map
}

// Dial implements platform.Network.
func (n seedNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	if address != seedAddress {
		return n.Network.Dial(address, timeout)
	}
	conn, err := n.dialSeed(timeout)
	if platform.IsCertificateError(err) {
		// The client would report its credentials as refused, which an HTTP caller would take for its own token.
		return nil, errors.New("the local server's certificate is unusable: " + err.Error())
	}
	return conn, err
}

func (n seedNetwork) dialSeed(timeout time.Duration) (platform.Conn, error) {
	clusterMap := n.clusterMap()
	if clusterMap == nil {
		return nil, errors.New("the server has no cluster map yet")
	}
	if chain := clusterMap.FindChain(n.name); chain != nil {
		return n.Network.Dial(chain.FindServer(n.name).Address, timeout)
	}
	// A spare or a retired server uses the first chain.
	var err error
	for _, server := range clusterMap.Chains[0].UsableServers() {
		var conn platform.Conn
		if conn, err = n.Network.Dial(server.Address, timeout); err == nil {
			return conn, nil
		}
	}
	return nil, err
}
