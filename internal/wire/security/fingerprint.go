package security

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
)

// ReadAuthorityFingerprints returns the hexadecimal SHA-256 of the public key of each certificate in caFile.
func ReadAuthorityFingerprints(caFile string) (fingerprints []string, err error) {
	certificates, err := readBlocks[*x509.Certificate](caFile, certificateBlockType, textfile.Read, x509.ParseCertificate)
	for _, certificate := range certificates {
		sum := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
		fingerprints = append(fingerprints, hex.EncodeToString(sum[:]))
	}
	return fingerprints, err
}
