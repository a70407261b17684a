package layout

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Generation is the content of a KindGeneration object. Of several, the one with the highest Key.Number counts.
type Generation struct {
	Format int `json:"format"`
	Root
	// Every object is encrypted to these two public keys, whichever private key its writer has.
	AgentRecipient  string `json:"agent_recipient"`
	EscrowRecipient string `json:"escrow_recipient"`
	// Ancestors are the generations from which a site was restored, the parent first. Their logs belong to this one too.
	Ancestors []uint32 `json:"ancestors,omitempty"`
	// LogLimits end the logs that had no final seal at those restores, whatever an earlier agent has added since.
	LogLimits []LogLimit `json:"log_limits,omitempty"`
	// StartPositions has, by chain, the confirmed end of the last log when `mirror enable` started this generation
	// beside an earlier one. The operator has accepted no loss before those. A restore's generation has none.
	StartPositions []protocol.ChainPosition `json:"start_positions,omitempty"`
}

// LogLimit is the length at which a restore has ended a log.
type LogLimit = protocol.ChainPosition

// PackRecord is the content of a KindVerified or KindIncomplete object.
type PackRecord struct {
	// Key is the pack's, within its root.
	Key string `json:"key"`
	// SizeBytes and SHA256 are those of the decrypted file.
	SizeBytes uint64 `json:"size_bytes"`
	SHA256    string `json:"sha256"`
	// EncryptedBytes is the size of the object. The key of the record repeats it, so that a listing shows a truncation.
	EncryptedBytes int64 `json:"encrypted_bytes"`
	// EncryptedStart and EncryptedEnd repeat the parts of the object without which age decrypts none of it. v0.6 omits them.
	EncryptedStart []byte `json:"encrypted_start,omitempty"`
	EncryptedEnd   []byte `json:"encrypted_end,omitempty"`
	// InvalidBlocks are the ranges of the file that no server supplied, and AffectedBatches the log ranges that depend on them.
	InvalidBlocks   rangeset.Set `json:"invalid_blocks,omitempty"`
	AffectedBatches rangeset.Set `json:"affected_batches,omitempty"`
}

// DamageRecord is the content of a KindDamaged or KindAbandoned object.
type DamageRecord struct {
	Key   string `json:"key"`
	Error string `json:"error"`
}

// Checkpoint is the content of a KindCheckpoint object. Each round has a confirmed position for every chain, by ID,
// and no seal was provisional. All of SecondRound was requested after all of FirstRound had arrived, and was mirrored
// before the checkpoint. A manifest commits after its blobs, so each object in FirstRound is complete in the mirror.
type Checkpoint struct {
	// Time is when FirstRound started, by the agent's clock.
	Time        time.Time                `json:"time"`
	MapVersion  uint64                   `json:"map_version"`
	FirstRound  []protocol.ChainPosition `json:"first_round"`
	SecondRound []protocol.ChainPosition `json:"second_round"`
	// QuotaBytes has, by chain, that of its answer in SecondRound. v0.6 writes none.
	QuotaBytes map[uint32]map[string]uint64 `json:"quota_bytes,omitempty"`
}
