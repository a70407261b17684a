// Package history defines the records that the load and the faults write, and that the check reads.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// Kind is the type of an operation.
type Kind string

// The kinds of operation.
const (
	Append      Kind = "append"
	Reserve     Kind = "reserve"
	Write       Kind = "write"
	Read        Kind = "read"
	Put         Kind = "put"
	Get         Kind = "get"
	ListFiles   Kind = "list_files"
	ListObjects Kind = "list_objects"
	Cat         Kind = "cat"
	// Stream is one writer of the frames in Blobs, and CatFrames is Cat for its prefix.
	Stream    Kind = "stream"
	CatFrames Kind = "cat_frames"
	// EpochReport shows that Epoch of Chain was committed before End.
	EpochReport Kind = "epoch_report"
	// StoredChunk is the final content of one written range.
	StoredChunk Kind = "stored_chunk"
	// ReadBack succeeds if the history has a StoredChunk for every written range.
	ReadBack Kind = "read_back"
)

// Interface is the way in which a request was sent.
type Interface string

// The interfaces.
const (
	GoClient Interface = "go"
	CLI      Interface = "cli"
	HTTP     Interface = "http"
	S3       Interface = "s3"
)

// Outcome is OK, an error code of the HTTP interface, or Undocumented.
type Outcome string

// The outcomes that the check distinguishes.
const (
	OK              Outcome = "ok"
	InvalidArgument Outcome = "invalid_argument"
	NotFound        Outcome = "not_found"
	Unwritten       Outcome = "unwritten"
	Written         Outcome = "written"
	WrongEpoch      Outcome = "wrong_epoch"
	Unavailable     Outcome = "unavailable"
	Overloaded      Outcome = "overloaded"
	NoSpace         Outcome = "no_space"
	// Undocumented is a failure without an error code.
	Undocumented Outcome = "undocumented"
)

// MayHaveStored reports whether a write with this outcome may be visible, now or later.
func (o Outcome) MayHaveStored() bool {
	return o == OK || o == Unavailable || o == WrongEpoch || o == Undocumented
}

// IsTransient reports whether the outcome says nothing about the stored data.
func (o Outcome) IsTransient() bool {
	return o == Unavailable || o == Overloaded || o == NoSpace
}

// Range is a byte range of a file.
type Range struct {
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
}

// End returns the offset after the last byte.
func (r Range) End() int64 { return r.Offset + r.Length }

// Prefix returns the prefix of the file.
func (r Range) Prefix() string { return path.Dir(r.File) }

// ParseOrigin returns the chain and the epoch that created the file. Both are 0 for a malformed name.
func (r Range) ParseOrigin() (chain int, epoch uint64) {
	if _, err := fmt.Sscanf(path.Base(r.File), "%x.%x.", &chain, &epoch); err != nil {
		return 0, 0
	}
	return chain, epoch
}

// Entry is a file or an object in a listing.
type Entry struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// Operation is one call and its response. It took effect, if at all, after Start,
// and before End unless its outcome leaves that open.
type Operation struct {
	Kind      Kind      `json:"kind"`
	Interface Interface `json:"interface,omitempty"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`
	Outcome   Outcome   `json:"outcome"`
	Message   string    `json:"message,omitempty"`

	// Name is the prefix, the object name, or the directory of an object listing.
	Name string `json:"name,omitempty"`
	// Range is the target of a write or a read. A reservation has only its Length.
	Range Range `json:"range,omitzero"`
	// Payload is what a write sent, or what a get or the read-back received.
	Payload payload.Payload `json:"payload,omitzero"`

	Key      string `json:"key,omitempty"`
	IsPinned bool   `json:"is_pinned,omitempty"`
	// IsExclusive marks a put that must be refused if its name exists, whatever the content.
	IsExclusive bool `json:"is_exclusive,omitempty"`
	// Writer names the Go client of an append, if it sends such appends one at a time.
	Writer string `json:"writer,omitempty"`
	// IsProbe marks a series of pinned appends that measures the recovery of one chain.
	IsProbe bool `json:"is_probe,omitempty"`
	// HasShortTimeout marks a call that may time out on a healthy cluster.
	HasShortTimeout bool `json:"has_short_timeout,omitempty"`
	// Epoch is non-zero in an EpochReport and in a request that names an epoch of Chain.
	Chain int    `json:"chain,omitempty"`
	Epoch uint64 `json:"epoch,omitempty"`
	// HasNoSlots is true in an EpochReport of a chain that owns no slot of names and keys.
	HasNoSlots bool `json:"has_no_slots,omitempty"`
	// IsFull is true in an EpochReport of a chain that has no space for blobs.
	IsFull bool `json:"is_full,omitempty"`

	// Spool is the directory of a Stream on the command line. If HasFirstFrame, that has named FirstFrame as its next.
	Spool         string `json:"spool,omitempty"`
	HasFirstFrame bool   `json:"has_first_frame,omitempty"`
	FirstFrame    int    `json:"first_frame,omitempty"`
	// AcknowledgedCount follows the last frame that a Stream has acknowledged, or is 0.
	AcknowledgedCount int `json:"acknowledged_count,omitempty"`

	// Receipt, Checksum and Copies are the response to an append, a reservation or a write.
	Receipt  Range  `json:"receipt,omitzero"`
	Checksum uint64 `json:"checksum,omitempty"`
	Copies   int    `json:"copies,omitempty"`
	// Digest is ComputeDigest of the bytes of a read.
	Digest  string            `json:"digest,omitempty"`
	Entries []Entry           `json:"entries,omitempty"`
	Blobs   []payload.Payload `json:"blobs,omitempty"`
}

// String returns the operation's line of the history, without its listing.
func (o *Operation) String() string {
	summary := *o
	summary.Entries = nil
	summary.Blobs = nil
	encoded, _ := json.Marshal(summary) // Every field can be encoded.
	return string(encoded)
}

// ComputeDigest returns a collision-resistant hash of data.
func ComputeDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:16])
}

// Fault is a period in which something was broken on purpose.
type Fault struct {
	Name  string    `json:"name"`
	Start time.Time `json:"start"`
	// End is when the last node was started or resumed.
	End time.Time `json:"end"`
	// IsLoadOnly is true for reads, background work or slow clients. They excuse no failure and no epoch change.
	IsLoadOnly bool `json:"is_load_only,omitempty"`
	// RecoveryError says why the cluster did not become healthy and intact afterwards.
	RecoveryError string `json:"recovery_error,omitempty"`
}
