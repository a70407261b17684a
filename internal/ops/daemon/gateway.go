package daemon

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/gateway/httpapi"
	"github.com/rivenmoor/chainstore/internal/gateway/s3api"
	"github.com/rivenmoor/chainstore/internal/monitoring/metrics"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/server"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// startGateways binds the addresses of the enabled interfaces, and passes their servers to serve.
func startGateways(config Config, storageServer *server.Server, registryClient *etcdregistry.Client, descriptors *semaphore.Weighted, serve func(task func() error)) error {
	gateway, err := newGateway(config, storageServer)
	if err != nil {
		return err
	}
	handshakes := platform.NewHandshakeLimiter()
	startServer := func(flag, address string, handler http.Handler) error {
		if address == "" {
			return nil
		}
		listener, err := frontend.Listen(address)
		if err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
		if config.Credentials != nil {
			listener = handshakes.NewListener(listener, config.Credentials.ServerTLS())
		}
		httpServer := gateway.NewServer(handler)
		httpServer.ConnState = paceConnections(storageServer.Congestion(), limitConnections(descriptors))
		serve(func() error { return httpServer.Serve(listener) })
		return nil
	}
	httpConfig := httpapi.Config{Gateway: gateway, Status: storageServer.Status, ProbeRegistry: registryClient.ProbeQuorum}
	// A scrape of all nodes costs each a handshake, so only one chain's servers make it.
	httpConfig.ProbeRegistryNodes = func(timeout time.Duration) []protocol.RegistryNode {
		if m := storageServer.ClusterMap(); m == nil || m.Chains[0].FindServer(config.Name) == nil {
			return nil
		}
		return registryClient.ListNodes(timeout)
	}
	if config.Credentials != nil {
		httpConfig.VerifyToken = config.Credentials.VerifyToken
		httpConfig.CertificateExpiry = config.Credentials.Expiry
	}
	partReader, err := newGatewayClient(config, storageServer)
	if err != nil {
		return err
	}
	s3Config := s3api.Config{Gateway: gateway, PartReader: partReader}
	if config.Credentials != nil && config.S3Address != "" {
		verifier, err := config.Credentials.LoadS3Verifier()
		if err != nil {
			return fmt.Errorf("--s3: %w", err)
		}
		s3Config.VerifyAccessKey = verifier.VerifyAccessKey
	}
	return errors.Join(
		startServer("--s3", config.S3Address, s3api.NewHandler(s3Config)),
		startServer("--http", config.HTTPAddress, httpapi.NewHandler(httpConfig)),
	)
}

// paceConnections returns an http.Server.ConnState that registers each connection with congestion, and then calls next.
func paceConnections(congestion *transport.CongestionController, next func(net.Conn, http.ConnState)) func(net.Conn, http.ConnState) {
	return func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			congestion.AddClient(platform.NewSocket(conn))
		case http.StateClosed, http.StateHijacked:
			congestion.RemoveSocket(platform.NewSocket(conn))
		}
		next(conn, state)
	}
}

// localNetwork implements transport.LocalServer.
type localNetwork struct {
	seedNetwork
	server       *server.Server
	hasHardDisks bool
}

var _ transport.LocalServer = localNetwork{}

func (n localNetwork) ServerName() string { return n.name }

func (n localNetwork) HasHardDisks() bool { return n.hasHardDisks }

func (n localNetwork) StartLocalRead(tag admission.Tag, body []byte, done platform.Signal) *transport.LocalCall {
	return n.server.StartLocalRead(tag, body, done)
}

// newGatewayClient returns a client with connections of its own, which it opens on first use.
func newGatewayClient(config Config, storageServer *server.Server) (*client.Client, error) {
	network := seedNetwork{Network: config.network(), name: config.Name, clusterMap: storageServer.ClusterMap}
	local := localNetwork{network, storageServer, len(config.ArchiveDirectories) > 0 || storageServer.HasSlowLogDisk()}
	clientConfig := platform.Inject(client.Config{Endpoints: []string{seedAddress}, ClusterID: config.ClusterID}, platform.System{}, local)
	return client.New(clientConfig)
}

func newGateway(config Config, storageServer *server.Server) (*frontend.Gateway, error) {
	store, err := newGatewayClient(config, storageServer)
	if err != nil {
		return nil, err
	}
	bulkStore, err := newGatewayClient(config, storageServer)
	if err != nil {
		return nil, err
	}
	origins, err := frontend.NewOriginPolicy(config.CORSOrigins, config.Credentials != nil)
	if err != nil {
		return nil, err
	}
	return &frontend.Gateway{
		Client: store, BulkClient: bulkStore, Admission: storageServer.Admission(), ClusterMap: storageServer.ClusterMap,
		Logger: config.Logger, Audit: config.auditLog, Metrics: metrics.NewRequests(), Origins: origins,
	}, nil
}
