package deployment

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// issueConcurrency overlaps the syncs of different nodes' files.
const issueConcurrency = 32

func (d Directory) openAuthority() (*security.Authority, error) {
	authority, err := security.OpenAuthority(d.authorityDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q has no authority: pass the --deployment directory of a secure cluster, that contains authority/: %w", d, err)
	}
	if err != nil {
		return nil, err
	}
	return authority, authority.Reconcile(d.OperatorDirectory())
}

// issueCredentials creates what is missing. It opens the authority only if
// something is, so that the authority can be kept offline.
func (d Directory) issueCredentials(inventory *Inventory, isNew bool) error {
	type request struct {
		directory, name string
		hosts           []string
		kind            security.NodeKind
	}
	requests := []request{{d.OperatorDirectory(), "operator", nil, security.KindOperator}}
	for _, node := range inventory.Registry.Nodes {
		requests = append(requests, request{d.NodeDirectory(node), node.Name, []string{node.Address}, security.KindRegistry})
	}
	for _, node := range inventory.Servers {
		requests = append(requests, request{d.NodeDirectory(node), node.Name, []string{node.Address}, security.KindServer})
	}
	requests = slices.DeleteFunc(requests, func(r request) bool { return security.HasCertificate(r.directory, r.hosts, d.OperatorDirectory()) })
	if len(requests) == 0 && !isNew {
		return nil
	}
	authority, err := d.openAuthority()
	if isNew && errors.Is(err, fs.ErrNotExist) {
		authority, err = security.CreateAuthority(d.authorityDirectory(), inventory.ClusterID)
	}
	if err != nil {
		return err
	}
	if authority.ClusterID() != inventory.ClusterID {
		return fmt.Errorf("%s is the authority of cluster %s, expected %s", d.authorityDirectory(), authority.ClusterID(), inventory.ClusterID)
	}
	var group errgroup.Group
	group.SetLimit(issueConcurrency)
	for _, r := range requests {
		group.Go(func() error { return authority.IssueNode(r.directory, r.name, r.hosts, r.kind) })
	}
	if err := group.Wait(); err != nil || !isNew {
		return err
	}
	if _, err = d.CreateToken(d.AdminTokenFile(), access.RoleAdmin, nil, 0); errors.Is(err, fs.ErrExist) {
		return nil // An interrupted run issued it.
	}
	return err
}

// RenewCertificates replaces the key pairs of the named nodes and hosts or, with
// no names, of all nodes and the operator. It returns the files that it replaced.
func (d Directory) RenewCertificates(names []string, expiry time.Time) ([]string, error) {
	inventory, err := d.ReadInventory()
	if err != nil {
		return nil, err
	}
	authority, err := d.openAuthority()
	if err != nil {
		return nil, err
	}
	var directories, files []string
	nodes := inventory.listNodes()
	if len(names) == 0 {
		directories = append(directories, d.OperatorDirectory())
	} else if nodes, err = SelectNodes(nodes, names); err != nil {
		return nil, err
	}
	directories = append(directories, d.listNodeDirectories(nodes)...)
	for _, directory := range directories {
		files = append(files, filepath.Join(directory, security.NodeFileName))
	}
	return files, updateDirectories(directories, func(directory string) error { return authority.RenewNode(directory, expiry) })
}

func (d Directory) listNodeDirectories(nodes []Node) (directories []string) {
	for _, node := range nodes {
		directories = append(directories, d.NodeDirectory(node))
	}
	return directories
}

func updateDirectories(directories []string, update func(directory string) error) error {
	var group errgroup.Group
	group.SetLimit(issueConcurrency)
	for _, directory := range directories {
		group.Go(func() error { return update(directory) })
	}
	return group.Wait()
}

// LoadRegistryConfig returns what an operator needs to connect to the registry.
func (d Directory) LoadRegistryConfig() (etcdregistry.Config, error) {
	inventory, err := d.ReadInventory()
	if err != nil {
		return etcdregistry.Config{}, err
	}
	config := etcdregistry.Config{Endpoints: inventory.Registry.Endpoints, ClusterID: inventory.ClusterID}
	switch registry := inventory.Registry; {
	case registry.CAFile != "":
		config.TLS, err = security.LoadMutualTLS(registry.CAFile, registry.CertFile, registry.KeyFile)
	case len(registry.Nodes) > 0:
		config.TLS, err = d.LoadOperatorTLS()
	}
	return config, err
}

// LoadOperatorTLS returns the operator's configuration for connections to nodes, or nil for an insecure cluster.
func (d Directory) LoadOperatorTLS() (*tls.Config, error) {
	inventory, err := d.ReadInventory()
	if err != nil || inventory.IsInsecure {
		return nil, err
	}
	keyPairFile := filepath.Join(d.OperatorDirectory(), security.NodeFileName)
	return security.LoadMutualTLS(filepath.Join(d.OperatorDirectory(), security.CAFileName), keyPairFile, keyPairFile)
}
