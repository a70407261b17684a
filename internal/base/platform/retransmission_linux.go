package platform

import (
	"time"

	"golang.org/x/sys/unix"
)

// LimitRetransmissionTimeout ends the backoff of the kernel's retransmissions at timeout, which is from 1 s to
// DefaultRetransmissionLimit. It takes effect with the next retransmission. It returns false before Linux 6.15.
func (s Socket) LimitRetransmissionTimeout(timeout time.Duration) (isLimited bool) {
	s.controlDescriptor(func(descriptor uintptr) {
		isLimited = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(timeout.Milliseconds())) == nil
	})
	return isLimited
}
