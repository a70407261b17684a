package cli

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type mirrorCommands struct {
	Mirror mirrorCommand `cmd:"" group:"Health" help:"Keep an encrypted copy at a second site, and read from it."`
}

type mirrorCommand struct {
	Wait mirrorWaitCommand `cmd:"" help:"Return once the mirror holds everything that was acknowledged before."`
	mirrorOperatorCommands
}

type mirrorWaitCommand struct {
	Wait time.Duration `default:"1h" help:"How long to wait for the mirror."`
	clientFlags
}

func (c *mirrorWaitCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		if err := waitUntilMirrored(env.ctx, store, "--wait", c.Wait); err != nil {
			return err
		}
		return printResult(env, c.JSON, map[string]bool{"mirrored": true}, []string{"mirrored"})
	})
}

// mirroredFlags let a comparison require the mirror too.
type mirroredFlags struct {
	Mirrored   bool          `help:"Succeed only once the off-site mirror holds the objects too."`
	MirrorWait time.Duration `default:"1h" help:"How long --mirrored waits."`
}

// withMirror waits before compare, so that its result is recent, and afterwards, for the objects that were stored meanwhile.
func (f *mirroredFlags) withMirror(ctx context.Context, store *client.Client, compare func() error) error {
	if !f.Mirrored {
		return compare()
	}
	if err := waitUntilMirrored(ctx, store, "--mirror-wait", f.MirrorWait); err != nil {
		return err
	}
	if err := compare(); err != nil {
		return err
	}
	return waitUntilMirrored(ctx, store, "--mirror-wait", f.MirrorWait)
}

func waitUntilMirrored(ctx context.Context, store *client.Client, flag string, timeout time.Duration) error {
	if timeout <= 0 {
		return protocol.Errorf(protocol.InvalidArgument, "%s is %v, expected a positive duration", flag, timeout)
	}
	// An unreachable cluster fails after --timeout.
	if _, err := store.ClusterMap(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return store.WaitUntilMirrored(ctx)
}
