package transport

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// helloCallID is neither that of a notice, which is zero, nor of a call, whose low half is not zero.
	helloCallID   = 1 << 32
	maxHelloBytes = 32 << 10
)

// AuthenticatingSession is a Session that checks the hello. Screen and Handle never get that request.
type AuthenticatingSession interface {
	Session
	// Authenticate returns the refusal of hello, or nil.
	Authenticate(hello protocol.HelloRequest) error
}

// Version returns the protocol version of the connection. It is protocol.OldestVersion until the hello is answered.
func (c *Conn) Version() protocol.Version {
	return max(protocol.Version(c.negotiatedVersion.Load()), protocol.OldestVersion)
}

// SendHello must precede every other frame of a connection that the caller has dialed. Those may follow
// at once, in the encodings of protocol.OldestVersion. The first response is then for ReadHelloResponse.
func (c *Conn) SendHello(token string) {
	hello := protocol.HelloRequest{Token: token, MapFormat: cluster.LatestFormat, Version: protocol.LatestVersion}
	c.Send(Frame{Type: protocol.TypeHello, CallID: helloCallID, Prefix: EncodeJSON(hello)})
}

// ReadHelloResponse waits for the response to SendHello, and sets Version.
func (c *Conn) ReadHelloResponse() error {
	body, err := c.ReadResponse(helloCallID)
	if err != nil {
		return err
	}
	return c.acceptHelloResponse(body)
}

// ReadResponse returns the body of the response to callID, which is the only call in flight. The caller releases it.
func (c *Conn) ReadResponse(callID uint64) (*buffer.Buffer, error) {
	for {
		header, body, err := c.ReadFrame()
		if err != nil {
			return nil, err
		}
		if err := DecodeResponse(header, body); err != nil {
			return nil, err
		}
		if header.CallID == callID {
			return body, nil
		}
		body.Release() // It is a notice.
	}
}

// acceptHelloResponse sets Version, and releases body.
func (c *Conn) acceptHelloResponse(body *buffer.Buffer) error {
	defer body.Release()
	response := protocol.HelloResponse{Version: protocol.OldestVersion}
	if len(body.Bytes) > 0 {
		if err := json.Unmarshal(body.Bytes, &response); err != nil {
			return fmt.Errorf("decode the response to the hello: %w", err)
		}
	}
	if response.Version != protocol.NegotiateVersion(response.Version) {
		return fmt.Errorf("the server selected protocol version %d, expected %d to %d", response.Version, protocol.OldestVersion, protocol.LatestVersion)
	}
	c.negotiatedVersion.Store(int64(response.Version))
	return nil
}

// finishHello takes over body, which is the response to the hello of s.
func (c *Client) finishHello(s *session, body *buffer.Buffer) error {
	if err := s.conn.acceptHelloResponse(body); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.lastResponse = c.runtime.Now()
	// The timeouts of the first calls then exclude the handshakes.
	s.lastProgress = s.lastResponse
	return nil
}

// explainRefusal adds the likely cause to err if a server of an unsupported release has refused a request on c.
func (c *Conn) explainRefusal(err error) error {
	if errors.Is(err, protocol.InvalidArgument) && protocol.Version(c.negotiatedVersion.Load()) == protocol.OldestVersion {
		return protocol.Errorf(protocol.InvalidArgument, "%s; %v", protocol.AsError(err).Message, cluster.NewUnsupportedReleaseError("its server"))
	}
	return err
}

// Version returns the protocol version of the request's connection.
func (r *Request) Version() protocol.Version { return r.conn.Version() }

// screenRequest is Session.Screen for any request.
func (c *serverConn) screenRequest(header Header) (isUrgent bool, err error) {
	switch {
	case header.Type != protocol.TypeHello:
		return c.session.Screen(header)
	case header.BodyBytes > maxHelloBytes:
		return false, protocol.Errorf(protocol.TooLarge, "the hello has %d bytes, the limit is %d", header.BodyBytes, maxHelloBytes)
	}
	return true, nil
}

// answerHello authenticates the caller. Only the first hello selects the version.
func (c *serverConn) answerHello(request *Request) {
	var hello protocol.HelloRequest
	err := request.DecodeJSON(&hello)
	if session, isAuthenticating := c.session.(AuthenticatingSession); isAuthenticating && err == nil {
		err = session.Authenticate(hello)
	}
	if err != nil {
		request.Fail(err)
		return
	}
	c.negotiatedVersion.CompareAndSwap(0, int64(protocol.NegotiateVersion(hello.Version)))
	if hello.Version == 0 {
		request.Reply(nil, nil)
		return
	}
	request.ReplyJSON(protocol.HelloResponse{Version: c.Version()}, nil)
}
