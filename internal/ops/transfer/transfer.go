// Package transfer copies local files and directory trees to named objects and
// back. Transfers run in parallel within a fixed memory budget. Repeating one
// skips what is already there, and fails for what is there with other bytes.
package transfer

import (
	"context"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

// Progress observes a transfer. It must be safe for concurrent use.
type Progress interface {
	// SetTotal is called once the size of the whole transfer is known.
	SetTotal(sizeBytes int64)
	// Advance counts bytes that were copied or compared.
	Advance(sizeBytes int64)
}

// Copier runs transfers. Only Client is required.
type Copier struct {
	Client *client.Client
	// Principal has the claims of the client's token, and is zero without one. Servers log each request
	// that exceeds them as a refusal, so an optional one is not sent.
	Principal access.Principal
	// Overwrite lets a download replace a local file that has other bytes.
	Overwrite bool
	// AssumesClosed lets an upload read a file whose writers are hidden. Otherwise that fails with ErrSourceOpen.
	AssumesClosed bool
	// Expected applies to the content of every upload.
	Expected Expectation
	Progress Progress
	// OnFailure receives, one at a time, each failure that a tree transfer continues after.
	OnFailure func(error)
	// OnWarning receives the first occurrence of each problem that fails no transfer.
	OnWarning func(error)
	// StateDirectory holds the checkpoints of uploads. Without it, an interrupted file starts again.
	StateDirectory string
	Bandwidth      *BandwidthLimit
	// ShareCount, unless it is zero, is the number of groups that run at once. Each gets an equal share of the process's limits.
	ShareCount int

	checkpointWarning, timeWarning sync.Once
}

func (c *Copier) warnOnce(once *sync.Once, warning error) {
	if c.OnWarning != nil {
		once.Do(func() { c.OnWarning(warning) })
	}
}

// Result describes the transfer of one file.
type Result struct {
	client.Object
	// IsSkipped is true if the destination already had these bytes.
	IsSkipped bool `json:"skipped"`
	// Copies is the number of servers that hold an uploaded object.
	Copies int `json:"copies,omitzero"`
}

// Summary describes the transfer of a tree.
type Summary struct {
	CopiedCount  int64 `json:"copied"`
	CopiedBytes  int64 `json:"copied_bytes"`
	SkippedCount int64 `json:"skipped"`
	FailedCount  int64 `json:"failed"`
}

// task is one file of a tree.
type task struct {
	sizeBytes int64
	run       func(context.Context) (Result, error)
}

// runTasks runs tasks in parallel, and stops at an error of the sequence or one of
// stoppingErrors. It iterates over tasks twice if c.Progress is set.
func (c *Copier) runTasks(ctx context.Context, tasks iter.Seq2[task, error]) (Summary, error) {
	group, ctx := c.NewGroup(ctx)
	if c.Progress != nil {
		// The caller may close the source of tasks afterwards. Wait ends ctx.
		var counter sync.WaitGroup
		defer counter.Wait()
		counter.Go(func() { c.reportTotal(ctx, tasks) })
	}
	var (
		mutex        sync.Mutex
		summary      Summary
		firstFailure error
	)
	for next, err := range tasks {
		if err != nil {
			group.Stop(err)
			break
		}
		isStarted := group.Go(next.sizeBytes, func() {
			result, err := next.run(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil && result.IsSkipped:
				summary.SkippedCount++
			case err == nil:
				summary.CopiedCount++
				summary.CopiedBytes += result.Size
			case group.StopUnlessFileError(err):
			default:
				summary.FailedCount++
				if firstFailure == nil {
					firstFailure = err
				}
				if c.OnFailure != nil {
					c.OnFailure(err)
				}
			}
		})
		if !isStarted {
			break
		}
	}
	if err := group.Wait(); err != nil {
		return summary, fmt.Errorf("%w; the transfer stopped, repeat it to resume", err)
	}
	if firstFailure != nil {
		return summary, fmt.Errorf("%d of %d files failed, the first: %w",
			summary.FailedCount, summary.FailedCount+summary.CopiedCount+summary.SkippedCount, firstFailure)
	}
	return summary, nil
}

func (c *Copier) reportTotal(ctx context.Context, tasks iter.Seq2[task, error]) {
	var totalBytes int64
	for next, err := range tasks {
		if err != nil || ctx.Err() != nil {
			return
		}
		totalBytes += next.sizeBytes
	}
	c.Progress.SetTotal(totalBytes)
}

func (c *Copier) setTotal(sizeBytes int64) {
	if c.Progress != nil {
		c.Progress.SetTotal(sizeBytes)
	}
}

// progressWriter is a writer that discards its input, reports it as progress, and fails once ctx ends.
type progressWriter struct {
	ctx      context.Context
	progress Progress
}

func (m progressWriter) Write(data []byte) (int, error) {
	if m.progress != nil {
		m.progress.Advance(int64(len(data)))
	}
	return len(data), m.ctx.Err()
}

// trackProgress returns a reader of content that reports progress, and fails once ctx ends.
func (c *Copier) trackProgress(ctx context.Context, content io.Reader) io.Reader {
	return io.TeeReader(content, progressWriter{ctx, c.Progress})
}
