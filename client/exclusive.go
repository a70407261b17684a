package client

import "github.com/rivenmoor/chainstore/internal/wire/protocol"

// RequireNew makes PutObject fail with ErrWritten if the object exists, even with the same
// content. Of several such calls with one name, only the one that creates the object succeeds.
func RequireNew() PutOption {
	return uploadOption(func(u *upload) { u.requiresNew = true })
}

func (u *upload) newExistsError() error {
	return protocol.Errorf(ErrWritten, "object %q exists", u.name)
}
