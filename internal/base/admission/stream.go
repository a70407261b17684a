package admission

import "sync/atomic"

const (
	// The Nth concurrent stream buffers maxStreamBytes/N, or MinStreamBytes if that is more or
	// memory is short. So a lone stream runs at full speed, and over 200 fit in Controller.Streams.
	MinStreamBytes   = 1 << 20
	maxStreamBytes   = 48 << 20
	readAheadCeiling = 1.0 / 4
)

// Stream is the buffer of a gateway's transfer of any length. The zero value holds nothing.
type Stream struct {
	Reservation
	counter *atomic.Int64
}

// AcquireStream reserves the buffer of a transfer of transferBytes, which is at least the
// lesser of that and MinStreamBytes.
func (c *Controller) AcquireStream(caller Caller, transferBytes int64) (Stream, error) {
	stream := Stream{counter: &c.streamCount}
	shareBytes := min(maxStreamBytes/c.streamCount.Add(1), transferBytes)
	for ; shareBytes > MinStreamBytes; shareBytes /= 2 {
		var isReserved bool
		stream.Reservation, isReserved = c.Streams.TryAcquire(caller.ID, int(shareBytes), c.Streams.ComputeCeiling(readAheadCeiling))
		if isReserved {
			return stream, nil
		}
	}
	var err error
	stream.Reservation, err = c.Streams.Acquire(caller, int(min(transferBytes, MinStreamBytes)), nil)
	if err != nil {
		stream.Release()
	}
	return stream, err
}

// Release ends the stream. It may be repeated.
func (s *Stream) Release() {
	s.Reservation.Release()
	if s.counter != nil {
		s.counter.Add(-1)
		s.counter = nil
	}
}
