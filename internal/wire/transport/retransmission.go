package transport

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// receiptRetransmissionLimit ends TCP's backoff on a connection of small writes. A receipt that is lost in a cut
// would otherwise hold up that connection for as long again, and those of a slow head are the oldest of its
// backlog. The kernel closes such a connection after about 25 s without an acknowledgment. See journal/keyed-backlog.md.
const receiptRetransmissionLimit = 2 * time.Second

// retransmissionState says whether a connection has receiptRetransmissionLimit.
type retransmissionState uint8

const (
	retransmissionUndecided retransmissionState = iota
	retransmissionLimited
	// retransmissionUnlimited is final. A transfer can fill its link's queue, and so exceed any limit.
	retransmissionUnlimited
)

// updateRetransmissionLimit follows the header of each request.
func (c *serverConn) updateRetransmissionLimit(header Header) {
	isSmallWrite := header.isSmallWrite()
	isNeutral := header.Type == protocol.TypeHello || header.Type == protocol.TypeTopology
	if isNeutral || c.retransmission == retransmissionUnlimited || c.retransmission == retransmissionLimited && isSmallWrite {
		return
	}
	socket, isSocket := platform.FindConnSocket(c.stream)
	if c.retransmission == retransmissionLimited {
		socket.LimitRetransmissionTimeout(platform.DefaultRetransmissionLimit)
	}
	c.retransmission = retransmissionUnlimited
	if isSmallWrite && isSocket && platform.EstimateLinkDelay(c.stream) <= receiptRetransmissionLimit/2 && socket.LimitRetransmissionTimeout(receiptRetransmissionLimit) {
		c.retransmission = retransmissionLimited
	}
}

func (h Header) isSmallWrite() bool {
	return h.Type == protocol.TypeWrite && h.BodyBytes <= admission.SmallBytes
}
