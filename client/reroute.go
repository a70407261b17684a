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
	// mapVersion is that of the selection, or of the last map for which selectsOtherChain was false.
	mapVersion uint64
	startTime  time.Time
	// selectsOtherChain reports whether a newer map selects a chain that is not being called.
	selectsOtherChain func(*operation, *cluster.Map) bool
}

// shouldReroute reports whether e makes no progress, and a newer cluster map has another chain for its request.
func (e *exchange) shouldReroute(now time.Time) bool {
	r := &e.operation.route
	if r.selectsOtherChain == nil || now.Sub(r.startTime).Abs() < rerouteDelay {
		return false
	}
	current := e.operation.client.topology.clusterMap.Load()
	if current.Version <= r.mapVersion {
		return false
	}
	if !r.selectsOtherChain(e.operation, current) {
		r.mapVersion = current.Version
		return false
	}
	isProgressing := (e.isInFlight() || e.isQueued() || e.rate.position != nil) && e.suspicion.isZero()
	return !isProgressing
}

// findRerouteTime returns when to call shouldReroute again. A newer cluster map wakes every waiting call, and only those that it affects set a timer.
func (o *operation) findRerouteTime() time.Time {
	r := &o.route
	if r.selectsOtherChain == nil || o.client.topology.clusterMap.Load().Version <= r.mapVersion {
		return noWakeTime
	}
	now := o.client.runtime.Now()
	return now.Add(rerouteDelay - now.Sub(r.startTime).Abs()%rerouteDelay)
}
