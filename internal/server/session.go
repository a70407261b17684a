package server

import (
	"github.com/rivenmoor/chainstore/internal/access"
	"github.com/rivenmoor/chainstore/internal/platform"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/transport"
)

// session is the authentication state of one connection. It implements transport.Session.
type session struct {
	server    *Server
	conn      platform.Conn
	principal access.Principal
	// failure is why the last authentication failed.
	failure         error
	isAuthenticated bool
}

func (s *session) authenticate(token string) {
	s.principal, s.failure, s.isAuthenticated = access.Principal{Role: access.RoleMember}, nil, true
	if authenticate := s.server.config.Authenticate; authenticate != nil {
		var err error
		if s.principal, err = authenticate(s.conn, token); err != nil {
			s.failure = protocol.Errorf(protocol.Unauthenticated, "%s", protocol.AsError(err).Message)
		}
	}
}

// Screen checks the permission and the size of a request before its body is read.
func (s *session) Screen(header transport.Header) (isUrgent bool, err error) {
	route, isKnown := s.server.routes[header.Type]
	switch {
	case !isKnown:
		return false, protocol.Errorf(protocol.InvalidArgument, "frame type %d is not a request", header.Type)
	case header.BodyBytes > route.maxBodyBytes:
		return false, protocol.Errorf(protocol.TooLarge, "request of type %d has %d bytes, the limit is %d", header.Type, header.BodyBytes, route.maxBodyBytes)
	case header.Type == protocol.TypeHello:
		return true, nil
	case !s.isAuthenticated:
		s.authenticate("")
	}
	if s.failure != nil {
		return false, s.failure
	}
	var revokedTokens []string
	if s.principal.TokenID != "" {
		clusterMap := s.server.ClusterMap()
		if clusterMap == nil {
			return false, protocol.Errorf(protocol.Unavailable, "%s has no cluster map yet", s.server.node.Name)
		}
		if err := s.principal.CheckExpiry(s.server.node.Runtime.Now()); err != nil {
			return false, err
		}
		revokedTokens = clusterMap.RevokedTokens
	}
	return route.isUrgent, s.principal.Authorize(route.permission, revokedTokens)
}

// Handle dispatches a request that Screen accepted.
func (s *session) Handle(request *transport.Request) {
	if err := s.server.routes[request.Type].handle(s, request); err != nil {
		request.Fail(err)
	}
}

func (s *session) handleHello(request *transport.Request) error {
	var hello protocol.HelloRequest
	if err := request.DecodeJSON(&hello); err != nil {
		return err
	}
	if s.authenticate(hello.Token); s.failure == nil {
		request.Reply(nil, nil)
	}
	return s.failure
}
