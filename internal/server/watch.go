package server

import (
	"cmp"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func (s *Server) handleWatch(session *session, request *transport.Request) error {
	var query protocol.WatchRequest
	if err := request.DecodeJSON(&query); err != nil {
		return err
	}
	session.setAuditTarget("", query.Name)
	if len(query.Name) > 2*record.MaxNameBytes || !query.IsForObjects && !strings.HasSuffix(query.Name, "/") {
		return protocol.Errorf(protocol.InvalidArgument, "a subscription cannot have name=%.1100q is_for_objects=%t", query.Name, query.IsForObjects)
	}
	principal := session.principal
	if err := principal.AuthorizeListing(query.Name); err != nil {
		return err
	}
	request.ReleaseBody()
	// The token may expire or be revoked while the request is held.
	authorize := func() error {
		return cmp.Or(principal.CheckExpiry(s.config.Runtime.Now()), principal.Authorize(access.Read, s.ClusterMap().IsRevoked))
	}
	s.feed.Watch(request, query, authorize, principal.MayUseSystemDirectory())
	return nil
}
