package client

import (
	"context"
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// SystemDirectory holds the objects in which servers keep their own state, such as that of
// S3's multipart uploads. Only an admin token may open or create them.
const SystemDirectory = record.SystemDirectory

var errSystemName = errors.New("the name is in the system directory")

// listVisibleNames is listNames without SystemDirectory, unless query is within that.
func (c *Client) listVisibleNames(ctx context.Context, query protocol.Query, emit func(*record.Entry) error) error {
	if strings.HasPrefix(query.Name, SystemDirectory) {
		return c.listNames(ctx, query, emit)
	}
	for {
		err := c.listNames(ctx, query, func(entry *record.Entry) error {
			if strings.HasPrefix(entry.Name, SystemDirectory) {
				// The listing resumes behind the directory, so that its size costs nothing.
				query.After = max(entry.Name, SystemDirectory+string(utf8.MaxRune))
				return errSystemName
			}
			return emit(entry)
		})
		if !errors.Is(err, errSystemName) {
			return err
		}
	}
}
