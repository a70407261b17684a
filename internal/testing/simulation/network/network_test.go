package network

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// testLink is a connection from a client to a server.
type testLink struct {
	*scheduler.Scheduler
	network                *Network
	process                *scheduler.Process
	clientHost, serverHost *Host
	sockets                *Sockets
	clientEnd, serverEnd   platform.Conn
}

func runWithLink(t *testing.T, test func(link *testLink)) {
	t.Helper()
	s := scheduler.New(1)
	link := &testLink{Scheduler: s, network: New(s), process: s.NewProcess("test")}
	link.clientHost = link.network.AddHost("client")
	link.serverHost = link.network.AddHost("server")
	link.process.Go(func() {
		listener, err := link.serverHost.Attach(link.process).Listen("server")
		link.sockets = link.clientHost.Attach(link.process)
		if err == nil {
			link.clientEnd, err = link.sockets.Dial("server", time.Second)
		}
		if err == nil {
			link.serverEnd, err = listener.Accept()
		}
		if err == nil {
			test(link)
		}
		s.Stop(err)
	})
	if err := s.Run(); err != nil {
		t.Fatal(err)
	}
}

func TestEndOfAProcessIsVisibleToItsPeer(t *testing.T) {
	runWithLink(t, func(link *testLink) {
		writeErr := link.serverEnd.WriteBuffers([][]byte{[]byte("last "), []byte("reply")})
		link.serverHost.CloseSockets()
		if actual, err := io.ReadAll(link.clientEnd); string(actual) != "last reply" || err != nil || writeErr != nil {
			t.Errorf("received %q with errors %v and %v, expected the last reply", actual, writeErr, err)
		}
		if _, err := link.sockets.Dial("server", time.Second); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("Dial = %v, expected a refusal", err)
		}
	})
}

func TestPowerLossIsSilentUntilTheHostReturns(t *testing.T) {
	runWithLink(t, func(link *testLink) {
		link.serverHost.PowerOff()
		_ = link.clientEnd.WriteBuffers([][]byte{[]byte("request")})
		_ = link.clientEnd.SetReadDeadline(link.process.Now().Add(time.Second))
		if _, err := link.clientEnd.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("Read = %v, expected a timeout", err)
		}
		link.serverHost.Attach(link.process)
		_ = link.clientEnd.SetReadDeadline(time.Time{})
		if _, err := link.clientEnd.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("Read = %v, expected a reset", err)
		}
	})
}

func TestRetransmissionBacksOffDuringAPartition(t *testing.T) {
	runWithLink(t, func(link *testLink) {
		link.After(7*time.Second, link.network.Block(link.clientHost, link.serverHost))
		_ = link.clientEnd.WriteBuffers([][]byte{[]byte("request")})
		_, err := link.serverEnd.Read(make([]byte, 1))
		// The attempts follow delays of 0.2, 0.4, 0.8, 1.6, 3.2 and 6.4 s.
		if actual, expected := link.Now().Round(100*time.Millisecond), 12600*time.Millisecond; actual != expected || err != nil {
			t.Errorf("data arrived after %v with error %v, expected %v", actual, err, expected)
		}
	})
}

func TestConnectionsTakeTurnsOnALimitedLink(t *testing.T) {
	runWithLink(t, func(link *testLink) {
		link.clientHost.BytesPerSecond = 100_000
		link.clientHost.ExtraLatency = 500 * time.Millisecond
		other, err := link.sockets.Dial("server", time.Minute)
		start := link.Now()
		err = errors.Join(err, other.WriteBuffers([][]byte{make([]byte, 1_000_000)}), link.clientEnd.WriteBuffers([][]byte{make([]byte, 200_000)}))
		_, readErr := io.ReadFull(link.serverEnd, make([]byte, 200_000))
		// The transfer has half of the link, and is delayed once.
		if actual, expected := (link.Now() - start).Round(250*time.Millisecond), 4500*time.Millisecond; actual != expected || err != nil || readErr != nil {
			t.Errorf("data arrived after %v with errors %v and %v, expected %v", actual, err, readErr, expected)
		}
	})
}
