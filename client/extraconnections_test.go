package client

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// droppingNetwork lists its connections, so that a test can stop one of them.
type droppingNetwork struct {
	platform.Network
	conns []*droppingConn
}

// droppingConn discards what is written while isDropping is true.
type droppingConn struct {
	platform.Conn
	isDropping   bool
	writtenBytes int
}

func (n *droppingNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	conn, err := n.Network.Dial(address, timeout)
	if err != nil {
		return nil, err
	}
	n.conns = append(n.conns, &droppingConn{Conn: conn})
	return n.conns[len(n.conns)-1], nil
}

func (c *droppingConn) WriteBuffers(buffers [][]byte) error {
	if c.isDropping {
		return nil
	}
	for _, data := range buffers {
		c.writtenBytes += len(data)
	}
	return c.Conn.WriteBuffers(buffers)
}

// appendLargeBlobs appends 192 blobs of 1 MiB from 32 tasks, and returns the connections that carried any of them.
func appendLargeBlobs(m *mockCluster) (c *Client, used []*droppingConn) {
	sockets := &droppingNetwork{Network: m.sockets}
	m.sockets, m.chains[0].isForgetful = sockets, true
	c = m.newClient()
	blob := string(make([]byte, 1<<20))
	platform.RunParallel(m.process, 192, 32, func(int) { m.appendText(c, "camera", blob) })
	for _, conn := range sockets.conns {
		if conn.writtenBytes >= len(blob) {
			used = append(used, conn)
		}
	}
	return c, used
}

func TestLargeBlobsUseExtraConnectionsOnlyOnAFastLink(t *testing.T) {
	for bytesPerSecond, expected := range map[int]int{100e6: 1, 1000e6: 1 + maxExtraConnectionCount} {
		runMock(t, 1, func(m *mockCluster, _ *Client) {
			m.clientHost.BytesPerSecond = bytesPerSecond
			if _, used := appendLargeBlobs(m); len(used) != expected {
				t.Errorf("bytes_per_second=%d: the blobs used %d connections, expected %d", bytesPerSecond, len(used), expected)
			}
		})
	}
}

func TestBrokenConnectionIsReplacedWhileTheOthersGetReceipts(t *testing.T) {
	for _, brokenIndex := range []int{0, maxExtraConnectionCount} {
		runMock(t, 1, func(m *mockCluster, _ *Client) {
			m.clientHost.BytesPerSecond = 1000e6
			c, used := appendLargeBlobs(m)
			used[brokenIndex].isDropping = true
			const taskCount, maxLatency = 1 + maxExtraConnectionCount, disconnectTimeout + time.Second
			blob := string(make([]byte, 256<<10))
			endTime := m.scheduler.Now() + maxLatency
			var longest time.Duration
			platform.RunParallel(m.process, taskCount, taskCount, func(int) {
				for ; m.scheduler.Now() < endTime; m.scheduler.Sleep(20 * time.Millisecond) {
					_, latency := m.appendText(c, "camera", blob, Pinned())
					longest = max(longest, latency)
				}
			})
			if longest < connectionTestDelay || longest > maxLatency {
				t.Errorf("broken_index=%d: the longest append took %v, expected %v to %v", brokenIndex, longest, connectionTestDelay, maxLatency)
			}
		})
	}
}
