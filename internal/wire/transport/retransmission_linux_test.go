package transport

import (
	"bytes"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func hasPort(socketAddress unix.Sockaddr, address net.Addr) bool {
	actual, isIPv4 := socketAddress.(*unix.SockaddrInet4)
	expected, _ := address.(*net.TCPAddr)
	return isIPv4 && actual.Port == expected.Port
}

// readAcceptedLimit returns the retransmission limit of this process's socket that is the peer of stream.
func readAcceptedLimit(t *testing.T, stream platform.Conn) time.Duration {
	const maxDescriptor = 1 << 16
	client, _ := stream.(net.Conn)
	for descriptor := range maxDescriptor {
		peer, _ := unix.Getpeername(descriptor)
		local, _ := unix.Getsockname(descriptor)
		if hasPort(peer, client.LocalAddr()) && hasPort(local, client.RemoteAddr()) {
			milliseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
			if err != nil {
				t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
			}
			return time.Duration(milliseconds) * time.Millisecond
		}
	}
	t.Fatalf("no socket has the peer %v", client.LocalAddr())
	return 0
}

func TestOnlyAConnectionOfSmallWritesLimitsItsRetransmissionTimeout(t *testing.T) {
	const sizeBytes = 100
	s := startContentServer(t)
	stream, err := platform.TCP{}.Dial(s.address, testTimeout)
	testutil.RequireNoError(t, err)
	conn, blob := NewConn(platform.System{}, stream), bytes.Repeat([]byte{7}, sizeBytes)
	defer conn.Close()
	for _, expected := range []time.Duration{receiptRetransmissionLimit, platform.DefaultRetransmissionLimit} {
		conn.Send(Frame{Type: protocol.TypeWrite, CallID: 1, Prefix: blob})
		expectReplies(t, conn, blob, 1)
		if actual := readAcceptedLimit(t, stream); actual != expected {
			t.Errorf("limit = %v, expected %v", actual, expected)
		}
		requestContent(conn, protocol.TypeRead, sizeBytes, 1)
		expectReplies(t, conn, append([]byte("prefix"), content[:sizeBytes]...), 1)
	}
}
