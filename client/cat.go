package client

import (
	"context"
	"iter"
)

// Blob is the data of one Append or Write.
type Blob struct {
	File   string
	Offset int64
	// Data belongs to the caller.
	Data []byte
}

// CatOption changes one Cat.
type CatOption func(*catOptions)

type catOptions struct{ isFollowing bool }

// Follow makes Cat wait for new blobs until its context ends.
func Follow() CatOption { return func(o *catOptions) { o.isFollowing = true } }

// Cat returns the blobs of exactly prefix.
func (c *Client) Cat(ctx context.Context, prefix string, options ...CatOption) iter.Seq2[Blob, error] {
	return iterate(func(emit func(Blob) error) error { return ErrUnavailable })
}
