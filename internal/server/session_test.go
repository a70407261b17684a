package server

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func TestScreenChecksSizeCredentialAndPermission(t *testing.T) {
	newToken := func(role access.Role) access.Principal { return access.Principal{Role: role, TokenID: "token"} }
	for _, testCase := range []struct {
		name      string
		principal access.Principal
		header    transport.Header
		expected  error
	}{
		{"topology without a credential", access.Principal{}, transport.Header{Type: protocol.TypeTopology}, protocol.Unauthenticated},
		{"not a request", newToken(access.RoleAdmin), transport.Header{Type: protocol.TypeReply}, protocol.InvalidArgument},
		{"largest listing", newToken(access.RoleRead), transport.Header{Type: protocol.TypeList, BodyBytes: smallRequestBytes}, nil},
		{"oversized listing", newToken(access.RoleRead), transport.Header{Type: protocol.TypeList, BodyBytes: smallRequestBytes + 1}, protocol.TooLarge},
		{"write by a writer", newToken(access.RoleAppend), transport.Header{Type: protocol.TypeWrite}, nil},
		{"write by a reader", newToken(access.RoleRead), transport.Header{Type: protocol.TypeWrite}, protocol.PermissionDenied},
		{"listing by a writer", newToken(access.RoleAppend), transport.Header{Type: protocol.TypeList}, protocol.PermissionDenied},
		{"freeze by an administrator", newToken(access.RoleAdmin), transport.Header{Type: protocol.TypeFreeze}, nil},
		{"seal by an administrator", newToken(access.RoleAdmin), transport.Header{Type: protocol.TypeSeal}, protocol.PermissionDenied},
		{"seal by a server", access.Principal{Role: access.RoleMember}, transport.Header{Type: protocol.TypeSeal}, nil},
		{"revoked token", access.Principal{Role: access.RoleAdmin, TokenID: "revoked"}, transport.Header{Type: protocol.TypeRead}, protocol.Unauthenticated},
		{"expired token", access.Principal{Role: access.RoleAdmin, TokenID: "token", Expiry: time.Unix(1, 0)}, transport.Header{Type: protocol.TypeRead}, protocol.Unauthenticated},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			s := newServer(t, "a", &memoryRegistry{})
			s.config.Authenticate = func(platform.Conn, string) (access.Principal, error) { return testCase.principal, nil }
			clusterMap := servertest.NewMap()
			clusterMap.RevokedTokens = []string{"revoked"}
			testutil.RequireNoError(t, s.topology.InstallMap(clusterMap))
			_, err := (&session{server: s}).Screen(testCase.header)
			servertest.ExpectError(t, err, testCase.expected)
			closeServer(t, s)
		})
	}
}

func TestOnlyAServerMayNameAnotherClient(t *testing.T) {
	const namedTag = 7
	for _, testCase := range []struct {
		principal access.Principal
		callID    uint64
		expected  admission.Tag
	}{
		{access.Principal{Role: access.RoleMember}, 1, 0},
		{access.Principal{Role: access.RoleMember}, namedTag<<32 | 1, namedTag},
		{access.Principal{Role: access.RoleAdmin, TokenID: "token"}, 1, admission.ComputeTag("token")},
		{access.Principal{Role: access.RoleAdmin, TokenID: "token"}, namedTag<<32 | 1, admission.ComputeTag("token")},
	} {
		authenticate := func(platform.Conn, string) (access.Principal, error) { return testCase.principal, nil }
		s := &session{server: &Server{config: Config{Authenticate: authenticate}}}
		s.authenticate("")
		if actual := s.Identify(transport.Header{CallID: testCase.callID}); actual != testCase.expected {
			t.Errorf("%+v: Identify = %d", testCase, actual)
		}
	}
}
