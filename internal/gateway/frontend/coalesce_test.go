package frontend

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func connectStallConn(t *testing.T, stallTimeout time.Duration) (local *stallConn, peer net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { peer.Close() })
	accepted, err := DetectStalls(listener, stallTimeout).Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	local, _ = accepted.(*stallConn)
	return local, peer
}

func TestHeldWritesKeepTheirOrderBeyondTheCapacity(t *testing.T) {
	local, peer := connectStallConn(t, time.Minute)
	var expected []byte
	local.holdWrites(256)
	for index, sizeBytes := range []int{100, 100, 100, 1000, 1, 255, 0, 7} {
		data := bytes.Repeat([]byte{byte(index)}, sizeBytes)
		expected = append(expected, data...)
		_, err := local.Write(data)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, errors.Join(local.releaseWrites(), local.Close()))
	if actual, err := io.ReadAll(peer); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the peer read %v, %v; expected %v", actual, err, expected)
	}
}

func TestNothingFollowsHeldWritesThatStalled(t *testing.T) {
	local, _ := connectStallConn(t, 20*time.Millisecond)
	var err error
	for data := make([]byte, maxCoalescedBytes); err == nil; err = local.releaseWrites() {
		local.holdWrites(len(data))
		_, err := local.Write(data)
		testutil.RequireNoError(t, err)
	}
	if _, laterError := local.Write([]byte{0}); !errors.Is(err, os.ErrDeadlineExceeded) || !errors.Is(laterError, net.ErrClosed) {
		t.Errorf("the errors are %v and %v, expected a timeout and a closed connection", err, laterError)
	}
}
