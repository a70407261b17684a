package server

import (
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// handleOccupancy serves tokens that may not list. It accepts only a whole directory, because
// a partial segment or a start position would reveal names, one bit per request.
func (s *Server) handleOccupancy(session *session, request *transport.Request) error {
	list := &protocol.ListRequest{}
	if err := request.DecodeJSON(list); err != nil {
		return err
	}
	session.setAuditTarget("", list.Query.Name)
	directory := strings.TrimSuffix(list.Query.Name, "/")
	list.Query.IsOccupancy = true
	if list.Query != protocol.NewOccupancyQuery(directory) || protocol.ValidateName(directory) != nil {
		return protocol.Errorf(protocol.InvalidArgument, `a query of occupancy needs kind "objects", a name that ends in "/", limit 1 and no other field`)
	}
	if err := session.principal.AuthorizeListing(list.Query.Name); err != nil {
		return err
	}
	s.tail.List(request, list, session.principal.MayUseSystemDirectory())
	return nil
}
