// Command independent checks a chainstore cluster against its documented promises, as a
// black box. README.md describes its subcommands.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
)

// command declares its flags, and returns the function that runs it after they are parsed.
type command func(flags *flag.FlagSet) func(ctx context.Context, output io.Writer) error

var commands = map[string]command{
	"run":       defineRunCommand,
	"load":      defineLoadCommand,
	"burst":     defineBurstCommand,
	"faults":    defineFaultsCommand,
	"read-back": defineReadBackCommand,
	"check":     defineCheckCommand,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string, output io.Writer) error {
	if len(arguments) == 0 || commands[arguments[0]] == nil {
		return fmt.Errorf("arguments=%q: expected run, load, burst, faults, read-back or check", arguments)
	}
	flags := flag.NewFlagSet(arguments[0], flag.ContinueOnError)
	execute := commands[arguments[0]](flags)
	if err := flags.Parse(arguments[1:]); err != nil {
		return err
	}
	return execute(ctx, output)
}
