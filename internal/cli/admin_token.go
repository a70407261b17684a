//go:build linux

package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type tokenCommands struct {
	Create   createTokenCommand `cmd:"" help:"Issue a token into a new file with mode 0600."`
	List     listTokensCommand  `cmd:"" help:"List the ID, role, scope and expiry of the issued tokens."`
	ExportS3 exportS3Command    `cmd:"" name:"export-s3" help:"Write the S3 credentials of a token into a new file with mode 0600."`
	Revoke   revokeTokenCommand `cmd:"" help:"Make every server refuse tokens."`
}

type createTokenCommand struct {
	Output     string        `arg:"" name:"token-file" help:"File to create."`
	Role       string        `required:"" enum:"append,read,read-append,admin,mirror" help:"One of: ${enum}."`
	Scopes     []string      `name:"scope" sep:"none" placeholder:"PREFIX" xor:"scope" help:"Limit the token to this prefix and the names below it. Repeat it for several."`
	AllNames   bool          `xor:"scope" help:"Give the token no scope. That is the default, except for the role append."`
	ScopesFrom *string       `placeholder:"FILE" xor:"scope" help:"Issue one token for each line of this file, with that line as its scope. The token file then has one JSON value per line."`
	Lifetime   time.Duration `help:"How long the token is valid, such as 720h (default: until it is revoked)."`
	deploymentFlag
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *createTokenCommand) Run(env *environment) error {
	if c.ScopesFrom != nil {
		return c.createTokens(env)
	}
	if access.Role(c.Role) == access.RoleAppend && len(c.Scopes) == 0 && !c.AllNames {
		return protocol.Errorf(protocol.InvalidArgument, "--role append requires --scope, --scopes-from or --all-names, because such a token can confirm a guess of any content in its scope")
	}
	for _, scope := range c.Scopes {
		if _, err := readOptionalFlag("--scope", &scope); err != nil {
			return err
		}
	}
	claims, err := c.directory().CreateToken(c.Output, access.Role(c.Role), c.Scopes, c.Lifetime)
	if err != nil {
		return err
	}
	return printClaims(env, c.JSON, claims)
}

func (c *createTokenCommand) createTokens(env *environment) error {
	scopes, err := parseLines("--scopes-from", *c.ScopesFrom, func(line string) (string, error) { return line, protocol.ValidateName(line) })
	if err != nil {
		return err
	}
	issued, err := c.directory().CreateTokens(c.Output, access.Role(c.Role), scopes, c.Lifetime)
	for index := 0; err == nil && index < len(issued); index++ {
		err = printClaims(env, c.JSON, issued[index].Claims)
	}
	return err
}

// parseLines parses each line of a UTF-8 file that is not blank, without its surrounding white space.
func parseLines[Value any](flag, path string, parse func(line string) (Value, error)) (values []Value, err error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%s: %v", flag, err)
	}
	if !utf8.Valid(content) {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%s: %s is not UTF-8", flag, path)
	}
	for index, line := range strings.Split(string(content), "\n") {
		line = strings.TrimSpace(line)
		if line == "" {
			continue
		}
		value, err := parse(line)
		if err != nil {
			return nil, protocol.Errorf(protocol.InvalidArgument, "%s: line %d of %s: %s", flag, index+1, path, protocol.AsError(err).Message)
		}
		values = append(values, value)
	}
	if len(values) == 0 {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%s: %s is empty", flag, path)
	}
	return values, nil
}

func printClaims(env *environment, isJSON bool, claims security.Claims) error {
	expiry := "never"
	if !claims.Expiry.IsZero() {
		expiry = claims.Expiry.Format(time.RFC3339)
	}
	var quoted []string
	for _, scope := range claims.ListScopes() {
		quoted = append(quoted, strconv.Quote(scope))
	}
	scopes := cmp.Or(strings.Join(quoted, ", "), "every name")
	return printResult(env, isJSON, claims, []string{fmt.Sprintf("%s  role: %-11s  expiry: %s  scope: %s", claims.ID, claims.Role, expiry, scopes)})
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
	Tokens []string `arg:"" optional:"" name:"id-or-file" help:"ID of a token, or its file."`
	From   *string  `placeholder:"FILE" help:"Also revoke one token for each line of this file: an ID, or a line of list --json or of create --scopes-from."`
	changeFlags
	deploymentFlag
	waitFlag
}

