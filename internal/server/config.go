package server

import (
	"context"
	"log/slog"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/audit"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Authenticator identifies the caller of a connection from its certificate or
// from token, which is empty until the caller sends one. It is called after the
// first bytes were read, so a TLS handshake is complete. It must not block.
type Authenticator func(conn platform.Conn, token string) (access.Principal, error)

// Config holds the identity and the dependencies of a server.
type Config struct {
	ClusterID string
	Name      string

	Runtime  platform.Runtime
	Network  platform.Network
	Registry registry.Registry
	// Listener is bound to the server's address before the store is opened. Holding
	// both fences the previous process.
	Listener platform.Listener
	// OpenStore opens the store with that value of storage.Config.Chain. New calls it
	// once and recovers the store. The caller closes the store after Server.Close.
	OpenStore func(storage.Chain) (*storage.Store, error)
	Logger    *slog.Logger
	// Authenticate may be nil, which makes every caller a member.
	Authenticate Authenticator
	// Audit may be nil.
	Audit *audit.Log
	// EndsVersion1Object may be nil. It is the client's method for the blob of a comparison, whose manifest may be on another chain.
	EndsVersion1Object func(context.Context, *protocol.CompareRequest) (bool, error)

	// Descriptors bounds the accepted connections, so that storage can still open
	// files. Nil means no limit.
	Descriptors *semaphore.Weighted
	// ScrubBytesPerSecond paces background verification. Zero disables it.
	ScrubBytesPerSecond uint64
	// CountsUsage starts the background count. Without it every answer about usage is incomplete, and no quota applies.
	CountsUsage bool
	// UsesEventLoops makes the sessions offer their writes and reads to the event loops of transport.InlineSession.
	UsesEventLoops bool
	// SavesRates keeps the recent write rates across restarts.
	SavesRates bool
	Sizes      replication.Sizes
	// BundleEpochCount is that of epoch.Config.
	BundleEpochCount int
	// MemoryDivisor, unless zero, shrinks the memory pools of the clients, so that a test can fill them.
	MemoryDivisor int
}
