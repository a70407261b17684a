package protocol

import "github.com/rivenmoor/chainstore/internal/format/cluster"

// QuotaReport is one server's view of its chain's part of every quota.
type QuotaReport struct {
	Chain uint32 `json:"chain"`
	// IsHead is false for a server that admits no writes, and so has no demand.
	IsHead bool         `json:"is_head"`
	Usages []QuotaUsage `json:"usages"`
}

// QuotaUsage is one chain's part of the quota of Name.
type QuotaUsage struct {
	Name  string `json:"name"`
	Bytes uint64 `json:"bytes"`
	// IsLowerBound is true if the chain may hold more than Bytes.
	IsLowerBound bool `json:"is_lower_bound,omitempty"`
	// DemandBytesPerSecond includes the writes that the rate limit has refused.
	DemandBytesPerSecond float64 `json:"demand_bytes_per_s,omitempty"`
}

// QuotaStatus is a quota as one head enforces it.
type QuotaStatus struct {
	cluster.Quota
	// UsedBytes is the sum of all chains.
	UsedBytes                          uint64
	SizeRefusalCount, RateRefusalCount uint64
}
