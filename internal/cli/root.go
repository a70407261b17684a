// Package cli implements the chainstore command line: it parses arguments,
// calls the package that does the work, and formats results and errors.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// commands is the root of the command tree.
type commands struct {
	// Version is the first field, for selectGrammar.
	Version kong.VersionFlag `help:"Print the version and the commit."`

	demoCommands
	objectCommands
	syncCommands
	dataCommands
	statusCommands
	mirrorCommands
	processCommands
	loadCommands
	adminCommands
}

// environment is the argument of every command's Run method.
type environment struct {
	// ctx ends on SIGINT or SIGTERM.
	ctx            context.Context
	stdin          io.Reader
	stdout, stderr io.Writer
	// flushStderr is called before the exit.
	flushStderr func()
}

// printJSON writes value to stdout as one line of JSON.
func (e *environment) printJSON(value any) error {
	encoder := json.NewEncoder(e.stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// The exit codes that do not correspond to an error code. docs/cli.md lists all.
const (
	exitFailure     = 1
	exitInterrupted = 130
)

var errInterrupted = errors.New("interrupted")

var exitCodes = map[protocol.Code]int{
	protocol.InvalidArgument:  2,
	protocol.NotFound:         3,
	protocol.Unwritten:        4,
	protocol.Written:          5,
	protocol.TooLarge:         6,
	protocol.ChecksumMismatch: 7,
	protocol.Unauthenticated:  8,
	protocol.PermissionDenied: 9,
	protocol.WrongEpoch:       10,
	protocol.Unavailable:      11,
	protocol.Overloaded:       12,
	protocol.NoSpace:          13,
	protocol.DataLost:         14,
	protocol.QuotaExceeded:    15,
}

// Run executes the command in arguments and returns the process's exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	env := &environment{ctx: ctx, stdin: stdin, stdout: stdout, stderr: stderr, flushStderr: func() {}}
	// A command may replace stderr and flushStderr.
	defer func() { env.flushStderr() }()
	err := runCommand(env, arguments)
	if err == nil {
		return 0
	}
	if ctx.Err() != nil || errors.Is(err, errInterrupted) {
		fmt.Fprintln(env.stderr, errInterrupted)
		return exitInterrupted
	}
	// An error may quote an environment variable or a file that holds a token by mistake.
	fmt.Fprintln(env.stderr, security.RedactTokens(formatError(err)))
	if code, ok := errors.AsType[protocol.Code](err); ok && exitCodes[code] != 0 {
		return exitCodes[code]
	}
	return exitFailure
}

var negativeNumberPattern = regexp.MustCompile(`^-[0-9]`)

func runCommand(env *environment, arguments []string) error {
	switch {
	case len(arguments) > 0 && arguments[0] == "help":
		arguments = slices.Concat(arguments[1:], []string{"--help"})
	case len(arguments) == 0, slices.Equal(arguments, []string{"admin"}), slices.Equal(arguments, []string{"mirror"}):
		arguments = slices.Concat(arguments, []string{"--help"})
	}
	hasExited := false
	parser, err := kong.New(selectGrammar(arguments[0]),
		kong.Name("chainstore"),
		kong.Description("A replicated, write-once store for blobs and files. Try: chainstore demo"),
		kong.Vars{"version": readVersion()},
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
		kong.OptionFunc(registerDecimalMappers),
		kong.Writers(env.stdout, env.stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Exit(func(int) { hasExited = true }))
	if err != nil {
		return err
	}
	if err := checkArguments(parser, arguments); err != nil {
		return err
	}
	selected, err := parser.Parse(arguments)
	if hasExited {
		return nil
	}
	if err != nil {
		// The parser takes a negative number for an unknown flag.
		if index := slices.IndexFunc(arguments, negativeNumberPattern.MatchString); index >= 0 {
			return protocol.Errorf(protocol.InvalidArgument, "%s is negative, expected a number of at least 0", arguments[index])
		}
		if strings.HasPrefix(arguments[0], "-") {
			return protocol.Errorf(protocol.InvalidArgument, "%v: flags follow the command, as in 'chainstore status --json'", err)
		}
		return protocol.Errorf(protocol.InvalidArgument, "%v (see --help)", err)
	}
	err = selected.Run(env)
	auditCommand(env, selected, err)
	return err
}

// selectGrammar returns a new commands, or only its part for the command called name. Building the
// parser of all commands takes 13 ms, which is 5% of a cat of 38 MB.
func selectGrammar(name string) any {
	fields := reflect.VisibleFields(reflect.TypeFor[commands]())
	index := slices.IndexFunc(fields, func(field reflect.StructField) bool {
		_, isCommand := field.Tag.Lookup("cmd")
		return isCommand && cmp.Or(field.Tag.Get("name"), strings.ToLower(field.Name)) == name
	})
	if index < 0 {
		return &commands{}
	}
	return reflect.New(reflect.StructOf([]reflect.StructField{fields[0], fields[index]})).Interface()
}

// decodeString keeps an argument's bytes. The parser's own decoder replaces invalid
// UTF-8 with U+FFFD, which would turn different names, keys and paths into one.
func decodeString(decoding *kong.DecodeContext, target reflect.Value) error {
	token, err := decoding.Scan.PopValue("string")
	if err != nil {
		return err
	}
	text, isString := token.Value.(string)
	if !isString {
		return fmt.Errorf("value is %v, expected a string", token.Value)
	}
	target.SetString(text)
	return nil
}

// formatError returns the message of err, starting with the words of its error
// code, or with "error" if it has none.
func formatError(err error) string {
	code, ok := errors.AsType[protocol.Code](err)
	if !ok {
		return "error: " + err.Error()
	}
	words := code.Error() + ": "
	if strings.HasPrefix(err.Error(), words) {
		return err.Error()
	}
	return words + strings.Replace(err.Error(), ": "+words, ": ", 1)
}
