package disk

import (
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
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
	_, payload, err := d.ReadMetadataFile(filepath.Join(d.Path, scrubStateName))
	if err != nil || json.Unmarshal(payload, &state) != nil {
		return ScrubState{}
	}
	return state
}

// SaveScrubState uses no reserve, and never writes to an empty mount point.
func (d *Disk) SaveScrubState(state ScrubState) error {
	payload, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if err := d.checkMounted(); err != nil {
		return err
	}
	return filesystem.WriteFileAtomically(d.Bind(diskqueue.Scrub), filepath.Join(d.Path, scrubStateName), EncodeMetadata(0, payload))
}

// ListIDs returns the IDs of all disks that can have extents, including missing and lost ones.
func (s *Set) ListIDs() (ids []string) {
	for _, d := range s.listDisks(func(d *Disk) bool { return d.ID != "" }) {
		ids = append(ids, d.ID)
	}
	return ids
}
