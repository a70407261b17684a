package client

import (
	"context"

	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// RequireNew makes PutObject fail with ErrWritten if the object exists, even with the same
// content. Of several such calls with one name, at most one succeeds.
func RequireNew() PutOption {
	return uploadOption(func(u *upload) { u.requiresNew = true })
}

func (u *upload) newExistsError() error {
	return protocol.Errorf(ErrWritten, "object %q exists", u.name)
}

// confirmOwn succeeds only if the object that has the name is m, which an earlier attempt
// of this upload may have stored. The time in nanoseconds tells uploads apart.
func (u *upload) confirmOwn(ctx context.Context, m *manifest.Manifest) (Object, error) {
	existing, err := u.client.OpenObject(ctx, u.name)
	if err != nil {
		return Object{}, err
	}
	if existing.manifest.Summary != m.Summary {
		return Object{}, u.newExistsError()
	}
	u.reportCopies(m)
	return existing.Object, nil
}
