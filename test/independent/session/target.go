package session

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"

	"github.com/rivenmoor/chainstore/client"
)

// Target describes a cluster and the part of its name space that the check owns.
type Target struct {
	Endpoints     []string
	HTTPEndpoints []string
	// S3Endpoints is empty for a cluster without S3.
	S3Endpoints []string
	// Binary is the path of the chainstore executable.
	Binary string
	// CAFile, TokenFile and S3CredentialsFile are empty for a cluster without credentials.
	CAFile, TokenFile, S3CredentialsFile string
	// Namespace is the first segment of every prefix and object name. Nothing else may write below it.
	Namespace string
	// HTTPBytesPerSecond limits each HTTP connection in each direction, unless it is 0.
	HTTPBytesPerSecond int
}

// BlobRoot returns the prefix above all appends and reservations.
func (t Target) BlobRoot() string { return t.Namespace + "/blobs" }

// FrameRoot returns the prefix above all streams, which the clients of v0.5 cannot read.
func (t Target) FrameRoot() string { return t.Namespace + "/frames" }

// ObjectRoot returns the directory above all objects, with its trailing slash.
func (t Target) ObjectRoot() string { return t.Namespace + "/objects/" }

func (t Target) loadClientConfig() (client.Config, error) {
	// The commands that a session runs inherit this variable.
	config := client.Config{Endpoints: t.Endpoints, ClusterID: os.Getenv("CHAINSTORE_CLUSTER_ID")}
	if t.CAFile != "" {
		certificates, err := os.ReadFile(t.CAFile)
		if err != nil {
			return config, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return config, fmt.Errorf("ca_file=%s has no PEM certificate", t.CAFile)
		}
	}
	if t.TokenFile != "" {
		token, err := os.ReadFile(t.TokenFile)
		if err != nil {
			return config, err
		}
		config.Token = strings.TrimSpace(string(token))
	}
	return config, nil
}
