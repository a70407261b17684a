package security

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/textfile"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

// reloadInterval bounds how often a handshake reads the node's key pair again.
const reloadInterval = time.Second

// Credentials is the identity of one node. A renewed key pair takes effect
// within reloadInterval, and one that is incomplete, mismatched, expired or
// foreign is ignored. It is safe for concurrent use.
type Credentials struct {
	directory string
	clusterID string
	roots     *x509.CertPool
	tokenKeys []ed25519.PublicKey

	mutex       sync.Mutex
	keyPair     *tls.Certificate
	loadedBytes []byte // the file content that keyPair was parsed from
	nextReload  time.Time
	lastFailure string // avoids logging the same failure at every reload
}

// LoadCredentials reads a directory written by Authority.IssueNode.
func LoadCredentials(directory string) (*Credentials, error) {
	c := &Credentials{directory: directory, roots: x509.NewCertPool()}
	err := c.loadTrustFiles()
	if err == nil {
		err = c.loadKeyPair()
	}
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	return c, nil
}

func (c *Credentials) loadTrustFiles() error {
	certificates, err := readCACertificates(c.CAFile())
	if err != nil {
		return err
	}
	c.clusterID = certificates[0].Subject.Organization[0]
	for _, certificate := range certificates {
		c.roots.AddCert(certificate)
	}
	path := filepath.Join(c.directory, tokenPublicKeyFileName)
	c.tokenKeys, err = readBlocks[ed25519.PublicKey](path, publicKeyBlockType, os.ReadFile, x509.ParsePKIXPublicKey)
	// Otherwise a rotation could end while the node still accepts the old tokens.
	if err == nil && len(c.tokenKeys) != len(certificates) {
		return fmt.Errorf("%s has %d keys, but %s has %d certificates: copy both files", path, len(c.tokenKeys), c.CAFile(), len(certificates))
	}
	return err
}

func (c *Credentials) loadKeyPair() error {
	content, err := readPrivateKeyFile(c.KeyFile())
	if err != nil || c.keyPair != nil && bytes.Equal(content, c.loadedBytes) {
		return err
	}
	keyPair, err := tls.X509KeyPair(content, content)
	if err == nil {
		_, err = keyPair.Leaf.Verify(x509.VerifyOptions{Roots: c.roots})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.KeyFile(), err)
	}
	c.keyPair = &keyPair
	c.loadedBytes = content
	return nil
}

func (c *Credentials) refreshKeyPair() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); !now.Before(c.nextReload) {
		c.nextReload = now.Add(reloadInterval)
		if err := c.loadKeyPair(); err == nil {
			c.lastFailure = ""
		} else if err.Error() != c.lastFailure {
			c.lastFailure = err.Error()
			slog.Warn("renewed certificate is unusable, keeping the previous one", "error", err)
		}
	}
	return c.keyPair
}

// ClusterID returns the cluster that the credentials belong to.
func (c *Credentials) ClusterID() string { return c.clusterID }

// CAFile returns the path of the CA certificate.
func (c *Credentials) CAFile() string { return filepath.Join(c.directory, CAFileName) }

// CertificateFile returns the path of the node's PEM certificate.
func (c *Credentials) CertificateFile() string { return filepath.Join(c.directory, NodeFileName) }

// KeyFile returns the path of the node's PEM key, which equals CertificateFile.
func (c *Credentials) KeyFile() string { return c.CertificateFile() }

// Expiry returns the end of the certificate that new connections use.
func (c *Credentials) Expiry() time.Time { return c.refreshKeyPair().Leaf.NotAfter }

// ServerTLS returns a new configuration for a listener. A client certificate is
// optional, but one that is presented must come from the cluster's authority.
func (c *Credentials) ServerTLS() *tls.Config {
	config := newTLSConfig(nil)
	config.ClientCAs = c.roots
	config.ClientAuth = tls.VerifyClientCertIfGiven
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.refreshKeyPair(), nil }
	return config
}

// ClientTLS returns a new configuration that presents the node's certificate.
func (c *Credentials) ClientTLS() *tls.Config {
	config := newTLSConfig(c.roots)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.refreshKeyPair(), nil }
	return config
}

// Network returns the node's encrypted network.
func (c *Credentials) Network() platform.Network {
	return platform.TLS{Client: c.ClientTLS, Server: c.ServerTLS}
}

// Authenticate identifies the caller of a connection from Network. A token
// takes precedence over a certificate. With neither a token nor a storage
// server's certificate it returns the zero Principal and no error.
func (c *Credentials) Authenticate(conn platform.Conn, token string) (access.Principal, error) {
	if peer := platform.PeerCertificate(conn); token == "" && peer != nil && slices.Contains(peer.Subject.OrganizationalUnit, string(KindServer)) {
		return access.Principal{Role: access.RoleMember}, nil
	}
	return c.VerifyToken(token)
}

// LoadClientTLS returns a configuration that trusts only the certificates in caFile.
func LoadClientTLS(caFile string) (*tls.Config, error) {
	content, err := textfile.Read(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("CA file %s contains no PEM certificate", caFile)
	}
	return newTLSConfig(roots), nil
}

// LoadMutualTLS is LoadClientTLS with a client certificate, which is read once.
func LoadMutualTLS(caFile, certificateFile, keyFile string) (*tls.Config, error) {
	config, err := LoadClientTLS(caFile)
	if err != nil {
		return nil, err
	}
	keyPair, err := LoadKeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load certificate %s with key %s: %w", certificateFile, keyFile, err)
	}
	config.Certificates = []tls.Certificate{keyPair}
	return config, nil
}

func newTLSConfig(roots *x509.CertPool) *tls.Config {
	return &tls.Config{
		RootCAs:    roots,
		MinVersion: tls.VersionTLS13,
		// Without resumption every connection presents the current certificate.
		SessionTicketsDisabled: true,
		// A frame is useful only when it is complete, so small first records gain nothing.
		DynamicRecordSizingDisabled: true,
	}
}
