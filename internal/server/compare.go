package server

import (
	"context"
	"errors"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func (s *Server) handleCompare(session *session, request *transport.Request) error {
	compare := &protocol.CompareRequest{}
	payload, err := compare.Decode(request.Body.Bytes)
	if err != nil {
		return err
	}
	name := compare.Name
	session.setAuditTarget("", name)
	if compare.NamesFile() {
		name, _ = record.SplitFileName(name)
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
	mayRead := !compare.IsReadForbidden && session.principal.Authorize(access.Read, nil) == nil
	principal := session.principal
	s.config.Runtime.Go(func() {
		receipt, err := s.head.Compare(request, compare, payload, mayRead)
		if errors.Is(err, protocol.PermissionDenied) && s.config.EndsVersion1Object != nil {
			switch isLast, lookupError := s.config.EndsVersion1Object(access.WithCaller(context.Background(), principal), compare); {
			case isLast && lookupError == nil:
				receipt, err = s.head.Compare(request, compare, payload, true)
			case errors.Is(lookupError, protocol.Unavailable), errors.Is(lookupError, protocol.Overloaded), errors.Is(lookupError, protocol.WrongEpoch):
				err = protocol.Errorf(protocol.Unavailable, "cannot tell now whether the blob at offset %d of %q belongs to an object", compare.Offset, compare.Name)
			}
		}
		if err != nil {
			request.Fail(err)
			return
		}
		request.Reply(receipt.Append(nil), nil)
	})
	return nil
}

func (s *Server) handleIndex(session *session, request *transport.Request) error {
	index := &protocol.IndexRequest{}
	if err := request.DecodeJSON(index); err != nil {
		return err
	}
	session.setAuditTarget("", index.File)
	prefix, _ := record.SplitFileName(index.File)
	if err := session.principal.AuthorizeName(prefix); err != nil {
		return err
	}
	s.tail.ReadIndex(request, index)
	return nil
}

func (s *Server) handlePatch(_ *session, request *transport.Request) error {
	var patch protocol.PatchRequest
	payload, err := patch.Decode(request.Body.Bytes)
	if err == nil {
		s.config.Runtime.Go(func() { request.ReplyJSON(struct{}{}, s.repairer.Patch(patch, payload)) })
	}
	return err
}
