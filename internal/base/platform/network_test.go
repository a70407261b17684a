package platform

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	mathrand "math/rand/v2"
	"net/http/httptest"
	"testing"
	"time"
)

// newTLSNetwork returns a network whose certificate is valid for 127.0.0.1.
func newTLSNetwork() TLS {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())
	return TLS{
		Client: func() *tls.Config { return &tls.Config{RootCAs: roots} },
		Server: func() *tls.Config { return &tls.Config{Certificates: source.TLS.Certificates} },
	}
}

// listen returns the address of a listener that passes each connection to serve.
func listen(t *testing.T, network Network, host string, serve func(Conn)) string {
	t.Helper()
	listener, err := network.Listen(host + ":0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serve(conn)
			_ = conn.Close()
		}
	}()
	return listener.(tcpListener).Addr().String()
}

// The peer stops reading until the socket is full, so TryWrite must leave bytes to WriteBuffers.
func TestTryWriteNeverBlocksAndKeepsOrder(t *testing.T) {
	for name, network := range map[string]Network{"tcp": TCP{}, "tls": newTLSNetwork()} {
		t.Run(name, func(t *testing.T) {
			isFull, received := make(chan struct{}), make(chan []byte, 1)
			conn, err := network.Dial(listen(t, network, "127.0.0.1", func(conn Conn) {
				first := make([]byte, 1)
				_, _ = io.ReadFull(conn, first)
				<-isFull
				rest, _ := io.ReadAll(conn)
				received <- append(first, rest...)
			}), time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			expected, random := make([]byte, 96<<20), mathrand.New(mathrand.NewPCG(1, 2))
			_, _ = rand.Read(expected)
			offset := 0
			for {
				data := expected[offset:][:1+random.IntN(flushBytes)]
				count, needsFlush := conn.(NonblockingWriter).TryWrite([][]byte{data[:1], data[1:]})
				offset += count
				if needsFlush || count < len(data) {
					break
				}
			}
			close(isFull)
			expected = expected[:offset+3<<20]
			for _, buffers := range [][][]byte{nil, {expected[offset:][:7], nil, expected[offset+7:]}} {
				if err := conn.WriteBuffers(buffers); err != nil {
					t.Fatal(err)
				}
			}
			_ = conn.Close()
			if actual := <-received; !bytes.Equal(actual, expected) {
				t.Errorf("received %d bytes that differ from the expected %d", len(actual), len(expected))
			}
		})
	}
}

func TestDialVerifiesTheHostName(t *testing.T) {
	network := newTLSNetwork()
	address := listen(t, network, "127.0.0.2", func(conn Conn) { _, _ = io.ReadAll(conn) })
	if _, err := network.Dial(address, time.Minute); !IsCertificateError(err) {
		t.Errorf("Dial error = %v, expected a certificate error", err)
	}
}

func TestTryWriteLeavesAnEncryptionErrorToWriteBuffers(t *testing.T) {
	network := newTLSNetwork()
	conn, err := network.Dial(listen(t, network, "127.0.0.1", func(conn Conn) { _, _ = io.ReadAll(conn) }), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	encrypted, buffers := conn.(*tlsConn), [][]byte{[]byte("ACGT")}
	if err := encrypted.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if actual, _ := encrypted.TryWrite(buffers); actual != 0 || conn.WriteBuffers(buffers) == nil {
		t.Errorf("TryWrite = %d, expected 0 and then an error from WriteBuffers", actual)
	}
}
