//go:build !linux

package cli

// The commands that run, administer or test a cluster need Linux. Elsewhere their names give an error.

import (
	"runtime"

	"github.com/alecthomas/kong"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type (
	demoCommands    struct{}
	loadCommands    struct{}
	adminCommands   struct{}
	processCommands struct {
		Server linuxCommand `cmd:"" hidden:"" passthrough:"" aliases:"registry,dev,demo,init,admin,bench,scenario,record,check"`
	}
)

type linuxCommand struct {
	Arguments []string `arg:"" optional:""`
}

func (*linuxCommand) Run(parsed *kong.Context) error {
	return protocol.Errorf(protocol.InvalidArgument, "%q runs only on Linux; 'chainstore --help' lists the commands for %s", parsed.Args[0], runtime.GOOS)
}
