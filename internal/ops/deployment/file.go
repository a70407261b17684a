// Package deployment turns a cluster file into a deployment directory: the
// placement of servers in chains, and each node's configuration and credentials.
package deployment

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
)

const (
	defaultServerPort        = 7100
	defaultRegistryPort      = 7000
	defaultRegistryDirectory = "/var/lib/chainstore"
	// portsPerNode counts a server's data and HTTP ports, or a registry node's
	// client and peer ports.
	portsPerNode = 2
	// maxRangeLength bounds the expansion of "{FIRST..LAST}".
	maxRangeLength = 10_000
)

// File is a valid cluster file with its ranges and defaults expanded.
type File struct {
	name       string
	spareCount int
	isInsecure bool
	options    serverOptions
	hosts      []host
	registry   Registry
}

type host struct {
	name, address, rack string
	disks, archiveDisks []string
	serverCount, port   int
	// s3Port is that of the first server, or zero without S3.
	s3Port int
}

// fileSchema is the TOML form of a cluster file.
type fileSchema struct {
	Name     string         `toml:"name"`
	Spares   int            `toml:"spares"`
	Insecure bool           `toml:"insecure"`
	Server   serverOptions  `toml:"server"`
	Defaults hostDefaults   `toml:"defaults"`
	Registry registrySchema `toml:"registry"`
	Hosts    []hostSchema   `toml:"host"`
}

// serverOptions are copied into every server's configuration.
type serverOptions struct {
	Reserve     string   `toml:"reserve,omitempty"`
	ScrubRate   string   `toml:"scrub-rate,omitempty"`
	PackSize    string   `toml:"pack-size,omitempty"`
	AuditLog    string   `toml:"audit-log,omitempty"`
	AuditAccess bool     `toml:"audit-access,omitempty"`
	CORSOrigins []string `toml:"cors-origin,omitempty"`
}

type hostDefaults struct {
	Disks        []string `toml:"disks"`
	ArchiveDisks []string `toml:"archive-disks"`
	Servers      *int     `toml:"servers"`
	Port         *int     `toml:"port"`
	S3Port       *int     `toml:"s3-port"`
}

type hostSchema struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
	Rack    string `toml:"rack"`
	hostDefaults
}

type registrySchema struct {
	Hosts     []string `toml:"hosts"`
	Directory string   `toml:"directory"`
	Port      *int     `toml:"port"`
	Etcd      []string `toml:"etcd"`
	CAFile    string   `toml:"ca-file"`
	CertFile  string   `toml:"cert-file"`
	KeyFile   string   `toml:"key-file"`
}

var (
	namePattern  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	rangePattern = regexp.MustCompile(`\{([0-9]{1,9})\.\.([0-9]{1,9})\}`)
)

const nameRule = "expected letters, digits, '.', '_' and '-', starting with a letter or a digit"

// ReadFile reads and validates a cluster file. Errors name the line and the value.
func ReadFile(path string) (*File, error) {
	content, err := textfile.ReadRaw(path)
	if err != nil {
		return nil, err
	}
	return parseFile(path, content)
}

func parseFile(path string, content []byte) (*File, error) {
	p := &fileParser{
		document:   document{path: path, content: textfile.Decode(content)},
		portOwners: map[string]string{},
	}
	var schema fileSchema
	if err := p.decode(&schema); err != nil {
		return nil, err
	}
	p.file = File{name: schema.Name, spareCount: schema.Spares, isInsecure: schema.Insecure, options: schema.Server}
	if !isSafeName(schema.Name) {
		return nil, p.errorf("name", "cluster name is %q, %s", schema.Name, nameRule)
	}
	options := schema.Server
	if err := cmp.Or(p.checkSize("reserve", options.Reserve), p.checkSize("scrub-rate", options.ScrubRate), p.checkSize("pack-size", options.PackSize)); err != nil {
		return nil, err
	}
	if _, err := frontend.NewOriginPolicy(options.CORSOrigins, !schema.Insecure); err != nil {
		return nil, p.errorf("server.cors-origin", "cors-origin: %v", err)
	}
	for index, group := range schema.Hosts {
		if err := p.addHosts(fmt.Sprintf("host.%d", index), group, schema.Defaults); err != nil {
			return nil, err
		}
	}
	serverCount := 0
	for _, host := range p.file.hosts {
		serverCount += host.serverCount
	}
	if serverCount < cluster.ReplicaCount {
		return nil, p.errorf("host.0", "the [[host]] tables have %d servers, expected at least %d", serverCount, cluster.ReplicaCount)
	}
	if limit := serverCount - cluster.ReplicaCount; schema.Spares < 0 || schema.Spares > limit {
		return nil, p.errorf("spares", "spares is %d, expected 0 to %d for %d servers", schema.Spares, limit, serverCount)
	}
	if err := p.addRegistry(schema.Registry); err != nil {
		return nil, err
	}
	return &p.file, nil
}

