package client

import (
	"sync"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// callOverheadBytes is charged for the goroutine and the state of each call.
const callOverheadBytes = 8 << 10

// pendingLimit bounds the memory of the calls of Append and Write in progress. Their queues
// have no timeout while they advance, so this is what ends an overload. It is safe for
// concurrent use.
type pendingLimit struct {
	limitBytes int

	mutex     sync.Mutex
	usedBytes int
}

// reserve returns ErrOverloaded if a call with payloadBytes exceeds the limit and is not the
// only one. Otherwise the caller must end with release.
func (l *pendingLimit) reserve(payloadBytes int) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sizeBytes := payloadBytes + callOverheadBytes
	if l.usedBytes > 0 && l.usedBytes+sizeBytes > l.limitBytes {
		return protocol.Errorf(ErrOverloaded, "the client's writes in progress hold %d bytes, and %d more would exceed Config.MaxPendingBytes=%d",
			l.usedBytes, sizeBytes, l.limitBytes)
	}
	l.usedBytes += sizeBytes
	return nil
}

func (l *pendingLimit) release(payloadBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usedBytes -= payloadBytes + callOverheadBytes
}
