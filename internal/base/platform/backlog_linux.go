package platform

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// MeasureBacklog returns the bytes that were written to conn and that its peer's kernel has not
// acknowledged, or 0 if conn is closed or is no socket. It is safe beside a read or write.
func MeasureBacklog(conn Conn) (sizeBytes int) {
	controlSocket(conn, func(descriptor uintptr) { sizeBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return sizeBytes
}

// LimitBacklog makes writes to conn wait while its backlog has about sizeBytes. It is only a hint.
func LimitBacklog(conn Conn, sizeBytes int) {
	// The kernel doubles the value.
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, sizeBytes/2)
	})
}

// GetCongestionControl returns the name of the algorithm, or "" if conn is closed or is no socket.
func GetCongestionControl(conn Conn) (name string) {
	controlSocket(conn, func(descriptor uintptr) {
		name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return name
}

// SetCongestionControl is only a hint. Linux allows every process "reno" and the host's default.
func SetCongestionControl(conn Conn, name string) {
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
}

// CountSentBytes returns the totals of conn since it was opened, or zeros if it is closed or is no socket.
func CountSentBytes(conn Conn) (sentBytes, resentBytes uint64) {
	controlSocket(conn, func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sentBytes, resentBytes = info.Bytes_sent, info.Bytes_retrans
		}
	})
	return sentBytes, resentBytes
}

// MeasureSendState returns the zero value if s is closed.
func (s Socket) MeasureSendState() (state SendState) {
	s.controlDescriptor(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = SendState{AcknowledgedBytes: info.Bytes_acked, MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond, IsWindowOpen: info.Snd_wnd > 0}
		}
		state.BacklogBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	})
	return state
}

// LimitSendRate makes the kernel pace s, including the bytes that were already written.
// A bytesPerSecond of 0 removes the limit. It is only a hint.
func (s Socket) LimitSendRate(bytesPerSecond int) {
	if bytesPerSecond == 0 || bytesPerSecond > math.MaxInt32 {
		bytesPerSecond = -1
	}
	s.controlDescriptor(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond)
	})
}

// controlSocket calls control unless conn is closed or is no socket.
func controlSocket(conn Conn, control func(descriptor uintptr)) {
	if socket := findSocket(conn); socket != nil {
		_ = socket.raw.Control(control)
	}
}
