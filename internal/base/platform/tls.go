package platform

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"runtime"
	"time"
)

// queuedHandshakeTimeout lets a handshake of DialWithRetries wait in the server's queue. TCP retransmits
// after 3 s, so a link that heals within the timeout still delays the caller by at most 2 s.
const queuedHandshakeTimeout = 5 * time.Second

// TLS is the operating system's Network with encryption. The functions are
// called for each Dial and Listen. Server returns a new configuration, and is nil in a client.
type TLS struct {
	Client, Server func() *tls.Config
}

// NewClientNetwork returns the operating system's Network for a client, with encryption unless config is nil.
func NewClientNetwork(config *tls.Config) Network {
	if config == nil {
		return TCP{}
	}
	return TLS{Client: func() *tls.Config { return config }}
}

// Listen implements Network. The handshake runs during a connection's first read.
func (t TLS) Listen(address string) (Listener, error) {
	config := t.Server()
	config.GetConfigForClient = newHandshakeQueue(runtime.GOMAXPROCS(0)).admit
	return listenTCP(address, func(conn *tcpConn) Conn { return newTLSConn(conn, tls.Server, config) })
}

// Dial implements Network. The handshake has a timeout of its own, which a slow link extends.
func (t TLS) Dial(address string, timeout time.Duration) (Conn, error) {
	return t.connect(context.Background(), newDialer(timeout, timeout), address)
}

func (t TLS) connect(ctx context.Context, d dialer, address string) (Conn, error) {
	socket, err := d.openSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(d.timeout, min(d.totalTimeout, queuedHandshakeTimeout))+EstimateLinkDelay(socket))
	defer cancel()
	config := t.Client().Clone()
	if t.Server != nil {
		config.NextProtos = []string{peerProtocol}
	}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dialer has parsed it.
	}
	conn := newTLSConn(socket, tls.Client, config)
	if err := conn.completeHandshake(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// CertifiedNetwork is a Network on which this process presents a certificate.
type CertifiedNetwork interface {
	// CheckCertificate returns an identifier of the certificate that new connections get, and the
	// reason why a caller of address would refuse it now, if any. It may read a file.
	CheckCertificate(address string) (id string, err error)
}

// CheckCertificate implements CertifiedNetwork.
func (t TLS) CheckCertificate(address string) (id string, err error) {
	keyPair, err := t.Server().GetCertificate(nil)
	if err != nil {
		return "", err
	}
	id = keyPair.Leaf.SerialNumber.Text(16)
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return id, err
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{Roots: t.Client().RootCAs, DNSName: host, KeyUsages: []x509.ExtKeyUsage{usage}}
		if _, err := keyPair.Leaf.Verify(options); err != nil {
			return id, fmt.Errorf("verify the certificate for %s: %w", address, err)
		}
	}
	return id, nil
}

// IsValidityError reports whether a certificate was refused because it has expired or is not yet valid.
func IsValidityError(err error) bool {
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	return isInvalid && invalid.Reason == x509.Expired
}

// IsCertificateError reports whether a dial failed because the peer's certificate is not trusted.
func IsCertificateError(err error) bool {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return isCertificateError
}

// PeerCertificate returns the verified certificate of conn's peer, or nil.
func PeerCertificate(conn Conn) *x509.Certificate {
	if encrypted, ok := conn.(*tlsConn); ok {
		if chains := encrypted.ConnectionState().VerifiedChains; len(chains) > 0 {
			return chains[0][0]
		}
	}
	return nil
}
