package platform

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"time"
)

// TLS is the operating system's Network with encryption. The functions are
// called for each Dial and Listen.
type TLS struct {
	Client, Server func() *tls.Config
}

// Listen implements Network. The handshake runs during a connection's first read.
func (t TLS) Listen(address string) (Listener, error) {
	config := t.Server()
	return listenTCP(address, func(conn *tcpConn) Conn { return newTLSConn(conn, tls.Server, config) })
}

// Dial implements Network. The timeout includes the handshake.
func (t TLS) Dial(address string, timeout time.Duration) (Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := t.Client()
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // The dialer has parsed it.
	}
	conn := newTLSConn(newTCPConn(socket), tls.Client, config)
	if err := conn.completeHandshake(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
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
