package server

import "github.com/rivenmoor/chainstore/internal/base/admission"

// Admission returns the memory pools, which the HTTP gateway of the process shares.
func (s *Server) Admission() *admission.Controller { return s.transport.Admission }
