//go:build !linux

package platform

// MeasureBacklog returns 0. Only servers need it, and they run on Linux.
func MeasureBacklog(Conn) (sizeBytes int) { return 0 }

// LimitBacklog does nothing.
func LimitBacklog(Conn, int) {}

// GetCongestionControl returns "".
func GetCongestionControl(Conn) (name string) { return "" }

// SetCongestionControl does nothing.
func SetCongestionControl(Conn, string) {}

// CountSentBytes returns zeros.
func CountSentBytes(Conn) (sentBytes, resentBytes uint64) { return 0, 0 }

// MeasureSendState returns the zero value.
func (Socket) MeasureSendState() (state SendState) { return SendState{} }

// LimitSendRate does nothing.
func (Socket) LimitSendRate(int) {}
