package disk

import (
	"encoding/json"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const scrubStateName = "scrub"

// ScrubState is the scrubber's progress on one disk. Losing it only restarts the pass.
type ScrubState struct {
	Cursor protocol.DiskCursor `json:"cursor"`
	// PassStartTime is when the previous pass ended, or when the first one began.
	PassStartTime time.Time `json:"pass_start_time"`
}

// LoadScrubState returns the zero state if d has no valid one.
func (d *Disk) LoadScrubState() (state ScrubState) {
	_, payload := d.LoadCheckpoint(scrubStateName)
	if json.Unmarshal(payload, &state) != nil {
		return ScrubState{}
	}
	return state
}

// SaveScrubState stores state as a checkpoint.
func (d *Disk) SaveScrubState(state ScrubState) error {
	payload, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return d.SaveCheckpoint(scrubStateName, 0, payload)
}
