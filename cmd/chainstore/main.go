// Command chainstore is the server, the client and the tools of a replicated
// write-once blob store. Package internal/cli implements it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/cli"
)

func main() {
	resources.LimitHeap()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks the command to clean up; a second one ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
