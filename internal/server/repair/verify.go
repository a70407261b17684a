package repair

import (
	"cmp"
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// verifyDuration bounds the work of one VerifyRequest.
	verifyDuration = time.Second
	// The disks share verifyBufferBytes, and each reads at most verifyStepBytes at a time.
	verifyBufferBytes = 128 << 20
	verifyStepBytes   = 8 << 20
	// reconnectionDelay lets a link that has just healed be noticed before damage is reported as unrepaired.
	reconnectionDelay = 1500 * time.Millisecond
)

// Verify continues a verification for about verifyDuration. It first reads all disks at once,
// as fast as their schedulers allow, and then repairs whatever is not held, in log order.
func (r *Repairer) Verify(request protocol.VerifyRequest) (protocol.VerifyResponse, error) {
	response := protocol.VerifyResponse{Next: request.Cursor, HasWaited: request.HasWaited, FirstStep: cmp.Or(request.FirstStep, r.verifySteps.findNextNumber())}
	if err := checkAlignment(request); err != nil {
		return response, err
	}
	startTime := r.Runtime.Now()
	hasTime := func() bool { return r.Runtime.Now().Sub(startTime).Abs() < verifyDuration }
	if request.Disks != nil {
		if isDone, err := r.readDisks(request.Disks, &response, hasTime); !isDone || err != nil {
			return response, err
		}
	}
	for !response.IsDone && hasTime() {
		if err := r.repairNextRange(&response); err != nil {
			return response, err
		}
	}
	return response, nil
}

func checkAlignment(request protocol.VerifyRequest) error {
	offsetBits := request.Cursor.Offset
	for _, cursor := range request.Disks {
		offsetBits |= cursor.Offset | cursor.PackOffset
	}
	if offsetBits%batch.Alignment != 0 {
		return protocol.Errorf(protocol.InvalidArgument, "an offset in cursor or disks is not a multiple of %d", batch.Alignment)
	}
	return nil
}

// readDisks advances every disk from its cursor, and reports whether all have reached their end.
func (r *Repairer) readDisks(cursors map[string]protocol.DiskCursor, response *protocol.VerifyResponse, hasTime func() bool) (isDone bool, err error) {
	ids := r.Scrubber.ListDiskIDs()
	stepBytes := min(verifyBufferBytes/uint64(max(len(ids), 1)), verifyStepBytes)
	totals := make([]storage.ScrubResult, len(ids))
	errs := make([]error, len(ids))
	platform.RunParallel(r.Runtime, len(ids), len(ids), func(index int) {
		total := &totals[index]
		for total.Next = cursors[ids[index]]; !total.Next.IsDone && errs[index] == nil && hasTime(); {
			var step storage.ScrubResult
			step, errs[index] = r.verifySteps.runStep(r.Runtime, stepKey{ids[index], total.Next}, response.FirstStep, func() (storage.ScrubResult, error) {
				return r.checkDisk(ids[index], total.Next, stepBytes)
			})
			total.Next = step.Next
			total.CheckedBytes += step.CheckedBytes
			total.DamagedBytes += step.DamagedBytes
		}
	})
	isDone = true
	response.Disks = map[string]protocol.DiskCursor{}
	for index, total := range totals {
		isDone = isDone && total.Next.IsDone
		response.Disks[ids[index]] = total.Next
		response.CheckedBytes += total.CheckedBytes
		response.DamagedBytes += total.DamagedBytes
	}
	return isDone, errors.Join(errs...)
}

// repairNextRange advances response.Next over one range that is wholly Indexed, or wholly not.
func (r *Repairer) repairNextRange(response *protocol.VerifyResponse) error {
	target, isIndexed := r.findNextRange(response.Next)
	if target.Range.IsEmpty() {
		response.IsDone = true
		return nil
	}
	isCountedByDisk := isIndexed && response.Disks != nil
	if isIndexed && !isCountedByDisk {
		step := target.Range.Intersect(rangeset.Range{End: target.Range.Start + verifyStepBytes})
		next, err := r.Reader.Verify(diskqueue.Scrub, target.Log, step)
		if err != nil {
			return err
		}
		// Damage that hides the batch boundaries can extend beyond the visible log.
		target.Range.End = min(next, target.Range.End)
	}
	damaged := r.Held(target.Log).Gaps(target.Range)
	listMissing := func() []missingLog {
		return []missingLog{r.newMissingLog(r.Epochs.View(), target.Log, damaged.Subtract(r.Held(target.Log)))}
	}
	_, err := r.runPass(nil, nil, listMissing)
	if err == nil && len(damaged.Subtract(r.Held(target.Log))) > 0 {
		if !response.HasWaited {
			r.Runtime.Sleep(reconnectionDelay)
			response.HasWaited = true
		}
		_, err = r.runPass(nil, r.listFallbackSources(), listMissing)
	}
	if err != nil {
		return err
	}
	// Damage to a substitute, or to an index in a lost block, invalidates no further block, so it starts no salvage.
	for _, id := range r.Salvager.ListDamagedPacks(target.Log, damaged.Intersect(r.listLostRanges(target.Log.Number))) {
		(&packFetcher{Repairer: r, id: id, sources: r.listPeerSources()}).repairDeclaredPack()
	}
	response.Next = protocol.LogPosition{Epoch: target.Log.Number, Offset: target.Range.End}
	response.UnrepairedBytes += damaged.Subtract(r.Held(target.Log)).Length()
	if !isCountedByDisk {
		response.CheckedBytes += target.Range.Length()
		response.DamagedBytes += damaged.Length()
	}
	return nil
}

// findNextRange returns the longest visible range at or after cursor that is wholly Indexed or
// wholly not. It is empty at the end of the last log.
func (r *Repairer) findNextRange(cursor protocol.LogPosition) (target protocol.LogRange, isIndexed bool) {
	view := r.Epochs.View()
	watermark := r.findWatermark(view)
	for cursor.Epoch = max(cursor.Epoch, 1); cursor.Epoch <= view.History.Length(); cursor = (protocol.LogPosition{Epoch: cursor.Epoch + 1}) {
		log := view.History.FindID(cursor.Epoch)
		rest := rangeset.Range{Start: cursor.Offset, End: view.History.VisibleLength(log, watermark)}
		if rest.IsEmpty() {
			continue
		}
		gaps := r.Inventory.State(log).Indexed.Gaps(rest)
		if len(gaps) > 0 && gaps[0].Start == rest.Start {
			return protocol.LogRange{Log: log, Range: gaps[0]}, false
		}
		if len(gaps) > 0 {
			rest.End = gaps[0].Start
		}
		return protocol.LogRange{Log: log, Range: rest}, true
	}
	return protocol.LogRange{}, false
}
