package protocol

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// DamageReport describes what a server can supply of one log, including the batches that are only partly intact.
type DamageReport struct {
	Held rangeset.Set `json:"held,omitempty"`
	// Damaged ranges are not held, but have an index and a file on a working disk.
	Damaged rangeset.Set `json:"damaged,omitempty"`
	// Version changes within a process when a file of Damaged is rewritten.
	Version uint64 `json:"version,omitempty"`
	// Examined holds ranges that were declared lost, and of which no file of the server has
	// a batch outside Held and Damaged.
	Examined rangeset.Set `json:"examined,omitempty"`
	// Salvaged holds ranges that were declared lost, and of which the server has all that its chain has.
	Salvaged rangeset.Set `json:"salvaged,omitempty"`
	// WaiverScopes are those that the server applies. An earlier release reports none.
	WaiverScopes []WaiverScope `json:"waiver_scopes,omitempty"`
}

// WaiverScope restricts the waivers of the cluster maps up to MapVersion to Blocks, the file
// ranges that were then lost of the pack with the log range Pack.
type WaiverScope struct {
	Pack       rangeset.Range `json:"pack"`
	Blocks     rangeset.Set   `json:"blocks"`
	MapVersion uint64         `json:"map_version"`
	// IntactRuns are the sorted positions of the runs that overlap Blocks, and whose index was then intact on some server.
	IntactRuns []uint64 `json:"intact_runs,omitempty"`
}

// RecordList holds, in log order, the records of the batches that overlap a prefix of a log range.
type RecordList struct {
	Entries []record.Entry `json:"entries,omitempty"`
	// End is that of the prefix.
	End uint64 `json:"end"`
	// IsKnown is false if neither metadata nor an index describes the prefix.
	IsKnown bool `json:"is_known,omitempty"`
}
