package server

import (
	"github.com/rivenmoor/chainstore/internal/access"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/transport"
)

func (s *Server) addCompareRoutes() {
	s.routes[protocol.TypeCompare] = route{access.Write, protocol.MaxBlobBytes + smallRequestBytes, false, s.handleCompare}
	s.routes[protocol.TypePatch] = route{access.Replicate, protocol.MaxBlobBytes + smallRequestBytes, false, s.handlePatch}
}

func (s *Server) handleCompare(session *session, request *transport.Request) error {
	compare := &protocol.CompareRequest{}
	payload, err := compare.Decode(request.Body.Bytes)
	if err != nil {
		return err
	}
	name := compare.Name
	if compare.Target != protocol.CompareInline {
		name, _ = protocol.SplitFileName(name)
	}
	if err := session.principal.AuthorizeName(name); err != nil {
		return err
	}
	// The server cannot check this claim, and a false one would replace saved bytes.
	if compare.IsDigestVerified {
		if err := session.principal.Authorize(access.Administer, nil); err != nil {
			return err
		}
	}
	s.node.Runtime.Go(func() {
		receipt, err := s.head.Compare(compare, payload)
		if err != nil {
			request.Fail(err)
			return
		}
		request.Reply(receipt.Append(nil), nil)
	})
	return nil
}

func (s *Server) handlePatch(_ *session, request *transport.Request) error {
	var patch protocol.PatchRequest
	payload, err := patch.Decode(request.Body.Bytes)
	if err == nil {
		s.node.Runtime.Go(func() { request.ReplyJSON(struct{}{}, s.repairer.Patch(patch, payload)) })
	}
	return err
}
