package client

import "github.com/rivenmoor/chainstore/internal/format/manifest"

// SetObjectLayout lets small objects have index blobs.
func (c *Client) SetObjectLayout(layout manifest.Layout) { c.objectLayout = layout }

// Helpers for the tests against real processes.
var (
	ExpectCode      = expectCode
	GenerateBytes   = generateBytes
	ReadObjectRange = readObjectRange
	CollectChunks   = collectValues[Chunk]
	CollectFiles    = collectValues[File]
	CollectObjects  = collectValues[Object]
)
