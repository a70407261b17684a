//go:build linux && long

package security_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func TestAppendTokenRepeatsPutButReadsNoObject(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	createToken(t, c, "append", "--role=append", "--scope=lab1")
	writer := c.NewClient(c.JoinPath("append"))
	for name, size := range map[string]int{"lab1/byte": 1, "lab1/small": 30, "lab1/largest-inline": 64 << 10, "lab1/tree": 64<<10 + 1} {
		content := bytes.Repeat([]byte("a"), size)
		for range 2 {
			if object, err := writer.PutObject(t.Context(), name, bytes.NewReader(content)); err != nil || object.Size != int64(size) {
				t.Errorf("PutObject(%q) = %+v, %v; expected %d bytes", name, object, err, size)
			}
		}
		if _, err := writer.PutObject(t.Context(), name, bytes.NewReader(bytes.ToUpper(content))); !errors.Is(err, client.ErrWritten) {
			t.Errorf("PutObject(%q) with other content: error = %v, expected %v", name, err, client.ErrWritten)
		}
		reader, err := writer.OpenObject(t.Context(), name)
		testutil.RequireNoError(t, err)
		for _, length := range []int64{1, reader.Size} {
			var actual bytes.Buffer
			if err := reader.WriteRange(t.Context(), &actual, 0, length); !errors.Is(err, client.ErrPermissionDenied) || actual.Len() > 0 {
				t.Errorf("read of %q returned %d bytes and error %v, expected %v", name, actual.Len(), err, client.ErrPermissionDenied)
			}
		}
	}
}

func TestConnectionWithoutValidTokenIsClosed(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	config, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	network := platform.TLS{Client: func() *tls.Config { return config }}
	request := transport.Frame{Type: protocol.TypeStatus, CallID: 1}
	// exchangeFrames sends frames, and returns the error of the first failed read.
	exchangeFrames := func(conn *transport.Conn, frames ...transport.Frame) error {
		for _, frame := range frames {
			conn.Send(frame)
			_, body, err := clustertest.ReadResponse(conn)
			body.Release()
			if err != nil {
				return err
			}
		}
		return nil
	}
	connect := func(frames ...transport.Frame) *transport.Conn {
		stream, err := network.Dial(c.Inventory.Servers[0].FormatAddress(), requestTimeout)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, stream.SetReadDeadline(time.Now().Add(3*requestTimeout)))
		conn := transport.NewConn(platform.System{}, stream)
		t.Cleanup(conn.Close)
		testutil.RequireNoError(t, exchangeFrames(conn, frames...))
		return conn
	}
	buildHello := func(token string) transport.Frame {
		return transport.Frame{Type: protocol.TypeHello, CallID: 1, Prefix: encodeJSON(protocol.HelloRequest{Token: token})}
	}

	valid := connect(buildHello(createToken(t, c, "valid", "--role=read")))
	revokedHello := buildHello(createToken(t, c, "revoked", "--role=read"))
	revokedLater := connect(revokedHello, request)
	c.Run("admin", "token", "revoke", "revoked")
	var group sync.WaitGroup
	for name, testCase := range map[string]struct {
		conn *transport.Conn
		// repeated is sent until the connection ends. Without it the connection is idle.
		repeated []transport.Frame
	}{
		"idle after a request":       {connect(request), nil},
		"idle after an unknown type": {connect(transport.Frame{Type: 255, CallID: 1}), nil},
		"idle after an empty token":  {connect(buildHello("")), nil},
		"idle after a forged token":  {connect(buildHello("forged")), nil},
		"idle after expiry":          {connect(buildHello(createToken(t, c, "expiring", "--role=read", "--lifetime=2s"))), nil},
		"busy without a token":       {connect(), []transport.Frame{request}},
		"busy after revocation":      {revokedLater, []transport.Frame{revokedHello, request}},
	} {
		group.Go(func() {
			var err error
			if testCase.repeated == nil {
				_, _, err = clustertest.ReadResponse(testCase.conn)
			}
			for ; err == nil; time.Sleep(100 * time.Millisecond) {
				err = exchangeFrames(testCase.conn, testCase.repeated...)
			}
			if errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s: the connection is still open after %v", name, 3*requestTimeout)
			}
		})
	}
	group.Wait()
	if err := exchangeFrames(valid, request); err != nil {
		t.Errorf("idle connection with a valid token: %v", err)
	}
}
