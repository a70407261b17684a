package protocol

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// A server reads the mirror through the agent, which has no listener. The agent polls each server
// for tasks, and sends each result as a request of its own.

// MirrorPollDuration is how long a server holds a MirrorPollRequest while it has no task.
const MirrorPollDuration = 4 * time.Second

// MirrorPollRequest offers the store of one Mirror to a server of Chain.
type MirrorPollRequest struct {
	ClusterID string `json:"cluster_id"`
	Chain     uint32 `json:"chain"`
	EnableID  uint64 `json:"enable_id"`
}

// MirrorTask is a request of a server to an agent. It has one of the pointers, whose comment names the result.
type MirrorTask struct {
	ID uint64 `json:"id"`
	// Holdings returns MirrorHoldingsResult.
	Holdings *MirrorHoldingsRequest `json:"holdings,omitempty"`
	// PackList returns PackListResponse.
	PackList *PackListRequest `json:"pack_list,omitempty"`
	// Records returns RecordList.
	Records *LogRange `json:"records,omitempty"`
	// Fetch returns log bytes, as TypeFetch does.
	Fetch *FetchRequest `json:"fetch,omitempty"`
	// PackFetch returns blocks of a pack's file.
	PackFetch *PackFetchRequest `json:"pack_fetch,omitempty"`
}

// MirrorHoldingsRequest asks what the mirror has of Log.
type MirrorHoldingsRequest struct {
	Log cluster.EpochID `json:"log"`
	// Suspected ranges are reported as absent only by a listing of the store that follows the request.
	Suspected rangeset.Set `json:"suspected,omitempty"`
}

// MirrorHoldings is what the mirror has of one log.
type MirrorHoldings struct {
	// Held has whole batches without known damage. Damaged has the other batches of which an object has a part.
	Held    rangeset.Set `json:"held,omitempty"`
	Damaged rangeset.Set `json:"damaged,omitempty"`
}

// MirrorHoldingsResult answers a MirrorHoldingsRequest.
type MirrorHoldingsResult struct {
	MirrorHoldings
	// ProvesAbsence is false for an agent of v0.6, which reads only its own generation, and takes a read error for damage.
	ProvesAbsence bool `json:"proves_absence,omitempty"`
}

// MirrorResultHeader precedes the result of a MirrorTask: its length (4 bytes), and then JSON.
type MirrorResultHeader struct {
	ID uint64 `json:"id"`
	// Failure is nil if the result follows.
	Failure *Error `json:"failure,omitempty"`
}

// Encode returns the prefix of a TypeMirrorResult.
func (h MirrorResultHeader) Encode() []byte {
	encoded, _ := json.Marshal(h) // It has only plain fields.
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
}

// Decode reads the start of a TypeMirrorResult, and returns the offset of the result in body.
func (h *MirrorResultHeader) Decode(body []byte) (resultOffset int, err error) {
	const lengthBytes = 4
	if len(body) < lengthBytes || uint64(binary.LittleEndian.Uint32(body)) > uint64(len(body)-lengthBytes) {
		return 0, Errorf(InvalidArgument, "a mirror result of %d bytes is shorter than its header", len(body))
	}
	resultOffset = lengthBytes + int(binary.LittleEndian.Uint32(body))
	if err := json.Unmarshal(body[lengthBytes:resultOffset], h); err != nil {
		return 0, Errorf(InvalidArgument, "decode the header of a mirror result: %v", err)
	}
	return resultOffset, nil
}
