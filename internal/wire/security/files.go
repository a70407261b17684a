// Package security implements a cluster's certificate authority, the
// credentials of its nodes, and the signed tokens of its clients.
//
// An authority directory contains:
//
//	ca.crt     the CA certificate, which names the cluster ID
//	ca.key     the key that signs node certificates
//	token.key  the Ed25519 key that signs tokens
//
// Those three files are a key set. A rotation creates the next one in the subdirectory
// "next", renames that to the generation's number, 1 at first, when it begins to sign,
// and finally deletes the previous one. A backup that is merged over older ones undoes
// deletions, so the file "finished" in the generation's directory records that last step.
//
// A node's credentials directory contains:
//
//	ca.crt     the CA certificate of each trusted key set
//	node.pem   the node's certificate and private key
//	token.pub  the Ed25519 key that verifies tokens, for each of them
//	s3.key     the key that verifies S3 credentials, for each of them, if the node serves S3
//
// The certificate and its key share one file, so that one rename replaces both.
// Files with a secret have mode 0600, and no error message contains a secret.
package security

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	// CAFileName is the CA certificate in an authority or credentials directory.
	CAFileName = "ca.crt"
	// NodeFileName is the certificate and key in a credentials directory.
	NodeFileName = "node.pem"

	caKeyFileName          = "ca.key"
	tokenKeyFileName       = "token.key"
	tokenPublicKeyFileName = "token.pub"
	nextDirectoryName      = "next"
	finishedFileName       = "finished"

	secretFileMode      fs.FileMode = 0o600
	publicFileMode      fs.FileMode = 0o644
	secretDirectoryMode fs.FileMode = 0o700

	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
	publicKeyBlockType   = "PUBLIC KEY"
)

// WriteSecretFile atomically creates or replaces path with mode 0600.
func WriteSecretFile(path string, content []byte) error {
	return replaceFile(path, content, secretFileMode)
}

func replaceFile(path string, content []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = temporary.Write(content)
	if err = errors.Join(err, temporary.Chmod(mode), temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(temporary.Name()))
	}
	return syncDirectory(directory)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateSecretDirectory creates directory, if necessary, and sets its mode to 0700.
func CreateSecretDirectory(directory string) error {
	if err := os.MkdirAll(directory, secretDirectoryMode); err != nil {
		return err
	}
	return os.Chmod(directory, secretDirectoryMode)
}

// readPrivateKeyFile refuses a key that every user of the host can access.
func readPrivateKeyFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return nil, fmt.Errorf("private key file %s has mode %04o, expected 0600", path, mode)
	}
	return os.ReadFile(path)
}

// LoadKeyPair is tls.LoadX509KeyPair, but refuses a key that every user of the host can access.
func LoadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, certificateErr := os.ReadFile(certificateFile)
	key, keyErr := readPrivateKeyFile(keyFile)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func encodeBlock(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

func encodePrivateKey(key any) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(fmt.Sprintf("security: encode key of type %T: %v", key, err))
	}
	return encodeBlock(privateKeyBlockType, der)
}

func readCertificate(path string) (*x509.Certificate, error) {
	return selectFirst(readBlocks[*x509.Certificate](path, certificateBlockType, os.ReadFile, x509.ParseCertificate))
}

func readPrivateKey[Key any](path string) (Key, error) {
	return selectFirst(readBlocks[Key](path, privateKeyBlockType, readPrivateKeyFile, x509.ParsePKCS8PrivateKey))
}

func selectFirst[Value any](values []Value, err error) (first Value, _ error) {
	if err != nil {
		return first, err
	}
	return values[0], nil
}

// readBlocks parses the leading PEM blocks of path that have blockType. There must be
// one, and each must hold a Value.
func readBlocks[Value, Parsed any](path, blockType string, read func(string) ([]byte, error), parse func([]byte) (Parsed, error)) ([]Value, error) {
	content, err := read(path)
	if err != nil {
		return nil, err
	}
	var values []Value
	for block, rest := pem.Decode(content); block != nil && block.Type == blockType; block, rest = pem.Decode(rest) {
		parsed, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", path, err)
		}
		value, isExpectedType := any(parsed).(Value)
		if !isExpectedType {
			return nil, fmt.Errorf("%s holds a %T, expected a %T", path, parsed, value)
		}
		values = append(values, value)
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%s does not start with a PEM block of type %s", path, blockType)
	}
	return values, nil
}
