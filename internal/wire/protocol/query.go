package protocol

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// MaxQueryLimit bounds the entries of one page.
const MaxQueryLimit = 1000

// QueryKind selects an index.
type QueryKind string

const (
	// QueryChunks returns the appends and writes of the file Name that overlap
	// Range, in offset order.
	QueryChunks QueryKind = "chunks"
	// QueryReservations returns the reservations of the file Name that overlap
	// Range, in offset order.
	QueryReservations QueryKind = "reservations"
	// QueryFiles returns, in byte order, the files whose names start with Name and
	// are greater than After. An entry has only Name and Length, the end of the
	// last written chunk.
	QueryFiles QueryKind = "files"
	// QueryObjects returns, in byte order, the objects whose names start with Name
	// and are greater than After. With Delimited, all names that have a "/" after
	// Name collapse into one entry that has only a Name, ending at that "/". It is
	// listed if that Name is greater than After. An object whose index is lost IsUnreadable.
	QueryObjects QueryKind = "objects"
	// QueryObject returns the object called Name.
	QueryObject QueryKind = "object"
	// QueryRequest returns, in log order, the records with Key, or with Request if
	// Key is zero. It may omit records that their writer has acknowledged. Unless Name is
	// empty, it returns only the records of that name or, if Name ends in "/", of the names
	// directly below it.
	QueryRequest QueryKind = "request"
)

// Query is a lookup in one chain's index. It sees visible records only.
type Query struct {
	Kind      QueryKind        `json:"kind"`
	Name      string           `json:"name,omitempty"`
	Range     rangeset.Range   `json:"range,omitzero"`
	After     string           `json:"after,omitempty"`
	Delimited bool             `json:"delimited,omitempty"`
	Request   record.RequestID `json:"request,omitzero"`
	Key       record.Digest    `json:"key,omitzero"`
	// Interval restricts QueryObjects. Servers before cluster.StreamFormat ignore it.
	Interval LogInterval `json:"interval,omitzero"`
	// IsBrief lets an entry of QueryObjects have only its kind, name, range and attributes, and the last block of its batch as its location.
	IsBrief bool `json:"brief,omitempty"`
	// Times, unless zero, lets QueryObjects omit the records whose manifest has a time outside it, even if they supersede others.
	// See ListResponse.IsSelective.
	Times TimeSpan `json:"times,omitzero"`
	// Limit is 1 to MaxQueryLimit. A result with fewer entries is the last page.
	Limit int `json:"limit"`
	// IsOccupancy follows from the type of the request. See NewOccupancyQuery.
	IsOccupancy bool `json:"-"`
	// OmitsLostRuns is that of a LookupRequest.
	OmitsLostRuns bool `json:"-"`
}

// HasValidLimit reports whether Limit is in range.
func (q *Query) HasValidLimit() bool { return q.Limit >= 1 && q.Limit <= MaxQueryLimit }

// ListRequest asks the tail for one page of QueryChunks, QueryFiles or QueryObjects.
type ListRequest struct {
	Epoch cluster.EpochID `json:"epoch"`
	// MapVersion is the ChainsVersion of the client's cluster map, or its Version in a request of an earlier
	// release or about one file. It is ignored for QueryChunks.
	MapVersion uint64 `json:"map_version"`
	// CoversAllChains states that a listing of objects also asks the chains that had no slots at first.
	// A chain that has handed slots over requires it.
	CoversAllChains bool `json:"covers_all_chains,omitempty"`
	// AcceptsUnidentifiedLoss states that the client handles ListResponse.HasUnidentifiedLoss. Without it, such
	// a listing of files or chunks is DataLost, because it could make a stream or a file seem shorter.
	AcceptsUnidentifiedLoss bool `json:"accepts_unidentified_loss,omitempty"`
	// AcceptsWaivedIntervals asks for ListResponse.WaivedIntervals. A server of v0.6 ignores it.
	AcceptsWaivedIntervals bool `json:"accepts_waived_intervals,omitempty"`
	// AcceptsStreamParts states that the client applies the rules for a record.Part. Without it, a page that has one is refused.
	AcceptsStreamParts bool  `json:"accepts_stream_parts,omitempty"`
	Query              Query `json:"query"`
}

