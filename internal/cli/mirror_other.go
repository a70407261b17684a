//go:build !linux

package cli

type mirrorOperatorCommands struct {
	Run linuxCommand `cmd:"" hidden:"" passthrough:"" aliases:"create-key,enable,disable,verify,read"`
}
