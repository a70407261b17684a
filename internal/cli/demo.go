//go:build linux

package cli

import "github.com/rivenmoor/chainstore/internal/ops/demo"

type demoCommands struct {
	Demo demoCommand `cmd:"" help:"Append to a temporary cluster, kill and restart a server, and verify everything."`
}

type demoCommand struct {
	JSON bool `name:"json" help:"Print the outcome as JSON, and the steps to stderr."`
}

func (c *demoCommand) Run(env *environment) error {
	if !c.JSON {
		_, err := demo.Run(env.ctx, env.stdout)
		return err
	}
	report, err := demo.Run(env.ctx, env.stderr)
	if err != nil {
		return err
	}
	return env.printJSON(report)
}
