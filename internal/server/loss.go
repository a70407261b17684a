package server

import (
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *Server) listLosses(request protocol.LossRequest) (protocol.LossResponse, error) {
	view := s.keeper.View()
	switch {
	case request.Cursor.Offset%batch.Alignment != 0:
		return protocol.LossResponse{}, protocol.Errorf(protocol.InvalidArgument, "cursor offset %d is not a batch boundary", request.Cursor.Offset)
	case view.Projection == nil:
		return protocol.LossResponse{}, protocol.Errorf(protocol.Unavailable, "%s knows no epoch", s.node.Name)
	}
	watermark := s.node.Store.State(view.Projection.ID()).RecordedWatermark
	if view.Replica != nil {
		watermark = view.Replica.Watermark()
	}
	return lookup.Finder{Node: s.node}.ListLosses(view.History, watermark, request.Cursor)
}
