package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A token is "cst1.CLAIMS.SIGNATURE". The first part is the format version,
// CLAIMS is JSON, and the Ed25519 signature covers the text before the last dot.
// Both use base64url without padding.
const (
	tokenVersionPrefix = "cst1."
	tokenIDBytes       = 8
	// maxTokenBytes holds the longest scope with every byte escaped in JSON.
	maxTokenBytes = 10 << 10
)

var (
	tokenEncoding = base64.RawURLEncoding.Strict()
	tokenRoles    = []access.Role{access.RoleAppend, access.RoleRead, access.RoleAdmin}

	// tokenPattern also matches a truncated token. "eyJ" encodes the start of the claims.
	tokenPattern = regexp.MustCompile(regexp.QuoteMeta(tokenVersionPrefix) + `eyJ[\w.-]{40,}`)

	errMalformedToken = errors.New(`token is malformed: expected "` + tokenVersionPrefix + `CLAIMS.SIGNATURE"`)
)

// Claims is the signed content of a token. It is not secret.
type Claims struct {
	ID        string      `json:"id"`
	ClusterID string      `json:"cluster_id"`
	Role      access.Role `json:"role"`
	Scope     string      `json:"scope,omitempty"`
	// Expiry is zero if the token is valid until it is revoked.
	Expiry time.Time `json:"expiry,omitzero"`
}

// IssueToken returns a new token and its ID. An empty scope covers every name,
// and a zero lifetime never ends.
func (a *Authority) IssueToken(role access.Role, scope string, lifetime time.Duration) (token, id string, err error) {
	if !slices.Contains(tokenRoles, role) {
		return "", "", fmt.Errorf("token role is %q, expected one of %q", role, tokenRoles)
	}
	if lifetime < 0 {
		return "", "", fmt.Errorf("token lifetime %s is negative", lifetime)
	}
	if scope != "" {
		if err := protocol.ValidateName(scope); err != nil {
			return "", "", fmt.Errorf("token scope: %w", err)
		}
	}
	randomID := make([]byte, tokenIDBytes)
	_, _ = rand.Read(randomID) // Never fails.
	claims := Claims{ID: hex.EncodeToString(randomID), ClusterID: a.ClusterID(), Role: role, Scope: scope}
	if lifetime > 0 {
		claims.Expiry = time.Now().Add(lifetime).UTC().Truncate(time.Millisecond)
	}
	token, err = signClaims(claims, a.tokenKey)
	return token, claims.ID, err
}

func signClaims(claims Claims, key ed25519.PrivateKey) (string, error) {
	encoded, err := json.Marshal(claims)
	if err != nil {
		return "", fmt.Errorf("encode claims of token %s: %w", claims.ID, err)
	}
	signedText := tokenVersionPrefix + tokenEncoding.EncodeToString(encoded)
	return signedText + "." + tokenEncoding.EncodeToString(ed25519.Sign(key, []byte(signedText))), nil
}

// IsTokenID reports whether text has the form of Claims.ID.
func IsTokenID(text string) bool {
	id, err := hex.DecodeString(text)
	return err == nil && len(id) == tokenIDBytes && text == strings.ToLower(text)
}

// ContainsToken reports whether a part of text has the form of a token.
func ContainsToken(text string) bool { return tokenPattern.MatchString(text) }

// RedactTokens replaces every token in text.
func RedactTokens(text string) string {
	return tokenPattern.ReplaceAllLiteralString(text, "[redacted token]")
}

// ParseClaims returns the claims of token without verifying its signature.
func ParseClaims(token string) (Claims, error) {
	claims, _, _, err := splitToken(token)
	return claims, err
}

func splitToken(token string) (claims Claims, signedText string, signature []byte, err error) {
	body, hasVersion := strings.CutPrefix(token, tokenVersionPrefix)
	if !hasVersion || len(token) > maxTokenBytes {
		return Claims{}, "", nil, errMalformedToken
	}
	claimsText, signatureText, _ := strings.Cut(body, ".")
	encoded, claimsErr := tokenEncoding.DecodeString(claimsText)
	signature, signatureErr := tokenEncoding.DecodeString(signatureText)
	if claimsErr != nil || signatureErr != nil || len(signature) != ed25519.SignatureSize || json.Unmarshal(encoded, &claims) != nil {
		return Claims{}, "", nil, errMalformedToken
	}
	return claims, tokenVersionPrefix + claimsText, signature, nil
}

// VerifyToken returns the principal of a token, or an Unauthenticated error. An
// empty token gives the zero Principal. Principal.Authorize checks revocation.
func (c *Credentials) VerifyToken(token string) (access.Principal, error) {
	if token == "" {
		return access.Principal{}, nil
	}
	claims, signedText, signature, err := splitToken(token)
	hasSigned := func(key ed25519.PublicKey) bool { return ed25519.Verify(key, []byte(signedText), signature) }
	switch {
	case err != nil:
	case !slices.ContainsFunc(c.tokenKeys, hasSigned) || claims.ClusterID != c.ClusterID():
		err = errors.New("token was not issued by this cluster's authority")
	case !slices.Contains(tokenRoles, claims.Role) || claims.ID == "":
		err = fmt.Errorf("token has id=%q role=%q, expected an ID and one of %q", claims.ID, claims.Role, tokenRoles)
	case !claims.Expiry.IsZero() && !time.Now().Before(claims.Expiry):
		err = fmt.Errorf("token %s expired at %s", claims.ID, claims.Expiry.Format(time.RFC3339))
	}
	if err != nil {
		return access.Principal{}, protocol.Errorf(protocol.Unauthenticated, "%v", err)
	}
	return access.Principal{Role: claims.Role, Scope: claims.Scope, TokenID: claims.ID, Expiry: claims.Expiry}, nil
}

// ReadTokenFile returns the token in path, without surrounding white space.
func ReadTokenFile(path string) (string, error) {
	if ContainsToken(path) {
		return "", errors.New("the value is a token, expected the path of a file that contains it")
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read token file: %w", err)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if _, err := ParseClaims(token); err != nil {
		return "", fmt.Errorf("read token file %s: %w", path, err)
	}
	return token, nil
}
