package client_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

func connectOn(t *testing.T, runtime platform.Runtime, network platform.Network) *client.Client {
	t.Helper()
	c, err := client.New(platform.Inject(client.Config{Endpoints: localEndpoints()}, runtime, network))
	requireSuccess(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// coarseClock has a resolution of one hour. Its time is ahead, so that no socket's deadline is in the past.
type coarseClock struct{ platform.System }

func (coarseClock) Now() time.Time { return time.Now().Truncate(time.Hour).Add(time.Hour) }

func TestEqualUploadInTheSameClockTickIsNotNew(t *testing.T) {
	_, name := connectTest(t)
	for index, expected := range []error{nil, client.ErrWritten} {
		_, err := connectOn(t, coarseClock{}, platform.TCP{}).PutObject(t.Context(), name, strings.NewReader("lock"), client.RequireNew())
		if !errors.Is(err, expected) {
			t.Errorf("upload %d: %v, expected %v", index, err, expected)
		}
	}
}

// replyDropper ends the first connection that receives bytes after it has sent marker.
type replyDropper struct {
	platform.TCP
	marker     []byte
	hasDropped atomic.Bool
}

func (d *replyDropper) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	conn, err := d.TCP.Dial(address, timeout)
	if err != nil {
		return nil, err
	}
	return &droppingConn{Conn: conn, dropper: d}, nil
}

type droppingConn struct {
	platform.Conn
	dropper       *replyDropper
	hasSentMarker atomic.Bool
}

func (c *droppingConn) WriteBuffers(buffers [][]byte) error {
	if bytes.Contains(bytes.Join(buffers, nil), c.dropper.marker) {
		c.hasSentMarker.Store(true)
	}
	return c.Conn.WriteBuffers(buffers)
}

func (c *droppingConn) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination)
	if c.hasSentMarker.Load() && !c.dropper.hasDropped.Swap(true) {
		return 0, io.ErrUnexpectedEOF
	}
	return count, err
}

func TestUploadIsNewAfterALostReply(t *testing.T) {
	_, name := connectTest(t)
	network := &replyDropper{marker: []byte(name)}
	_, err := connectOn(t, platform.System{}, network).PutObject(t.Context(), name, strings.NewReader("lock"), client.RequireNew())
	if err != nil || !network.hasDropped.Load() {
		t.Errorf("error=%v has_dropped=%t, expected success after a dropped reply", err, network.hasDropped.Load())
	}
}
