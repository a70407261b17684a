package protocol

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// LossRequest asks a server which records of its missing or damaged log ranges no server
// can read, starting at Cursor. The first request has the zero Cursor.
type LossRequest struct {
	Cursor LogPosition `json:"cursor"`
}

// LostRecord names the lost bytes of one record.
type LostRecord struct {
	// Name is a file or, if IsManifest, an object.
	Name       string       `json:"name"`
	IsManifest bool         `json:"is_manifest,omitempty"`
	Ranges     rangeset.Set `json:"ranges"`
}

// LossResponse reports one step of a search for lost records.
type LossResponse struct {
	Next    LogPosition  `json:"next"`
	IsDone  bool         `json:"is_done"`
	Records []LostRecord `json:"records,omitempty"`
	// Unidentified are the log ranges whose records this server does not know.
	Unidentified []LogRanges `json:"unidentified,omitempty"`
}

// LossStatus is a declared loss of which a server does not know every record.
type LossStatus struct {
	cluster.UnidentifiedLoss
	// IsSettled is true if the server has salvaged the range, and Digest covers its rows.
	IsSettled bool `json:"is_settled,omitempty"`
	// IsWaived is true if the server applies a waiver to the range.
	IsWaived bool `json:"is_waived,omitempty"`
	// WasWaived is true if the range overlaps any waiver, also one that has ended or is from v0.5.
	WasWaived bool `json:"was_waived,omitempty"`
}

// WaiveRequest asks a server to have Losses waived in the successor of Epoch. It has no effect on any later epoch.
type WaiveRequest struct {
	Epoch  cluster.EpochID            `json:"epoch"`
	Losses []cluster.UnidentifiedLoss `json:"losses"`
}

// ListUnwaivedLosses returns the losses in statuses that no server can prove absence for: each of
// them has an overlapping one without a waiver. The result has an element for each status.
func ListUnwaivedLosses(statuses []*ServerStatus) [][]LossStatus {
	unwaived := make([][]LossStatus, len(statuses))
	for index, status := range statuses {
		for _, loss := range status.UnidentifiedLosses {
			isBlocking := func(other LossStatus) bool {
				return !other.IsWaived && other.Epoch == loss.Epoch && other.Range.Overlaps(loss.Range)
			}
			canProve := func(other *ServerStatus) bool { return !slices.ContainsFunc(other.UnidentifiedLosses, isBlocking) }
			if !loss.IsWaived && !slices.ContainsFunc(statuses, canProve) {
				unwaived[index] = append(unwaived[index], loss)
			}
		}
	}
	return unwaived
}
