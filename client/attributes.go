package client

import (
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Attributes are an uploader's own description of an object. They take no part in the equality
// of content, so a repeated upload keeps those of the first.
type Attributes struct {
	// Tag has at most 56 bytes. Listings have it too.
	Tag string
	// Metadata is UTF-8 without an empty key, and has at most about 2 KiB.
	Metadata map[string]string
}

// Validate fails with ErrInvalidArgument if a cannot be stored.
func (a Attributes) Validate() error {
	if len(a.Tag) > manifest.MaxTagBytes {
		return protocol.Errorf(ErrInvalidArgument, "tag has %d bytes, the limit is %d", len(a.Tag), manifest.MaxTagBytes)
	}
	if err := manifest.Metadata(a.Metadata).Validate(); err != nil {
		return protocol.Errorf(ErrInvalidArgument, "%v", err)
	}
	return nil
}

// WithAttributes gives a new object the result of describe. The upload calls it after the
// source has ended, so it can return a digest of the content.
func WithAttributes(describe func() Attributes) PutOption {
	return uploadOption(func(u *upload) {
		u.describe = describe
		u.layout.RootPointers = min(u.layout.RootPointers, manifest.RootPointersWithMetadata)
	})
}

func (u *upload) addAttributes(m *manifest.Manifest) error {
	if u.describe == nil {
		return nil
	}
	attributes := u.describe()
	m.Tag = attributes.Tag
	m.Metadata = attributes.Metadata
	return attributes.Validate()
}