// fileParser builds a File from a document.
type fileParser struct {
	document
	file File
	// portOwners maps HOST:PORT to the node that listens on it.
	portOwners map[string]string
}

func (p *fileParser) checkSize(key, text string) error {
	if _, err := ParseSize(text); text != "" && err != nil {
		return p.errorf("server."+key, "%s: %v", key, err)
	}
	return nil
}

func (p *fileParser) addHosts(table string, group hostSchema, defaults hostDefaults) error {
	// findKey returns the location of a setting that the table may inherit.
	findKey := func(key string) string {
		if p.hasKey(table+"."+key) || !p.hasKey("defaults."+key) {
			return table + "." + key
		}
		return "defaults." + key
	}
	template := host{
		rack:        strings.TrimSpace(group.Rack),
		serverCount: *cmp.Or(group.Servers, defaults.Servers, new(1)),
		port:        *cmp.Or(group.Port, defaults.Port, new(defaultServerPort)),
		s3Port:      *cmp.Or(group.S3Port, defaults.S3Port, new(0)),
	}
	if template.serverCount < 0 || template.serverCount > maxRangeLength {
		return p.errorf(findKey("servers"), "servers is %d, expected 0 to %d", template.serverCount, maxRangeLength)
	}
	if group.Disks == nil {
		group.Disks = defaults.Disks
	}
	var err error
	if template.disks, err = expandDisks(group.Disks); err != nil {
		return p.errorf(findKey("disks"), "%v", err)
	}
	if len(template.disks) == 0 && template.serverCount > 0 {
		return p.errorf(findKey("disks"), "host %q has no disks: set disks here or in [defaults]", group.Name)
	}
	if group.ArchiveDisks == nil {
		group.ArchiveDisks = defaults.ArchiveDisks
	}
	if template.archiveDisks, err = expandDisks(group.ArchiveDisks); err != nil {
		return p.errorf(findKey("archive-disks"), "%v", err)
	}
	for _, disk := range template.archiveDisks {
		if slices.Contains(template.disks, disk) {
			return p.errorf(findKey("archive-disks"), "disk %q is in both disks and archive-disks", disk)
		}
	}
	names, err := expandRange(group.Name)
	if err != nil {
		return p.errorf(table+".name", "%v", err)
	}
	addresses, err := expandRange(cmp.Or(group.Address, group.Name))
	if err != nil {
		return p.errorf(table+".address", "%v", err)
	}
	if len(addresses) != len(names) {
		return p.errorf(table+".address", "address %q has %d values, but name %q has %d", group.Address, len(addresses), group.Name, len(names))
	}
	for index, name := range names {
		template.name = name
		template.address = addresses[index]
		switch address := net.ParseIP(template.address); {
		case !isSafeName(name):
			return p.errorf(table+".name", "host name is %q, %s", name, nameRule)
		case p.findHost(name) != nil:
			return p.errorf(table+".name", "host %q is listed twice", name)
		case address.IsUnspecified() || address == nil && !isDNSName(template.address):
			return p.errorf(table+".address", "address is %q, expected the host's DNS name or IP address, without a port", template.address)
		}
		for serverIndex := range template.serverCount {
			if err := p.claimPorts(findKey("port"), template.formatServerName(serverIndex), template.address, template.port+portsPerNode*serverIndex, portsPerNode); err != nil {
				return err
			}
			if template.s3Port == 0 {
				continue
			}
			if err := p.claimPorts(findKey("s3-port"), template.formatServerName(serverIndex), template.address, template.selectS3Port(serverIndex), 1); err != nil {
				return err
			}
		}
		p.file.hosts = append(p.file.hosts, template)
	}
	return nil
}

// isSafeName reports whether name is safe in paths, systemd instance names and shells.
func isSafeName(name string) bool {
	// A bounded repetition in namePattern would add 5 ms to the start of every command.
	const maxNameBytes = 200
	return len(name) <= maxNameBytes && namePattern.MatchString(name)
}

// isDNSName rejects a mistyped IPv4 address, which isSafeName alone accepts.
func isDNSName(text string) bool {
	return isSafeName(text) && strings.Trim(text, "0123456789.") != ""
}

