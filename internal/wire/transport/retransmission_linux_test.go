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

// readAcceptedLimit returns the retransmission limit of this process's socket whose peer is at address.
func readAcceptedLimit(t *testing.T, address net.Addr) time.Duration {
	const maxDescriptor = 1 << 16
	expected, _ := address.(*net.TCPAddr)
	for descriptor := range maxDescriptor {
		peer, _ := unix.Getpeername(descriptor)
		if actual, isIPv4 := peer.(*unix.SockaddrInet4); isIPv4 && actual.Port == expected.Port {
			milliseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
			if err != nil {
				t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
			}
			return time.Duration(milliseconds) * time.Millisecond
		}
	}
	t.Fatalf("no socket has the peer %v", address)
	return 0
}

func TestOnlyAConnectionOfSmallWritesLimitsItsRetransmissionTimeout(t *testing.T) {
	const sizeBytes = 100
	s := startContentServer(t)
	stream, err := platform.TCP{}.Dial(s.address, testTimeout)
	testutil.RequireNoError(t, err)
	conn, blob := NewConn(platform.System{}, stream), bytes.Repeat([]byte{7}, sizeBytes)
	defer conn.Close()
	local, _ := stream.(interface{ LocalAddr() net.Addr })
	for _, expected := range []time.Duration{receiptRetransmissionLimit, platform.DefaultRetransmissionLimit} {
		conn.Send(Frame{Type: protocol.TypeWrite, CallID: 1, Prefix: blob})
		expectReplies(t, conn, blob, 1)
		if actual := readAcceptedLimit(t, local.LocalAddr()); actual != expected {
			t.Errorf("limit = %v, expected %v", actual, expected)
		}
		requestContent(conn, protocol.TypeRead, sizeBytes, 1)
		expectReplies(t, conn, append([]byte("prefix"), content[:sizeBytes]...), 1)
	}
}
