//go:build !linux

package platform

import "time"

// LimitRetransmissionTimeout does nothing.
func (Socket) LimitRetransmissionTimeout(time.Duration) (isLimited bool) { return false }
