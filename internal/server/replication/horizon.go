package replication

import "time"

// Received returns the end of the last accepted batch. Every member has received each committed
// batch, so no answer of any member has included a record beyond this offset.
func (r *Replica) Received() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state.Received()
}

// WaitForWatermark reports whether the log below end is committed within timeout and before the replica is sealed.
func (r *Replica) WaitForWatermark(end uint64, timeout time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.changed.WaitUntil(r.Runtime, &r.mutex, timeout, func() bool { return end <= r.state.Watermark() || r.IsSealed() })
	return end <= r.state.Watermark()
}
