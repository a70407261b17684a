package protocol

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// SpaceLevel is how little disk space a server has.
type SpaceLevel uint8

const (
	// SpaceAvailable admits every write.
	SpaceAvailable SpaceLevel = iota
	// SpaceFull admits only small manifests and redirects.
	SpaceFull
	// SpaceExhausted admits no write, except as Heartbeat.HasForwardSpace allows: one recently failed for lack of space.
	SpaceExhausted
)

// Heartbeat is the state that the servers of a chain exchange.
type Heartbeat struct {
	ClusterID   string          `json:"cluster_id"`
	Chain       uint32          `json:"chain"`
	Name        string          `json:"name"`
	Incarnation uint64          `json:"incarnation"`
	MapVersion  uint64          `json:"map_version"`
	Epoch       cluster.EpochID `json:"epoch"`
	// IsServing is true if Epoch names this process and it is not sealed.
	IsServing bool `json:"is_serving,omitempty"`
	// Watermark is the commit watermark of Epoch, if IsServing.
	Watermark uint64 `json:"watermark,omitempty"`
	// Reaches lists the servers that are answering this one's heartbeats.
	Reaches []string `json:"reaches,omitempty"`
	// A link test sends Padding over a new connection, and the response repeats it. UnverifiedLinks lists the
	// servers in Reaches that have yet to pass this server's test, and FailedLinks those that keep failing it.
	Padding         string   `json:"padding,omitempty"`
	UnverifiedLinks []string `json:"unverified_links,omitempty"`
	FailedLinks     []string `json:"failed_links,omitempty"`
	// AcceptIdleTime is how long the server has run since it last accepted a connection.
	AcceptIdleTime time.Duration `json:"accept_idle_time,omitempty"`
	// ChangeReason is why this member needs a successor to Epoch, whether or not it can propose one.
	ChangeReason string `json:"change_reason,omitempty"`
	// SlowMember is the member that this one has itself found too slow to stay.
	SlowMember string `json:"slow_member,omitempty"`
	// CommitStall is how long batches of Epoch have waited for Watermark to move.
	CommitStall time.Duration `json:"commit_stall,omitempty"`
	// ReceiptStall is the age of this member's oldest batch that awaits its commit or its receipts.
	ReceiptStall time.Duration `json:"receipt_stall,omitempty"`
	// IsReceiving is true if no batch of this member waits, and bytes of the next have recently arrived.
	// IsFetching is true while the source of a fill is sending.
	IsReceiving bool `json:"is_receiving,omitempty"`
	IsFetching  bool `json:"is_fetching,omitempty"`
	// HasPartialBatch is true if a part of a batch has recently arrived, and the rest has not. v0.6 takes an omitted field for unknown.
	HasPartialBatch bool `json:"has_partial_batch"`
	// ArrivedBytes is how much of the log of Epoch has reached this member, including a part of a batch. v0.6 omits it.
	ArrivedBytes uint64 `json:"arrived_bytes,omitempty"`
	// DiskLatency is the duration of a recent or still running write and sync.
	DiskLatency time.Duration `json:"disk_latency,omitempty"`
	// CPUAvailability is the recent fraction of the time in which the process could run, or zero if it has not measured that.
	CPUAvailability float64 `json:"cpu_availability,omitempty"`
	// CPUCores is the CPU time of the process during that measurement, divided by its duration, or zero.
	CPUCores float64 `json:"cpu_cores,omitempty"`
	// HasFailed is true if a write failed recently, the server has halted, or CertificateError is set.
	HasFailed bool `json:"has_failed,omitempty"`
	// IsLogUnwritable is true if every log disk has failed, and so has the last test write. The server can still report to a seal.
	IsLogUnwritable bool `json:"is_log_unwritable,omitempty"`
	// StorageFault, unless empty, says why the server's disks would refuse or delay requests that a healthy member serves.
	StorageFault string `json:"storage_fault,omitempty"`
	// CertificateID identifies the certificate that new connections get, and CertificateError
	// says why the server itself finds it unusable. Both are empty without TLS.
	CertificateID    string `json:"certificate_id,omitempty"`
	CertificateError string `json:"certificate_error,omitempty"`
	// IsProbeValid is true if a test write succeeded recently, unless the server is not serving and its last log write still runs.
	IsProbeValid bool       `json:"is_probe_valid,omitempty"`
	HasAllDisks  bool       `json:"has_all_disks,omitempty"`
	Space        SpaceLevel `json:"space,omitempty"`
	// HasForwardSpace is true if Space is SpaceExhausted, but the server still stores a forward.
	HasForwardSpace bool `json:"has_forward_space,omitempty"`
	// AvailableBytes is the free space of the disks that keep blobs.
	AvailableBytes *uint64 `json:"available_bytes,omitempty"`
	// UsedBytes is SumUsedBytes of the server's disks. v0.6 omits it.
	UsedBytes *uint64 `json:"used_bytes,omitempty"`
	// IsSpaceLow is true if the chain should hand its slots over before it is full.
	IsSpaceLow bool `json:"is_space_low,omitempty"`
	// MapFormat is the newest format of the map that the server understands.
	MapFormat int `json:"map_format,omitempty"`
	// IngestLimit, if not nil, is the number of log bytes per second that the server can take until its archiver frees space.
	IngestLimit *uint64 `json:"ingest_limit,omitempty"`
	// MissingBytes counts what the server lacks as of Epoch. It is nil while unknown.
	MissingBytes *uint64 `json:"missing_bytes,omitempty"`
}

