package platform

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync"
	"time"
)

// TLS is the operating system's Network with encryption. The functions are
// called for each Dial and Listen.
type TLS struct {
	Client, Server func() *tls.Config
}

// Listen implements Network. The handshake runs during a connection's first read.
func (t TLS) Listen(address string) (Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return tlsListener{listener, t.Server()}, nil
}

// Dial implements Network. The timeout includes the handshake.
func (t TLS) Dial(address string, timeout time.Duration) (Conn, error) {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: timeout}, "tcp", address, t.Client())
	if err != nil {
		return nil, err
	}
	return tlsConn{conn}, nil
}

// IsCertificateError reports whether a dial failed because the peer's certificate is not trusted.
func IsCertificateError(err error) bool {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return isCertificateError
}

// PeerCertificate returns the verified certificate of conn's peer, or nil.
func PeerCertificate(conn Conn) *x509.Certificate {
	if encrypted, ok := conn.(tlsConn); ok {
		if chains := encrypted.ConnectionState().VerifiedChains; len(chains) > 0 {
			return chains[0][0]
		}
	}
	return nil
}

type tlsListener struct {
	net.Listener
	config *tls.Config
}

func (l tlsListener) Accept() (Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tlsConn{tls.Server(conn, l.config)}, nil
}

type tlsConn struct{ *tls.Conn }

// recordWriters coalesce small buffers into one TLS record.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}

func (c tlsConn) WriteBuffers(buffers [][]byte) error {
	writer, _ := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(writer)
	writer.Reset(c.Conn)
	for _, data := range buffers {
		_, _ = writer.Write(data) // Flush returns the error.
	}
	return writer.Flush()
}

// Close skips the close_notify alert, whose write can block. Frames carry their
// length, so a truncated stream is detected without it.
func (c tlsConn) Close() error { return c.NetConn().Close() }
