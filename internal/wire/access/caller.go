package access

import "context"

type callerKey struct{}

// WithCaller returns a context in which a server's client acts for caller. That client has the
// rights of a member, so it must itself refuse what the servers would refuse to caller.
func WithCaller(ctx context.Context, caller Principal) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// AuthorizeCaller checks that the caller of WithCaller, if ctx has one, has permission.
func AuthorizeCaller(ctx context.Context, permission Permission) error {
	if caller, hasCaller := ctx.Value(callerKey{}).(Principal); hasCaller {
		return caller.Authorize(permission, nil)
	}
	return nil
}
