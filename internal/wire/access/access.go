// Package access decides what an authenticated caller may do. It does no I/O.
package access

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Role is a set of permissions.
type Role string

// The roles. A token carries one of the first five. RoleMember needs a server certificate.
const (
	RoleAppend     Role = "append"
	RoleRead       Role = "read"
	RoleReadAppend Role = "read-append"
	RoleAdmin      Role = "admin"
	RoleMirror     Role = "mirror"
	RoleMember     Role = "member"
)

// Permission is a class of requests.
type Permission string

// The permissions.
const (
	// Discover covers the cluster map and the current projection.
	Discover Permission = "discover the cluster"
	// Write covers appends, reservations, writes and new objects.
	Write Permission = "write"
	// Read covers data and listings.
	Read Permission = "read"
	// Describe covers one object's manifest without its content, which a writer compares to resume an upload.
	Describe Permission = "describe objects"
	// Monitor covers status, metrics and epoch history, which contain no user names outside the token's scopes.
	Monitor Permission = "monitor"
	// Administer covers changes of the cluster map and verification.
	Administer Permission = "administer"
	// ListRevocations covers the IDs of revoked tokens.
	ListRevocations Permission = "list revoked tokens"
	// CopyLogs covers reading the logs and packs of all names, and reporting what the mirror holds.
	CopyLogs Permission = "copy logs"
	// Replicate covers every request between servers.
	Replicate Permission = "replicate"
)

var rolePermissions = map[Role][]Permission{
	RoleAppend:     {Discover, Write, Describe},
	RoleRead:       {Discover, Read, Describe, Monitor},
	RoleReadAppend: {Discover, Write, Read, Describe, Monitor},
	RoleAdmin:      {Discover, Write, Read, Describe, Monitor, Administer, ListRevocations},
	RoleMirror:     {Discover, Monitor, ListRevocations, CopyLogs},
	RoleMember:     {Discover, Write, Read, Describe, Monitor, Administer, ListRevocations, CopyLogs, Replicate},
}

// Principal is an authenticated caller. The zero value may do nothing.
type Principal struct {
	Role Role
	// Scopes limit names to themselves and those below them. None means every name.
	Scopes []string
	// TokenID is empty for a member.
	TokenID string
	// Expiry is zero if the credential does not expire.
	Expiry time.Time
}

// CheckExpiry checks that p is still valid at now. A connection can outlive its token.
func (p Principal) CheckExpiry(now time.Time) error {
	if !p.Expiry.IsZero() && now.After(p.Expiry) {
		return protocol.Errorf(protocol.Unauthenticated, "token %s expired at %s", p.TokenID, p.Expiry.UTC().Format(time.RFC3339))
	}
	return nil
}

// Authorize checks that p has permission and, unless isRevoked is nil, that it was not revoked.
func (p Principal) Authorize(permission Permission, isRevoked func(tokenID string) bool) error {
	switch {
	case p.Role == "":
		return protocol.Errorf(protocol.Unauthenticated, "no valid token or server certificate was presented")
	case p.TokenID != "" && isRevoked != nil && isRevoked(p.TokenID):
		return protocol.Errorf(protocol.Unauthenticated, "token %s is revoked", p.TokenID)
	case !slices.Contains(rolePermissions[p.Role], permission):
		return protocol.Errorf(protocol.PermissionDenied, "role %s may not %s", p.Role, permission)
	case (permission == Administer || permission == ListRevocations || permission == CopyLogs) && len(p.Scopes) > 0:
		return protocol.Errorf(protocol.PermissionDenied, "a token with %s may not %s", p.describeScopes(""), permission)
	}
	return nil
}

// CoversName reports whether a prefix or an object name is in one of p's scopes. The scope
// "lab1" contains "lab1" and "lab1/run", but not "lab10".
func (p Principal) CoversName(name string) bool {
	return slices.Contains(p.Scopes, name) || p.coversListing(name)
}

func (p Principal) coversListing(namePrefix string) bool {
	return len(p.Scopes) == 0 || slices.ContainsFunc(p.Scopes, func(scope string) bool {
		rest, hasPrefix := strings.CutPrefix(namePrefix, scope)
		return hasPrefix && strings.HasPrefix(rest, "/")
	})
}

// MayUseSystemDirectory reports whether p has access to the servers' own state. Servers act on
// it with their own rights, so a forged record could make them read for a token that may not.
func (p Principal) MayUseSystemDirectory() bool { return p.Role == RoleAdmin || p.Role == RoleMember }

func (p Principal) authorizeSystemName(name string) error {
	if strings.HasPrefix(name, record.SystemDirectory) && !p.MayUseSystemDirectory() {
		return protocol.Errorf(protocol.PermissionDenied, "%s is reserved for servers, and needs an admin token", record.SystemDirectory)
	}
	return nil
}

// AuthorizeName checks that p covers name.
func (p Principal) AuthorizeName(name string) error {
	// The files of a prefix and the blobs of an object are below its name.
	if err := p.authorizeSystemName(name + "/"); err != nil || p.CoversName(name) {
		return err
	}
	return p.AuthorizeListing(name)
}

// AuthorizeListing checks that every name that starts with namePrefix is in one of p's scopes.
func (p Principal) AuthorizeListing(namePrefix string) error {
	if err := p.authorizeSystemName(namePrefix); err != nil || p.coversListing(namePrefix) {
		return err
	}
	if namePrefix == "" {
		return protocol.Errorf(protocol.PermissionDenied, "a listing of every name is outside the token's %s", p.describeScopes("/"))
	}
	return protocol.Errorf(protocol.PermissionDenied, "%.1100q is outside the token's %s", namePrefix, p.describeScopes("/"))
}

// describeScopes quotes the first scopes, each followed by suffix, and counts the rest.
func (p Principal) describeScopes(suffix string) string {
	const maxQuotedCount = 3
	var quoted []string
	for _, scope := range p.Scopes[:min(len(p.Scopes), maxQuotedCount)] {
		quoted = append(quoted, strconv.Quote(scope+suffix))
	}
	switch list := strings.Join(quoted, ", "); {
	case len(p.Scopes) == 1:
		return "scope " + list
	case len(p.Scopes) <= maxQuotedCount:
		return "scopes " + list
	default:
		return fmt.Sprintf("scopes %s and %d more", list, len(p.Scopes)-maxQuotedCount)
	}
}
