package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// The durations in this file are virtual.

// slowNetwork delays each dial, as a slow name server or TLS handshake does, and each large write.
type slowNetwork struct {
	platform.Network
	mock      *mockCluster
	dialDelay time.Duration
	// selectWriteDelay may be nil. offset counts the connection's earlier bytes.
	selectWriteDelay func(offset, sizeBytes int) time.Duration
	writtenBytes     int
}

type slowConn struct {
	platform.Conn
	network *slowNetwork
	offset  int
}

func (n *slowNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	n.mock.scheduler.Sleep(n.dialDelay)
	conn, err := n.Network.Dial(address, timeout)
	if err != nil || n.selectWriteDelay == nil {
		return conn, err
	}
	return &slowConn{Conn: conn, network: n}, nil
}

func (c *slowConn) WriteBuffers(buffers [][]byte) error {
	sizeBytes := 0
	for _, data := range buffers {
		sizeBytes += len(data)
	}
	c.network.mock.scheduler.Sleep(c.network.selectWriteDelay(c.offset, sizeBytes))
	c.offset += sizeBytes
	c.network.writtenBytes += sizeBytes
	return c.Conn.WriteBuffers(buffers)
}

func TestRequestsSucceedIfEachConnectionTakesSecondsToOpen(t *testing.T) {
	runMockWithLoad(t, 2, func(m *mockCluster, _ *Client) {
		m.sockets = &slowNetwork{Network: m.sockets, mock: m, dialDelay: 7 * time.Second}
		receipt, err := m.newClient().Append(t.Context(), "camera", []byte("frame"))
		m.requireSuccess(err)
		_, err = m.newClient().ReadReceipt(t.Context(), receipt)
		m.requireSuccess(err)
		if status, err := m.newClient().Status(t.Context()); err != nil || len(status.Unreachable) > 0 {
			t.Errorf("Status: error=%v unreachable=%v, expected every server to answer", err, status.Unreachable)
		}
	})
}

func TestBlobIsSentOnceAlthoughARetransmissionWaitsInADeepQueue(t *testing.T) {
	const blobBytes, bytesPerSecond, lossOffset, queueDelay = 8 << 20, 250_000, 4 << 20, 8 * time.Second
	runMockWithLoad(t, 1, func(m *mockCluster, _ *Client) {
		link := &slowNetwork{Network: m.sockets, mock: m, selectWriteDelay: func(offset, sizeBytes int) time.Duration {
			if offset <= lossOffset && lossOffset < offset+sizeBytes {
				return queueDelay
			}
			return time.Duration(sizeBytes) * time.Second / bytesPerSecond
		}}
		m.sockets = link
		if _, err := m.newClient().Append(t.Context(), "camera", make([]byte, blobBytes)); err != nil || link.writtenBytes > blobBytes*101/100 {
			t.Errorf("error=%v written_bytes=%d, expected a receipt after about %d bytes", err, link.writtenBytes, blobBytes)
		}
	})
}

func TestDiscoveryFindsOneWorkingEndpointAmongManySilentOnes(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, _ *Client) {
		endpoints := []string{m.chains[0].servers[0].server.Address}
		for index := range 59 {
			host := m.network.AddHost(fmt.Sprintf("silent-%d:1", index))
			host.PowerOff()
			endpoints = append(endpoints, host.Address)
		}
		for range 10 {
			c, err := New(platform.Inject(Config{Endpoints: endpoints, Timeout: 12 * time.Second}, m.process, m.sockets))
			m.requireSuccess(err)
			m.appendText(c, "camera", "frame")
		}
	})
}

func TestSlowAppendOutlastsEpochChanges(t *testing.T) {
	const blobBytes, bytesPerSecond, epochInterval = 8 << 20, 250_000, 15 * time.Second
	for name, testCase := range map[string]struct {
		epochCount        int
		isSuccessExpected bool
	}{"rolling restart": {9, true}, "endless changes": {2 * maxEpochFailures, false}} {
		t.Run(name, func(t *testing.T) {
			runMockWithLoad(t, 1, func(m *mockCluster, _ *Client) {
				m.sockets = &slowNetwork{Network: m.sockets, mock: m, selectWriteDelay: func(_, sizeBytes int) time.Duration {
					return time.Duration(sizeBytes) * time.Second / bytesPerSecond
				}}
				m.process.Go(func() {
					for range testCase.epochCount {
						m.scheduler.Sleep(epochInterval)
						m.changeEpoch(0, 0, 1, 2)
					}
				})
				_, err := m.newClient().Append(t.Context(), "camera", make([]byte, blobBytes))
				if testCase.isSuccessExpected {
					m.requireSuccess(err)
				} else {
					expectCode(t, err, ErrUnavailable)
				}
			})
		})
	}
}
