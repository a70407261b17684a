package client

import (
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// writeCall is the memory of one write. The next one reuses it, with its signal and the timer of that. A
// notification for an earlier write only makes the operation examine its state once more. See journal/client-cost.md.
type writeCall struct {
	operation      operation
	request        writeRequest
	firstCandidate candidate
}

// idleWriteCalls belongs to platform.System. A simulation must not depend on the rest of its process.
var idleWriteCalls sync.Pool

// acquireWriteCall returns a call that is zero except for its signal.
func (c *Client) acquireWriteCall() *writeCall {
	if c.runtime == (platform.System{}) {
		if call, _ := idleWriteCalls.Get().(*writeCall); call != nil {
			return call
		}
	}
	return &writeCall{operation: operation{signal: c.runtime.NewSignal()}}
}

// releaseWriteCall takes a call whose exchanges are closed.
func (c *Client) releaseWriteCall(call *writeCall) {
	if c.runtime == (platform.System{}) {
		signal := call.operation.signal
		*call = writeCall{}
		call.operation.signal = signal
		idleWriteCalls.Put(call)
	}
}
