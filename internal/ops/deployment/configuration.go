package deployment

import (
	"bytes"
	"net"
	"os"
	"path"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// The names of the configuration files in a node directory.
const (
	ServerFileName   = "server.toml"
	RegistryFileName = "registry.toml"
)

const configurationHeader = "# Written by `chainstore init`, which overwrites edits. Change the cluster file instead.\n"

// commonConfiguration holds the keys that both kinds of process accept.
type commonConfiguration struct {
	Name        string `toml:"name"`
	Listen      string `toml:"listen"`
	Credentials string `toml:"credentials,omitempty"`
	Insecure    bool   `toml:"insecure,omitempty"`
}

// serverConfiguration is the file of `chainstore server --config`.
type serverConfiguration struct {
	ClusterID string `toml:"cluster-id"`
	commonConfiguration
	HTTP               string   `toml:"http"`
	S3                 string   `toml:"s3,omitempty"`
	DataDirectories    []string `toml:"data-dir,multiline"`
	ArchiveDirectories []string `toml:"archive-dir,multiline,omitempty"`
	Registry           []string `toml:"registry,multiline"`
	RegistryCAFile     string   `toml:"registry-ca-file,omitempty"`
	RegistryCertFile   string   `toml:"registry-cert-file,omitempty"`
	RegistryKeyFile    string   `toml:"registry-key-file,omitempty"`
	serverOptions
}

// registryConfiguration is the file of `chainstore registry --config`.
type registryConfiguration struct {
	commonConfiguration
	PeerListen    string   `toml:"peer-listen"`
	Peers         []string `toml:"peers,multiline"`
	DataDirectory string   `toml:"data-dir"`
	// Bootstrap has an effect only while every node is empty.
	Bootstrap bool `toml:"bootstrap"`
}

func (d Directory) writeConfigurations(inventory *Inventory, options serverOptions, result *Result) error {
	var peers []string
	for _, node := range inventory.Registry.Nodes {
		peers = append(peers, node.Name+"="+formatAddress(node.Address, node.Port+1))
	}
	for _, node := range inventory.Registry.Nodes {
		configuration := registryConfiguration{
			commonConfiguration: buildCommonConfiguration(inventory, node),
			PeerListen:          formatListenAddress(node.Address, node.Port+1),
			Peers:               peers,
			DataDirectory:       node.ListDataDirectories()[0],
			Bootstrap:           true,
		}
		if err := d.writeConfiguration(node, RegistryFileName, configuration, result); err != nil {
			return err
		}
	}
	for _, node := range inventory.Servers {
		configuration := serverConfiguration{
			ClusterID:           inventory.ClusterID,
			commonConfiguration: buildCommonConfiguration(inventory, node),
			HTTP:                formatListenAddress(node.Address, node.Port+1),
			DataDirectories:     node.ListDataDirectories(),
			ArchiveDirectories:  node.ListArchiveDirectories(),
			Registry:            inventory.Registry.Endpoints,
			RegistryCAFile:      inventory.Registry.CAFile,
			RegistryCertFile:    inventory.Registry.CertFile,
			RegistryKeyFile:     inventory.Registry.KeyFile,
			serverOptions:       options,
		}
		if node.S3Port != 0 {
			configuration.S3 = formatListenAddress(node.Address, node.S3Port)
		}
		if err := d.writeConfiguration(node, ServerFileName, configuration, result); err != nil {
			return err
		}
	}
	return nil
}

func buildCommonConfiguration(inventory *Inventory, node Node) commonConfiguration {
	configuration := commonConfiguration{Name: node.Name, Listen: formatListenAddress(node.Address, node.Port), Insecure: inventory.IsInsecure}
	if !inventory.IsInsecure {
		configuration.Credentials = "." // Relative to the file, so the directory can be installed anywhere.
	}
	return configuration
}

// formatListenAddress binds a host that has a DNS name to every interface,
// because many distributions resolve a host's own name to a loopback address.
func formatListenAddress(address string, port int) string {
	if net.ParseIP(address) == nil && address != "localhost" {
		address = "0.0.0.0"
	}
	return formatAddress(address, port)
}

// ListDataDirectories returns the node's directory on each of its log disks.
func (n Node) ListDataDirectories() []string { return n.listDirectories(n.Disks) }

// ListArchiveDirectories returns the node's directory on each of its archive disks.
func (n Node) ListArchiveDirectories() []string { return n.listDirectories(n.ArchiveDisks) }

func (n Node) listDirectories(disks []string) []string {
	var directories []string
	for _, disk := range disks {
		directories = append(directories, path.Join(disk, n.Name))
	}
	return directories
}

func (d Directory) writeConfiguration(node Node, fileName string, configuration any, result *Result) error {
	encoded, err := toml.Marshal(configuration)
	if err != nil {
		return err
	}
	content := append([]byte(configurationHeader), encoded...)
	filePath := filepath.Join(d.NodeDirectory(node), fileName)
	switch existing, err := os.ReadFile(filePath); {
	case err != nil:
		result.CreatedNodes = append(result.CreatedNodes, node.Name)
	case bytes.Equal(existing, content):
		return nil
	default:
		result.UpdatedNodes = append(result.UpdatedNodes, node.Name)
	}
	if err := security.CreateSecretDirectory(d.NodeDirectory(node)); err != nil {
		return err
	}
	return security.WriteSecretFile(filePath, content)
}
