package load

import (
	"context"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

func (w *worker) newAppend(selected history.Interface, prefix string, size int64) history.Operation {
	request := history.Operation{Kind: history.Append, Interface: selected, Name: prefix, Payload: payload.New(w.random, size)}
	if selected == history.GoClient {
		request.Writer = w.name
	}
	return request
}

func (w *worker) appendBlob() {
	request := w.newAppend(w.drawInterface(), w.drawPrefix(), w.drawBlobSize())
	if request.Interface != history.HTTP {
		request.IsPinned = w.random.IntN(5) == 0
	}
	w.publish(&w.receipts, w.execute(request))
}

// readBlob reads all of an acknowledged blob, or a range that starts in it and may end beyond it.
func (w *worker) readBlob() {
	written, ok := w.receipts.draw(w.random)
	if !ok {
		return
	}
	target := written.Receipt
	if w.random.IntN(2) == 0 {
		target.Offset += w.random.Int64N(target.Length)
		target.Length = 1 + w.random.Int64N(target.Length)
	}
	w.execute(history.Operation{Kind: history.Read, Range: target})
}

func (w *worker) listFiles() {
	w.execute(history.Operation{Kind: history.ListFiles, Name: w.drawPrefix()})
}

// raceOnKey sends two appends with one new key, and equal or colliding payloads.
func (w *worker) raceOnKey() {
	first := history.Operation{
		Kind: history.Append, Name: w.drawPrefix(), Key: w.newName(), Payload: payload.NewColliding(w.random, w.drawBlobSize()),
	}
	second := first
	second.Payload = w.drawCompetitor(first.Payload)
	results := w.executeConcurrently(first, second)
	w.publish(&w.receipts, results...)
	for _, result := range results {
		w.keyedAppends.add(w.random, result)
	}
}

// repeatKey reuses the key of any worker's append, whatever its outcome was.
func (w *worker) repeatKey() {
	original, ok := w.keyedAppends.draw(w.random)
	if !ok {
		return
	}
	request := history.Operation{Kind: history.Append, Name: original.Name, Key: original.Key, Payload: w.drawCompetitor(original.Payload)}
	w.publish(&w.receipts, w.execute(request))
}

// repeatAcknowledgedKeys repeats appends that store nothing new, so that many repeats follow each handover.
func repeatAcknowledgedKeys(ctx context.Context, w *worker) {
	for w.sleep(ctx, w.Interval/4) {
		if original, ok := w.keyedAppends.draw(w.random); ok && original.Outcome == history.OK {
			w.execute(history.Operation{Kind: history.Append, Name: original.Name, Key: original.Key, Payload: original.Payload})
		}
	}
}

// raceOnReservation sends overlapping writes and a read into a new reservation, and then reads all of it.
func (w *worker) raceOnReservation() {
	size := w.drawSize(16 << 10)
	reservation := w.execute(history.Operation{Kind: history.Reserve, Name: w.drawPrefix(), Range: history.Range{Length: 2 * size}})
	if reservation.Outcome != history.OK {
		return
	}
	drawRange := func() history.Range {
		offsets := []int64{0, size / 2, size}
		return history.Range{File: reservation.Receipt.File, Offset: reservation.Receipt.Offset + offsets[w.random.IntN(len(offsets))], Length: size}
	}
	read := history.Operation{Kind: history.Read, Range: drawRange()}
	results := w.executeConcurrently(read, w.newWrite(drawRange()), w.newWrite(drawRange()), w.newWrite(drawRange()))
	w.publish(&w.receipts, results[1:]...)
	w.execute(history.Operation{Kind: history.Read, Range: reservation.Receipt})
}

// overwriteBlob tries to write the start of an acknowledged blob again.
func (w *worker) overwriteBlob() {
	written, ok := w.receipts.draw(w.random)
	if !ok {
		return
	}
	target := written.Receipt
	target.Length = payload.MinSize
	w.execute(w.newWrite(target))
}

func (w *worker) newWrite(target history.Range) history.Operation {
	return history.Operation{Kind: history.Write, Name: target.Prefix(), Range: target, Payload: payload.NewColliding(w.random, target.Length)}
}
