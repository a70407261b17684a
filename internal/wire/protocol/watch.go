package protocol

import (
	"cmp"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// WatchHoldTime is how long a server holds a WatchRequest without a new record. It answers up to a second later.
const WatchHoldTime = 20 * time.Second

// LogCursor divides a chain's records: those of earlier logs and of the batches of Log up to Offset precede it.
// The zero value precedes every record.
type LogCursor struct {
	Log    cluster.EpochID `json:"log"`
	Offset uint64          `json:"offset"`
}

// Compare orders two cursors of one chain.
func (c LogCursor) Compare(other LogCursor) int {
	return cmp.Or(cmp.Compare(c.Log.Number, other.Log.Number), cmp.Compare(c.Offset, other.Offset))
}

// LogInterval selects the records that follow Start and precede End. The zero value selects all.
type LogInterval struct {
	Start LogCursor `json:"start,omitzero"`
	End   LogCursor `json:"end,omitzero"`
}

// ContainsBatch reports whether i has the batch that ends at batchEnd of log.
func (i LogInterval) ContainsBatch(log cluster.EpochID, batchEnd uint64) bool {
	end := LogCursor{log, batchEnd}
	return i == LogInterval{} || i.Start.Compare(end) < 0 && end.Compare(i.End) <= 0
}

// WatchRequest asks the tail, or a member before it, for the records that follow After. It is held until one is
// visible, or for WatchHoldTime. Its sender must apply the rules for the parts of a stream.
type WatchRequest struct {
	Epoch cluster.EpochID `json:"epoch"`
	// Name starts the names of objects if IsForObjects. Otherwise it is a prefix and "/", and selects that prefix's chunks.
	Name         string    `json:"name"`
	IsForObjects bool      `json:"is_for_objects,omitempty"`
	After        LogCursor `json:"after,omitzero"`
}

// Matches reports whether r selects entry.
func (r *WatchRequest) Matches(entry *record.Entry) bool {
	rest, hasPrefix := strings.CutPrefix(entry.Name, r.Name)
	if r.IsForObjects {
		return hasPrefix && entry.Kind == record.KindObject
	}
	return hasPrefix && (entry.Kind == record.KindAppend || entry.Kind == record.KindWrite) && !strings.Contains(rest, "/")
}

// WatchResponse advances a cursor to EndOffset of the log of the request's epoch.
type WatchResponse struct {
	EndOffset uint64
	// NeedsListing is true if the server no longer has the records up to EndOffset in memory, or never had them, as for
	// a cursor of another epoch. A listing that is sent later includes them. Otherwise Entries has all, in log order.
	NeedsListing bool
	Entries      []record.Entry
}

// Append appends the binary form of r to data: the offset (varint), flags (1: bit 0 needs listing), and the entries of a ListResponse.
func (r *WatchResponse) Append(data []byte) []byte {
	return (&ListResponse{Entries: r.Entries}).Append(codec.AppendFlags(codec.AppendVarint(data, r.EndOffset), r.NeedsListing))
}

// Decode reads the binary form into r.
func (r *WatchResponse) Decode(body []byte) error {
	decoder := codec.NewDecoder(body)
	r.EndOffset = decoder.ReadVarint()
	decoder.ReadFlags(&r.NeedsListing)
	var page ListResponse
	err := page.Decode(decoder.ReadBytes(uint64(len(decoder.Remaining()))))
	r.Entries = page.Entries
	return cmp.Or(finishDecoding(decoder, "watch response"), err)
}
