package transport

import (
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type emptyReplySession struct{}

func (emptyReplySession) Screen(Header) (bool, error) { return false, nil }
func (emptyReplySession) Handle(request *Request)     { request.Reply(nil, nil) }

func startEmptyReplyServer(t *testing.T, descriptors *semaphore.Weighted) (server *Server, address string) {
	t.Helper()
	listener, err := platform.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	address = listener.(interface{ Addr() net.Addr }).Addr().String()
	server = NewServer(platform.System{}, slog.New(slog.DiscardHandler))
	go func() {
		_ = server.Serve(listener, descriptors, func(platform.Conn) Session { return emptyReplySession{} })
	}()
	return server, address
}

func TestPeersConnectWhileClientsHoldEveryDescriptor(t *testing.T) {
	_, address := startEmptyReplyServer(t, semaphore.NewWeighted(1))

	for _, step := range []struct {
		requestType protocol.Type
		expected    error
	}{{protocol.TypeStatus, nil}, {protocol.TypeStatus, protocol.Overloaded}, {protocol.TypeReplicate, nil}} {
		client := NewClient(platform.System{}, platform.TCP{}, address, "")
		defer client.Disconnect()
		if actual := client.CallJSON(t.Context(), step.requestType, nil, nil, time.Minute); !errors.Is(actual, step.expected) {
			t.Fatalf("request of type %d: error = %v, expected %v", step.requestType, actual, step.expected)
		}
	}
}
