package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A token is "cst1.CLAIMS.SIGNATURE". The first part is the format version,
// CLAIMS is JSON, and the Ed25519 signature covers the text before the last dot.
// Both use base64url without padding.
//
// Version 2 adds the claim "scopes". A server that knows only version 1 would ignore it and
// grant every name, so a token with several scopes has version 2. Other tokens keep version 1.
const (
	tokenPrefixVersion1 = "cst1."
	tokenPrefixVersion2 = "cst2."
	tokenIDBytes        = 8
	// maxTokenBytes holds the longest scope with every byte escaped in JSON, or about 300 scopes of 20 bytes.
	maxTokenBytes = 10 << 10
)

var (
	tokenEncoding = base64.RawURLEncoding.Strict()
	tokenRoles    = []access.Role{access.RoleAppend, access.RoleRead, access.RoleReadAppend, access.RoleAdmin, access.RoleMirror}

	// tokenPattern also matches a truncated token. "eyJ" encodes the start of the claims.
	tokenPattern = regexp.MustCompile(`cst[12]\.eyJ[\w.-]{40,}`)

	errMalformedToken = errors.New(`token is malformed: expected "cst1.CLAIMS.SIGNATURE" or "cst2.CLAIMS.SIGNATURE"`)
)

// Claims is the signed content of a token. It is not secret.
type Claims struct {
	ID        string      `json:"id"`
	ClusterID string      `json:"cluster_id"`
	Role      access.Role `json:"role"`
	// Scope is set if there is one scope, and Scopes if there are several. ListScopes returns either.
	Scope  string   `json:"scope,omitempty"`
	Scopes []string `json:"scopes,omitempty"`
	// Expiry is zero if the token is valid until it is revoked.
	Expiry time.Time `json:"expiry,omitzero"`
}

// ListScopes returns the scopes of the token. None means every name.
func (c Claims) ListScopes() []string {
	if c.Scope != "" {
		return []string{c.Scope}
	}
	return c.Scopes
}

func (c Claims) selectTokenPrefix() string {
	if len(c.Scopes) > 0 {
		return tokenPrefixVersion2
	}
	return tokenPrefixVersion1
}

// IssueToken returns a new token and its ID. Without scopes it covers every name,
// and a zero lifetime never ends.
func (a *Authority) IssueToken(role access.Role, scopes []string, lifetime time.Duration) (token, id string, err error) {
	if !slices.Contains(tokenRoles, role) {
		return "", "", fmt.Errorf("token role is %q, expected one of %q", role, tokenRoles)
	}
	if role == access.RoleMirror && len(scopes) > 0 {
		return "", "", protocol.Errorf(protocol.InvalidArgument, "a token with role %s copies every name, so it cannot have a scope", role)
	}
	if lifetime < 0 {
		return "", "", fmt.Errorf("token lifetime %s is negative", lifetime)
	}
	scopes = slices.Compact(slices.Sorted(slices.Values(scopes)))
	for _, scope := range scopes {
		if err := protocol.ValidateName(scope); err != nil {
			return "", "", fmt.Errorf("token scope: %w", err)
		}
	}
	randomID := make([]byte, tokenIDBytes)
	_, _ = rand.Read(randomID) // Never fails.
	claims := Claims{ID: hex.EncodeToString(randomID), ClusterID: a.ClusterID(), Role: role}
	if len(scopes) == 1 {
		claims.Scope = scopes[0]
	} else {
		claims.Scopes = scopes
	}
	if lifetime > 0 {
		claims.Expiry = time.Now().Add(lifetime).UTC().Truncate(time.Millisecond)
	}
	token, err = signClaims(claims, a.tokenKey)
	if len(token) > maxTokenBytes {
		return "", "", protocol.Errorf(protocol.InvalidArgument, "a token with these %d scopes has %d bytes, the limit is %d: use fewer or shorter scopes", len(scopes), len(token), maxTokenBytes)
	}
	return token, claims.ID, err
}

func signClaims(claims Claims, key ed25519.PrivateKey) (string, error) {
	encoded, err := json.Marshal(claims)
	if err != nil {
		return "", fmt.Errorf("encode claims of token %s: %w", claims.ID, err)
	}
	signedText := claims.selectTokenPrefix() + tokenEncoding.EncodeToString(encoded)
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
	_, body, _ := strings.Cut(token, ".")
	if len(token) > maxTokenBytes {
		return Claims{}, "", nil, errMalformedToken
	}
	claimsText, signatureText, _ := strings.Cut(body, ".")
	encoded, claimsErr := tokenEncoding.DecodeString(claimsText)
	signature, signatureErr := tokenEncoding.DecodeString(signatureText)
	if claimsErr != nil || signatureErr != nil || len(signature) != ed25519.SignatureSize || json.Unmarshal(encoded, &claims) != nil {
		return Claims{}, "", nil, errMalformedToken
	}
	signedText = claims.selectTokenPrefix() + claimsText
	if !strings.HasPrefix(token, signedText) {
		return Claims{}, "", nil, errMalformedToken
	}
	return claims, signedText, signature, nil
}

// VerifyToken returns the principal of a token, or an Unauthenticated error. An
// empty token gives the zero Principal. An expired one gives only its ID, for the audit
// log. Principal.Authorize checks revocation.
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
		return access.Principal{TokenID: claims.ID}, protocol.Errorf(protocol.Unauthenticated, "token %s expired at %s", claims.ID, claims.Expiry.Format(time.RFC3339))
	}
	if err != nil {
		return access.Principal{}, protocol.Errorf(protocol.Unauthenticated, "%v", err)
	}
	return access.Principal{Role: claims.Role, Scopes: claims.ListScopes(), TokenID: claims.ID, Expiry: claims.Expiry}, nil
}

// ReadTokenFile returns the token in path, without surrounding white space.
func ReadTokenFile(path string) (string, error) {
	if ContainsToken(path) {
		return "", errors.New("the value is a token, expected the path of a file that contains it")
	}
	content, err := textfile.Read(path)
	if err != nil {
		return "", fmt.Errorf("read token file: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if _, err := ParseClaims(token); err != nil {
		return "", fmt.Errorf("read token file %s: %w", path, err)
	}
	return token, nil
}
