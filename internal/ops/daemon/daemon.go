// Package daemon assembles a storage server process: it connects the server to
// the operating system's network and disks, the registry and the HTTP interface.
package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/server"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/catalog/pebblecatalog"
	"github.com/rivenmoor/chainstore/internal/wire/audit"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// Config describes one server process.
type Config struct {
	ClusterID, Name string
	// Address is the listen address of the binary protocol.
	Address string
	// HTTPAddress, S3Address and ProfileAddress may be empty, which disables that listener.
	HTTPAddress, S3Address, ProfileAddress string

	// CORSOrigins may read HTTP and S3 responses in a browser.
	CORSOrigins []string

	// UsesEventLoops is that of server.Config.
	UsesEventLoops bool

	// Directories are on log disks, and ArchiveDirectories on archive disks.
	Directories, ArchiveDirectories []string
	// FormatEmpty is that of storage.Config.
	FormatEmpty bool
	// ReserveBytes, SegmentBytes and PackBytes are as in storage.Config.
	ReserveBytes, SegmentBytes, PackBytes uint64
	ScrubBytesPerSecond                   uint64

	RegistryEndpoints []string
	// RegistryTLS, if not nil, replaces Credentials toward the registry.
	RegistryTLS *tls.Config
	// Credentials, if not nil, enable TLS and authorization.
	Credentials *security.Credentials
	// Insecure permits listening beyond loopback without Credentials.
	Insecure bool
	Logger   *slog.Logger
	// AuditFile, unless empty, takes the audit log instead of Logger. AuditsAccess adds every access to that log.
	AuditFile    string
	AuditsAccess bool

	// auditLog is set by Run.
	auditLog *audit.Log
}

// Validate checks the names and the listen addresses.
func (c *Config) Validate() error {
	if c.ClusterID == "" || c.Name == "" {
		return errors.New("--cluster-id and --name must not be empty")
	}
	if c.Credentials != nil && c.Credentials.ClusterID() != c.ClusterID {
		return fmt.Errorf("--credentials belong to cluster %q, not %q", c.Credentials.ClusterID(), c.ClusterID)
	}
	const minPackBytes = 64 << 10
	if c.PackBytes != 0 && c.PackBytes < minPackBytes {
		return fmt.Errorf("--pack-size is %d bytes, expected at least 64KiB", c.PackBytes)
	}
	for _, directory := range c.ArchiveDirectories {
		if slices.Contains(c.Directories, directory) {
			return fmt.Errorf("%q is both a --data-dir and an --archive-dir, expected one of them", directory)
		}
	}
	if c.ProfileAddress != "" && security.CheckListenAddress(c.ProfileAddress, false, false) != nil {
		return fmt.Errorf("--pprof is %q, expected a loopback HOST:PORT", c.ProfileAddress)
	}
	for _, listener := range []struct{ flag, address string }{{"--http", c.HTTPAddress}, {"--s3", c.S3Address}} {
		if listener.address == "" {
			continue
		}
		if err := security.CheckListenAddress(listener.address, c.Credentials != nil, c.Insecure); err != nil {
			return fmt.Errorf("%s: %w", listener.flag, err)
		}
	}
	if _, err := frontend.NewOriginPolicy(c.CORSOrigins, c.Credentials != nil); err != nil {
		return fmt.Errorf("--cors-origin: %w", err)
	}
	if err := security.CheckListenAddress(c.Address, c.Credentials != nil, c.Insecure); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	return nil
}

func (c *Config) network() platform.Network {
	if c.Credentials != nil {
		return c.Credentials.Network()
	}
	return platform.TCP{}
}

// OpenRegistry returns a client of the server's registry.
func (c *Config) OpenRegistry() (*etcdregistry.Client, error) {
	config := etcdregistry.Config{Endpoints: c.RegistryEndpoints, ClusterID: c.ClusterID, TLS: c.RegistryTLS}
	if config.TLS == nil && c.Credentials != nil {
		config.TLS = c.Credentials.ClientTLS()
	}
	store, err := etcdregistry.New(config)
	if err != nil {
		return nil, fmt.Errorf("--registry: %w", err)
	}
	return store, nil
}

