package client

import (
	"context"
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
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
// of complete members among the chains that hold the object.
func ReportCopies(copyCount *int) PutOption {
	return uploadOption(func(u *upload) { u.copyCount = copyCount })
}

// reportCopies follows the requests for m and its blobs, which have updated the projections.
func (u *upload) reportCopies(m *manifest.Manifest) {
	if u.copyCount == nil {
		return
	}
	clusterMap := u.client.topology.clusterMap.Load()
	// The manifest is on the slot's owner or on an earlier one.
	owner, earlier := clusterMap.TraceSlot(cluster.ComputeSlot([]byte(u.name)))
	chainIDs := []uint32{owner}
	for _, tenure := range earlier {
		chainIDs = append(chainIDs, tenure.Chain)
	}
	switch {
	case m.Root.Height > 1:
		// The root does not show the chains of the content blobs.
		for chainID := range uint32(len(clusterMap.Chains)) {
			chainIDs = append(chainIDs, chainID)
		}
	case !m.IsWithheld():
		for _, pointer := range m.Root.Pointers {
			chainIDs = append(chainIDs, pointer.File.Chain)
		}
	}
	*u.copyCount = math.MaxInt
	for _, chainID := range chainIDs {
		if projection := u.client.topology.findChain(chainID).projection.Load(); projection != nil {
			*u.copyCount = min(*u.copyCount, projection.FindMember(projection.Tail().Name)+1)
		}
	}
}
