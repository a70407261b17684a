package epoch

// This file decides which part of the current log a member's reads may show, so that no answer goes backward between members.
//
// The tail commits first, so a member that cannot reach it would not know what it has returned. Confirmations
// therefore carry watermarks, and the tail returns only records whose commit a member before it knows. So the
// members before the tail together know of every record that was returned or acknowledged. See journal/member-reads.md.

import (
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// visibility is the part of a View that confirmations change. It is safe for concurrent use.
type visibility struct {
	// sharedWatermark is the highest one that the tail has passed to a member before it. On
	// another member it is the highest one that a confirmation has brought.
	sharedWatermark atomic.Uint64
	// exposedEnd bounds the records that were returned or acknowledged before the latest confirmation.
	exposedEnd atomic.Uint64
}

// sharesWatermarks reports whether the confirmations of the view's epoch carry watermarks. Only an epoch
// with marks has no server of an older release. With two members up to the tail, it would have to wait for a stalled head.
// A member behind the tail takes no part, since its watermark may exceed the tail's.
func (v *View) sharesWatermarks() bool {
	return v.Replica != nil && v.Projection.HasMarks() && v.findTailIndex() >= max(cluster.ReplicaCount-1, v.Replica.Index)
}

func (v *View) findTailIndex() int { return v.Projection.FindMember(v.Projection.Tail().Name) }

// findKnownWatermark returns the highest watermark that this member knows of.
func (v *View) findKnownWatermark() uint64 {
	return max(v.Replica.Watermark(), v.visibility.sharedWatermark.Load())
}

func (v *View) raiseSharedWatermark(watermark uint64) {
	for shared := &v.visibility.sharedWatermark; ; {
		if previous := shared.Load(); watermark <= previous || shared.CompareAndSwap(previous, watermark) {
			return
		}
	}
}

// FindReadWatermark returns the log offset up to which a client's read may show records. It never
// decreases. After a confirmation, the tail's covers every receipt from before that. v must have a replica.
func (v *View) FindReadWatermark() uint64 {
	if v.sharesWatermarks() && v.Replica.IsTail() {
		return v.visibility.sharedWatermark.Load()
	}
	return v.findKnownWatermark()
}

// FindRecordedWatermark returns the log offset below which every commit is known to be recorded. v must have a replica.
func (v *View) FindRecordedWatermark() uint64 {
	return max(v.Replica.RecordedWatermark(), v.visibility.sharedWatermark.Load())
}

// FindExposedEnd returns a log offset beyond which no record was returned or acknowledged when the
// latest confirmation started. It exceeds FindReadWatermark only on a member before the tail. v must have a replica.
func (v *View) FindExposedEnd() uint64 {
	switch {
	case v.Replica.IsTail():
		return 0
	case v.sharesWatermarks():
		return v.visibility.exposedEnd.Load()
	}
	return v.Replica.Received()
}

// watermarkExchange is what the members have answered during one confirmation.
type watermarkExchange struct {
	view *View
	// sentWatermark was in each request.
	sentWatermark uint64
	// isDelivered is true once a member before the tail has answered. If it does not serve, it never will.
	isDelivered bool
	// hasHeardTail and heardCount, which counts the members before the tail, cover the answers with a watermark.
	hasHeardTail bool
	heardCount   int
}

// recordAnswer takes the answer of the server at memberIndex, which is negative unless it is a member.
func (e *watermarkExchange) recordAnswer(memberIndex int, watermark uint64, hasWatermark bool) {
	tailIndex := e.view.findTailIndex()
	if memberIndex < 0 || memberIndex > tailIndex {
		return
	}
	e.isDelivered = true
	if !hasWatermark || e.view.Replica.IsTail() {
		return
	}
	e.view.raiseSharedWatermark(watermark)
	if memberIndex == tailIndex {
		e.hasHeardTail = true
	} else {
		e.heardCount++
	}
}

// isSufficient is false while the tail could not return every record that had a receipt when the confirmation started.
func (e *watermarkExchange) isSufficient() bool {
	return e == nil || !e.view.Replica.IsTail() || e.isDelivered || e.sentWatermark <= e.view.FindReadWatermark()
}

// isComplete reports whether a member before the tail now knows of every record that was returned or acknowledged.
func (e *watermarkExchange) isComplete() bool {
	return e.hasHeardTail || e.heardCount == e.view.findTailIndex()-1
}

// finish follows a successful confirmation.
func (e *watermarkExchange) finish() {
	switch v := e.view; {
	case v.Replica.IsTail():
		v.raiseSharedWatermark(e.sentWatermark)
	case e.isComplete():
		v.visibility.exposedEnd.Store(v.findKnownWatermark())
	default:
		v.visibility.exposedEnd.Store(v.Replica.Received())
	}
}
