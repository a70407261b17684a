//go:build !linux

package platform

// MeasureBacklog returns 0. Only servers need it, and they run on Linux.
func MeasureBacklog(Conn) (sizeBytes int) { return 0 }

// LimitBacklog does nothing.
func LimitBacklog(Conn, int) {}
