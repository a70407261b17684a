package protocol

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// TopologyRequest asks any server for its cluster map and projection.
type TopologyRequest struct {
	KnownMapVersion uint64 `json:"known_map_version"`
	// MapFormat is the newest format of the map that the caller understands. Zero means 1.
	MapFormat int `json:"map_format,omitempty"`
	// KnownEpoch is the client's latest epoch of the server's chain, or zero.
	KnownEpoch uint64 `json:"known_epoch,omitempty"`
	// AwaitedEpoch, unless zero, lets the server hold the request until it has that epoch, for at most EpochHoldTime.
	// It answers at once if it has a newer map. Servers of v0.5 ignore the field.
	AwaitedEpoch uint64 `json:"awaited_epoch,omitempty"`
}

// EpochHoldTime bounds the wait for TopologyRequest.AwaitedEpoch.
const EpochHoldTime = 2 * time.Second

// RevocationListRequest asks for a list that the server's cluster map names.
type RevocationListRequest struct {
	Name string `json:"name"`
}

// TopologyResponse answers a TopologyRequest.
type TopologyResponse struct {
	ClusterID string `json:"cluster_id"`
	// Map is nil unless it is newer than KnownMapVersion.
	Map *cluster.Map `json:"map,omitempty"`
	// Projection is the latest one of the server's chain, if it knows one after KnownEpoch.
	Projection *cluster.Projection `json:"projection,omitempty"`
	Load       *Load               `json:"load,omitempty"`
	// ConnectionCount shows how many clients a failure of such a server makes connect to another.
	ConnectionCount int `json:"connection_count,omitempty"`
}

// Load is the state of a head's write path. It affects only where and when clients send.
type Load struct {
	// IsStalled is true if commits are overdue, or the server takes no writes in its epoch.
	IsStalled bool `json:"is_stalled,omitempty"`
	// IsFull is true if a blob would get NoSpace.
	IsFull bool `json:"is_full,omitempty"`
	// IsStarved is true if a timer of the process has recently been late.
	IsStarved bool `json:"is_starved,omitempty"`
	// QueueDelay estimates how long a small write waits for its commit.
	QueueDelay time.Duration `json:"queue_delay_ns,omitempty"`
}

// PeakRate is the highest sustained rate of a log on one day, which counts from the Unix epoch.
type PeakRate struct {
	Day            int64  `json:"day"`
	BytesPerSecond uint64 `json:"bytes_per_s"`
}

// A rate is averaged over RateWindow. Windows count from the Unix epoch, so all servers use the same ones.
const (
	RateWindow        = 10 * time.Second
	RateWindowsPerDay = int64(24 * time.Hour / RateWindow)
)

// MaxHistoryPage bounds the projections of one HistoryResponse.
const MaxHistoryPage = 256

// HistoryRequest asks a server for its chain's projections, starting at FromEpoch.
type HistoryRequest struct {
	FromEpoch uint64 `json:"from_epoch"`
}

// HistoryResponse holds consecutive projections. Fewer than MaxHistoryPage end the history.
type HistoryResponse struct {
	Projections []*cluster.Projection `json:"projections"`
	// CommittedEpochs numbers those of Projections in whose log the server has seen a commit.
	CommittedEpochs []uint64 `json:"committed_epochs,omitempty"`
	// HighestStoredEpoch is the last epoch of which the server has a projection, readable or
	// not, or a log.
	HighestStoredEpoch uint64 `json:"highest_stored_epoch"`
}

// FreezeRequest seals a server in every epoch that it knows, for a rebuild of the registry.
type FreezeRequest struct {
	ClusterID string `json:"cluster_id"`
	// MapFormat is the newest format of the map that the caller understands. Zero means 1.
	MapFormat int `json:"map_format,omitempty"`
	// Replacement, unless nil, replaces the epoch that contradicts it and all later ones.
	Replacement *cluster.Projection `json:"replacement,omitempty"`
	// RestoredEpochCount, unless zero, is the length of the rebuilt history. A server that
	// a conflict of histories has halted may then serve in later epochs.
	RestoredEpochCount uint64 `json:"restored_epoch_count,omitempty"`
}

