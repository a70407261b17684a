package transport

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// memoryStream is a platform.Conn that ignores deadlines.
type memoryStream struct {
	platform.Conn
	reader io.ReadCloser
	writer io.WriteCloser
}

func (s memoryStream) Read(data []byte) (int, error)    { return s.reader.Read(data) }
func (s memoryStream) Close() error                     { return errors.Join(s.reader.Close(), s.writer.Close()) }
func (s memoryStream) SetWriteDeadline(time.Time) error { return nil }

func (s memoryStream) WriteBuffers(buffers [][]byte) error {
	_, err := s.writer.Write(bytes.Join(buffers, nil))
	return err
}

// memoryNetwork calls handle for each request, and for a hello only if passesHello is true. It refuses connections while handle is nil.
type memoryNetwork struct {
	platform.Network
	handle      func(conn *Conn, header Header, body *buffer.Buffer)
	dialCount   int
	passesHello bool
}

func (n *memoryNetwork) Dial(string, time.Duration) (platform.Conn, error) {
	n.dialCount++
	if n.handle == nil {
		return nil, syscall.ECONNREFUSED
	}
	clientReader, serverWriter := io.Pipe()
	serverReader, clientWriter := io.Pipe()
	conn, handle := NewConn(platform.System{}, memoryStream{reader: serverReader, writer: serverWriter}), n.handle
	go func() {
		defer conn.Close()
		for header, body, err := conn.ReadFrame(); err == nil; header, body, err = conn.ReadFrame() {
			if header.Type != protocol.TypeHello || n.passesHello {
				handle(conn, header, body)
			}
		}
	}()
	return memoryStream{reader: clientReader, writer: clientWriter}, nil
}

func echoRequest(conn *Conn, header Header, body *buffer.Buffer) {
	conn.Send(Frame{Type: protocol.TypeReply, CallID: header.CallID, Payload: body})
}

func runClientTest(t *testing.T, network *memoryNetwork, token string, test func(*testing.T, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(platform.System{}, network, "server-0", token)
		defer client.Disconnect()
		test(t, client)
	})
}

func TestClientMatchesReorderedResponses(t *testing.T) {
	network := &memoryNetwork{handle: func(conn *Conn, header Header, body *buffer.Buffer) {
		time.AfterFunc(time.Second/time.Duration(header.CallID), func() { echoRequest(conn, header, body) })
	}}
	runClientTest(t, network, "", func(t *testing.T, client *Client) {
		var group sync.WaitGroup
		for index := range 100 {
			group.Go(func() {
				prefix, payload := fmt.Append(nil, index), bytes.Repeat([]byte{byte(index)}, 1000*index)
				actual, err := client.Call(t.Context(), protocol.TypeRead, prefix, buffer.Copy(payload), time.Minute)
				if err != nil || !bytes.Equal(actual.Bytes, append(prefix, payload...)) {
					t.Errorf("call %d: error = %v, expected its own request body", index, err)
				}
			})
		}
		group.Wait()
		if network.dialCount != 1 {
			t.Errorf("dial count = %d, expected 1", network.dialCount)
		}
	})
}

func TestClientReconnectsAfterEachFailure(t *testing.T) {
	for expected, handle := range map[error]func(*Conn, Header, *buffer.Buffer){
		syscall.ECONNREFUSED: nil,
		ErrTimeout:           func(*Conn, Header, *buffer.Buffer) {},
		protocol.Unauthenticated: func(conn *Conn, header Header, _ *buffer.Buffer) {
			if header.Type == protocol.TypeHello {
				refusal, _ := json.Marshal(protocol.Errorf(protocol.Unauthenticated, "token expired"))
				conn.Send(Frame{Type: protocol.TypeError, CallID: header.CallID, Prefix: refusal})
			}
		},
	} {
		network := &memoryNetwork{handle: handle, passesHello: true}
		runClientTest(t, network, "token", func(t *testing.T, client *Client) {
			if actual := client.CallJSON(t.Context(), protocol.TypeStatus, nil, nil, time.Second); !errors.Is(actual, expected) {
				t.Errorf("error = %v, expected %v", actual, expected)
			}
			network.handle = echoRequest
			var actual int
			if err := client.CallJSON(t.Context(), protocol.TypeStatus, 42, &actual, time.Second); err != nil || actual != 42 {
				t.Errorf("response after %q = %d, %v; expected 42", expected, actual, err)
			}
		})
	}
}

