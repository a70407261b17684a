package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type objectCommands struct {
	Put  putCommand  `cmd:"" group:"Named objects" help:"Store a file of any size, or a directory tree, under a name."`
	Get  getCommand  `cmd:"" group:"Named objects" help:"Copy an object, or a tree of objects, to local files."`
	List listCommand `cmd:"" name:"ls" group:"Named objects" help:"List objects."`
}

// transferFlags are the flags that put and get share.
type transferFlags struct {
	Recursive bool `short:"r" help:"Copy a directory tree. Repeating the command resumes it."`
	clientFlags
}

// withPlainCopier calls run with a copier that prints its failures and warnings to messages.
func (f *clientFlags) withPlainCopier(messages io.Writer, run func(*transfer.Copier) error) error {
	return f.withClientAndPrincipal(func(store *client.Client, principal access.Principal) error {
		return run(&transfer.Copier{
			Client:    store,
			Principal: principal,
			OnFailure: func(err error) { fmt.Fprintln(messages, formatError(err)) },
			OnWarning: func(err error) { fmt.Fprintln(messages, "warning:", err) },
		})
	})
}

// withCopier calls run, with a progress bar if stderr is a terminal.
func (f *transferFlags) withCopier(env *environment, run func(*transfer.Copier) error) error {
	if !isTerminal(env.stderr) {
		return f.withPlainCopier(env.stderr, run)
	}
	bar := startProgressBar(env.stderr)
	defer bar.remove()
	return f.withPlainCopier(bar, func(copier *transfer.Copier) error {
		copier.Progress = bar
		return run(copier)
	})
}

func (f *transferFlags) copyFile(env *environment, run func(*transfer.Copier) (transfer.Result, error)) error {
	var result transfer.Result
	if err := f.withCopier(env, func(copier *transfer.Copier) (err error) {
		result, err = run(copier)
		return err
	}); err != nil {
		return err
	}
	return f.reportResult(env, result)
}

func (f *transferFlags) reportResult(env *environment, result transfer.Result) (err error) {
	if f.JSON {
		err = env.printJSON(result)
	} else {
		outcome := "copied"
		if result.IsSkipped {
			outcome = "already there"
		}
		_, err = fmt.Fprintf(env.stdout, "%s: %s, %s, %v\n", result.Name, outcome, humanize.Bytes(uint64(result.Size)), result.Checksum)
	}
	if err != nil {
		// Any other code would say that nothing was stored.
		return protocol.Errorf(protocol.Unavailable, "the transfer of %q succeeded, but its result could not be printed: %v", result.Name, err)
	}
	return nil
}

func (f *transferFlags) copyTree(env *environment, run func(*transfer.Copier) (transfer.Summary, error)) error {
	var summary transfer.Summary
	start := time.Now()
	err := f.withCopier(env, func(copier *transfer.Copier) (err error) {
		summary, err = run(copier)
		return err
	})
	if err != nil && summary == (transfer.Summary{}) {
		return err
	}
	if f.JSON {
		_ = env.printJSON(summary) // The outcome of the transfer decides the exit code.
	} else {
		fmt.Fprintf(env.stdout, "%d files copied (%s) in %.1f s, %d already there, %d failed\n", summary.CopiedCount,
			humanize.Bytes(uint64(summary.CopiedBytes)), time.Since(start).Seconds(), summary.SkippedCount, summary.FailedCount)
	}
	return err
}

var errRecursiveStream = protocol.Errorf(protocol.InvalidArgument, "PATH is %q, but -r needs a directory", standardStream)

type getCommand struct {
	Name      string `arg:"" help:"Name of the object, or with -r of the tree."`
	Path      string `arg:"" help:"Local file or directory, or - for stdout."`
	Overwrite bool   `help:"Replace local files that have other bytes."`
	transferFlags
}

