package protocol

import (
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// MaxMirroredLogs bounds MirrorCoverage.Logs.
	MaxMirroredLogs = 256
	// MaxMirrorProblemBytes bounds MirrorReport.Problem.
	MaxMirrorProblemBytes = 1024
)

// MirrorPositionRequest asks a server how far its chain has committed.
type MirrorPositionRequest struct {
	// Epoch, unless zero, must be confirmed as current by its tail, or the answer is WrongEpoch.
	Epoch cluster.EpochID `json:"epoch,omitzero"`
	// Target asks for MirrorPosition.IsTargetMirrored.
	Target *ChainPosition `json:"target,omitempty"`
	// ConfirmsMap makes the server read the registry first. It needs the permission to copy logs. Servers of v0.6 ignore it.
	ConfirmsMap bool `json:"confirms_map,omitempty"`
}

// ChainPosition stands for the visible bytes of all logs before Epoch, and the first Bytes of Epoch's own.
type ChainPosition struct {
	Epoch cluster.EpochID `json:"epoch"`
	Bytes uint64          `json:"bytes"`
}

// MirrorPosition answers a MirrorPositionRequest.
type MirrorPosition struct {
	ClusterID string `json:"cluster_id"`
	Chain     uint32 `json:"chain"`
	// Committed has the server's latest epoch, and the committed length of its log.
	Committed ChainPosition `json:"committed"`
	// IsConfirmed is true if the server is the tail, and has confirmed after the request arrived that its
	// epoch is current. Unless HasProvisionalSeal, Committed then covers every earlier receipt.
	IsConfirmed        bool   `json:"is_confirmed,omitempty"`
	HasProvisionalSeal bool   `json:"has_provisional_seal,omitempty"`
	MapVersion         uint64 `json:"map_version"`
	// IsMapConfirmed answers ConfirmsMap: the registry had no later map when the request arrived.
	IsMapConfirmed bool `json:"is_map_confirmed,omitempty"`
	// IsTargetMirrored is true if the agent has verified all of the request's Target except Omission, and the seals before it are final.
	IsTargetMirrored bool `json:"is_target_mirrored,omitempty"`
	// Omission is that of the report from which IsTargetMirrored was computed.
	Omission MirrorOmission `json:"omission,omitzero"`
	// Mirror is nil unless the server's map has a mirror.
	Mirror *MirrorStatus `json:"mirror,omitempty"`
	// QuotaBytes has this chain's bytes by the name of a quota. It needs the permission to copy logs, and a request without Target.
	QuotaBytes map[string]uint64 `json:"quota_bytes,omitempty"`
}

// MirroredLog says how much of one log the mirror holds. The ranges of MirrorCoverage.Omission count as held.
type MirroredLog struct {
	Epoch uint64 `json:"epoch"`
	// PrefixBytes is the offset of the first byte that the mirror lacks, and HeldBytes counts all that it has.
	PrefixBytes uint64 `json:"prefix_bytes"`
	HeldBytes   uint64 `json:"held_bytes"`
}

// MirrorOmission describes the ranges of one chain that were declared lost together with the index of a pack.
// The mirror lacks their records, although the cluster may still read some of their blobs. It is zero if there is no such range.
type MirrorOmission struct {
	TotalBytes uint64 `json:"total_bytes"`
	// FirstRange is in the log of FirstEpoch.
	FirstEpoch uint64         `json:"first_epoch"`
	FirstRange rangeset.Range `json:"first_range"`
}

// MirrorCoverage is what an agent has read back from the store.
type MirrorCoverage struct {
	// Epoch is the last one that is described. Later logs count as absent.
	Epoch cluster.EpochID `json:"epoch"`
	// Logs omits those that have a final seal and are complete in the mirror.
	Logs []MirroredLog `json:"logs,omitempty"`
	// Omission includes the logs that Logs omits.
	Omission MirrorOmission `json:"omission,omitzero"`
}

// FindLog returns the coverage of the log of epoch. A complete log has the highest lengths.
func (c *MirrorCoverage) FindLog(epoch uint64) MirroredLog {
	if epoch > c.Epoch.Number {
		return MirroredLog{Epoch: epoch}
	}
	for _, log := range c.Logs {
		if log.Epoch == epoch {
			return log
		}
	}
	return MirroredLog{Epoch: epoch, PrefixBytes: math.MaxUint64, HeldBytes: math.MaxUint64}
}

// MirrorReport is the state of one chain's mirror, which its agent sends to every server of the chain.
type MirrorReport struct {
	ClusterID string `json:"cluster_id"`
	Chain     uint32 `json:"chain"`
	// Generation and EnableID are those of the map's Mirror.
	Generation uint32 `json:"generation"`
	EnableID   uint64 `json:"enable_id"`
	// Coverage is nil if the agent cannot tell what the store holds.
	Coverage *MirrorCoverage `json:"coverage,omitempty"`
	MirrorHealth
}

// IsAbout reports whether r describes the store that mirror, which may be nil, has enabled.
func (r *MirrorReport) IsAbout(mirror *cluster.Mirror) bool {
	return mirror != nil && r.Generation == mirror.Generation && r.EnableID == mirror.EnableID
}

// MirrorHealth is what an agent knows about the problems of one chain's mirror.
type MirrorHealth struct {
	// Problem is why the agent makes no progress.
	Problem string `json:"problem,omitempty"`
	// IsClusterBehind is true if the mirror holds committed data that the cluster lacks. Problem then says which.
	IsClusterBehind bool `json:"is_cluster_behind,omitempty"`
	// DamagedObjects counts the damaged objects that the agent has found and not replaced yet.
	DamagedObjects int `json:"damaged_objects,omitempty"`
	// AuditTime is when the agent last finished an audit. It is zero before the first one.
	AuditTime time.Time `json:"audit_time,omitzero"`
}

// MirrorStatus is a server's view of its chain's mirror.
type MirrorStatus struct {
	Generation uint32 `json:"generation"`
	Agent      string `json:"agent"`
	// Lag is nil unless an agent has reported its coverage to this process.
	Lag *MirrorLag `json:"lag,omitempty"`
	// SilenceSeconds is the time since the last report, or since the server began to expect one.
	SilenceSeconds float64 `json:"silence_seconds"`
	MirrorHealth
}

// MirrorLag compares an agent's last report with the server's own committed lengths.
type MirrorLag struct {
	UnmirroredBytes uint64 `json:"unmirrored_bytes"`
	// Seconds is the age of the oldest unmirrored byte, at most since the server began to expect reports.
	Seconds float64 `json:"seconds"`
}
