package cli

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/client/timerange"
	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// followFlags turn ls into the feed of new objects.
type followFlags struct {
	Follow       bool     `short:"f" help:"With -r, print each object once, in any order, and wait for new ones until interrupted. --json then prints one line for each."`
	Include      []string `sep:"none" placeholder:"PATTERN" help:"With --follow, print only the names below NAME_PREFIX that match, as in sync."`
	PositionFile *string  `placeholder:"PATH" help:"With --follow, record the printed objects in this file, and omit those that it has."`
	confirmFlag
}

func (c *listCommand) checkFollowFlags() error {
	switch {
	case !c.Follow && (len(c.Include) > 0 || c.PositionFile != nil || c.Confirm):
		return protocol.Errorf(protocol.InvalidArgument, "--include, --position-file and --confirm need --follow")
	case c.Follow && (!c.Recursive || c.SHA256Sum || c.Until != nil):
		return protocol.Errorf(protocol.InvalidArgument, "--follow needs -r, and excludes --sha256sum and --until")
	}
	return nil
}

// followObjects ends with a signal.
func (c *listCommand) followObjects(env *environment, times timerange.Range) error {
	filter, err := ingest.NewFilter(ingest.FilterRules{Include: c.Include})
	if err != nil {
		return err
	}
	var position client.ObjectPosition
	output := newBlobOutput(env.stdout, c.JSON, true, "")
	selection := objectSelection{c.Include, times.Since, *cmp.Or(c.Since, new(""))}
	output.savedPosition, output.needsConfirmations = &selectedPosition{&position, selection}, c.Confirm
	ctx, release, err := output.openPosition(env, c.PositionFile)
	if err != nil {
		return err
	}
	defer release()
	return output.run(ctx, env.stdin, func(ctx context.Context) error {
		err := c.withClientAndPrincipal(func(store *client.Client, principal access.Principal) error {
			if err := c.narrowToScope(ctx, store, principal); err != nil {
				return err
			}
			return c.printEvents(store.WatchObjects(ctx, c.NamePrefix, client.WatchConfig{Start: &position, OnOutage: env.warnOfOutage}), output, &position, func(object client.Object) bool {
				return (object.IsUnreadable || times.Contains(object.Time)) && filter.SelectsPath(c.cutDirectory(object.Name))
			})
		})
		if ctx.Err() != nil {
			return nil
		}
		return err
	})
}

// cutDirectory returns name without the directory that NamePrefix is or lies in.
func (c *listCommand) cutDirectory(name string) string {
	if path, isBelow := strings.CutPrefix(name, c.NamePrefix+"/"); isBelow {
		return path
	}
	return name[strings.LastIndexByte(c.NamePrefix, '/')+1:]
}

func (c *listCommand) printEvents(events iter.Seq2[client.ObjectEvent, error], output *blobOutput, position *client.ObjectPosition, isSelected func(client.Object) bool) error {
	for event, err := range events {
		var line bytes.Buffer
		if err == nil && isSelected(event.Object) {
			err = printResult(&environment{stdout: &line}, c.JSON, event.Object, []string{formatObject(event.Object)})
		}
		if err == nil {
			err = output.writeItem(outputItem{addToPosition: func() { position.Add(event) }, chain: event.ID.Chain()}, nil, line.Bytes(), event.HasReadySuccessor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