// A refusal promises that nothing was stored, so no other failure may look like one.
func TestTransportFailureIsNotRefusal(t *testing.T) {
	for name, handle := range map[string]func(*Conn, Header, *buffer.Buffer){
		"closed connection": func(conn *Conn, _ Header, _ *buffer.Buffer) { conn.Close() },
		"other protocol": func(conn *Conn, _ Header, _ *buffer.Buffer) {
			_ = conn.stream.WriteBuffers([][]byte{[]byte("HTTP/1.1 400 Bad Request\r\n\r\n")})
		},
		"malformed error": func(conn *Conn, header Header, _ *buffer.Buffer) {
			conn.Send(Frame{Type: protocol.TypeError, CallID: header.CallID, Prefix: []byte("{")})
		},
	} {
		runClientTest(t, &memoryNetwork{handle: handle}, "", func(t *testing.T, client *Client) {
			err := client.CallJSON(t.Context(), protocol.TypeStatus, nil, nil, time.Second)
			if _, isRefusal := errors.AsType[*protocol.Error](err); err == nil || isRefusal || errors.Is(err, ErrTimeout) {
				t.Errorf("%s: error = %v, expected an immediate transport failure", name, err)
			}
		})
	}
}

func TestSendReportsDroppedFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe() // Nothing reads, so the first write blocks.
		conn, actual := NewConn(platform.System{}, memoryStream{reader: reader, writer: writer}), 0
		const expected = 4
		for index := range expected {
			if index == expected-1 {
				conn.Close()
				synctest.Wait()
			}
			conn.Send(Frame{Payload: buffer.Get(10), Sent: func() { actual++ }})
			synctest.Wait()
		}
		if actual != expected {
			t.Errorf("Sent was called %d times, expected %d", actual, expected)
		}
	})
}

func TestDecodeHeader(t *testing.T) {
	const callID = "\x07\x00\x00\x00\x00\x00\x00\x00"
	for encoded, expected := range map[string]error{
		"CS\x01\x0c\x00\x00\x00\x01" + callID: nil,
		"CS\x01\x0c\x01\x00\x00\x01" + callID: protocol.TooLarge,
		"CS\x01\x0c\xff\xff\xff\xff" + callID: protocol.TooLarge,
		"CS\x02\x0c\x00\x00\x00\x00" + callID: protocol.InvalidArgument,
		"GET / HTTP/1.1\r\n":                  protocol.InvalidArgument,
	} {
		actual, err := decodeHeader([]byte(encoded))
		if !errors.Is(err, expected) || err == nil && actual != (Header{Type: protocol.TypeWrite, BodyBytes: MaxBodyBytes, CallID: 7}) {
			t.Errorf("decodeHeader(%q) = %+v, %v; expected error %v", encoded, actual, err, expected)
		}
	}
}

// FuzzReadFrame checks that the frames read from a stream encode to a prefix of it.
func FuzzReadFrame(f *testing.F) {
	refusal := `{"error":"wrong_epoch","message":"","projection":{"format":1}}`
	f.Add(Header{Type: protocol.TypeReply}.append(append(Header{Type: protocol.TypeError, BodyBytes: len(refusal)}.append(nil), refusal...)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn := NewConn(platform.System{}, memoryStream{reader: io.NopCloser(bytes.NewReader(stream))})
		var actual []byte
		for header, body, err := conn.ReadFrame(); err == nil; header, body, err = conn.ReadFrame() {
			actual = append(header.append(actual), body.Bytes...)
			if DecodeResponse(header, body) == nil {
				body.Release()
			}
		}
		if !bytes.HasPrefix(stream, actual) {
			t.Errorf("frames = %x, expected a prefix of %x", actual, stream)
		}
	})
}
