package localcluster

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// OperatorName names the credentials with which commands reach the registry of a secure cluster.
const OperatorName = "operator"

// AuthorityDirectory returns the certificate authority of a secure cluster.
func (c *Cluster) AuthorityDirectory() string { return filepath.Join(c.config.Directory, "authority") }

// CAFile returns the certificate that clients of a secure cluster trust.
func (c *Cluster) CAFile() string { return filepath.Join(c.AuthorityDirectory(), security.CAFileName) }

// TokenFile returns the admin token of a secure cluster.
func (c *Cluster) TokenFile() string { return filepath.Join(c.config.Directory, "admin.token") }

// S3CredentialsFile returns the AWS credentials file of the admin token, in a secure cluster with S3.
func (c *Cluster) S3CredentialsFile() string {
	return filepath.Join(c.config.Directory, "admin.s3-credentials")
}

// CredentialsDirectory returns the credentials of a node, or of OperatorName, in a secure cluster.
func (c *Cluster) CredentialsDirectory(name string) string {
	return filepath.Join(c.config.Directory, "credentials", name)
}

// prepareCredentials issues whichever credentials are missing and loads the
// operator's into the client and registry configurations.
func (c *Cluster) prepareCredentials() error {
	authority, err := security.OpenAuthority(c.AuthorityDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		authority, err = security.CreateAuthority(c.AuthorityDirectory(), c.layout.ClusterID)
	}
	if err != nil {
		return err
	}
	for _, node := range c.nodes {
		kind := security.KindServer
		if node.Kind == KindRegistry {
			kind = security.KindRegistry
		}
		if _, err := c.loadOrIssueCredentials(authority, node.Name, kind, node.advertisedAddress); err != nil {
			return err
		}
	}
	operator, err := c.loadOrIssueCredentials(authority, OperatorName, security.KindOperator, formatAddress(0))
	if err != nil {
		return err
	}
	c.registryConfig.TLS = operator.ClientTLS()
	if c.clientConfig.TLS, err = security.LoadClientTLS(c.CAFile()); err != nil {
		return err
	}
	if _, err := os.Stat(c.TokenFile()); errors.Is(err, fs.ErrNotExist) {
		token, _, err := authority.IssueToken(access.RoleAdmin, nil, 0)
		if err != nil {
			return err
		}
		if err := security.WriteSecretFile(c.TokenFile(), []byte(token+"\n")); err != nil {
			return err
		}
	}
	c.clientConfig.Token, err = security.ReadTokenFile(c.TokenFile())
	if err != nil || !c.layout.S3 {
		return err
	}
	return c.prepareS3Credentials(authority)
}

func (c *Cluster) prepareS3Credentials(authority *security.Authority) error {
	for _, node := range c.servers() {
		if err := authority.WriteS3Keys(c.CredentialsDirectory(node.Name)); err != nil {
			return err
		}
	}
	credentials, err := authority.IssueS3Credentials(c.clientConfig.Token)
	if err != nil {
		return err
	}
	return security.WriteSecretFile(c.S3CredentialsFile(), credentials.FormatProfile())
}

func (c *Cluster) loadOrIssueCredentials(authority *security.Authority, name string, kind security.NodeKind, address string) (*security.Credentials, error) {
	directory := c.CredentialsDirectory(name)
	if credentials, err := security.LoadCredentials(directory); err == nil {
		return credentials, nil
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if err := authority.IssueNode(directory, name, slices.Compact([]string{host, loopbackHost, "localhost"}), kind); err != nil {
		return nil, err
	}
	return security.LoadCredentials(directory)
}
