package deployment

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// IssuedToken is one line of the file that CreateTokens writes.
type IssuedToken struct {
	security.Claims
	Token string `json:"token"`
}

// CreateToken issues a token into the new file outputPath and records its claims.
// If outputPath exists, the error matches fs.ErrExist.
func (d Directory) CreateToken(outputPath string, role access.Role, scopes []string, lifetime time.Duration) (security.Claims, error) {
	issued, err := d.issueTokens(outputPath, role, [][]string{scopes}, lifetime)
	if err != nil {
		return security.Claims{}, err
	}
	return issued[0].Claims, security.WriteSecretFile(outputPath, []byte(issued[0].Token+"\n"))
}

// CreateTokens is CreateToken for one token per scope. The file has one IssuedToken per line, as JSON.
func (d Directory) CreateTokens(outputPath string, role access.Role, scopes []string, lifetime time.Duration) ([]IssuedToken, error) {
	issued, err := d.issueTokens(outputPath, role, slices.Collect(slices.Chunk(scopes, 1)), lifetime)
	if err != nil {
		return nil, err
	}
	return issued, security.WriteSecretFile(outputPath, encodeLines(issued, func(token IssuedToken) any { return token }))
}

func encodeLines(tokens []IssuedToken, selectValue func(IssuedToken) any) []byte {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, token := range tokens {
		_ = encoder.Encode(selectValue(token)) // The claims were encoded when they were signed.
	}
	return lines.Bytes()
}

// issueTokens records the claims before any token is written out: a token whose ID is
// unknown cannot be revoked.
func (d Directory) issueTokens(outputPath string, role access.Role, scopesPerToken [][]string, lifetime time.Duration) ([]IssuedToken, error) {
	if _, err := os.Lstat(outputPath); err == nil {
		return nil, fmt.Errorf("token file %s: %w", outputPath, fs.ErrExist)
	}
	authority, err := d.openAuthority()
	if err != nil {
		return nil, err
	}
	issued := make([]IssuedToken, len(scopesPerToken))
	for index, scopes := range scopesPerToken {
		token, _, err := authority.IssueToken(role, scopes, lifetime)
		if err != nil {
			return nil, err
		}
		claims, err := security.ParseClaims(token)
		if err != nil {
			return nil, err
		}
		issued[index] = IssuedToken{claims, token}
	}
	record, err := os.OpenFile(d.tokenRecordFile(), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	lines := encodeLines(issued, func(token IssuedToken) any { return token.Claims })
	earlier, err := io.ReadAll(record)
	if len(earlier) > 0 && earlier[len(earlier)-1] != '\n' {
		// An earlier write failed in mid-record.
		lines = slices.Insert(lines, 0, '\n')
	}
	if err == nil {
		_, err = record.Write(lines)
	}
	return issued, errors.Join(err, record.Sync(), record.Close())
}

// ListTokens returns the claims of the tokens that CreateToken issued, oldest first.
func (d Directory) ListTokens() ([]security.Claims, error) {
	content, err := os.ReadFile(d.tokenRecordFile())
	if err != nil {
		return nil, err
	}
	var tokens []security.Claims
	for index, line := range bytes.Split(content, []byte("\n")) {
		// Claims contain no nested object, so the last record of a line starts at its last `{"id":`.
		// v0.4 continued a torn line, and a power loss can leave zeros.
		line = bytes.Trim(line[max(bytes.LastIndex(line, []byte(`{"id":`)), 0):], "\x00")
		var claims security.Claims
		switch err := json.NewDecoder(bytes.NewReader(line)).Decode(&claims); {
		case err == nil:
			tokens = append(tokens, claims)
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			// The line is empty or torn. A torn record's token was never written out.
		default:
			return nil, fmt.Errorf("parse line %d of %s: %w", index+1, d.tokenRecordFile(), err)
		}
	}
	return tokens, nil
}
