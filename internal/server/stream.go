package server

import "github.com/rivenmoor/chainstore/internal/wire/protocol"

// checkStreamPart refuses a part of a stream that an older server could list to an older client.
func (s *Server) checkStreamPart(write *protocol.WriteRequest) error {
	if !write.IsStreamPart() {
		return nil
	}
	if err := s.ClusterMap().CheckStreamFormat(); err != nil {
		// The client may have a newer map than this server.
		s.epochs.RequestCatchUp()
		return protocol.Errorf(protocol.Unavailable, "%v", err)
	}
	return nil
}
