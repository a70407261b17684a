// Package handover passes the slots of object names and idempotency keys from a chain
// without space to others, and consults a slot's earlier owners. No data moves.
//
// A handover has two steps, each of which any member of the chain resumes:
//
//  1. An epoch of the old owner freezes the slots and names their recipients.
//  2. Once every member has stored that epoch, its grants are copied to the map. The recipients then start.
//
// The journal has the reasons (journal/slot-handover.md).
package handover

import (
	"log/slog"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// Config holds the dependencies of a Coordinator and of a Resolver.
type Config struct {
	// Name is the server's.
	Name     string
	Runtime  platform.Runtime
	Logger   *slog.Logger
	Topology Topology
	Epochs   Epochs
	Finder   Finder
}

// Topology provides the cluster map and connections, and changes the map.
type Topology interface {
	Snapshot() *topology.Snapshot
	FindRemote(server cluster.Server) *topology.Peer
	RefreshMap() error
	FetchMapFrom(servers []cluster.Server) error
	CommitMap(next *cluster.Map) (bool, error)
}

// Epochs is the server's position in its history. See epoch.Tracker.
type Epochs interface {
	View() *epoch.View
	RequestCatchUp()
	Confirm(view *epoch.View) error
}

// Finder finds records and reads their verified payloads. See lookup.Finder.
type Finder interface {
	FindResult(view *epoch.View, search lookup.Search) (lookup.Result, error)
	ReadPayload(requester diskqueue.Requester, entry *record.Entry, payloadOffset uint64, destination []byte) error
}
