package repair

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// A salvage needs an answer from every server, so its result must outlast the process.

// salvageCheckpoint is what the disks have of the salvage results.
type salvageCheckpoint struct {
	isLoaded bool
	number   uint64
	logs     []salvagedLog
}

// salvagedLog has the fields of salvageResult that ListSalvaged uses.
type salvagedLog struct {
	Log      cluster.EpochID `json:"log"`
	Salvaged rangeset.Set    `json:"salvaged"`
	Damaged  rangeset.Set    `json:"damaged"`
}

// loadSalvageResults reads the checkpoint once, as soon as the chain has a declared loss.
func (r *Repairer) loadSalvageResults() {
	chain := r.Topology.Snapshot().Chain
	if r.checkpoint.isLoaded || chain == nil || len(chain.LostRanges) == 0 {
		return
	}
	number, encoded := r.LossRecords.LoadSalvageCheckpoint()
	r.checkpoint = salvageCheckpoint{isLoaded: true, number: number}
	if json.Unmarshal(encoded, &r.checkpoint.logs) != nil {
		r.checkpoint.logs = nil
	}
	for _, log := range r.checkpoint.logs {
		r.salvageResults.Store(log.Log, &salvageResult{salvaged: log.Salvaged, damaged: log.Damaged})
	}
}

// saveSalvageResults writes the checkpoint if a result has changed.
func (r *Repairer) saveSalvageResults() {
	var logs []salvagedLog
	for log, value := range r.salvageResults.Range {
		if result := value.(*salvageResult); len(result.salvaged) > 0 {
			logs = append(logs, salvagedLog{log.(cluster.EpochID), result.salvaged, result.damaged})
		}
	}
	slices.SortFunc(logs, func(a, b salvagedLog) int {
		return cmp.Or(cmp.Compare(a.Log.Number, b.Log.Number), cmp.Compare(a.Log.Checksum, b.Log.Checksum))
	})
	if !r.checkpoint.isLoaded || reflect.DeepEqual(logs, r.checkpoint.logs) {
		return
	}
	r.checkpoint.number++
	encoded, err := json.Marshal(logs)
	if err == nil {
		err = r.LossRecords.SaveSalvageCheckpoint(r.checkpoint.number, encoded)
	}
	if err != nil {
		r.Logger.Warn("recording the salvaged ranges failed", "error", err)
		return
	}
	r.checkpoint.logs = logs
}