// IsImpairedBeside reports whether only h has a StorageFault, and other has space unless h has too.
func (h *Heartbeat) IsImpairedBeside(other *Heartbeat) bool {
	return h.StorageFault != "" && other.StorageFault == "" && (other.Space == SpaceAvailable || h.Space == SpaceAvailable)
}

// ConfirmResponse answers a read confirmation for one epoch. The tail answers a read
// only after it has confirmed that no newer epoch can have committed a write.
type ConfirmResponse uint8

const (
	// ConfirmSuperseded means that the server has sealed the epoch or knows a newer one.
	ConfirmSuperseded ConfirmResponse = iota
	// ConfirmNotSealed means that it has not, but is not serving in the epoch.
	ConfirmNotSealed
	// ConfirmServing means that it is an unsealed member of the epoch.
	ConfirmServing
)

// DecodeOffset decodes a body that is only a log offset.
func DecodeOffset(body []byte) (uint64, error) {
	decoder := codec.NewDecoder(body)
	offset := decoder.ReadUint64()
	return offset, finishDecoding(decoder, "log offset")
}

// SealRequest seals a server in Epoch and every earlier epoch, so that it
// acknowledges nothing more in them.
type SealRequest struct {
	ClusterID string          `json:"cluster_id"`
	Chain     uint32          `json:"chain"`
	Epoch     cluster.EpochID `json:"epoch"`
	// MapFormat is the proposer's, as in Heartbeat.
	MapFormat int `json:"map_format,omitempty"`
	// Logs are the logs without a final seal, in epoch order.
	Logs []cluster.EpochID `json:"logs"`
}

// LogReport is what a sealed server has of one log.
type LogReport struct {
	// Held is verified and synced.
	Held      rangeset.Set `json:"held,omitempty"`
	Watermark uint64       `json:"watermark"`
	// Mark is the server's highest persist mark. Unlike Watermark it says nothing of the other members.
	Mark uint64 `json:"mark,omitempty"`
	// IntactMarkDiskIDs are the disks with a mark file of the log. It is empty unless both slots of every such file are valid.
	IntactMarkDiskIDs []string `json:"intact_mark_disk_ids,omitempty"`
	// IsWitness is true if the log's epoch names this process, and it still holds
	// everything that it synced above its in-memory watermark. One such report
	// makes a seal final.
	IsWitness bool `json:"is_witness,omitempty"`
	// Fragments are the stored bytes above Watermark that are not Held, and recent ones below it
	// that are not indexed. A witness lists none.
	Fragments []Fragment `json:"fragments,omitempty"`
	// Corrupt is set by the proposer. It holds the batches in Fragments that cannot be
	// merged, and whose damage on this server is not that of a torn write.
	Corrupt rangeset.Set `json:"-"`
	// Ambiguous is set in the proposer's own report. It holds the valid batches in all Fragments that may be part of a payload.
	Ambiguous rangeset.Set `json:"-"`
}

// Fragment is a log range that one segment file stores, torn or damaged. It starts at a batch boundary.
type Fragment struct {
	Segment uint64         `json:"segment"`
	Range   rangeset.Range `json:"range"`
}

