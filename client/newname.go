package client

import (
	"context"
	"errors"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// CheckNewName refuses to create an object whose name XML cannot hold, which would fail S3 listings
// of its directory for ever. Earlier releases have stored such names, and their uploads can be repeated.
func (c *Client) CheckNewName(ctx context.Context, name string) error {
	if !strings.ContainsAny(name, "\uFFFE\uFFFF") {
		return nil
	}
	_, err := c.StatObject(ctx, name)
	if errors.Is(err, ErrNotFound) {
		return protocol.Errorf(ErrInvalidArgument, "name %+q contains U+FFFE or U+FFFF, which a new object's name must not", name)
	}
	return err
}
