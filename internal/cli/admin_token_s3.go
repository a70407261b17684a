//go:build linux

package cli

import (
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type exportS3Command struct {
	TokenFile string `arg:"" help:"File of the token."`
	Output    string `arg:"" name:"credentials-file" help:"File to create, for AWS_SHARED_CREDENTIALS_FILE."`
	deploymentFlag
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *exportS3Command) Run(env *environment) error {
	token, err := security.ReadTokenFile(c.TokenFile)
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	if err := c.directory().ExportS3Credentials(token, c.Output); err != nil {
		return err
	}
	claims, _ := security.ParseClaims(token) // ReadTokenFile has checked it.
	return printClaims(env, c.JSON, claims)
}
