package frontend

import (
	"net/http"

	"github.com/rivenmoor/chainstore/client"
)

// lossHeader marks a listing, a blob stream or a 404 that may omit the records of a waived loss.
const lossHeader = "X-Has-Unidentified-Loss"

// watchLosses makes Context record the answers that rest on a waiver. Those that an upload
// gets say nothing about its result.
func (x *Exchange) watchLosses() {
	if method := x.Request.Method; method != http.MethodPut && method != http.MethodPost {
		x.Context = client.WithLossReport(x.Context, func() { x.hasUnidentifiedLoss.Store(true) })
	}
}

// HasUnidentifiedLoss reports whether an answer that the response depends on may omit the records of a waived loss.
func (x *Exchange) HasUnidentifiedLoss() bool { return x.hasUnidentifiedLoss.Load() }

// IsLossUnreported reports whether HasUnidentifiedLoss has become true after the header was sent.
func (x *Exchange) IsLossUnreported() bool {
	return x.isCommitted && x.HasUnidentifiedLoss() && x.Header.Get(lossHeader) == ""
}

// SelectListedSize returns the size of object for a listing that cannot mark it as unreadable.
// That is never 0 for such an object, since a client would then create an empty copy without a request.
func SelectListedSize(object client.Object) int64 {
	if object.IsUnreadable {
		return 1
	}
	return object.Size
}
