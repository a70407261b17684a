package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type putCommand struct {
	Path string `arg:"" help:"Local file, - for stdin, or with -r a directory."`
	Name string `arg:"" help:"Name of the object, or with -r of the tree."`
	// In "put NAME -- COMMAND", the parser takes NAME for Path and the program for Name.
	Arguments []string `arg:"" optional:"" help:"Only for 'put NAME -- COMMAND'."`
	Size      *int64   `placeholder:"BYTES" help:"Create the object only if the input has this size."`
	SHA256    *string  `name:"sha256" placeholder:"HEX" help:"Create the object only if the input has this digest."`
	uploadFlags
	transferFlags
}

// Help implements kong.HelpProvider.
func (*putCommand) Help() string {
	return "'chainstore put NAME -- COMMAND [ARGUMENT...]' stores the stdout of COMMAND, only if that exits with 0. " +
		"Any other pipe needs --size, --sha256 or --assume-complete."
}

func (c *putCommand) Run(env *environment, parsed *kong.Context) error {
	command, err := c.findCommand(parsed.Args)
	if err != nil {
		return err
	}
	expected, err := c.readExpectation()
	switch {
	case err != nil:
		return err
	case c.Recursive && c.Path == standardStream:
		return errRecursiveStream
	case c.Recursive && (command != nil || expected != transfer.Expectation{}):
		return protocol.Errorf(protocol.InvalidArgument, "-r stores a directory, so it takes no COMMAND, --size or --sha256")
	case env.isClosedStdin(c.Path):
		return protocol.Errorf(protocol.InvalidArgument, "PATH is %q, but stdin is closed or a read-write /dev/null; to store an empty object, pass /dev/null as PATH", c.Path)
	case c.Recursive:
		return c.copyTree(env, func(copier *transfer.Copier) (transfer.Summary, error) {
			if err := c.configureUploads(copier); err != nil {
				return transfer.Summary{}, err
			}
			return copier.PutTree(env.ctx, c.Path, c.Name)
		})
	}
	return c.copyFile(env, func(copier *transfer.Copier) (transfer.Result, error) {
		copier.Expected = expected
		name := c.Name
		if command != nil {
			name = c.Path
		}
		if err := copier.CheckName(env.ctx, transfer.Tree{}, name); err != nil {
			return transfer.Result{}, err
		}
		switch err := c.configureUploads(copier); {
		case err != nil:
			return transfer.Result{}, err
		case command != nil:
			return copier.PutCommandOutput(env.ctx, command, env.stdin, env.stderr, name)
		case c.Path == standardStream:
			return c.putStdin(env, copier)
		}
		return copier.PutFile(env.ctx, c.Path, c.Name)
	})
}

// findCommand returns the COMMAND of "put NAME -- COMMAND", and nil for "put PATH NAME".
// In the latter, "--" may precede a PATH or NAME that starts with "-".
func (c *putCommand) findCommand(arguments []string) ([]string, error) {
	words := slices.Concat([]string{c.Name}, c.Arguments)
	separatorIndex := slices.Index(arguments, "--")
	followsName := separatorIndex >= 0 && len(arguments)-separatorIndex-1 == len(words)
	switch {
	case followsName && c.Path != standardStream && !strings.HasPrefix(c.Name, "-"):
		if _, err := os.Lstat(c.Path); err == nil && len(words) == 1 {
			return nil, protocol.Errorf(protocol.InvalidArgument, "%q exists, so %q may be a NAME or a COMMAND; omit -- to store that file, or write 'put NAME -- env COMMAND'", c.Path, c.Name)
		}
		return words, nil
	case len(c.Arguments) > 0:
		return nil, protocol.Errorf(protocol.InvalidArgument, "unexpected argument %q, expected 'put PATH NAME' or 'put NAME -- COMMAND'", c.Arguments[0])
	}
	return nil, nil
}

func (c *putCommand) readExpectation() (transfer.Expectation, error) {
	expected := transfer.Expectation{SizeBytes: c.Size}
	if c.Size != nil && *c.Size < 0 {
		return expected, protocol.Errorf(protocol.InvalidArgument, "--size is %d, expected at least 0", *c.Size)
	}
	if c.SHA256 != nil {
		expected.SHA256 = &client.SHA256{}
		if expected.SHA256.UnmarshalText([]byte(*c.SHA256)) != nil {
			return expected, protocol.Errorf(protocol.InvalidArgument, "--sha256 is %.100q, expected 64 hex digits", *c.SHA256)
		}
	}
	return expected, nil
}

func (c *putCommand) putStdin(env *environment, copier *transfer.Copier) (transfer.Result, error) {
	if err := copier.Expected.CheckInput(env.stdin); err != nil {
		return transfer.Result{}, err
	}
	input, err := env.openInput(env.stdin, c.sourceFlags)
	if err != nil {
		return transfer.Result{}, fmt.Errorf("read stdin: %w", err)
	}
	defer input.Close()
	return copier.PutStream(env.ctx, input, c.Name)
}
