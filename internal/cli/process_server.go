//go:build linux

package cli

import (
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/ops/daemon"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type serverCommand struct {
	nodeFlags
	ClusterID string `name:"cluster-id" required:"" placeholder:"ID" help:"The cluster's ID."`
	Listen    string `required:"" placeholder:"HOST:PORT" help:"Listen address for clients and other servers."`
	HTTP      string `name:"http" placeholder:"HOST:PORT" help:"Listen address for HTTP, metrics and the status page."`
	S3        string `name:"s3" placeholder:"HOST:PORT" help:"Listen address for the S3 API."`
	// CORSOrigin lets viewers in a browser read. It is empty by default, so that no other site's page can.
	// Set it to the origins of the viewers in use. See journal/cors.md.
	CORSOrigin []string `name:"cors-origin" sep:"none" placeholder:"ORIGIN" help:"Let pages of this origin, such as https://igv.org, read over HTTP and S3; repeat it for each."`
	DataDir    []string `required:"" type:"path" sep:"none" placeholder:"DIR" help:"Data directory on a log disk; repeat it for each disk."`
	// ArchiveDir makes reads, repair and the catalog of a large archive far cheaper. It is empty by default, because it needs
	// further disks and writes each byte twice. Set it for hard disks, and for a mirror. See journal/packs.md.
	ArchiveDir  []string   `type:"path" sep:"none" placeholder:"DIR" help:"Directory on an archive disk, which takes committed data in packs; repeat it for each disk."`
	Registry    []string   `required:"" placeholder:"[NAME=]HOST:PORT" help:"Client addresses of the registry nodes, or of an existing etcd."`
	FormatEmpty bool       `help:"Format empty data directories, which declares their previous disks lost even if they hold the last copy. Prefer --format-only, which checks that."`
	FormatOnly  bool       `help:"Format empty data directories and exit. If one may just be unmounted, it refuses unless --format-empty is given too."`
	Reserve     byteCount  `default:"64MiB" help:"Space kept so that a full server can still change epochs."`
	SegmentSize byteCount  `default:"256MiB" help:"Size of a segment file; the same on all servers of a chain."`
	PackSize    byteCount  `default:"4GiB" help:"Length of log per pack; the same on all servers of a chain."`
	ScrubRate   *byteCount `help:"Bytes verified per second in the background, by default 10MB for each disk; raised as needed for a pass every 28 days; 0 disables it."`
	Pprof       string     `placeholder:"HOST:PORT" help:"Loopback address for Go's profiling endpoints."`

	// EventLoops saves 10% of the CPU of small appends at saturation. It is off, because appends get no faster, and the p99 of 9,000
	// saturating connections nearly doubles. Turn it on where a busy server shares its processors. See journal/event-loops.md and journal/parallel-batches.md.
	EventLoops bool `help:"Serve small appends and reads with a few threads, which saves CPU but raises the p99 under overload."`

	AuditLog string `type:"path" placeholder:"PATH" help:"File for the audit log, as JSON lines (default: the log on stderr)."`
	// AuditAccess shows who has read or written each name. It is off, because it costs 16% more CPU per append.
	// Turn it on where every access must be traceable. See journal/usage-and-audit.md.
	AuditAccess bool `help:"Record every access in the audit log, besides refusals and administration."`

	RegistryCAFile   string `name:"registry-ca-file" type:"path" placeholder:"PATH" help:"CA certificate of an existing etcd."`
	RegistryCertFile string `type:"path" placeholder:"PATH" and:"registry-key-pair" help:"Client certificate for an existing etcd."`
	RegistryKeyFile  string `type:"path" placeholder:"PATH" and:"registry-key-pair" help:"Key of --registry-cert-file."`
}

func (c *serverCommand) Run(env *environment) (err error) {
	config := daemon.Config{
		ClusterID: c.ClusterID, Name: c.Name, Address: c.Listen, HTTPAddress: c.HTTP, S3Address: c.S3, ProfileAddress: c.Pprof,
		Directories: c.DataDir, ArchiveDirectories: c.ArchiveDir, PackBytes: uint64(c.PackSize), FormatEmpty: c.FormatEmpty,
		ReserveBytes: uint64(c.Reserve), SegmentBytes: uint64(c.SegmentSize), ScrubBytesPerSecond: c.selectScrubRate(),
		RegistryEndpoints: c.Registry, Insecure: c.Insecure, Logger: c.installLogger(env),
		AuditFile: c.AuditLog, AuditsAccess: c.AuditAccess, CORSOrigins: c.CORSOrigin, UsesEventLoops: c.EventLoops,
	}
	if config.Credentials, err = c.loadCredentials(); err != nil {
		return err
	}
	if config.RegistryTLS, err = c.loadRegistryTLS(); err != nil {
		return err
	}
	if err := config.Validate(); err != nil {
		return err
	}
	if c.FormatOnly {
		return formatDisks(env.ctx, config)
	}
	if err := waitForFormatCheck(env.ctx, config); err != nil || env.ctx.Err() != nil {
		return err
	}
	return daemon.Run(env.ctx, config)
}

// loadRegistryTLS returns nil without --registry-ca-file.
func (c *serverCommand) loadRegistryTLS() (*tls.Config, error) {
	if c.RegistryCAFile == "" {
		if c.RegistryCertFile != "" {
			return nil, errors.New("--registry-cert-file needs --registry-ca-file")
		}
		return nil, nil
	}
	config, err := security.LoadClientTLS(c.RegistryCAFile)
	if err != nil {
		return nil, fmt.Errorf("--registry-ca-file: %w", err)
	}
	if c.RegistryCertFile == "" {
		return config, nil
	}
	// Each handshake reads the files, so a renewal needs no restart.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := security.LoadKeyPair(c.RegistryCertFile, c.RegistryKeyFile)
		return &certificate, err
	}
	if _, err := config.GetClientCertificate(nil); err != nil {
		return nil, fmt.Errorf("--registry-cert-file and --registry-key-file: %w", err)
	}
	return config, nil
}

// defaultScrubRatePerDisk, in bytes per second, covers a disk of 20 TB in 23 days.
const defaultScrubRatePerDisk = 10_000_000

func (c *serverCommand) selectScrubRate() uint64 {
	if c.ScrubRate != nil {
		return uint64(*c.ScrubRate)
	}
	return defaultScrubRatePerDisk * uint64(len(c.DataDir)+len(c.ArchiveDir))
}
