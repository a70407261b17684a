package client

import (
	"math/bits"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/throughput"
)

const (
	// A transfer has in flight what the client has lately moved in transferDelay.
	transferDelay        = time.Second
	initialTransferBytes = 4 << 20
	// minTransferDepth keeps the link busy while a piece is consumed and the next is prepared.
	minTransferDepth = 3
)

// transferPacer sizes the pieces and the depth of a client's long transfers in one
// direction. It is safe for concurrent use.
type transferPacer struct {
	runtime platform.Runtime

	mutex  sync.Mutex
	window throughput.Window
}

func newTransferPacer(runtime platform.Runtime) *transferPacer {
	return &transferPacer{runtime: runtime, window: throughput.Window{TargetDelay: transferDelay, SizeBytes: initialTransferBytes}}
}

// measure runs transfer, which moves sizeBytes unless it fails.
func (p *transferPacer) measure(sizeBytes int, transfer func() error) error {
	p.mutex.Lock()
	mark := p.window.Start(p.runtime.Now())
	p.mutex.Unlock()
	if err := transfer(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.window.Finish(mark, sizeBytes, p.runtime.Now())
	return nil
}

func (p *transferPacer) getWindowBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.window.SizeBytes
}

// selectPieceBytes returns a size that divides the window into at least pieceCount pieces.
// It is a power of two or one of the bounds, of which maxBytes takes precedence.
func (p *transferPacer) selectPieceBytes(pieceCount, minBytes, maxBytes int) int {
	shareBytes := max(p.getWindowBytes()/pieceCount, 1)
	return min(max(1<<(bits.Len(uint(shareBytes))-1), minBytes), maxBytes)
}

// selectDepth returns how many pieces of pieceBytes fill the window, up to maxDepth.
func (p *transferPacer) selectDepth(pieceBytes, maxDepth int) int {
	return min(max(p.getWindowBytes()/max(pieceBytes, 1), minTransferDepth), maxDepth)
}
