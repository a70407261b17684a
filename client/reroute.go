package client

import (
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// rerouteDelay outlasts the epoch change that accompanies a new cluster map, since an
// append that moves during it may be stored twice.
const rerouteDelay = time.Second

// errRerouted ends a call whose chains were selected from an outdated cluster map. It never leaves the package.
var errRerouted = errors.New("a newer cluster map routes the request to another chain")

// route describes the selection of the chains that an operation is calling. The zero value never changes.
type route struct {
	// clusterMap is the map of the selection, or the last one that was passed to selectsOtherChain.
	clusterMap *cluster.Map
	// selectsOtherChain reports whether a newer map selects a chain that is not being called.
	selectsOtherChain func(*cluster.Map) bool
}

// shouldReroute reports whether e makes no progress, and a newer cluster map has another chain for its request.
func (e *exchange) shouldReroute(now time.Time) bool {
	o := e.operation
	isProgressing := (e.isInFlight() || e.isQueued()) && e.suspicion.isZero()
	if o.route.selectsOtherChain == nil || isProgressing || now.Sub(o.startTime).Abs() < rerouteDelay {
		return false
	}
	current := o.client.topology.clusterMap.Load()
	isNewer := current != o.route.clusterMap
	o.route.clusterMap = current
	return isNewer && o.route.selectsOtherChain(current)
}
