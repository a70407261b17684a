package client

import (
	"context"
	"errors"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// HasObjectsBelow reports whether the name of any object starts with directory + "/". It reveals
// no name, so an append token is enough. Like a listing, it needs every chain that could hold one.
func (c *Client) HasObjectsBelow(ctx context.Context, directory string) (bool, error) {
	if err := protocol.ValidateName(directory); err != nil {
		return false, err
	}
	err := c.listNames(ctx, protocol.NewOccupancyQuery(directory), func(*record.Entry) error { return errStopped })
	switch {
	case errors.Is(err, errStopped):
		return true, nil
	case errors.Is(err, ErrInvalidArgument):
		return false, protocol.Errorf(ErrUnavailable, "a server cannot tell whether %q is empty until it is upgraded; upgrade the servers before the clients: %v", directory, protocol.AsError(err).Message)
	}
	return false, err
}