// Run serves until ctx ends, which returns nil, or until a fatal error. A server
// is crash-only: Run releases nothing, and the process must exit afterwards.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	limits := resources.ReadLimits()
	if err := limits.CheckServer(); err != nil {
		return err
	}
	configureRuntime(limits)
	limitTemporaryFiles(limits, config.ReserveBytes)
	auditLog, stopAuditLog, err := startAuditLog(config)
	if err != nil {
		return err
	}
	defer stopAuditLog()
	config.auditLog = auditLog
	failures := make(chan error, 1)
	// serve runs a task that returns only on failure.
	serve := func(task func() error) {
		go func() {
			if err := task(); err != nil {
				failures <- err
			}
		}()
	}
	// Recovery blocks on a hung disk, which must not delay the exit.
	serve(func() error { return startServices(config, serve) })
	select {
	case <-ctx.Done():
		config.Logger.Info("server is exiting")
		return nil
	case err := <-failures:
		return err
	}
}

func startServices(config Config, serve func(task func() error)) error {
	if config.ProfileAddress != "" {
		listener, err := net.Listen("tcp", config.ProfileAddress)
		if err != nil {
			return fmt.Errorf("--pprof: %w", err)
		}
		serve(func() error { return newProfileServer().Serve(listener) })
	}
	connectionLimit := resources.ReadLimits().ComputeConnectionLimit()
	descriptors := semaphore.NewWeighted(int64(connectionLimit))
	registryClient, err := config.OpenRegistry()
	if err != nil {
		return err
	}
	storageServer, err := openServer(config, registryClient, descriptors)
	if err != nil {
		return err
	}
	if err := startGateways(config, storageServer, registryClient, descriptors, serve); err != nil {
		return err
	}
	config.Logger.Info("server started", "address", config.Address, "http_address", config.HTTPAddress, "s3_address", config.S3Address, "tls", config.Credentials != nil,
		"connection_limit", connectionLimit, "pool_bytes", storageServer.Admission().SumStatus().LimitBytes)
	serve(storageServer.Run)
	return nil
}

func openServer(config Config, registryClient *etcdregistry.Client, descriptors *semaphore.Weighted) (*server.Server, error) {
	serverConfig := server.Config{
		ClusterID: config.ClusterID, Name: config.Name, Runtime: platform.System{}, Network: config.network(), Logger: config.Logger,
		Registry: registryClient, Descriptors: descriptors, ScrubBytesPerSecond: config.ScrubBytesPerSecond, Audit: config.auditLog, CountsUsage: true, SavesRates: true,
		UsesEventLoops: config.UsesEventLoops,
	}
	if config.Credentials != nil {
		serverConfig.Authenticate = config.Credentials.Authenticate
	}
	var err error
	// The address and the directory locks each fence the previous process, so a server
	// that answers proves that its predecessor commits nothing more.
	if serverConfig.Listener, err = serverConfig.Network.Listen(config.Address); err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	serverConfig.OpenStore = func(chain storage.Chain) (*storage.Store, error) { return openStore(config, chain) }
	var store *client.Client
	serverConfig.EndsVersion1Object = func(ctx context.Context, compare *protocol.CompareRequest) (bool, error) {
		return store.EndsVersion1Object(ctx, client.Receipt{File: compare.Name, Offset: int64(compare.Offset), Length: int64(compare.Length)})
	}
	storageServer, err := server.New(serverConfig)
	if err != nil {
		return nil, err
	}
	store, err = newGatewayClient(config, storageServer)
	return storageServer, err
}

func openStore(config Config, chain storage.Chain) (*storage.Store, error) {
	return storage.Open(storage.Config{
		ClusterID: config.ClusterID, ServerName: config.Name, Directories: config.Directories, ArchiveDirectories: config.ArchiveDirectories,
		FormatEmpty: config.FormatEmpty, Chain: chain,
		Runtime: platform.System{}, FileSystem: filesystem.OS{}, Logger: config.Logger, OpenCatalog: pebblecatalog.Open,
		SegmentBytes: config.SegmentBytes, PackBytes: config.PackBytes, ReserveBytes: config.ReserveBytes,
	})
}
