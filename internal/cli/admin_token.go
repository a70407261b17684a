package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type tokenCommands struct {
	Create createTokenCommand `cmd:"" help:"Issue a token into a new file with mode 0600."`
	List   listTokensCommand  `cmd:"" help:"List the ID, role, scope and expiry of the issued tokens."`
	Revoke revokeTokenCommand `cmd:"" help:"Make every server refuse a token."`
}

type createTokenCommand struct {
	Output   string        `arg:"" name:"token-file" help:"File to create."`
	Role     string        `required:"" enum:"append,read,admin" help:"One of: ${enum}."`
	Scope    *string       `placeholder:"PREFIX" help:"Limit the token to this prefix and the names below it (default: every name)."`
	Lifetime time.Duration `help:"How long the token is valid, such as 720h (default: until it is revoked)."`
	deploymentFlag
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *createTokenCommand) Run(env *environment) error {
	scope, err := readOptionalFlag("--scope", c.Scope)
	if err != nil {
		return err
	}
	claims, err := c.directory().CreateToken(c.Output, access.Role(c.Role), scope, c.Lifetime)
	if err != nil {
		return err
	}
	return printClaims(env, c.JSON, claims)
}

func printClaims(env *environment, isJSON bool, claims security.Claims) error {
	expiry := "never"
	scope := ""
	if !claims.Expiry.IsZero() {
		expiry = claims.Expiry.Format(time.RFC3339)
	}
	if claims.Scope != "" {
		scope = fmt.Sprintf("%q", claims.Scope)
	}
	return printResult(env, isJSON, claims, []string{fmt.Sprintf("%s  role: %-6s  expiry: %s  scope: %s", claims.ID, claims.Role, expiry, cmp.Or(scope, "every name"))})
}

type listTokensCommand struct {
	deploymentFlag
	JSON bool `name:"json" help:"Print JSON, one value per line."`
}

func (c *listTokensCommand) Run(env *environment) error {
	tokens, err := c.directory().ListTokens()
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "--deployment: %v", err)
	}
	for index := 0; err == nil && index < len(tokens); index++ {
		err = printClaims(env, c.JSON, tokens[index])
	}
	return err
}

type revokeTokenCommand struct {
	Token string `arg:"" name:"id-or-file" help:"ID of the token, or its file."`
	changeFlags
	deploymentFlag
	waitFlag
}

func (c *revokeTokenCommand) Run(env *environment) error {
	id := c.Token
	clusterID := ""
	if !security.IsTokenID(id) {
		token, err := security.ReadTokenFile(c.Token)
		if err != nil {
			// The argument is not repeated, because it may be the token itself.
			return protocol.Errorf(protocol.InvalidArgument, "the argument is neither an ID of 16 hex digits nor a readable token file; see `chainstore admin token list`")
		}
		claims, _ := security.ParseClaims(token) // ReadTokenFile has checked it.
		id = claims.ID
		clusterID = claims.ClusterID
	}
	// The servers accept any ID, so a typing error would leave the token valid.
	tokens, err := c.directory().ListTokens()
	if clusterID == "" && err == nil && !slices.ContainsFunc(tokens, func(claims security.Claims) bool { return claims.ID == id }) {
		fmt.Fprintf(env.stderr, "warning: %s has no record of token %s; compare the ID with `chainstore admin token list`\n", c.Deployment, id)
	}
	if config, err := c.loadConfig(); err == nil {
		if own, _ := security.ParseClaims(config.Token); own.ID == id {
			return protocol.Errorf(protocol.InvalidArgument, "token %s is the one in --token-file: create another admin token and revoke with that", id)
		}
	}
	return c.applyPlan(env, c.Wait, func(s admin.Snapshot) (*admin.Plan, error) {
		if clusterID != "" && clusterID != s.Map.ClusterID {
			return nil, protocol.Errorf(protocol.InvalidArgument, "token %s belongs to cluster %q, not to %s", id, clusterID, s.Map.ClusterID)
		}
		return admin.PlanRevoke(s, id)
	})
}