func (c *revokeTokenCommand) Run(env *environment) error {
	tokens, err := c.readTokens()
	if err != nil {
		return err
	}
	c.warnOfUnknownIDs(env, tokens)
	ids := make([]string, len(tokens))
	for index, claims := range tokens {
		ids[index] = claims.ID
	}
	if config, err := c.loadConfig(); err == nil {
		if own, _ := security.ParseClaims(config.Token); slices.Contains(ids, own.ID) {
			return protocol.Errorf(protocol.InvalidArgument, "token %s is the one in --token-file: create another admin token and revoke with that", own.ID)
		}
	}
	return c.withSession(func(session *admin.Session) error {
		plan, err := session.Revoke(env.ctx, ids, c.DryRun, func(s admin.Snapshot) error {
			for _, claims := range tokens {
				if claims.ClusterID != "" && claims.ClusterID != s.Map.ClusterID {
					return protocol.Errorf(protocol.InvalidArgument, "token %s belongs to cluster %q, not to %s", claims.ID, claims.ClusterID, s.Map.ClusterID)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return c.reportAndWait(env, session, c.Wait, plan)
	})
}

// readTokens returns claims without a ClusterID for the tokens of which only the ID is given.
func (c *revokeTokenCommand) readTokens() (tokens []security.Claims, err error) {
	if c.From != nil {
		if tokens, err = parseLines("--from", *c.From, parseTokenLine); err != nil {
			return nil, err
		}
	}
	for _, argument := range c.Tokens {
		claims := security.Claims{ID: argument}
		if !security.IsTokenID(argument) {
			token, err := security.ReadTokenFile(argument)
			if err != nil {
				// The argument is not repeated, because it may be the token itself.
				return nil, protocol.Errorf(protocol.InvalidArgument, "the argument is neither an ID of 16 hex digits nor a readable token file; see `chainstore admin token list`")
			}
			claims, _ = security.ParseClaims(token) // ReadTokenFile has checked it.
		}
		tokens = append(tokens, claims)
	}
	if len(tokens) == 0 {
		return nil, protocol.Errorf(protocol.InvalidArgument, "expected an ID, a token file or --from")
	}
	return tokens, nil
}

func parseTokenLine(line string) (claims security.Claims, err error) {
	if json.Unmarshal([]byte(line), &claims) != nil {
		claims.ID = strings.ToLower(line)
	}
	if !security.IsTokenID(claims.ID) {
		// The line is not repeated, because it may contain a token.
		return claims, errors.New(`expected an ID of 16 hex digits, or JSON with such an "id"`)
	}
	return claims, nil
}

// warnOfUnknownIDs reveals typing errors: the servers accept any ID, and the token would stay valid.
func (c *revokeTokenCommand) warnOfUnknownIDs(env *environment, tokens []security.Claims) {
	issued, err := c.directory().ListTokens()
	if err != nil {
		return
	}
	isIssued := map[string]bool{}
	for _, claims := range issued {
		isIssued[claims.ID] = true
	}
	const maxWarningCount = 20
	unknown := slices.DeleteFunc(slices.Clone(tokens), func(claims security.Claims) bool { return claims.ClusterID != "" || isIssued[claims.ID] })
	for _, claims := range unknown[:min(len(unknown), maxWarningCount)] {
		fmt.Fprintf(env.stderr, "warning: %s has no record of token %s; compare the ID with `chainstore admin token list`\n", c.Deployment, claims.ID)
	}
	if len(unknown) > maxWarningCount {
		fmt.Fprintf(env.stderr, "warning: nor has it of %d more tokens\n", len(unknown)-maxWarningCount)
	}
}
