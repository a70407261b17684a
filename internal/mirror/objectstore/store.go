// Package objectstore abstracts the storage of the off-site mirror: a directory or an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"io"
	"time"
)

// progressTimeout is how long a call may transfer nothing before it fails.
const progressTimeout = 30 * time.Second

// ErrUnreadable accompanies protocol.Unavailable or PermissionDenied if the store works, but cannot return one object, a part of it, or one directory.
// That proves no damage: a network filesystem reports an outage as a disk reports a bad sector.
var ErrUnreadable = errors.New("read error")

// UnknownSize is the SizeBytes of an object whose metadata is unreadable.
const UnknownSize = -1

// Object is an entry of a listing.
type Object struct {
	Key       string
	SizeBytes int64
}

// Store holds objects under keys whose segments are separated by "/". It is safe for concurrent use.
// Nothing relies on its consistency: a listing may be stale, and a stored object may be lost or damaged.
//
// An error has the code protocol.NotFound for a missing object, NoSpace for a full store, PermissionDenied
// for refused credentials, InvalidArgument for a missing bucket or directory, and otherwise Unavailable. See also ErrUnreadable.
type Store interface {
	// Put stores all of content under key, which is new. After an error the object may exist.
	Put(ctx context.Context, key string, content io.Reader) error
	// Get returns the bytes from offset on, bypassing every cache of this host. lengthBytes bounds them unless it is 0.
	Get(ctx context.Context, key string, offset, lengthBytes int64) (io.ReadCloser, error)
	// List calls visit for each object below directory, which ends with "/", in any order.
	List(ctx context.Context, directory string, visit func(Object)) error
	// ListDirectories returns the directories in directory, which is empty or ends with "/", in that same form.
	ListDirectories(ctx context.Context, directory string) ([]string, error)
	// Delete succeeds also if there is no such object.
	Delete(ctx context.Context, key string) error
	// String names the store in messages.
	String() string
}
