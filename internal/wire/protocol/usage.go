package protocol

import (
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/usage"
)

// UsageRequest asks a member of Chain for the usage of the names in the caller's scopes.
type UsageRequest struct {
	Chain uint32 `json:"chain"`
}

// UsageResponse is encoded as UncountedBytes (varint), flags (1 byte) and the table.
type UsageResponse struct {
	// UncountedBytes of the chain's logs were visible at the request, but are not in Table.
	UncountedBytes uint64
	// HasProvisionalSeal is true if the logs may be longer than is known.
	HasProvisionalSeal bool
	Table              *usage.Table
}

// IsComplete reports whether Table has every write that was acknowledged before the request.
func (r *UsageResponse) IsComplete() bool { return r.UncountedBytes == 0 && !r.HasProvisionalSeal }

// Append appends the binary form of r, limited to scopes, to data.
func (r *UsageResponse) Append(data []byte, scopes []string) []byte {
	return r.Table.Append(codec.AppendFlags(codec.AppendVarint(data, r.UncountedBytes), r.HasProvisionalSeal), scopes)
}

// Decode is the inverse of Append.
func (r *UsageResponse) Decode(data []byte) error {
	decoder := codec.NewDecoder(data)
	r.UncountedBytes = decoder.ReadVarint()
	decoder.ReadFlags(&r.HasProvisionalSeal)
	r.Table = usage.ReadTable(decoder)
	return decoder.Finish()
}
