package protocol

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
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
	// PartialPacks has the partial packs whose digest is known.
	PartialPacks []cluster.UnidentifiedLoss `json:"partial_packs,omitempty"`
	// RetainedDigest covers all retained names of the log.
	RetainedDigest cluster.RowDigest `json:"retained_digest,omitzero"`
}

// RetainedName is an object's name, a key or a request ID that a catalog had, and that no file reproduces.
type RetainedName struct {
	// Key is the part of the catalog key that identifies it.
	Key []byte `json:"key"`
	// Range is a range of the log that overlaps the batch of its record.
	Range rangeset.Range `json:"range"`
}

// RetainedNameRequest asks for a page of the sorted retained names of Log. An empty page is the last.
type RetainedNameRequest struct {
	Log        cluster.EpochID `json:"log"`
	FirstIndex uint64          `json:"first_index"`
}

// PackRowRequest asks for the catalog rows of a pack, from FirstKey on.
type PackRowRequest struct {
	Pack     LogRange `json:"pack"`
	FirstKey []byte   `json:"first_key,omitempty"`
}

// PackRowPage answers a PackRowRequest. It can be empty without being the last one.
type PackRowPage struct {
	// Rows are encoded as in the summary of a pack.
	Rows []byte `json:"rows,omitempty"`
	// NextKey is the FirstKey of the next page, or empty after the last one.
	NextKey []byte `json:"next_key,omitempty"`
	// IsComplete is true if the catalog has the rows of every record of the pack.
	IsComplete bool `json:"is_complete,omitempty"`
}

// RecordList holds, in log order, the records of the batches that overlap a prefix of a log range.
type RecordList struct {
	Entries []record.Entry `json:"entries,omitempty"`
	// End is that of the prefix.
	End uint64 `json:"end"`
	// IsKnown is false if neither metadata nor an index describes the prefix.
	IsKnown bool `json:"is_known,omitempty"`
}
