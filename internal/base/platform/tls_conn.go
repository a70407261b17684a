package platform

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// tlsConn is a TLS 1.3 connection. crypto/tls runs the handshake, and then hands its traffic secrets to a recordReader and a
// recordWriter, as it would to the kernel's TLS. Unlike crypto/tls, those move many records with one system call,
// write without blocking, and keep no buffer while the connection is idle. See journal/connection-cost.md.
type tlsConn struct {
	socket *tcpConn
	reader recordReader
	writer recordWriter
	// isEstablished is true once the handshake has succeeded and has set the keys and peerCertificate.
	isEstablished   atomic.Bool
	peerCertificate *x509.Certificate

	handshakeOnce sync.Once
	// handshake is nil after handshakeOnce.
	handshake    *handshakeConn
	handshakeErr error
}

// newTLSConn does not modify config.
func newTLSConn(socket *tcpConn, isClient bool, config *tls.Config) *tlsConn {
	c := &tlsConn{socket: socket}
	c.reader = recordReader{source: socket, isClient: isClient, isUpdateRequested: &c.writer.isUpdateRequested}
	c.writer.sink = socket
	c.handshake = &handshakeConn{tcpConn: socket, reader: &c.reader, config: config}
	return c
}

func (c *tlsConn) completeHandshake(ctx context.Context) error {
	if c.isEstablished.Load() {
		return nil
	}
	c.handshakeOnce.Do(func() {
		c.handshakeErr = c.runHandshake(ctx)
		c.handshake = nil
		c.isEstablished.Store(c.handshakeErr == nil)
	})
	return c.handshakeErr
}

func (c *tlsConn) runHandshake(ctx context.Context) (err error) {
	defer c.handshake.slot.release()
	secrets := &trafficSecrets{}
	config := c.handshake.config.Clone()
	config.MinVersion = tls.VersionTLS13
	// A ticket would be the first record under the server's key, which the recordWriter starts at sequence 0.
	config.SessionTicketsDisabled = true
	if config.KeyLogWriter == nil {
		config.KeyLogWriter = io.Discard
	}
	config.KeyLogWriter = io.MultiWriter(secrets, config.KeyLogWriter)
	start, readSecret, writeSecret := tls.Server, &secrets.client, &secrets.server
	if c.reader.isClient {
		start, readSecret, writeSecret = tls.Client, &secrets.server, &secrets.client
	}
	conn := start(c.handshake, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	state := conn.ConnectionState()
	if len(state.VerifiedChains) > 0 {
		c.peerCertificate = state.VerifiedChains[0][0]
	}
	if c.reader.key, err = newTrafficKey(state.CipherSuite, *readSecret); err != nil {
		return err
	}
	c.writer.key, err = newTrafficKey(state.CipherSuite, *writeSecret)
	return err
}

func (c *tlsConn) Read(destination []byte) (int, error) {
	if err := c.completeHandshake(context.Background()); err != nil {
		return 0, err
	}
	return c.reader.read(destination)
}

// WaitForInput implements InputWaiter.
func (c *tlsConn) WaitForInput() error {
	if err := c.completeHandshake(context.Background()); err != nil {
		return err
	}
	return c.reader.waitForInput(smallInputBytes)
}

func (c *tlsConn) WriteBuffers(buffers [][]byte) error {
	if err := c.completeHandshake(context.Background()); err != nil {
		return err
	}
	return c.writer.write(buffers)
}

func (c *tlsConn) TryWrite(buffers [][]byte) (count int, needsFlush bool) {
	if !c.isEstablished.Load() {
		return 0, false
	}
	return c.writer.tryWrite(buffers)
}

// Close skips the close_notify alert. Frames carry their length, so a truncated
// stream is detected without it.
func (c *tlsConn) Close() error { return c.socket.Close() }

func (c *tlsConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (c *tlsConn) SetReadDeadline(deadline time.Time) error {
	return c.socket.SetReadDeadline(deadline)
}

func (c *tlsConn) SetWriteDeadline(deadline time.Time) error {
	return c.socket.SetWriteDeadline(deadline)
}

// handshakeConn is the socket of crypto/tls. Each read stays within one record, so those after the handshake remain in reader.
type handshakeConn struct {
	*tcpConn
	reader *recordReader
	config *tls.Config
	slot   handshakeSlot
	// remainingBytes of the current record are not returned yet.
	remainingBytes int
}

func (c *handshakeConn) Read(destination []byte) (int, error) {
	r := c.reader
	for len(r.records) == 0 || c.remainingBytes == 0 && len(r.records) < recordHeaderBytes {
		if err := r.receive(smallInputBytes); err != nil {
			return 0, err
		}
	}
	if c.remainingBytes == 0 {
		c.remainingBytes = decodeRecordBytes(r.records)
	}
	count := copy(destination, r.records[:min(len(r.records), c.remainingBytes)])
	r.records = r.records[count:]
	c.remainingBytes -= count
	r.shrinkInput()
	return count, nil
}

func (c *handshakeConn) Write(records []byte) (int, error) {
	c.slot.release()
	return c.tcpConn.Write(records)
}
