package server

import (
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// authenticationTimeout is how long a connection stays open without a valid credential.
const authenticationTimeout = 15 * time.Second

// session is the authentication state of one connection. It implements transport.ExpiringSession.
type session struct {
	server    *Server
	conn      platform.Conn
	principal access.Principal
	// tokenTag is zero without a token.
	tokenTag admission.Tag
	// failure is why the last authentication failed.
	failure         error
	isAuthenticated bool
	// wasValid is true once the connection has had a valid credential. validUntil is
	// when that ended or will end, or zero if no end is known.
	wasValid   bool
	validUntil time.Time
	// mapFormat is the newest format of the map that the caller understands, or zero without a hello.
	mapFormat int
	// hasSentHeartbeat shows that the caller is a server.
	hasSentHeartbeat bool
	// isRevoked is what checkedMap says of the token, so that a request costs no search.
	checkedMap *cluster.Map
	isRevoked  bool
	// ownWriter is the last writer ID that was found not to be foreign to ownWriterPrefix, so that a write costs no SHA-256.
	ownWriter       record.Digest
	ownWriterPrefix string
	// target is set only during Handle.
	target auditTarget
}

// Deadline keeps a caller without a valid credential from holding a descriptor.
func (s *session) Deadline(acceptTime time.Time) time.Time {
	switch {
	case s.server.config.Authenticate != nil && !s.wasValid:
		return acceptTime.Add(authenticationTimeout)
	case s.validUntil.IsZero():
		return time.Time{}
	}
	return s.validUntil.Add(authenticationTimeout)
}

func (s *session) authenticate(token string) {
	s.checkedMap = nil
	s.principal, s.failure, s.isAuthenticated = access.Principal{Role: access.RoleMember}, nil, true
	if authenticate := s.server.config.Authenticate; authenticate != nil {
		var err error
		if s.principal, err = authenticate(s.conn, token); err != nil {
			s.failure = protocol.Errorf(protocol.Unauthenticated, "%s", protocol.AsError(err).Message)
		}
	}
	s.tokenTag = 0
	if s.principal.TokenID != "" {
		s.tokenTag = admission.ComputeTag(s.principal.TokenID)
	}
}

// Screen checks the permission and the size of a request before its body is read.
func (s *session) Screen(header transport.Header) (isUrgent bool, err error) {
	route := &s.server.routes[header.Type]
	switch {
	case route.handle == nil:
		return false, protocol.Errorf(protocol.InvalidArgument, "frame type %d is not a request", header.Type)
	case header.BodyBytes > route.maxBodyBytes:
		return false, protocol.Errorf(protocol.TooLarge, "request of type %d has %d bytes, the limit is %d", header.Type, header.BodyBytes, route.maxBodyBytes)
	case !s.isAuthenticated:
		s.authenticate("")
	}
	if err = s.authorize(route.permission); err != nil {
		s.auditRequest(header, err)
		return route.isUrgent, err
	}
	return route.isUrgent, s.checkRelay(route.permission)
}

// IsNonblocking implements transport.InlineSession.
func (s *session) IsNonblocking(header transport.Header) bool {
	return s.server.config.UsesEventLoops && (header.Type == protocol.TypeWrite || header.Type == protocol.TypeRead)
}

// Identify schedules all connections of a token as one client. Only a server, whose HTTP
// gateway acts for others, may name another client.
func (s *session) Identify(header transport.Header) admission.Tag {
	if s.principal.Role == access.RoleMember {
		return header.Tag()
	}
	return s.tokenTag
}

// authorize checks the credential and its permission, and updates s.validUntil.
func (s *session) authorize(permission access.Permission) error {
	err := s.checkCredential(permission)
	switch {
	case err == nil, errors.Is(err, protocol.PermissionDenied):
		s.wasValid, s.validUntil = true, s.principal.Expiry
	case errors.Is(err, protocol.Unauthenticated):
		now := s.server.config.Runtime.Now()
		if s.validUntil.IsZero() || now.Before(s.validUntil) {
			s.validUntil = now
		}
	}
	return err
}

func (s *session) checkCredential(permission access.Permission) error {
	if s.failure != nil {
		return s.failure
	}
	if s.principal.TokenID != "" {
		clusterMap := s.server.ClusterMap()
		if clusterMap == nil {
			return protocol.Errorf(protocol.Unavailable, "%s has no cluster map yet", s.server.config.Name)
		}
		if err := s.principal.CheckExpiry(s.server.config.Runtime.Now()); err != nil {
			return err
		}
		if clusterMap != s.checkedMap {
			s.checkedMap, s.isRevoked = clusterMap, clusterMap.IsRevoked(s.principal.TokenID)
		}
	}
	return s.principal.Authorize(permission, func(string) bool { return s.isRevoked })
}

// hasForeignWriter is record.Record.HasForeignWriter.
func (s *session) hasForeignWriter(write *record.Record) bool {
	writer, prefix := write.Request.Writer, write.WriterPrefix()
	if writer == s.ownWriter && prefix == s.ownWriterPrefix {
		return false
	}
	if write.HasForeignWriter() {
		return true
	}
	s.ownWriter, s.ownWriterPrefix = writer, prefix
	return false
}

// Handle dispatches a request that Screen accepted.
func (s *session) Handle(request *transport.Request) {
	header := request.Header
	err := s.server.routes[header.Type].handle(s, request)
	s.auditRequest(header, err)
	if err != nil {
		request.Fail(err)
	}
}

// Authenticate implements transport.AuthenticatingSession.
func (s *session) Authenticate(hello protocol.HelloRequest) error {
	s.authenticate(hello.Token)
	s.mapFormat = hello.MapFormat
	// Only the deadline matters here: the next request gets the refusal of a revoked token.
	_ = s.authorize(access.Discover)
	s.auditRequest(transport.Header{Type: protocol.TypeHello}, s.failure)
	return s.failure
}