// FreezeResponse reports the state of a frozen server.
type FreezeResponse struct {
	Name  string          `json:"name"`
	Epoch cluster.EpochID `json:"epoch"`
	// HasAllDisks is true if each disk is present or declared lost. Only then does
	// the server's report count toward a final seal.
	HasAllDisks bool `json:"has_all_disks"`
}

// LogPosition is an offset in the log of one epoch.
type LogPosition struct {
	Epoch  uint64 `json:"epoch"`
	Offset uint64 `json:"offset"`
}

// DiskCursor is how far a scan of one disk has come. The zero value is its start.
type DiskCursor struct {
	// LogPosition is a batch boundary.
	LogPosition
	// PackOffset is an offset in the file of the pack that starts at LogPosition.
	PackOffset uint64 `json:"pack_offset,omitempty"`
	IsDone     bool   `json:"is_done,omitempty"`
}

// VerifyRequest asks a server to read, check and repair a bounded part of its
// replica, starting at Cursor. The first request has the zero Cursor.
type VerifyRequest struct {
	Cursor LogPosition `json:"cursor"`
	// Disks is empty in the first request, and then that of the previous response. If it is
	// nil, the server reads in log order, one disk at a time.
	Disks map[string]DiskCursor `json:"disks,omitzero"`
	// FirstStep and HasWaited are zero in the first request, and then those of the previous response.
	FirstStep uint64 `json:"first_step,omitempty"`
	HasWaited bool   `json:"has_waited,omitempty"`
}

// VerifyResponse reports one step of a verification.
type VerifyResponse struct {
	Next   LogPosition `json:"next"`
	IsDone bool        `json:"is_done"`
	// Disks has a cursor for each disk ID.
	Disks map[string]DiskCursor `json:"disks,omitzero"`
	// FirstStep is the number of the server's first read since the verification began. It uses any later one, also of another verification.
	FirstStep uint64 `json:"first_step,omitempty"`
	// HasWaited is true once the verification has waited for the links to the peers, before it reported damage as unrepaired.
	HasWaited bool `json:"has_waited,omitempty"`
	// CheckedBytes were examined. DamagedBytes of them were missing, damaged or had
	// a damaged index, and UnrepairedBytes of those still are.
	CheckedBytes    uint64 `json:"checked_bytes"`
	DamagedBytes    uint64 `json:"damaged_bytes"`
	UnrepairedBytes uint64 `json:"unrepaired_bytes"`
	// LostEpochs is as in ServerStatus.
	LostEpochs []uint64 `json:"lost_epochs,omitempty"`
}

// RegistryNode is the state of one etcd member.
type RegistryNode struct {
	Name string `json:"name"`
	// Role is "voter", "learner" or "unreachable".
	Role string `json:"role"`
	// IsLeaderless is true if the node answered and knows no leader.
	IsLeaderless bool `json:"is_leaderless,omitempty"`
	// IsFull is true while etcd's NOSPACE alarm refuses every write.
	IsFull bool `json:"is_full,omitempty"`
	// IsEmpty is true if the node answered that it has no cluster map.
	IsEmpty bool `json:"is_empty,omitempty"`
	// CertificateExpiry is that of the certificate that a new connection got. It is zero if unknown, or without TLS.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// CertificateError says why that certificate was refused. Open connections outlast it.
	CertificateError string `json:"certificate_error,omitempty"`
	// HasDifferentKeys is true if the node's last comparison showed that another node has other keys.
	HasDifferentKeys bool `json:"has_different_keys,omitempty"`
	// SizeBytes is the size of the node's database, and QuotaBytes its limit. Each is zero if unknown.
	SizeBytes  uint64 `json:"size_bytes,omitempty"`
	QuotaBytes uint64 `json:"quota_bytes,omitempty"`
}

