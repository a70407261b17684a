//go:build !linux

package platform

// MeasureBacklog returns 0. Only servers need it, and they run on Linux.
func MeasureBacklog(Conn) (sizeBytes int) { return 0 }

// LimitBacklog does nothing.
func LimitBacklog(Conn, int) {}

// DisablePacing does nothing.
func DisablePacing(Conn) {}

// MeasureSendState returns the zero value.
func (Socket) MeasureSendState() (state SendState) { return SendState{} }

// LimitSendRate does nothing.
func (Socket) LimitSendRate(int) {}
