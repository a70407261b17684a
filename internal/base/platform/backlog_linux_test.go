package platform

import (
	"net"
	"testing"
	"time"
)

func TestBacklogOfAnUnreadConnectionStaysNearItsLimit(t *testing.T) {
	const limitBytes = 128 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := TCP{}.Dial(listener.Addr().String(), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	LimitBacklog(conn, limitBytes)
	conn.(NonblockingWriter).TryWrite([][]byte{make([]byte, 64<<20)})
	if actual := MeasureBacklog(conn); actual == 0 || actual > 2*limitBytes {
		t.Errorf("backlog = %d bytes, expected 1 to %d", actual, 2*limitBytes)
	}
	_ = conn.Close()
	if actual := MeasureBacklog(conn); actual != 0 {
		t.Errorf("backlog of a closed connection = %d bytes, expected 0", actual)
	}
}
