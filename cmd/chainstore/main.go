// Command chainstore is the server, the client and the tools of a replicated
// write-once blob store. Package internal/cli implements it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/cli"
)

// childVariable is set by the Python package, which ends its commands by closing their stdin.
const childVariable = "CHAINSTORE_INTERNAL_CHILD"

// runAsChild leaves signals to the parent, since a service manager sends them to both, and the parent may still
// have frames to store. It states the exit code on stderr, since a parent that ignores SIGCHLD cannot get it otherwise.
func runAsChild() int {
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	exitCode := cli.Run(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	fmt.Fprintln(os.Stderr, "exit code:", exitCode)
	return exitCode
}

func main() {
	resources.LimitHeap()
	if os.Getenv(childVariable) != "" {
		os.Exit(runAsChild())
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks the command to clean up; a second one ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