// SealResponse is a sealed server's report.
type SealResponse struct {
	Name        string `json:"name"`
	Incarnation uint64 `json:"incarnation"`
	HasAllDisks bool   `json:"has_all_disks"`
	// DiskIDs are the disks that were not declared lost, and LogDiskIDs the log disks among them.
	DiskIDs    []string `json:"disk_ids,omitempty"`
	LogDiskIDs []string `json:"log_disk_ids,omitempty"`
	// HasSlowLogDisk is true if a commit record costs the server less than a persist mark.
	HasSlowLogDisk bool `json:"has_slow_log_disk,omitempty"`
	// MapFormat is as in Heartbeat.
	MapFormat int `json:"map_format,omitempty"`
	// MissingBytes counts what the server lacks of the logs with a final seal.
	MissingBytes uint64 `json:"missing_bytes"`
	// Logs correspond to SealRequest.Logs.
	Logs []LogReport `json:"logs"`
	// Remnants are of other logs, whose seals are final.
	Remnants []Remnant `json:"remnants,omitempty"`
	// WaiverChanges are those that the server needs in the next epoch. See cluster.History.StateWaivers.
	WaiverChanges []cluster.Waiver `json:"waiver_changes,omitempty"`
}

// Remnant holds stored bytes of a log that recovery could not index, so that repair does not see them.
type Remnant struct {
	Log       cluster.EpochID `json:"log"`
	Fragments []Fragment      `json:"fragments"`
}

// LogRange is a range of one log.
type LogRange struct {
	Log   cluster.EpochID `json:"log"`
	Range rangeset.Range  `json:"range"`
}

// FillRequest asks a server to hold whole batches, copying what it lacks from its
// peers. DataLost means that no peer supplied them.
type FillRequest struct {
	LogRange
	// IsForReceipt is true if a client waits for the fill, and no epoch change does.
	IsForReceipt bool `json:"is_for_receipt,omitempty"`
	// Payload, unless zero, is the log range of the payload of the only record that must be held. A
	// server that has that record in a pack need not read the rest of its batch.
	Payload rangeset.Range `json:"payload,omitzero"`
	// NeedsOnlyIndex states that the only record that must be held has no payload. A server that
	// has the metadata of the batch then holds that record, even if the payload of another is lost.
	// If no server supplies that metadata, an index file suffices.
	NeedsOnlyIndex bool `json:"needs_only_index,omitempty"`
}

// FetchMode selects how a FetchRequest is served.
type FetchMode string

const (
	// FetchCheck returns no bytes. The server verifies the batches that start in
	// the range, and records their damage.
	FetchCheck FetchMode = "check"
	// FetchRaw returns an unverified prefix of an aligned range.
	FetchRaw FetchMode = "raw"
	// FetchBlocks returns an unverified range within one batch.
	FetchBlocks FetchMode = "blocks"
	// FetchCopies returns every unverified copy of a range of at most one batch's size,
	// concatenated. It fails unless the server can prove that it has no other.
	FetchCopies FetchMode = "copies"
	// FetchFragment returns the unverified bytes of a range of one Fragment.
	FetchFragment FetchMode = "fragment"
	// FetchAdopt returns no bytes. The server indexes the damaged batches in the range.
	FetchAdopt FetchMode = "adopt"
)

// FetchRequest asks for log bytes. It needs no membership.
type FetchRequest struct {
	LogRange
	Mode FetchMode `json:"mode"`
	// Segment names the file for FetchFragment.
	Segment uint64 `json:"segment,omitempty"`
	// IsUrgent makes a FetchRaw that an epoch change waits for pass the source's other reads.
	IsUrgent bool `json:"is_urgent,omitempty"`
	// AvoidsPacks makes the source refuse a range that overlaps one of its packs.
	AvoidsPacks bool `json:"avoids_packs,omitempty"`
}

// LookupRequest runs a query on a peer's index, with the records visible that
// are below the seals of Epoch or below Watermark in Epoch's own log.
type LookupRequest struct {
	Epoch     cluster.EpochID `json:"epoch"`
	Watermark uint64          `json:"watermark"`
	// FromEpoch is the first epoch whose log could hold a matching record.
	FromEpoch uint64 `json:"from_epoch"`
	Query     Query  `json:"query"`
	// OmitsLostRuns lets a QueryChunks skip each run of a pack that was declared lost, and of which no block is valid.
	OmitsLostRuns bool `json:"omits_lost_runs,omitempty"`
}

// LookupResponse is the result of a query and its coverage. An empty result proves
// absence only if every log that could hold the record is covered.
type LookupResponse struct {
	Entries []record.Entry `json:"entries,omitempty"`
	// AwaitedHeaders are the starts of those Gaps in which the server stores ambiguous batches. See batch.ImitationFilter.
	AwaitedHeaders []LogPosition `json:"awaited_headers,omitempty"`
	// Gaps are the visible log ranges that the index does not cover.
	Gaps        []LogRanges `json:"gaps,omitempty"`
	HasAllDisks bool        `json:"has_all_disks"`
	// Waived is the part of Gaps to which the server applies a waiver.
	Waived []LogRanges `json:"waived,omitempty"`
}
