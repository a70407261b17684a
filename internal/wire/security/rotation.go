package security

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// RotationPhase is the progress of the replacement of an authority's keys.
type RotationPhase int

const (
	// RotationIdle has one key set.
	RotationIdle RotationPhase = iota
	// RotationStarted trusts two key sets and signs with the old one.
	RotationStarted
	// RotationSwitched trusts two key sets and signs with the new one.
	RotationSwitched
)

// RotationPhase returns the current phase.
func (a *Authority) RotationPhase() RotationPhase {
	switch {
	case len(a.trusted) == 1:
		return RotationIdle
	case a.keySet == a.trusted[0]:
		return RotationStarted
	}
	return RotationSwitched
}

// KeepsTokens reports whether the oldest and the newest trusted key set share their token key.
func (a *Authority) KeepsTokens() bool {
	return a.trusted[0].tokenKey.Equal(a.trusted[len(a.trusted)-1].tokenKey)
}

// AdvanceRotation moves the authority's directory to the next phase; the one after
// RotationSwitched is RotationIdle. If keepsTokens is set, a new key set shares the
// token key of the old one. No other call may be in progress.
func (a *Authority) AdvanceRotation(keepsTokens bool) (err error) {
	next := filepath.Join(a.directory, nextDirectoryName)
	switch a.RotationPhase() {
	case RotationIdle:
		var tokenKey ed25519.PrivateKey
		if keepsTokens {
			tokenKey = a.tokenKey
		}
		err = createKeySet(next, a.ClusterID(), tokenKey, a.certificate.NotBefore)
	case RotationStarted:
		if err = os.Rename(next, a.formatGenerationPath(a.generation+1)); err == nil {
			err = syncDirectory(a.directory)
		}
	case RotationSwitched:
		err = a.retirePreviousKeySet()
	}
	if err != nil {
		return err
	}
	return a.loadKeySets()
}

func (a *Authority) retirePreviousKeySet() error {
	if err := replaceFile(a.formatFinishedPath(), nil, publicFileMode); err != nil {
		return err
	}
	return removeKeySet(a.formatGenerationPath(a.generation - 1))
}

// Reconcile compares the authority with a credentials directory that every step of a rotation
// updates, if that exists. It fails if the authority lacks that directory's newest key set or signs
// with one that it does not trust, and retires a previous key set that it no longer trusts.
func (a *Authority) Reconcile(directory string) error {
	path := filepath.Join(directory, CAFileName)
	certificates, err := readCACertificates(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	newest := certificates[len(certificates)-1]
	if !slices.ContainsFunc(certificates, a.certificate.Equal) || !slices.ContainsFunc(a.trusted, func(keys *keySet) bool { return keys.certificate.Equal(newest) }) {
		return fmt.Errorf("%s and %s are from different rotations or clusters; restore the latest copy of each", a.directory, path)
	}
	if slices.ContainsFunc(certificates, a.trusted[0].certificate.Equal) {
		return nil
	}
	if err := a.retirePreviousKeySet(); err != nil {
		return fmt.Errorf("delete the retired keys in %s: %w", a.directory, err)
	}
	return a.loadKeySets()
}

// UpdateNode brings a credentials directory to the authority's phase. A certificate of the
// old key set is replaced by one with the same lifetime.
func (a *Authority) UpdateNode(directory string) error {
	certificate, err := readCertificate(filepath.Join(directory, NodeFileName))
	if err == nil {
		err = a.writeTrustFiles(directory)
	}
	if err != nil || certificate.CheckSignatureFrom(a.certificate) == nil {
		return err
	}
	return a.RenewNode(directory, time.Now().Add(certificate.NotAfter.Sub(certificate.NotBefore)-clockSkew))
}

// HasSignedToken reports whether token has a signature of the key that signs new tokens.
func (a *Authority) HasSignedToken(token string) bool {
	_, signedText, signature, err := splitToken(token)
	return err == nil && ed25519.Verify(a.tokenKey.Public().(ed25519.PublicKey), []byte(signedText), signature)
}

// ErrOutdatedNode reports a running node that has not loaded the files of UpdateNode.
var ErrOutdatedNode = errors.New("node has the credentials of another phase")

// ProbeNode checks that the listener at address trusts exactly the authority's key sets,
// and presents a certificate of the one that signs. It sends no certificate itself.
func (a *Authority) ProbeNode(ctx context.Context, address string) error {
	config := newTLSConfig(x509.NewCertPool())
	isTrustCurrent := false
	config.RootCAs.AddCert(a.certificate)
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		isTrustCurrent = slices.EqualFunc(request.AcceptableCAs, a.trusted, func(subject []byte, keys *keySet) bool {
			return bytes.Equal(subject, keys.certificate.RawSubject)
		})
		return &tls.Certificate{}, nil
	}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = conn.Close() // The handshake has given the answer.
	}
	if platform.IsCertificateError(err) || err == nil && !isTrustCurrent {
		return ErrOutdatedNode
	}
	return err
}
