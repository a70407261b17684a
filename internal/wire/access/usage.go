package access

import (
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// AuthorizeUsage checks that one of p's scopes covers a whole instrument, the smallest unit of usage.
func (p Principal) AuthorizeUsage() error {
	coversInstrument := func(scope string) bool { return strings.Count(scope, "/") < usage.Depth }
	if len(p.Scopes) > 0 && !slices.ContainsFunc(p.Scopes, coversInstrument) {
		return protocol.Errorf(protocol.PermissionDenied, "usage is kept for names of up to %d segments, and none is in the token's %s", usage.Depth, p.describeScopes(""))
	}
	return nil
}

// OverlapsName reports whether p may use name, or some name below it.
func (p Principal) OverlapsName(name string) bool {
	return p.CoversName(name) || slices.ContainsFunc(p.Scopes, func(scope string) bool { return strings.HasPrefix(scope, name+"/") })
}
