package platform

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// handshakeFixture is a TLS server whose queue has one slot.
type handshakeFixture struct {
	t       *testing.T
	network TLS
	queue   handshakeQueue
	address string
	// arrivals gets a value for each ClientHello, and results the outcome of each handshake.
	arrivals chan struct{}
	results  chan error
	lastConn atomic.Pointer[recordConn]
}

func newHandshakeFixture(t *testing.T) *handshakeFixture {
	f := &handshakeFixture{t: t, network: newTLSNetwork(), queue: newHandshakeQueue(1), arrivals: make(chan struct{}, 16), results: make(chan error, 16)}
	config := f.network.Server()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		f.lastConn.Store(hello.Conn.(*recordConn))
		f.arrivals <- struct{}{}
		return f.queue.admit(hello)
	}
	listener, err := listenTCP("127.0.0.1:0", func(conn *tcpConn) Conn { return newTLSConn(conn, tls.Server, config) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	f.address = listener.(tcpListener).Addr().String()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				f.results <- conn.(*tlsConn).completeHandshake(context.Background())
			}()
		}
	}()
	return f
}

// startClient returns once the server has the ClientHello of a client without a server's identity.
func (f *handshakeFixture) startClient(ctx context.Context, config *tls.Config) (result <-chan error) {
	results := make(chan error, 1)
	go func() {
		conn, err := TLS{Client: func() *tls.Config { return config }}.connect(ctx, newDialer(time.Minute, time.Minute), f.address)
		if err == nil {
			_ = conn.Close()
		}
		results <- err
	}()
	<-f.arrivals
	return results
}

func (f *handshakeFixture) expectSuccess(result <-chan error) {
	f.t.Helper()
	if err := <-result; err != nil {
		f.t.Fatalf("handshake = %v, expected success", err)
	}
}

func TestHandshakeOfAServerPassesTheQueuedClients(t *testing.T) {
	f := newHandshakeFixture(t)
	slot := <-f.queue
	queued := f.startClient(t.Context(), f.network.Client())
	conn, err := f.network.Dial(f.address, 20*time.Second)
	if err != nil {
		t.Fatalf("Dial of a server = %v, expected success while the queue has no slot", err)
	}
	defer conn.Close()
	f.expectSuccess(f.results)
	if len(queued) > 0 || len(f.results) > 0 {
		t.Fatal("the handshake of a client ended, expected it to wait for a slot")
	}
	f.queue <- slot
	f.expectSuccess(queued)
}

func TestHandshakeHoldsNoSlotWhileItWaitsForItsClient(t *testing.T) {
	f := newHandshakeFixture(t)
	stalledConfig := f.network.Client()
	stalledConfig.VerifyConnection = func(tls.ConnectionState) error {
		<-t.Context().Done()
		return nil
	}
	isStalled := make(chan struct{})
	stalledConfig.VerifyPeerCertificate = func([][]byte, [][]*x509.Certificate) error {
		close(isStalled)
		return nil
	}
	f.startClient(t.Context(), stalledConfig)
	<-isStalled
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	f.expectSuccess(f.startClient(ctx, f.network.Client()))
}

func TestAbandonedHandshakeIsNotComputed(t *testing.T) {
	f := newHandshakeFixture(t)
	slot := <-f.queue
	ctx, cancel := context.WithCancel(t.Context())
	abandoned := f.startClient(ctx, f.network.Client())
	cancel()
	if err := <-abandoned; err == nil {
		t.Fatal("the canceled handshake succeeded, expected an error")
	}
	if err := PollUntil(t.Context(), time.Minute, func() error {
		if !(Socket{f.lastConn.Load().Conn}).isClosedByPeer() {
			return errors.New("the server's socket is open")
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	f.queue <- slot
	if err := <-f.results; !errors.Is(err, net.ErrClosed) {
		t.Errorf("handshake = %v, expected it to end in the queue", err)
	}
	f.expectSuccess(f.startClient(t.Context(), f.network.Client()))
}

func TestHandshakeSlotRestsAfterItsQuantum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueue(1)
		start := time.Now()
		for range 9 {
			slot := queue.acquire()
			time.Sleep(handshakeQuantum / 4)
			slot.release()
		}
		if actual, expected := time.Since(start), 9*handshakeQuantum/4+2*handshakeRest; actual != expected {
			t.Errorf("9 handshakes of a quarter of a quantum took %v, expected %v", actual, expected)
		}
	})
}
