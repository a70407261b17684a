package server

import "github.com/rivenmoor/chainstore/internal/wire/transport"

// Congestion returns the controller that paces readers, for the connections of this process's gateways.
func (s *Server) Congestion() *transport.CongestionController { return s.transport.Congestion }
