package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/session"
)

const readBackConcurrency = 64

// ReadBack records every chunk, prefix and object of the target's namespace. It must
// start after all load has ended and the cluster has recovered.
func ReadBack(ctx context.Context, target session.Target, recorder *history.Recorder[history.Operation]) error {
	reader, err := session.Open(target, 0, recorder)
	if err != nil {
		return err
	}
	defer reader.Close()
	summary := &history.Operation{Kind: history.ReadBack, Name: target.Namespace, Start: time.Now()}
	requests, err := listStoredData(ctx, reader, target)
	if err == nil {
		err = executeAll(ctx, reader, requests)
	}
	summary.End = time.Now()
	session.SetOutcome(summary, err)
	recorder.Add(summary)
	return nil
}

// listStoredData returns the requests that read everything.
func listStoredData(ctx context.Context, reader *session.Session, target session.Target) ([]history.Operation, error) {
	files := reader.Execute(history.Operation{Kind: history.ListFiles, Name: target.BlobRoot()})
	objects := reader.Execute(history.Operation{Kind: history.ListObjects, Name: target.ObjectRoot()})
	if err := errors.Join(requireSuccess(files), requireSuccess(objects)); err != nil {
		return nil, err
	}
	var requests []history.Operation
	prefixes := map[string]bool{}
	for _, file := range files.Entries {
		prefixes[history.Range{File: file.Name}.Prefix()] = true
		for chunk, err := range reader.Client.ListChunks(ctx, file.Name) {
			if err != nil {
				return nil, fmt.Errorf("list chunks of %s: %w", file.Name, err)
			}
			stored := history.Range{File: file.Name, Offset: chunk.Offset, Length: chunk.Length}
			requests = append(requests, history.Operation{Kind: history.StoredChunk, Range: stored, Checksum: uint64(chunk.Checksum)})
		}
	}
	for prefix := range prefixes {
		requests = append(requests, history.Operation{Kind: history.Cat, Name: prefix})
	}
	for file, err := range reader.Client.ListFiles(ctx, target.FrameRoot()) {
		if err != nil {
			return nil, fmt.Errorf("list files of %s: %w", target.FrameRoot(), err)
		}
		if prefix := (history.Range{File: file.Name}).Prefix(); !prefixes[prefix] {
			prefixes[prefix] = true
			requests = append(requests, history.Operation{Kind: history.CatFrames, Name: prefix})
		}
	}
	for _, object := range objects.Entries {
		requests = append(requests, history.Operation{Kind: history.Get, Name: object.Name})
	}
	return requests, nil
}

// executeAll stops at the first request that gets no definite answer.
func executeAll(ctx context.Context, reader *session.Session, requests []history.Operation) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group sync.WaitGroup
	for first := range readBackConcurrency {
		group.Go(func() {
			for index := first; index < len(requests) && ctx.Err() == nil; index += readBackConcurrency {
				if result := reader.Execute(requests[index]); result.Outcome.IsTransient() {
					cancel(requireSuccess(result))
				}
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}

func requireSuccess(result *history.Operation) error {
	if result.Outcome != history.OK {
		return fmt.Errorf("read back: %v", result)
	}
	return nil
}