// ListResponse is a complete page. Its entries have no Location.
type ListResponse struct {
	Entries []record.Entry
	// HasUnidentifiedLoss is true if the page omits the unknown records of a waived loss.
	HasUnidentifiedLoss bool
	// IsSelective answers a query with Times. It states that no record that this or another chain has omitted
	// can replace an entry. Without it, as from an earlier release, the client repeats the listing without Times.
	IsSelective bool
	// WaivedIntervals is nil unless it was requested and HasUnidentifiedLoss. It has, in log order, the ranges
	// whose omitted records can still be restored. Each lies in one log.
	WaivedIntervals []LogInterval
}

// These precede the entries if HasUnidentifiedLoss, IsSelective or WaivedIntervals, in this order. No record starts with them.
// The last is followed by a count (varint), and each interval's epoch (varint), its checksum (8) and two offsets (varints).
const unidentifiedLossMarker, selectiveMarker, waivedIntervalsMarker = 0, 0xff, 0xfe

// Append appends the binary form of r to data: each entry's record and time.
func (r *ListResponse) Append(data []byte) []byte {
	const typicalEntryBytes = 160
	data = slices.Grow(data, len(r.Entries)*typicalEntryBytes)
	if r.HasUnidentifiedLoss {
		data = append(data, unidentifiedLossMarker)
	}
	if r.IsSelective {
		data = append(data, selectiveMarker)
	}
	if r.WaivedIntervals != nil {
		data = codec.AppendVarint(append(data, waivedIntervalsMarker), uint64(len(r.WaivedIntervals)))
	}
	for _, interval := range r.WaivedIntervals {
		data = codec.AppendUint64(codec.AppendVarint(data, interval.Start.Log.Number), interval.Start.Log.Checksum)
		data = codec.AppendVarint(codec.AppendVarint(data, interval.Start.Offset), interval.End.Offset)
	}
	for _, entry := range r.Entries {
		entry.Kind = max(entry.Kind, record.KindAppend) // A file or a directory has no kind.
		data = codec.AppendUint64(appendRecord(data, &entry.Record), uint64(entry.UnixNanos))
	}
	return data
}

// Decode reads the binary form into r.
func (r *ListResponse) Decode(body []byte) error {
	body, r.HasUnidentifiedLoss = bytes.CutPrefix(body, []byte{unidentifiedLossMarker})
	body, r.IsSelective = bytes.CutPrefix(body, []byte{selectiveMarker})
	body, hasIntervals := bytes.CutPrefix(body, []byte{waivedIntervalsMarker})
	decoder := codec.NewDecoder(body)
	r.WaivedIntervals = nil
	if hasIntervals {
		r.WaivedIntervals = readLogIntervals(decoder)
	}
	for r.Entries = nil; len(decoder.Remaining()) > 0 && len(r.Entries) < MaxQueryLimit; {
		var entry record.Entry
		readRecord(decoder, &entry.Record)
		entry.UnixNanos = int64(decoder.ReadUint64())
		r.Entries = append(r.Entries, entry)
	}
	return finishDecoding(decoder, "list response")
}

func readLogIntervals(decoder *codec.Decoder) []LogInterval {
	intervals := []LogInterval{}
	for count := decoder.ReadVarint(); count > 0 && decoder.Err() == nil; count-- {
		log := cluster.EpochID{Number: decoder.ReadVarint(), Checksum: decoder.ReadUint64()}
		intervals = append(intervals, LogInterval{LogCursor{log, decoder.ReadVarint()}, LogCursor{log, decoder.ReadVarint()}})
	}
	return intervals
}
