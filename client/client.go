// Package client appends to and reads from a chainstore cluster.
//
// A Client finds the cluster from any server, follows epoch changes and retries
// by itself. An append is saved once it returns a Receipt: from then on every
// read of that range, by any client, returns exactly those bytes.
//
// # Errors
//
// A failure wraps an *Error, whose code errors.Is matches against the Err
// constants. The exception is an error of the caller's own io.Reader or
// io.Writer, which is returned unchanged. After ErrUnavailable or ErrWrongEpoch
// a write may still become visible. Any other code means that it never will.
//
// # Timeouts
//
// The deadline of a context bounds the whole call. Without one, Config.Timeout
// bounds the time that each request with its retries makes no progress. Bytes that
// move, a queue that advances, and a running server that works on the request all
// count as progress. Cancellation takes effect within about 100 ms.
package client

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// MaxBlobBytes bounds the data of one Append or Write.
	MaxBlobBytes = record.MaxBlobBytes
	// DefaultTimeout applies if Config.Timeout is zero.
	DefaultTimeout = 30 * time.Second
	// DefaultMaxPendingBytes applies if Config.MaxPendingBytes is zero.
	DefaultMaxPendingBytes = 1 << 30
)

// Checksum is a CRC-64/NVME value. Its text form is "crc64nvme:" and 16 hex digits.
type Checksum = checksum.Sum

// ClusterMap lists the chains and servers of a cluster.
type ClusterMap = cluster.Map

// Projection is the configuration of one epoch of one chain.
type Projection = cluster.Projection

// ComputeChecksum returns the checksum that a receipt for data carries.
func ComputeChecksum(data []byte) Checksum { return checksum.Compute(data) }

// Config describes how to reach a cluster.
type Config struct {
	// Endpoints are HOST:PORT addresses of servers. One that answers is enough.
	Endpoints []string
	// ClusterID, unless empty, makes the client ignore the servers of every other cluster.
	// It is required without TLS, unless every endpoint is on loopback.
	ClusterID string
	// Timeout bounds a request's time without progress if its context has no deadline.
	// Zero means DefaultTimeout.
	Timeout time.Duration
	// MaxPendingBytes bounds the data of the calls of Append and Write in progress, plus 8 KiB
	// for each. A further call fails at once with ErrOverloaded. Zero means DefaultMaxPendingBytes.
	MaxPendingBytes int
	// TLS enables encryption. It is nil for a cluster without credentials.
	TLS *tls.Config
	// Token authenticates the client, unless TLS has a server's certificate. It requires TLS.
	Token string

	injection
}

// injection lets the servers, the simulation and fault tests supply a platform with platform.Inject.
type injection = platform.Injection

// Client is a handle to a cluster, and one writer in the order of Cat. It is
// safe for concurrent use. An idle Client runs no timers.
type Client struct {
	runtime            platform.Runtime
	timeout            time.Duration
	pool               *connectionPool
	topology           *topology
	sequencer          *sequencer
	blobSequencer      *atomic.Pointer[sequencer]
	pending            *pendingLimit
	router             *router
	holders            *holderHints
	uploads, downloads *transferPacer
	objectLayout       manifest.Layout
	// local is nil except in a gateway.
	local *localReader
	// direct is set in the result of Direct.
	direct *directTarget
}

// directTarget is the server and epoch of every request of a Direct view.
type directTarget struct {
	address string
	epoch   cluster.EpochID
}

