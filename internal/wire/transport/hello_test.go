package transport

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// versionSession answers each request with the version of its connection.
type versionSession struct{}

func (versionSession) Screen(Header) (bool, error) { return false, nil }
func (versionSession) Handle(request *Request)     { request.ReplyJSON(request.Version(), nil) }

func startVersionServer(t *testing.T) (address string) {
	listener, err := platform.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(platform.System{}, slog.New(slog.DiscardHandler))
	t.Cleanup(func() {
		_ = listener.Close()
		server.Close()
	})
	go func() { _ = server.Serve(listener, nil, func(platform.Conn) Session { return versionSession{} }) }()
	return listener.(interface{ Addr() net.Addr }).Addr().String()
}

func TestHandlerHasTheLatestVersion(t *testing.T) {
	client := NewClient(platform.System{}, platform.TCP{}, startVersionServer(t), "")
	defer client.Disconnect()
	var actual protocol.Version
	if err := client.CallJSON(t.Context(), protocol.TypeStatus, nil, &actual, time.Minute); err != nil || actual != protocol.LatestVersion {
		t.Errorf("handler's version = %d, %v; expected %d", actual, err, protocol.LatestVersion)
	}
}

func TestServerSelectsTheLowerVersion(t *testing.T) {
	address := startVersionServer(t)
	latest := string(EncodeJSON(protocol.LatestVersion))
	latestResponse := string(EncodeJSON(protocol.HelloResponse{Version: protocol.LatestVersion}))
	type exchange struct{ hello, expectedResponse string }
	for _, testCase := range []struct {
		name            string
		exchanges       []exchange
		expectedVersion string
	}{
		{"no hello", nil, "1"},
		{"hello of 2f5e6884", []exchange{{`{"token":"","map_format":3}`, ""}}, "1"},
		{"oldest version", []exchange{{`{"version":1}`, `{"version":1}`}}, "1"},
		{"negative version", []exchange{{`{"version":-1}`, `{"version":1}`}}, "1"},
		{"later release", []exchange{{`{"version":1000}`, latestResponse}}, latest},
		{"second hello", []exchange{{`{"version":1}`, `{"version":1}`}, {`{"version":2}`, `{"version":1}`}}, "1"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			stream, err := platform.TCP{}.Dial(address, time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			conn := NewConn(platform.System{}, stream)
			defer conn.Close()
			expectReply := func(frame Frame, expected string) {
				conn.Send(frame)
				header, body, err := conn.ReadFrame()
				if err != nil || header.Type != protocol.TypeReply || string(body.Bytes) != expected {
					t.Fatalf("response to type %d = %+v, %v, %v; expected a reply with %q", frame.Type, header, body, err, expected)
				}
			}
			for _, step := range testCase.exchanges {
				expectReply(Frame{Type: protocol.TypeHello, Prefix: []byte(step.hello)}, step.expectedResponse)
			}
			expectReply(Frame{Type: protocol.TypeStatus, CallID: 1}, testCase.expectedVersion)
		})
	}
}

func TestClientChecksTheSelectedVersion(t *testing.T) {
	// The expected version 0 stands for an error.
	for response, expected := range map[string]protocol.Version{"": 1, `{"version":1}`: 1, `{"version":2}`: 2, `{"version":0}`: 0, `{"version":1000}`: 0, "{": 0} {
		network := &memoryNetwork{passesHello: true, handle: func(conn *Conn, header Header, _ *buffer.Buffer) {
			if header.Type != protocol.TypeHello {
				conn.Send(Frame{Type: protocol.TypeError, CallID: header.CallID, Prefix: EncodeJSON(protocol.Errorf(protocol.InvalidArgument, "unknown request"))})
				return
			}
			conn.Send(Frame{Type: protocol.TypeReply}) // A notice may precede the response.
			conn.Send(Frame{Type: protocol.TypeReply, CallID: header.CallID, Prefix: []byte(response)})
		}}
		runClientTest(t, network, "", func(t *testing.T, client *Client) {
			err := client.CallJSON(t.Context(), protocol.TypeWatch, nil, nil, time.Second)
			if errors.Is(err, protocol.InvalidArgument) != (expected != 0) || strings.Contains(err.Error(), "runs a release before") != (expected == protocol.OldestVersion) {
				t.Errorf("response %q: refusal = %v, expected one at version %d", response, err, expected)
			}
			stream, _ := network.Dial("", 0) // It fails only without a handler.
			conn := NewConn(platform.System{}, stream)
			defer conn.Close()
			conn.SendHello("")
			if err := conn.ReadHelloResponse(); (err == nil) != (expected != 0) || conn.Version() != max(expected, protocol.OldestVersion) {
				t.Errorf("response %q: stream's version = %d, %v; expected %d", response, conn.Version(), err, expected)
			}
		})
	}
}
