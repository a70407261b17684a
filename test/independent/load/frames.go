package load

import (
	"context"
	"os"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

const (
	framesPerPrefix = 40
	// A stream writer takes about a second, so most are stopped before they end.
	maxWriterLifetime = 1500 * time.Millisecond
)

// newFrameRole returns a role that streams frames to a prefix of its own, stops the writer at a random time, and reads
// the prefix. The command has a spool, and is started again until it has stored every frame.
func newFrameRole(selected history.Interface) role {
	return func(ctx context.Context, w *worker) {
		for w.sleep(ctx, streamInterval) {
			request := history.Operation{Kind: history.Stream, Interface: selected, Name: w.Target.FrameRoot() + "/" + w.newName()}
			for range framesPerPrefix {
				request.Blobs = append(request.Blobs, payload.New(w.random, w.drawSize([]int64{64, 64, 4 << 10, 100 << 10}[w.random.IntN(4)])))
			}
			w.streamFrames(ctx, request)
		}
	}
}

func (w *worker) streamFrames(ctx context.Context, request history.Operation) {
	if request.Interface == history.CLI {
		// Without a directory the command fails, which the history shows.
		request.Spool, _ = os.MkdirTemp("", "independent-spool-")
		defer os.RemoveAll(request.Spool)
	}
	for {
		result := w.session.ExecuteWithTimeout(request, w.drawDuration(maxWriterLifetime))
		w.session.Execute(history.Operation{Kind: history.CatFrames, Interface: []history.Interface{history.GoClient, history.CLI}[w.random.IntN(2)], Name: request.Name})
		if request.Interface != history.CLI || !result.Outcome.IsTransient() || ctx.Err() != nil {
			return
		}
	}
}
