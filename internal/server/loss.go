package server

import (
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *Server) listLosses(request protocol.LossRequest) (protocol.LossResponse, error) {
	view := s.epochs.View()
	switch {
	case request.Cursor.Offset%batch.Alignment != 0:
		return protocol.LossResponse{}, protocol.Errorf(protocol.InvalidArgument, "cursor offset %d is not a batch boundary", request.Cursor.Offset)
	case view.Projection == nil:
		return protocol.LossResponse{}, protocol.Errorf(protocol.Unavailable, "%s knows no epoch", s.config.Name)
	}
	watermark := s.config.Store.State(view.Projection.ID()).RecordedWatermark
	if view.Replica != nil {
		watermark = view.Replica.Watermark()
	}
	return s.finder.ListLosses(view.History, watermark, request.Cursor)
}
