package security

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// DefaultNodeLifetime is the validity period of a new node certificate.
	DefaultNodeLifetime = 2 * 365 * 24 * time.Hour

	authorityLifetime = 30 * 365 * 24 * time.Hour
	// clockSkew is how far a certificate is backdated for hosts whose clock is behind.
	clockSkew = time.Hour
)

// NodeKind is the purpose of a node certificate. It is stored as the subject's
// organizational unit. The registry accepts every kind.
type NodeKind string

const (
	// KindServer identifies a storage server. It alone has access.RoleMember.
	KindServer NodeKind = "server"
	// KindRegistry identifies a registry node.
	KindRegistry NodeKind = "registry"
	// KindOperator identifies the commands that initialize or rebuild the registry.
	KindOperator NodeKind = "operator"
)

// Authority signs the certificates and tokens of one cluster. It is safe for
// concurrent use.
type Authority struct {
	directory   string
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	tokenKey    ed25519.PrivateKey
}

// CreateAuthority generates the keys of a new cluster in directory. If that
// contains any file, the error matches fs.ErrExist.
func CreateAuthority(directory, clusterID string) (*Authority, error) {
	if clusterID == "" {
		return nil, errors.New("create authority: cluster ID is empty")
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("create authority: directory %s is not empty: %w", directory, fs.ErrExist)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	_, tokenKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "chainstore authority", Organization: []string{clusterID}},
		NotBefore:             time.Now().Add(-clockSkew),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("sign CA certificate of cluster %q: %w", clusterID, err)
	}
	if err := CreateSecretDirectory(directory); err != nil {
		return nil, err
	}
	err = errors.Join(
		WriteSecretFile(filepath.Join(directory, caKeyFileName), encodePrivateKey(key)),
		WriteSecretFile(filepath.Join(directory, tokenKeyFileName), encodePrivateKey(tokenKey)),
		replaceFile(filepath.Join(directory, CAFileName), encodeBlock(certificateBlockType, certificate), publicFileMode),
	)
	if err != nil {
		return nil, err
	}
	return OpenAuthority(directory)
}

// OpenAuthority loads the result of CreateAuthority. If a file is missing, the
// error matches fs.ErrNotExist.
func OpenAuthority(directory string) (*Authority, error) {
	authority := &Authority{directory: directory}
	var err error
	if authority.certificate, err = readCACertificate(authority.CAFile()); err == nil {
		authority.key, err = readPrivateKey[*ecdsa.PrivateKey](filepath.Join(directory, caKeyFileName))
	}
	if err == nil {
		authority.tokenKey, err = readPrivateKey[ed25519.PrivateKey](filepath.Join(directory, tokenKeyFileName))
	}
	if err != nil {
		return nil, fmt.Errorf("open authority: %w", err)
	}
	return authority, nil
}

func readCACertificate(path string) (*x509.Certificate, error) {
	certificate, err := readCertificate(path)
	if err == nil && (!certificate.IsCA || len(certificate.Subject.Organization) != 1) {
		return nil, fmt.Errorf("%s is not the CA certificate of a chainstore cluster: its subject is %q", path, certificate.Subject)
	}
	return certificate, err
}

// ClusterID returns the ID that the authority was created with.
func (a *Authority) ClusterID() string { return a.certificate.Subject.Organization[0] }

// CAFile returns the path of the CA certificate, which clients trust.
func (a *Authority) CAFile() string { return filepath.Join(a.directory, CAFileName) }

// IssueNode creates or replaces the credentials directory of the node called
// name. Its certificate is valid for hosts, which are DNS names or IP addresses.
func (a *Authority) IssueNode(directory, name string, hosts []string, kind NodeKind) error {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name, Organization: []string{a.ClusterID()}, OrganizationalUnit: []string{string(kind)}},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	tokenPublicKey, err := x509.MarshalPKIXPublicKey(a.tokenKey.Public())
	if err != nil {
		return err
	}
	if err := CreateSecretDirectory(directory); err != nil {
		return err
	}
	err = errors.Join(
		replaceFile(filepath.Join(directory, CAFileName), encodeBlock(certificateBlockType, a.certificate.Raw), publicFileMode),
		replaceFile(filepath.Join(directory, tokenPublicKeyFileName), encodeBlock(publicKeyBlockType, tokenPublicKey), publicFileMode),
	)
	if err != nil {
		return err
	}
	return a.writeKeyPair(directory, template, time.Now().Add(DefaultNodeLifetime))
}

// RenewNode replaces the key and the certificate in a credentials directory. The
// new certificate has the same subject and hosts, and ends at expiry.
func (a *Authority) RenewNode(directory string, expiry time.Time) error {
	path := filepath.Join(directory, NodeFileName)
	previous, err := readCertificate(path)
	if err != nil {
		return err
	}
	if err := previous.CheckSignatureFrom(a.certificate); err != nil {
		return fmt.Errorf("%s was not issued by the authority of cluster %s: %w", path, a.ClusterID(), err)
	}
	return a.writeKeyPair(directory, &x509.Certificate{Subject: previous.Subject, IPAddresses: previous.IPAddresses, DNSNames: previous.DNSNames}, expiry)
}

func (a *Authority) writeKeyPair(directory string, template *x509.Certificate, expiry time.Time) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkew), expiry
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	if err != nil {
		return fmt.Errorf("sign certificate of %q: %w", template.Subject.CommonName, err)
	}
	return WriteSecretFile(filepath.Join(directory, NodeFileName), append(encodeBlock(certificateBlockType, certificate), encodePrivateKey(key)...))
}

// HasCertificate reports whether directory holds a node certificate that names hosts.
func HasCertificate(directory string, hosts []string) bool {
	certificate, err := readCertificate(filepath.Join(directory, NodeFileName))
	return err == nil && !slices.ContainsFunc(hosts, func(host string) bool { return certificate.VerifyHostname(host) != nil })
}
