package client

import (
	"context"
	"time"
)

type uploadOption func(*upload)

func (o uploadOption) applyToUpload(u *upload) { o(u) }

// WithModificationTime sets the ModificationTime of a new object. A time outside the
// years 1678 to 2262 is not stored.
func WithModificationTime(modificationTime time.Time) PutOption {
	return uploadOption(func(u *upload) {
		if unixNanos := modificationTime.UnixNano(); time.Unix(0, unixNanos).Equal(modificationTime) {
			u.summary.HasSourceTime = true
			u.summary.SourceUnixNanos = unixNanos
		}
	})
}

// ExpectSHA256 is ExpectChecksum for the digest, which the upload computes in any case.
func ExpectSHA256(expected SHA256) PutOption {
	return uploadOption(func(u *upload) { u.expectedSHA256 = &expected })
}

// WithRateLimit makes an upload call wait before it sends sizeBytes of content. Bytes that it
// only reads, to compare them or to resume, do not count. Calls of wait may overlap.
func WithRateLimit(wait func(ctx context.Context, sizeBytes int) error) PutOption {
	return uploadOption(func(u *upload) { u.rateLimit = wait })
}

func (u *upload) waitToSend(ctx context.Context, sizeBytes int) error {
	if u.rateLimit == nil {
		return nil
	}
	return u.rateLimit(ctx, sizeBytes)
}

// ReportCopies makes a successful PutObject or CompareObject set copyCount: the lowest number
// of complete members among the chains that hold the object. Each of them is asked. If one
// does not answer, CompareObject fails, and PutObject sets 0.
func ReportCopies(copyCount *int) PutOption {
	return uploadOption(func(u *upload) { u.copyCount = copyCount })
}
