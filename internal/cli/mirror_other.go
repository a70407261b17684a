//go:build !linux

package cli

import "github.com/rivenmoor/chainstore/internal/wire/protocol"

type mirrorOperatorCommands struct {
	Run linuxMirrorCommand `cmd:"" hidden:"" passthrough:"" aliases:"create-key,enable,disable,verify,read"`
}

type linuxMirrorCommand struct {
	Arguments []string `arg:"" optional:""`
}

func (*linuxMirrorCommand) Run() error {
	return protocol.Errorf(protocol.InvalidArgument, "every mirror command except 'wait' runs only on Linux")
}
