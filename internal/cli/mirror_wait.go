package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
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
	incompleteMirrorFlag
	clientFlags
}

func (c *mirrorWaitCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		err := waitUntilMirrored(env.ctx, store, "--wait", c.Wait)
		if failure := c.checkMirrorError(env, err); failure != nil {
			return failure
		}
		outcome := "mirrored"
		if err != nil {
			outcome = "mirrored, except ranges that were declared lost"
		}
		return printResult(env, c.JSON, map[string]bool{"mirrored": err == nil}, []string{outcome})
	})
}

type incompleteMirrorFlag struct {
	// AllowIncompleteMirror lets waits succeed again after such a loss. It is off, because success tells a user to delete the source.
	// Turn it on once those blobs are saved elsewhere or given up. See journal/bugs/mirror-1.md.
	AllowIncompleteMirror bool `help:"Succeed although the mirror may lack readable blobs of a range that was declared lost."`
}

// checkMirrorError returns err, the result of a wait, unless the flag accepts it. It then prints a warning.
func (f *incompleteMirrorFlag) checkMirrorError(env *environment, err error) error {
	if !errors.Is(err, client.ErrMirrorIncomplete) {
		return err
	}
	if !f.AllowIncompleteMirror {
		return fmt.Errorf("%w; --allow-incomplete-mirror accepts that", err)
	}
	fmt.Fprintln(env.stderr, "warning:", err)
	return nil
}

// mirroredFlags let a comparison require the mirror too.
type mirroredFlags struct {
	Mirrored   bool          `help:"Succeed only once the off-site mirror holds the objects too."`
	MirrorWait time.Duration `default:"1h" help:"How long --mirrored waits."`
	incompleteMirrorFlag
}

// requireMirror waits before a comparison, so that its result is recent. It makes config wait again, for the objects that were stored meanwhile.
func (f *mirroredFlags) requireMirror(env *environment, config *ingest.Config) error {
	if !f.Mirrored {
		return nil
	}
	wait := func() error { return waitUntilMirrored(env.ctx, config.Copier.Client, "--mirror-wait", f.MirrorWait) }
	config.WaitUntilDurable = func() error { return f.checkMirrorError(env, wait()) }
	// The second wait reports an incomplete mirror.
	if err := wait(); !errors.Is(err, client.ErrMirrorIncomplete) {
		return err
	}
	return nil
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
