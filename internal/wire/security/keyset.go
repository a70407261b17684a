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
	"os"
	"path/filepath"
	"time"
)

const authorityLifetime = 30 * 365 * 24 * time.Hour

// keySet is one generation of an authority's keys.
type keySet struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	tokenKey    ed25519.PrivateKey
}

// createKeySet writes a key set into directory. A nil tokenKey is generated. The CA
// certificate is written last, so a directory that has it is complete. Its validity starts
// after previousStart, which orders the key sets whatever the clock says.
func createKeySet(directory, clusterID string, tokenKey ed25519.PrivateKey, previousStart time.Time) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err == nil && tokenKey == nil {
		_, tokenKey, err = ed25519.GenerateKey(rand.Reader)
	}
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		// A TLS listener names the authorities that it trusts by their subjects, so each is unique.
		Subject:               pkix.Name{CommonName: "chainstore authority", Organization: []string{clusterID}, SerialNumber: rand.Text()},
		NotBefore:             time.Unix(max(time.Now().Add(-clockSkew).Unix(), previousStart.Unix()+1), 0),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return fmt.Errorf("sign CA certificate of cluster %q: %w", clusterID, err)
	}
	if err := CreateSecretDirectory(directory); err != nil {
		return err
	}
	if err := removeKeySet(directory); err != nil {
		return err
	}
	err = errors.Join(
		WriteSecretFile(filepath.Join(directory, caKeyFileName), encodePrivateKey(key)),
		WriteSecretFile(filepath.Join(directory, tokenKeyFileName), encodePrivateKey(tokenKey)),
		syncDirectory(filepath.Dir(directory)),
	)
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(directory, CAFileName), encodeBlock(certificateBlockType, certificate), publicFileMode)
}

// ReadAuthorityTime returns when the oldest authority that a credentials directory trusts was created, rounded up to a second.
func ReadAuthorityTime(directory string) (time.Time, error) {
	certificates, err := readCACertificates(filepath.Join(directory, CAFileName))
	if err != nil {
		return time.Time{}, err
	}
	return certificates[0].NotAfter.Add(time.Second - authorityLifetime), nil
}

// readKeySet returns nil if directory has no CA certificate.
func readKeySet(directory string) (*keySet, error) {
	certificates, err := readCACertificates(filepath.Join(directory, CAFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	keys := &keySet{certificate: certificates[0]}
	if keys.key, err = readPrivateKey[*ecdsa.PrivateKey](filepath.Join(directory, caKeyFileName)); err == nil {
		keys.tokenKey, err = readPrivateKey[ed25519.PrivateKey](filepath.Join(directory, tokenKeyFileName))
	}
	return keys, err
}

// removeKeySet deletes what remains of the key set in directory, the CA certificate first.
func removeKeySet(directory string) error {
	for _, name := range []string{CAFileName, caKeyFileName, tokenKeyFileName} {
		if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return syncDirectory(directory)
}

func readCACertificates(path string) ([]*x509.Certificate, error) {
	certificates, err := readBlocks[*x509.Certificate](path, certificateBlockType, os.ReadFile, x509.ParseCertificate)
	for _, certificate := range certificates {
		if !certificate.IsCA || len(certificate.Subject.Organization) != 1 || certificate.Subject.Organization[0] != certificates[0].Subject.Organization[0] {
			return nil, fmt.Errorf("%s is not the CA certificate of one chainstore cluster: it has the subject %q", path, certificate.Subject)
		}
	}
	return certificates, err
}