// DiskState is the condition of a data directory.
type DiskState string

const (
	// DiskHealthy disks are read and written.
	DiskHealthy DiskState = "healthy"
	// DiskFull disks have only their reserve left.
	DiskFull DiskState = "full"
	// DiskFailed disks keep returning I/O errors.
	DiskFailed DiskState = "failed"
	// DiskMissing disks belong to the server but were not found at start-up, and have not been read since.
	DiskMissing DiskState = "missing"
)

// DiskStatus describes one disk that was not declared lost.
type DiskStatus struct {
	ID             string    `json:"id"`
	Path           string    `json:"path"`
	State          DiskState `json:"state"`
	TotalBytes     uint64    `json:"total_bytes"`
	AvailableBytes uint64    `json:"available_bytes"`
	// Filesystem is equal for disks that share their space, also across servers. It is empty if unknown.
	Filesystem string `json:"filesystem,omitempty"`
	// IsArchive is true for an archive disk, and false for a log disk.
	IsArchive bool `json:"is_archive,omitempty"`
	// ScrubAgeSeconds is the time since the last complete scrub of the disk ended, or since
	// its first one began. It is nil if that is unknown.
	ScrubAgeSeconds *uint64 `json:"scrub_age_seconds,omitempty"`
}

// LogRanges is a set of offsets in the log of one epoch.
type LogRanges struct {
	Epoch  uint64       `json:"epoch"`
	Ranges rangeset.Set `json:"ranges"`
}

// Counters are totals since the process started.
type Counters struct {
	// Appends and AppendedBytes count the writes that this server acknowledged as head.
	Appends       uint64 `json:"appends"`
	AppendedBytes uint64 `json:"appended_bytes"`
	Reads         uint64 `json:"reads"`
	ReadBytes     uint64 `json:"read_bytes"`
	Overloads     uint64 `json:"overloads"`
	Wedges        uint64 `json:"wedges"`
	// RepairedBytes were fetched from peers for repair and for seals. A batch
	// counts once it is stored or discarded.
	RepairedBytes uint64 `json:"repaired_bytes"`
	ScrubbedBytes uint64 `json:"scrubbed_bytes"`
	// ArchivedBytes is the length of the logs that this server has moved into packs.
	ArchivedBytes uint64 `json:"archived_bytes"`
	// ReusedSegments is the number of segments that have overwritten a spare file.
	ReusedSegments uint64 `json:"reused_segments"`
	// ChecksumErrors counts damage that reads, transfers and scrubbing found.
	ChecksumErrors   uint64 `json:"checksum_errors"`
	RegistryRequests uint64 `json:"registry_requests"`
}

// LatencyBucketCount is the number of buckets in a LatencyHistogram.
const LatencyBucketCount = 18

// LatencyBucketBound returns the inclusive upper bound of a bucket. The last
// bucket also counts every longer duration.
func LatencyBucketBound(index int) time.Duration { return 125 * time.Microsecond << index }

// LatencyHistogram counts durations since the process started. Buckets are not cumulative.
type LatencyHistogram struct {
	Buckets [LatencyBucketCount]uint64 `json:"buckets"`
	Sum     time.Duration              `json:"sum_ns"`
}

// StatusRequest asks for a ServerStatus.
type StatusRequest struct {
	// ConfirmsEpoch makes the server try, for up to a second, to set IsEpochConfirmed.
	ConfirmsEpoch bool `json:"confirms_epoch,omitempty"`
	// RateDay asks for the WindowRates of that day. ConfirmsEpoch takes precedence.
	RateDay *int64 `json:"rate_day,omitempty"`
}

