package security

import (
	"bytes"
	"crypto/ecdsa"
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
	"strconv"
	"time"
)

const (
	// DefaultNodeLifetime is the validity period of a new node certificate.
	DefaultNodeLifetime = 2 * 365 * 24 * time.Hour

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
	directory string
	// keySet signs. generation counts the key sets that signed before it.
	*keySet
	generation int
	// trusted has keySet and, during a rotation, one other; the older comes first.
	trusted []*keySet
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
	if err := createKeySet(directory, clusterID, nil, time.Time{}); err != nil {
		return nil, err
	}
	return OpenAuthority(directory)
}

// OpenAuthority loads the result of CreateAuthority. If a file is missing, the
// error matches fs.ErrNotExist.
func OpenAuthority(directory string) (*Authority, error) {
	authority := &Authority{directory: directory}
	if err := authority.loadKeySets(); err != nil {
		return nil, fmt.Errorf("open authority: %w", err)
	}
	return authority, nil
}

func (a *Authority) loadKeySets() error {
	entries, err := os.ReadDir(a.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if generation, err := strconv.Atoi(entry.Name()); err == nil {
			a.generation = max(a.generation, generation)
		}
	}
	// Two directories around the current one may hold a key set.
	keySets := make([]*keySet, 3)
	for index, directory := range []string{a.formatGenerationPath(a.generation - 1), a.formatGenerationPath(a.generation), filepath.Join(a.directory, nextDirectoryName)} {
		if keySets[index], err = readKeySet(directory); err != nil {
			return err
		}
	}
	if a.keySet = keySets[1]; a.keySet == nil {
		return fmt.Errorf("%s: %w", filepath.Join(a.formatGenerationPath(a.generation), CAFileName), fs.ErrNotExist)
	}
	// A merged backup has the key sets that a rotation deleted or renamed.
	if _, err := os.Stat(a.formatFinishedPath()); err == nil {
		keySets[0] = nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if next := keySets[2]; next != nil && (next.certificate.Equal(a.certificate) || next.certificate.NotBefore.Before(a.certificate.NotBefore)) {
		keySets[2] = nil
	}
	a.trusted = slices.DeleteFunc(keySets, func(keys *keySet) bool { return keys == nil })
	return nil
}

func (a *Authority) formatFinishedPath() string {
	return filepath.Join(a.formatGenerationPath(a.generation), finishedFileName)
}

func (a *Authority) formatGenerationPath(generation int) string {
	if generation == 0 {
		return a.directory
	}
	return filepath.Join(a.directory, strconv.Itoa(generation))
}

// ClusterID returns the ID that the authority was created with.
func (a *Authority) ClusterID() string { return a.certificate.Subject.Organization[0] }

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
	if err := CreateSecretDirectory(directory); err != nil {
		return err
	}
	if err := a.writeTrustFiles(directory); err != nil {
		return err
	}
	return a.writeKeyPair(directory, template, time.Now().Add(DefaultNodeLifetime))
}

// writeTrustFiles writes the public parts of the trusted key sets, and updates the S3 keys if there are any.
func (a *Authority) writeTrustFiles(directory string) error {
	var certificates, tokenKeys []byte
	for _, keys := range a.trusted {
		tokenKey, err := x509.MarshalPKIXPublicKey(keys.tokenKey.Public())
		if err != nil {
			return err
		}
		certificates = append(certificates, encodeBlock(certificateBlockType, keys.certificate.Raw)...)
		tokenKeys = append(tokenKeys, encodeBlock(publicKeyBlockType, tokenKey)...)
	}
	if HasS3Keys(directory) {
		if err := a.WriteS3Keys(directory); err != nil {
			return err
		}
	}
	return errors.Join(
		replaceFile(filepath.Join(directory, CAFileName), certificates, publicFileMode),
		replaceFile(filepath.Join(directory, tokenPublicKeyFileName), tokenKeys, publicFileMode),
	)
}

// RenewNode replaces the key and the certificate in a credentials directory. The
// new certificate has the same subject and hosts, and ends at expiry.
func (a *Authority) RenewNode(directory string, expiry time.Time) error {
	path := filepath.Join(directory, NodeFileName)
	previous, err := readCertificate(path)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(a.trusted, func(keys *keySet) bool { return previous.CheckSignatureFrom(keys.certificate) == nil }) {
		return fmt.Errorf("%s was not issued by the authority of cluster %s", path, a.ClusterID())
	}
	return a.writeKeyPair(directory, &x509.Certificate{Subject: previous.Subject, IPAddresses: previous.IPAddresses, DNSNames: previous.DNSNames}, expiry)
}

func (a *Authority) writeKeyPair(directory string, template *x509.Certificate, expiry time.Time) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore = time.Now().Add(-clockSkew)
	template.NotAfter = expiry
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	if err != nil {
		return fmt.Errorf("sign certificate of %q: %w", template.Subject.CommonName, err)
	}
	return WriteSecretFile(filepath.Join(directory, NodeFileName), append(encodeBlock(certificateBlockType, certificate), encodePrivateKey(key)...))
}

// HasCertificate reports whether directory holds a node certificate that names hosts, and
// trusts the same authorities as the credentials directory reference, if that exists.
func HasCertificate(directory string, hosts []string, reference string) bool {
	actual, _ := os.ReadFile(filepath.Join(directory, CAFileName))
	expected, _ := os.ReadFile(filepath.Join(reference, CAFileName))
	certificate, err := readCertificate(filepath.Join(directory, NodeFileName))
	return err == nil && (expected == nil || bytes.Equal(actual, expected)) &&
		!slices.ContainsFunc(hosts, func(host string) bool { return certificate.VerifyHostname(host) != nil })
}
