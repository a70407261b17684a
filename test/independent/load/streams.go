package load

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

const (
	// blobsPerStream is small, so that the streams of one worker use every chain in turn.
	blobsPerStream = 10
	streamInterval = 100 * time.Millisecond
)

// newStreamRole returns a role that appends sequentially to a prefix of its own, reads
// it with cat, and starts another prefix.
func newStreamRole(selected history.Interface) role {
	return func(ctx context.Context, w *worker) {
		for ctx.Err() == nil {
			prefix := w.Target.BlobRoot() + "/streams/" + w.newName()
			w.streams.add(w.random, prefix)
			for index := 0; index < blobsPerStream && w.sleep(ctx, streamInterval); index++ {
				w.session.Execute(w.newAppend(selected, prefix, w.drawSize(256)))
			}
			w.readPrefix(prefix)
		}
	}
}

// readStream reads a stream that may still be growing.
func (w *worker) readStream() {
	if prefix, ok := w.streams.draw(w.random); ok {
		w.readPrefix(prefix)
	}
}

func (w *worker) readPrefix(prefix string) {
	request := history.Operation{Kind: history.Cat, Interface: history.GoClient, Name: prefix}
	if w.random.IntN(4) == 0 {
		request.Interface = history.CLI
	}
	w.execute(request)
}