func (c *getCommand) Run(env *environment) error {
	switch {
	case c.Recursive && c.Path == standardStream:
		return errRecursiveStream
	case c.Recursive:
		return c.copyTree(env, func(copier *transfer.Copier) (transfer.Summary, error) {
			copier.Overwrite = c.Overwrite
			return copier.GetTree(env.withLossWarning().ctx, c.Name, c.Path)
		})
	case c.Path == standardStream || c.Path == "/dev/stdout" || env.isStdout(c.Path):
		// Only the object's bytes go to stdout, and no bar mixes with them on a terminal.
		return c.copyFile(&environment{stdout: io.Discard}, func(copier *transfer.Copier) (transfer.Result, error) {
			return copier.GetStream(env.ctx, c.Name, env.stdout)
		})
	}
	return c.copyFile(env, func(copier *transfer.Copier) (transfer.Result, error) {
		copier.Overwrite = c.Overwrite
		return copier.GetFile(env.ctx, c.Name, c.Path)
	})
}

type listCommand struct {
	NamePrefix string `arg:"" optional:"" help:"A directory, or the start of the names."`
	Recursive  bool   `short:"r" help:"List the objects in subdirectories too."`
	SHA256Sum  bool   `name:"sha256sum" help:"List everything below the directory NAME_PREFIX, for 'sha256sum --check' in a copy of it."`
	followFlags
	timeFlags
	clientFlags
}

func (c *listCommand) Run(env *environment) error {
	if c.NamePrefix == "/" {
		c.NamePrefix = ""
	} else if strings.HasPrefix(c.NamePrefix, "/") {
		return protocol.Errorf(protocol.InvalidArgument, "name prefix %q starts with \"/\", which no name does", c.NamePrefix)
	}
	times, err := c.parseTimes()
	if err := cmp.Or(err, c.checkFollowFlags()); err != nil {
		return err
	}
	env = env.withLossWarning()
	if c.Follow {
		return c.followObjects(env, times)
	}
	selection := client.StoredBetween(times.Since, times.Until)
	return c.withClientAndPrincipal(func(store *client.Client, principal access.Principal) error {
		if c.SHA256Sum {
			return c.printChecksums(env, store, selection)
		}
		if err := c.narrowToScope(env.ctx, store, principal); err != nil {
			return err
		}
		objects := warnIfEmpty(env, c.listObjects(env, store, c.NamePrefix, selection), c.describeNoObjects(c.NamePrefix))
		return printListing(env, c.JSON, objects, formatObject)
	})
}

// narrowToScope takes a NamePrefix that is a scope of the token for that directory, since "lab1" would also match "lab10".
// The listing of the directory would omit an object of that name, so the servers' refusal then stands.
func (c *listCommand) narrowToScope(ctx context.Context, store *client.Client, principal access.Principal) error {
	if !slices.Contains(principal.Scopes, c.NamePrefix) {
		return nil
	}
	_, err := store.StatObject(ctx, c.NamePrefix)
	// A follower outlasts an outage at its start.
	if errors.Is(err, client.ErrNotFound) || c.Follow && transfer.IsOutage(err) {
		c.NamePrefix += "/"
		return nil
	}
	return err
}

func formatObject(object client.Object) string {
	if object.IsDirectory() {
		return fmt.Sprintf("%35s  %s", "directory", object.Name)
	}
	if object.IsUnreadable {
		return fmt.Sprintf("%35s  %s", "unreadable", object.Name)
	}
	return fmt.Sprintf("%s  %13d  %s", object.Time.Format(time.RFC3339), object.Size, object.Name)
}

// listObjects replaces the directory that namePrefix names by its entries, as ls does.
func (c *listCommand) listObjects(env *environment, store *client.Client, namePrefix string, selection client.ListOption) iter.Seq2[client.Object, error] {
	if c.Recursive {
		return store.ListObjects(env.ctx, namePrefix, selection)
	}
	return func(yield func(client.Object, error) bool) {
		for object, err := range store.ListObjects(env.ctx, namePrefix, client.Delimited(), selection) {
			if object.Name == namePrefix+"/" {
				for entry, err := range store.ListObjects(env.ctx, object.Name, client.Delimited(), selection) {
					if !yield(entry, err) {
						return
					}
				}
			} else if !yield(object, err) {
				return
			}
		}
	}
}
