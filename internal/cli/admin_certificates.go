//go:build linux

package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type renewCommand struct {
	Nodes    []string      `arg:"" optional:"" name:"node" help:"Name of a node or of a host (default: all, and the operator)."`
	Lifetime time.Duration `help:"Validity of the new certificates (default: 17520h, which is 2 years)."`
	deploymentFlag
}

func (c *renewCommand) Run(env *environment) error {
	if c.Lifetime < 0 {
		return protocol.Errorf(protocol.InvalidArgument, "--lifetime is %s, expected a positive duration", c.Lifetime)
	}
	expiry := time.Now().Add(cmp.Or(c.Lifetime, security.DefaultNodeLifetime))
	files, err := c.directory().RenewCertificates(c.Nodes, expiry)
	if err != nil {
		return err
	}
	return printResult(env, false, nil, append(files,
		fmt.Sprintf("these files are valid until %s; copy them to their hosts, where running nodes load them without a restart", expiry.UTC().Format(time.RFC3339))))
}

type rotateCommand struct {
	Step       string `arg:"" enum:"start,switch,finish" help:"start: trust a new authority too. switch: sign with it. finish: stop trusting the old one."`
	KeepTokens bool   `help:"With 'start': keep the key that signs tokens, so that they stay valid."`
	deploymentFlag
	JSON bool `name:"json" help:"Print JSON."`
}

// rotationInstructions say, by step, how nodes load its files and what follows.
var rotationInstructions = map[string]struct{ load, next string }{
	"start":  {"copy their files and restart them, one host at a time", "give every client the new operator/ca.crt, then run step 'switch'"},
	"switch": {"copy their files; nothing restarts", "unless the tokens were kept, give every client a new token; then run step 'finish'"},
	"finish": {"copy their files and restart them, one host at a time", "give every client the new operator/ca.crt, which ends the rotation"},
}

func (c *rotateCommand) Run(env *environment) error {
	if c.KeepTokens && c.Step != "start" {
		return protocol.Errorf(protocol.InvalidArgument, "--keep-tokens belongs to step 'start', not to '%s'", c.Step)
	}
	result, err := c.directory().RotateAuthority(env.ctx, c.Step, c.KeepTokens)
	if err != nil {
		return err
	}
	instructions := rotationInstructions[c.Step]
	lines := []string{fmt.Sprintf("%s/hosts/ has the files of step '%s'; repeat this command to see which nodes have loaded them", c.Deployment, c.Step)}
	if len(result.OutdatedNodes) > 0 {
		lines = append(lines, "not loaded: "+strings.Join(result.OutdatedNodes, " "), "  "+instructions.load)
	}
	if len(result.UnreachableNodes) > 0 {
		lines = append(lines, "no response: "+strings.Join(result.UnreachableNodes, " "), "  copy their files before they start; restart any that is running")
	}
	if len(lines) == 1 {
		lines = []string{fmt.Sprintf("every node has loaded the files of step '%s'", c.Step)}
	}
	return printResult(env, c.JSON, result, append(lines, "next: "+instructions.next))
}
