package platform

import (
	"crypto/tls"
	"net"
	"testing"
)

func TestLimitedHandshakeHoldsASlotUntilItsFirstWrite(t *testing.T) {
	network, limiter := newTLSNetwork(), HandshakeLimiter{newHandshakeQueue(1)}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	// crypto/tls calls GetCertificate between the admission and the first write.
	freeSlotCounts := make(chan int, 1)
	config := network.Server()
	certificate := config.Certificates[0]
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		freeSlotCounts <- len(limiter.queue)
		return &certificate, nil
	}
	listener := limiter.NewListener(inner, config)
	// The connections stay open, so each handshake needs the slot that the first write of the previous one has released.
	for range 3 {
		dialErrors := make(chan error, 1)
		go func() {
			conn, err := tls.Dial("tcp", inner.Addr().String(), network.Client())
			if err == nil {
				t.Cleanup(func() { _ = conn.Close() })
			}
			dialErrors <- err
		}()
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		if serverError, dialError := conn.(*tls.Conn).HandshakeContext(t.Context()), <-dialErrors; serverError != nil || dialError != nil {
			t.Fatalf("handshake: serverError=%v dialError=%v, expected none", serverError, dialError)
		}
		if actual := <-freeSlotCounts; actual != 0 {
			t.Errorf("%d slots were free during the key exchange, expected 0", actual)
		}
	}
}