func (h host) formatServerName(index int) string { return fmt.Sprintf("%s-s%d", h.name, index) }

func (h host) selectS3Port(index int) int {
	if h.s3Port == 0 {
		return 0
	}
	return h.s3Port + index
}

func (p *fileParser) findHost(name string) *host {
	if index := slices.IndexFunc(p.file.hosts, func(h host) bool { return strings.EqualFold(h.name, name) }); index >= 0 {
		return &p.file.hosts[index]
	}
	return nil
}

func (p *fileParser) claimPorts(key, nodeName, address string, firstPort, portCount int) error {
	if firstPort < 1 || firstPort > math.MaxUint16-portCount+1 {
		return p.errorf(key, "port of %s is %d, expected 1 to %d", nodeName, firstPort, math.MaxUint16-portCount+1)
	}
	for offset := range portCount {
		hostPort := formatAddress(strings.ToLower(address), firstPort+offset)
		if owner, isTaken := p.portOwners[hostPort]; isTaken {
			return p.errorf(key, "%s and %s would both listen on %s: set another port or address", owner, nodeName, hostPort)
		}
		p.portOwners[hostPort] = nodeName
	}
	return nil
}

func (p *fileParser) addRegistry(schema registrySchema) error {
	if len(schema.Etcd) > 0 {
		return p.addExistingEtcd(schema)
	}
	if path := cmp.Or(schema.CAFile, schema.CertFile, schema.KeyFile); path != "" {
		return p.errorf("registry", "TLS file %q is only for an existing etcd, and etcd is not set", path)
	}
	if count := len(schema.Hosts); count != 1 && count != 3 && count != 5 {
		return p.errorf("registry.hosts", "[registry] has %d hosts, expected 1, 3 or 5, or the endpoints of an existing etcd", count)
	}
	directory := cmp.Or(schema.Directory, defaultRegistryDirectory)
	if !path.IsAbs(directory) {
		return p.errorf("registry.directory", "directory is %q, expected an absolute path", directory)
	}
	nodeCounts := map[string]int{}
	for index, hostName := range schema.Hosts {
		host := p.findHost(hostName)
		if host == nil {
			return p.errorf("registry.hosts", "registry host %q is in no [[host]] table", hostName)
		}
		name := fmt.Sprintf("registry-%d", index)
		node := Node{
			Name: name, Host: host.name, Rack: host.rack, Address: host.address, Disks: []string{directory},
			Port: *cmp.Or(schema.Port, new(defaultRegistryPort)) + portsPerNode*nodeCounts[host.address],
		}
		nodeCounts[host.address]++
		if err := p.claimPorts("registry.port", name, node.Address, node.Port, portsPerNode); err != nil {
			return err
		}
		p.file.registry.Nodes = append(p.file.registry.Nodes, node)
		p.file.registry.Endpoints = append(p.file.registry.Endpoints, name+"="+node.FormatAddress())
	}
	return nil
}

func (p *fileParser) addExistingEtcd(schema registrySchema) error {
	if schema.Hosts != nil || schema.Directory != "" || schema.Port != nil {
		return p.errorf("registry.etcd", "etcd = %q excludes the keys hosts, directory and port", schema.Etcd)
	}
	for _, endpoint := range schema.Etcd {
		scheme, hostPort, _ := strings.Cut(endpoint, "://")
		_, port, err := net.SplitHostPort(hostPort)
		if err == nil {
			_, err = strconv.ParseUint(port, 10, 16)
		}
		switch {
		case err != nil || scheme != "http" && scheme != "https":
			return p.errorf("registry.etcd", "etcd endpoint is %q, expected https://HOST:PORT", endpoint)
		case scheme == "http" && !p.file.isInsecure:
			return p.errorf("registry.etcd", "etcd endpoint %q is not encrypted: use https://, or set insecure = true", endpoint)
		case scheme == "https" && (!path.IsAbs(schema.CAFile) || !path.IsAbs(schema.CertFile) || !path.IsAbs(schema.KeyFile)):
			return p.errorf("registry.etcd", "etcd endpoint %q needs absolute paths, but ca-file=%q cert-file=%q key-file=%q",
				endpoint, schema.CAFile, schema.CertFile, schema.KeyFile)
		}
	}
	p.file.registry = Registry{Endpoints: schema.Etcd, CAFile: schema.CAFile, CertFile: schema.CertFile, KeyFile: schema.KeyFile}
	return nil
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
