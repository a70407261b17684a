package repair

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// scrubStepBytes is small, so that a live write never waits long behind a scrub read.
	scrubStepBytes = 1 << 20
	// scrubPassDelay separates passes, so that a small archive is not read constantly.
	scrubPassDelay = 30 * time.Second
	// maximumPassDuration raises the scrub rate of a server that stores more than the rate covers.
	maximumPassDuration = 90 * 24 * time.Hour
	// verifyDuration bounds the work of one VerifyRequest.
	verifyDuration  = time.Second
	verifyStepBytes = 16 << 20
	// reconnectionDelay lets a link that has just healed be noticed before damage is reported as unrepaired.
	reconnectionDelay = 1500 * time.Millisecond
)

// checkStep verifies about stepBytes of the visible logs from cursor on. It
// returns the range that it examined, or false at the end of the last log.
func (r *Repairer) checkStep(cursor *protocol.LogPosition, stepBytes uint64) (checked protocol.LogRange, ok bool, err error) {
	view := r.Epochs.View()
	for cursor.Epoch = max(cursor.Epoch, 1); cursor.Epoch <= view.History.Length(); *cursor = (protocol.LogPosition{Epoch: cursor.Epoch + 1}) {
		log := view.History.Find(cursor.Epoch).ID()
		length := view.History.VisibleLength(log, r.findWatermark(view))
		if cursor.Offset >= length {
			continue
		}
		checked = protocol.LogRange{Log: log, Range: rangeset.Range{Start: cursor.Offset, End: length}}
		if gaps := r.Store.State(log).Indexed.Gaps(checked.Range); len(gaps) > 0 && gaps[0].Start == cursor.Offset {
			checked.Range = gaps[0]
		} else {
			if len(gaps) > 0 {
				length = gaps[0].Start
			}
			checked.Range.End, err = r.Store.Verify(diskqueue.Scrub, log, rangeset.Range{Start: cursor.Offset, End: min(cursor.Offset+stepBytes, length)})
			// Damage that hides the batch boundaries can extend beyond the visible log.
			checked.Range.End = min(checked.Range.End, length)
		}
		if err == nil {
			cursor.Offset = checked.Range.End
		}
		return checked, true, err
	}
	return checked, false, nil
}

// RunScrubber reads the whole replica again and again, and leaves what it finds
// damaged to Run, until Runtime stops.
func (r *Repairer) RunScrubber(bytesPerSecond uint64) {
	r.Runtime.Sleep(scrubPassDelay / 3)
	for cursor := r.selectScrubStart(); !r.Runtime.IsStopped(); {
		checked, ok, err := r.checkStep(&cursor, scrubStepBytes)
		switch {
		case !ok:
			cursor = protocol.LogPosition{}
			r.Runtime.Sleep(scrubPassDelay)
		case err != nil:
			r.Logger.Warn("scrub step failed", "epoch", cursor.Epoch, "offset", cursor.Offset, "error", err)
			r.Runtime.Sleep(scrubPassDelay)
		default:
			sizeBytes := rangeset.Set{checked.Range}.Intersect(r.Store.State(checked.Log).Indexed).Length()
			r.scrubbedBytes.Add(sizeBytes)
			// selectScrubStart has stored a deficit, and Run keeps it current.
			rate := max(float64(bytesPerSecond), float64(r.deficit.Load().VisibleBytes)/maximumPassDuration.Seconds())
			r.Runtime.Sleep(time.Duration(float64(sizeBytes) / rate * float64(time.Second)))
		}
	}
}

// selectScrubStart returns a batch boundary near a uniformly random byte, so
// that every byte is scrubbed even if the server restarts more often than a pass ends.
func (r *Repairer) selectScrubStart() protocol.LogPosition {
	view := r.Epochs.View()
	offset := r.Runtime.Uint64() % max(r.FindDeficit(view).VisibleBytes, 1) / batch.Alignment * batch.Alignment
	number := uint64(1)
	for _, seal := range view.History.Seals() {
		if offset < seal.Length {
			break
		}
		offset, number = offset-seal.Length, number+1
	}
	log := view.History.Find(number).ID()
	if data, err := r.Store.ReadRaw(diskqueue.Scrub, log, rangeset.Range{Start: offset, End: offset + batch.MaxBytes}); err == nil {
		defer data.Release()
		for index := 0; index < len(data.Bytes); index += batch.Alignment {
			if _, err := batch.PeekLength(data.Bytes[index:], log, offset+uint64(index)); err == nil {
				return protocol.LogPosition{Epoch: number, Offset: offset + uint64(index)}
			}
		}
	}
	return protocol.LogPosition{Epoch: number}
}

// Verify checks and repairs the replica from request.Cursor on, for about verifyDuration.
func (r *Repairer) Verify(request protocol.VerifyRequest) (protocol.VerifyResponse, error) {
	response := protocol.VerifyResponse{Next: request.Cursor}
	if request.Cursor.Offset%batch.Alignment != 0 {
		return response, protocol.Errorf(protocol.InvalidArgument, "cursor offset %d is not a batch boundary", request.Cursor.Offset)
	}
	for start := r.Runtime.Now(); r.Runtime.Now().Sub(start) < verifyDuration; {
		checked, ok, err := r.checkStep(&response.Next, verifyStepBytes)
		response.IsDone = !ok
		if !ok || err != nil {
			return response, err
		}
		damaged := r.Held(checked.Log).Gaps(checked.Range)
		err = r.fillRanges(checked.Log, damaged, fillMode{class: diskqueue.Repair})
		if err == nil && len(damaged.Subtract(r.Held(checked.Log))) > 0 {
			r.Runtime.Sleep(reconnectionDelay)
			err = r.fillRanges(checked.Log, damaged, fillMode{class: diskqueue.Repair})
		}
		if err != nil {
			return response, err
		}
		response.CheckedBytes += checked.Range.Length()
		response.DamagedBytes += damaged.Length()
		response.UnrepairedBytes += damaged.Subtract(r.Held(checked.Log)).Length()
	}
	return response, nil
}
