package deployment

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// Directory is the path of a deployment directory:
//
//	inventory.json    the nodes that were generated
//	first-map.json    version 1 of the cluster map, until the registry holds it
//	initialized       an empty file, once it does
//	environment.sh    the CHAINSTORE_* variables of an administrator
//	authority/        the keys that sign certificates and tokens
//	operator/         credentials for the registry
//	admin.token       an unscoped admin token
//	tokens.jsonl      the claims of every token that was issued
//	hosts/HOST/NODE/  one node's configuration and credentials
type Directory string

func (d Directory) join(elements ...string) string {
	return filepath.Join(append([]string{string(d)}, elements...)...)
}

func (d Directory) inventoryFile() string      { return d.join("inventory.json") }
func (d Directory) firstMapFile() string       { return d.join("first-map.json") }
func (d Directory) initializedFile() string    { return d.join("initialized") }
func (d Directory) authorityDirectory() string { return d.join("authority") }
func (d Directory) tokenRecordFile() string    { return d.join("tokens.jsonl") }

// EnvironmentFile returns the shell file that configures client commands.
func (d Directory) EnvironmentFile() string { return d.join("environment.sh") }

// AdminTokenFile returns the token that Generate issued.
func (d Directory) AdminTokenFile() string { return d.join("admin.token") }

// OperatorDirectory returns the credentials for connections to the registry.
func (d Directory) OperatorDirectory() string { return d.join("operator") }

// NodeDirectory returns the configuration and credentials of node.
func (d Directory) NodeDirectory(node Node) string { return d.join("hosts", node.Host, node.Name) }

const inventoryFormat = 1

// Inventory lists the nodes of a deployment. The cluster map, not the inventory,
// says which of them are in use.
type Inventory struct {
	Format     int      `json:"format"`
	ClusterID  string   `json:"cluster_id"`
	IsInsecure bool     `json:"insecure,omitempty"`
	Registry   Registry `json:"registry"`
	Servers    []Node   `json:"servers"`
	// FormerServers have left the cluster file. No other server gets their disks while the file lists those.
	FormerServers []Node `json:"former_servers,omitempty"`
}

func (i *Inventory) listNodes() []Node { return slices.Concat(i.Registry.Nodes, i.Servers) }

// Registry is a set of embedded nodes or, if Nodes is empty, an existing etcd.
type Registry struct {
	Endpoints []string `json:"endpoints"`
	Nodes     []Node   `json:"nodes,omitempty"`
	CAFile    string   `json:"ca_file,omitempty"`
	CertFile  string   `json:"cert_file,omitempty"`
	KeyFile   string   `json:"key_file,omitempty"`
}

// Node is one process. It listens on Port and Port+1, and keeps its data in the
// subdirectory Name of each of its Disks and ArchiveDisks.
type Node struct {
	Name    string `json:"name"`
	Host    string `json:"host"`
	Rack    string `json:"rack,omitempty"`
	Address string `json:"address"`
	Port    int    `json:"port"`
	// S3Port is zero unless the node is a server that serves S3.
	S3Port       int      `json:"s3_port,omitempty"`
	Disks        []string `json:"disks"`
	ArchiveDisks []string `json:"archive_disks,omitempty"`
}

// FormatAddress returns the HOST:PORT that clients connect to.
func (n Node) FormatAddress() string { return formatAddress(n.Address, n.Port) }

// ToServer returns the entry of n in a cluster map.
func (n Node) ToServer() cluster.Server {
	return cluster.Server{Name: n.Name, Address: n.FormatAddress(), Host: n.Host, Rack: n.Rack, State: cluster.ServerActive}
}

// SelectNodes returns the nodes that have one of names or run on a host that has.
// Every name must match.
func SelectNodes(nodes []Node, names []string) ([]Node, error) {
	for _, name := range names {
		if !slices.ContainsFunc(nodes, func(node Node) bool { return node.Name == name || node.Host == name }) {
			return nil, fmt.Errorf("the deployment has no node or host called %q: add it to the cluster file and run `chainstore init` again", name)
		}
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		return !slices.Contains(names, node.Name) && !slices.Contains(names, node.Host)
	}), nil
}

// ReadInventory returns the deployment's nodes. If Generate has not completed,
// the error matches fs.ErrNotExist.
func (d Directory) ReadInventory() (*Inventory, error) {
	content, err := os.ReadFile(d.inventoryFile())
	if err != nil {
		return nil, fmt.Errorf("%q is not an output directory of `chainstore init`: %w", d, err)
	}
	inventory := &Inventory{}
	if err := json.Unmarshal(content, inventory); err != nil {
		return nil, fmt.Errorf("parse %s: %w", d.inventoryFile(), err)
	}
	if inventory.Format != inventoryFormat {
		return nil, fmt.Errorf("%s has format %d, expected %d", d.inventoryFile(), inventory.Format, inventoryFormat)
	}
	return inventory, nil
}

func (d Directory) writeInventory(inventory *Inventory) error {
	content, err := json.MarshalIndent(inventory, "", "  ")
	if err != nil {
		return err
	}
	return security.WriteSecretFile(d.inventoryFile(), append(content, '\n'))
}

// ReadFirstMap returns version 1 of the cluster map, or nil after RemoveFirstMap.
func (d Directory) ReadFirstMap() (*cluster.Map, error) {
	if _, err := os.Stat(d.initializedFile()); !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	content, err := os.ReadFile(d.firstMapFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return cluster.DecodeMap(content)
}

// RemoveFirstMap records that the registry was initialized, so that the map is
// never loaded into a registry that has since lost its data. A merged backup would undo the deletion alone.
func (d Directory) RemoveFirstMap() error {
	if err := security.WriteSecretFile(d.initializedFile(), nil); err != nil {
		return err
	}
	return os.RemoveAll(d.firstMapFile())
}
