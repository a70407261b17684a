package client

import (
	"context"
	"errors"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

// selectEntry returns what a listing reports for entries, which have one name and come from different chains. Several
// chains report the same directory. They report the same object only if it was written again after a waiver. Only the
// slot's owner knows which of those records has precedence, so the listing describes the one that a read returns.
func (c *Client) selectEntry(ctx context.Context, entries []*record.Entry) (*record.Entry, error) {
	if len(entries) == 1 || entries[0].Kind != record.KindObject {
		return entries[0], nil
	}
	selected := &record.Entry{Record: record.Record{Kind: record.KindObject, Name: entries[0].Name}}
	reader, err := c.OpenObject(ctx, selected.Name)
	if err == nil {
		selected.Attributes = reader.manifest.Append(nil)
	} else if _, isNewer := errors.AsType[newerManifestError](err); !isNewer && !errors.Is(err, ErrDataLost) {
		return nil, err
	}
	return selected, nil
}