// selectPlatform returns the injected platform, whose network replaces c.TLS, or else the operating system's.
func (c *Config) selectPlatform() (platform.Runtime, platform.Network, error) {
	if runtime, network, isInjected := platform.ExtractInjection(c.injection); isInjected {
		return runtime, network, nil
	}
	if c.TLS == nil && c.Token != "" {
		return nil, nil, protocol.Errorf(ErrUnauthenticated, "a token is sent only over TLS, which needs the cluster's CA certificate (Config.TLS or --ca-file)")
	}
	return platform.System{}, platform.NewClientNetwork(c.TLS), nil
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	runtime, network, err := config.selectPlatform()
	if err != nil {
		return nil, err
	}
	if len(config.Endpoints) == 0 {
		return nil, protocol.Errorf(ErrInvalidArgument, "the list of endpoints is empty")
	}
	for _, endpoint := range config.Endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" {
			return nil, protocol.Errorf(ErrInvalidArgument, "endpoint %q is not HOST:PORT", endpoint)
		}
	}
	if config.Timeout < 0 {
		return nil, protocol.Errorf(ErrInvalidArgument, "timeout %v is negative", config.Timeout)
	}
	if config.MaxPendingBytes < 0 {
		return nil, protocol.Errorf(ErrInvalidArgument, "MaxPendingBytes %d is negative", config.MaxPendingBytes)
	}
	if config.Timeout == 0 {
		config.Timeout = DefaultTimeout
	}
	var writer record.Digest
	binary.LittleEndian.PutUint64(writer[:], runtime.Uint64())
	binary.LittleEndian.PutUint64(writer[8:], runtime.Uint64())
	pool := &connectionPool{runtime: runtime, network: network, token: config.Token, descriptors: getProcessDescriptors()}
	if _, _, isInjected := platform.ExtractInjection(config.injection); isInjected {
		pool.descriptors = &descriptorBudget{limit: math.MaxInt64} // A simulation must not depend on the rest of its process.
	}
	topology := newTopology(runtime, pool, slices.Clone(config.Endpoints))
	if err := topology.pinCluster(config.ClusterID); err != nil {
		return nil, err
	}
	return &Client{
		runtime:       runtime,
		timeout:       config.Timeout,
		pool:          pool,
		topology:      topology,
		sequencer:     &sequencer{writer: writer},
		blobSequencer: new(atomic.Pointer[sequencer]),
		pending:       &pendingLimit{limitBytes: cmp.Or(config.MaxPendingBytes, DefaultMaxPendingBytes)},
		router:        &router{topology: topology, maxProbeDelay: selectMaxProbeDelay(config.Timeout), maxHoldTime: (maxHoldMultiple - 1) * config.Timeout},
		holders:       newHolderHints(),
		uploads:       newTransferPacer(runtime),
		downloads:     newTransferPacer(runtime),
		objectLayout:  manifest.DefaultLayout,
		local:         newLocalReader(network),
	}, nil
}

// Close closes the connections. Calls in progress and later ones fail with ErrUnavailable.
func (c *Client) Close() error {
	c.pool.close()
	c.topology.notifyWaiters()
	return nil
}

// Direct returns a view of c for diagnosing fencing. It sends each request for
// data or a listing once, to the server at address and in the given epoch, with
// no retry or redirect. It shares the connections of c.
func (c *Client) Direct(address string, epoch uint64) *Client {
	view := *c
	view.direct = &directTarget{address, cluster.EpochID{Number: epoch}}
	return &view
}

// sequencer assigns request IDs. It is safe for concurrent use.
//
// Invariant: every write with a sequence at or below acknowledged has returned,
// and so has the one at acknowledged+1+index if hasReturned[index] is true.
type sequencer struct {
	// writer is never sent. See deriveWriter.
	writer record.Digest
	// lastDerived saves the hashes for a client that keeps to one prefix.
	lastDerived atomic.Pointer[derivedWriter]

	mutex        sync.Mutex
	last         uint64
	acknowledged uint64
	hasReturned  []bool
}

type derivedWriter struct {
	prefix string
	writer record.Digest
}

// assign gives write the next request ID. The caller must end with finish.
func (s *sequencer) assign(write *record.Record) {
	writer := s.deriveWriter(write)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.last++
	write.Request = record.RequestID{Writer: writer, Sequence: s.last}
	write.Acknowledged = s.acknowledged
}

// deriveWriter returns the writer ID for the prefix of write. Listings reveal it, so it must not
// reveal the ID of another prefix.
func (s *sequencer) deriveWriter(write *record.Record) record.Digest {
	prefix := write.WriterPrefix()
	if last := s.lastDerived.Load(); last != nil && last.prefix == prefix {
		return last.writer
	}
	var storage [128]byte
	digest := sha256.Sum256(append(append(storage[:0], s.writer[:]...), prefix...))
	// A head estimates its number of clients from the first two bytes, to size its batches.
	copy(digest[:2], s.writer[:])
	writer := record.BindWriter(record.Digest(digest[:len(s.writer)]), prefix)
	s.lastDerived.Store(&derivedWriter{prefix, writer})
	return writer
}

// finish records that the write with sequence will not be retried.
func (s *sequencer) finish(sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := int(sequence - s.acknowledged - 1)
	s.hasReturned = append(s.hasReturned, make([]bool, max(index+1-len(s.hasReturned), 0))...)
	s.hasReturned[index] = true
	count := slices.Index(s.hasReturned, false)
	if count < 0 {
		s.acknowledged += uint64(len(s.hasReturned))
		s.hasReturned = s.hasReturned[:0]
		return
	}
	s.acknowledged += uint64(count)
	s.hasReturned = s.hasReturned[count:]
}
