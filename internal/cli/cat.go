package cli

import (
	"context"
	"fmt"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type catCommand struct {
	Prefix       string  `arg:"" help:"Exact prefix."`
	Follow       bool    `short:"f" help:"Wait for new blobs until interrupted. A writer's concurrent appends may come in commit order."`
	Framed       bool    `help:"Write each blob or frame after its length as 8 little-endian bytes."`
	PositionFile *string `placeholder:"PATH" help:"Record the written blobs in this file, and omit those that it has. SIGKILL repeats the last second's blobs."`
	confirmFlag
	incompleteFlag
	timeFlags
	clientFlags
}

func (c *catCommand) Run(env *environment) error {
	times, err := c.parseTimes()
	if err != nil {
		return err
	}
	if c.Framed && c.JSON {
		return protocol.Errorf(protocol.InvalidArgument, "--framed and --json exclude each other")
	}
	if c.AllowIncomplete {
		env = env.withLossWarning()
	}
	// A write per blob limits a pipe of small blobs. With --follow, each must appear at once.
	output := newBlobOutput(env.stdout, c.JSON, c.Follow, "")
	output.isFramed, output.needsConfirmations = c.Framed, c.Confirm
	ctx, release, err := output.openPosition(env, c.PositionFile)
	if err != nil {
		return err
	}
	defer release()
	// Without --confirm, blobs in a pipe count as read.
	if c.PositionFile == nil || c.Confirm {
		enlargePipe(env.stdout)
	}
	options := []client.CatOption{client.AppendedBetween(times.Since, times.Until), client.ResumeFrom(&output.position), client.ReuseData(), client.SplitFrames()}
	if c.AllowIncomplete {
		options = append(options, client.AllowIncomplete())
	}
	return output.run(ctx, env.stdin, func(ctx context.Context) error { return c.writeBlobs(ctx, env, output, options) })
}

func (c *catCommand) writeBlobs(ctx context.Context, env *environment, output *blobOutput, options []client.CatOption) error {
	err := c.withClient(func(store *client.Client) error {
		if c.Follow {
			warnIfPrefixIsUnused(ctx, env, store, c.Prefix, options)
			options = append(options, client.Follow(), client.ReportOutages(env.warnOfOutage))
		}
		reportOmissions := client.ReportOmissions(func(err error) { fmt.Fprintln(env.stderr, "warning:", err) })
		isEmpty, err := output.copyBlobs(ctx, store, c.Prefix, append(options, reportOmissions))
		if isEmpty && err == nil {
			warnIfPrefixIsUnused(ctx, env, store, c.Prefix, options)
		}
		return err
	})
	switch {
	case output.isInFrame:
		err = fmt.Errorf("the output ends inside a frame: %w", err)
	case c.Follow && ctx.Err() != nil:
		err = nil // A signal is the normal end of --follow.
	case err != nil && ctx.Err() != nil:
		err = errInterrupted
	}
	return c.adviseAllowIncomplete(err)
}

func (e *environment) warnOfOutage(err error) {
	fmt.Fprintln(e.stderr, "warning: waiting for the cluster:", err)
}