// ServerStatus is one server's view of itself.
type ServerStatus struct {
	Name        string `json:"name"`
	ClusterID   string `json:"cluster_id"`
	Incarnation uint64 `json:"incarnation"`
	MapVersion  uint64 `json:"map_version"`
	// MapFormat is the newest format of the map that the server understands. Zero means 1.
	MapFormat int `json:"map_format,omitempty"`
	// Projection is the latest that the server knows. It is nil for a spare.
	Projection *cluster.Projection `json:"projection,omitempty"`
	// IsServing is true if Projection names this process and it is not sealed.
	IsServing bool `json:"is_serving"`
	// HasSilentMember is true if another member of Projection does not answer this server. It is only for its own metrics.
	HasSilentMember bool `json:"-"`
	// IsEpochConfirmed is true if the server confirmed, after the request arrived, that
	// Projection is its chain's latest.
	IsEpochConfirmed bool `json:"is_epoch_confirmed,omitempty"`
	// LacksRegistry is true if the server's latest requests to the registry have failed.
	LacksRegistry bool `json:"lacks_registry,omitempty"`
	// IsFull is true if the server has no space for blobs.
	IsFull bool `json:"is_full"`
	// StoredBytes is the visible length of all of the chain's logs.
	StoredBytes uint64 `json:"stored_bytes"`
	// MissingBytes of them are absent or damaged here. It is nil while unknown.
	MissingBytes *uint64 `json:"missing_bytes"`
	// CountsFailedDisks is always true. The commands of v0.6 refuse a server without it.
	CountsFailedDisks bool `json:"counts_failed_disks,omitempty"`
	// Missing holds the ranges of the first logs that MissingBytes counts.
	Missing              []LogRanges `json:"missing,omitempty"`
	RepairBytesPerSecond float64     `json:"repair_bytes_per_s"`
	// StorageFault is that of the Heartbeat.
	StorageFault string `json:"storage_fault,omitempty"`
	// LostDiskPaths are the data directories of the disks that were declared lost. Disks omits those.
	LostDiskPaths []string `json:"lost_disk_paths,omitempty"`
	// LostEpochs have a log of unknown length, because all of their members were declared lost unheard.
	LostEpochs []uint64 `json:"lost_epochs,omitempty"`
	// UnidentifiedLosses are the gaps and the partial packs in the ranges that were declared lost.
	UnidentifiedLosses []LossStatus `json:"unidentified_losses,omitempty"`
	// WitnessedEpochs have a provisional seal, and this process served in them. Its report in an
	// epoch change with a second server makes those seals final.
	WitnessedEpochs []uint64 `json:"witnessed_epochs,omitempty"`
	// UnarchivedBytes are committed and not in a pack yet. It is nil without archive disks.
	UnarchivedBytes *uint64 `json:"unarchived_bytes,omitempty"`
	// PeakRates holds the highest rate of the chain's log that this server saw on each recent day.
	PeakRates []PeakRate `json:"peak_rates,omitempty"`
	// WindowRates holds the bytes per second in each RateWindow of StatusRequest.RateDay.
	WindowRates []uint32 `json:"window_rates,omitempty"`
	// Memory has the usage of each pool of requests or responses.
	Memory []admission.PoolStatus `json:"memory,omitempty"`
	// Quotas are only for the server's own metrics.
	Quotas []QuotaStatus `json:"-"`
	// HandoverObstacle is why the server, as head, cannot hand over slots that it should.
	HandoverObstacle string `json:"handover_obstacle,omitempty"`
	// Mirror is nil unless the server's chain has an off-site mirror.
	Mirror *MirrorStatus `json:"mirror,omitempty"`
	// HasConflict is true if a conflict of histories has halted the server.
	HasConflict bool `json:"has_conflict,omitempty"`
	// Alarms are conditions that need an operator.
	Alarms          []string         `json:"alarms,omitempty"`
	Disks           []DiskStatus     `json:"disks"`
	ConnectionCount int              `json:"connection_count"`
	Counters        Counters         `json:"counters"`
	AppendLatency   LatencyHistogram `json:"append_latency"`
	ReadLatency     LatencyHistogram `json:"read_latency"`
}
