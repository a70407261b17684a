package admission

import "sync/atomic"

const (
	// The Nth concurrent stream buffers maxStreamBytes/N, or MinStreamBytes if that is more or
	// memory is short. So a lone stream runs at full speed, and over 200 uploads fit in Controller.Streams.
	MinStreamBytes   = 1 << 20
	maxStreamBytes   = 48 << 20
	readAheadCeiling = 1.0 / 4

	// MinDownloadBytes is the buffer of a download once Controller.Streams is used beyond downloadCeiling.
	// Unlike that of an upload, it does not determine the size of any stored blob.
	MinDownloadBytes = 128 << 10
	downloadCeiling  = 5.0 / 16
	// A client that holds less than lightClientBytes has the higher lightDownloadCeiling.
	lightClientBytes     = 2 << 20
	lightDownloadCeiling = 6.0 / 16
	// narrowDownloadFraction of Controller.Streams is for downloads of MinDownloadBytes. That admits
	// over 800, and all downloads together leave a quarter of the pool to uploads and listings.
	narrowDownloadFraction = 6.0 / 16

	// A subscription never ends, so it starts only while Controller.Streams stays below these ceilings.
	// With all narrow downloads, that leaves an eighth of the pool to uploads and listings.
	subscriptionCeiling      = 7.0 / 16
	lightSubscriptionCeiling = 8.0 / 16
)

// Stream is the buffer of a gateway's transfer of any length. The zero value holds nothing.
type Stream struct {
	Reservation
	// narrow is of Controller.narrowDownloads.
	narrow  Reservation
	counter *atomic.Int64
}

// AcquireStream reserves the buffer of a transfer of transferBytes, which is at least the
// lesser of that and MinStreamBytes.
func (c *Controller) AcquireStream(caller Caller, transferBytes int64) (stream Stream, err error) {
	if stream = c.tryAcquireReadAhead(caller.ID, transferBytes); stream.SizeBytes() > 0 {
		return stream, nil
	}
	stream.Reservation, err = c.Streams.Acquire(caller, int(min(transferBytes, MinStreamBytes)), nil)
	if err != nil {
		stream.Release()
	}
	return stream, err
}

// AcquireDownload is AcquireStream for a transfer that needs only MinDownloadBytes.
func (c *Controller) AcquireDownload(caller Caller, transferBytes int64) (stream Stream, err error) {
	if stream = c.tryAcquireReadAhead(caller.ID, transferBytes); stream.SizeBytes() > 0 {
		return stream, nil
	}
	var isReserved bool
	stream.Reservation, isReserved = c.tryAcquireBelow(caller.ID, int(min(transferBytes, MinStreamBytes)), downloadCeiling, lightDownloadCeiling)
	if isReserved {
		return stream, nil
	}
	return c.acquireNarrowDownload(stream, caller, int(min(transferBytes, MinDownloadBytes)))
}

// AcquireFixedDownload is AcquireDownload for a response that needs all of sizeBytes.
func (c *Controller) AcquireFixedDownload(caller Caller, sizeBytes int) (stream Stream, err error) {
	var isReserved bool
	if stream.Reservation, isReserved = c.tryAcquireBelow(caller.ID, sizeBytes, downloadCeiling, lightDownloadCeiling); isReserved {
		return stream, nil
	}
	return c.acquireNarrowDownload(stream, caller, sizeBytes)
}

// acquireNarrowDownload adds sizeBytes to stream, which holds nothing, or releases it.
func (c *Controller) acquireNarrowDownload(stream Stream, caller Caller, sizeBytes int) (_ Stream, err error) {
	// With little memory, one response may need more than that whole pool.
	if stream.narrow, err = c.narrowDownloads.Acquire(caller, min(sizeBytes, c.narrowDownloads.ComputeCeiling(1)), nil); err != nil {
		err = c.Streams.Refuse(sizeBytes)
	} else {
		stream.Reservation, err = c.Streams.Acquire(caller, sizeBytes, nil)
	}
	if err != nil {
		stream.Release()
	}
	return stream, err
}

// AcquireSubscription reserves sizeBytes for a response that never ends. It does not wait.
func (c *Controller) AcquireSubscription(client ClientID, sizeBytes int) (Reservation, error) {
	reservation, isReserved := c.tryAcquireBelow(client, sizeBytes, subscriptionCeiling, lightSubscriptionCeiling)
	if !isReserved {
		return reservation, c.Streams.Refuse(sizeBytes)
	}
	return reservation, nil
}

// tryAcquireBelow is TryAcquire of Streams up to the fraction ceiling, or lightCeiling if client holds less than lightClientBytes.
func (c *Controller) tryAcquireBelow(client ClientID, sizeBytes int, ceiling, lightCeiling float64) (Reservation, bool) {
	if c.Streams.getHeldBytes(client) < lightClientBytes {
		ceiling = lightCeiling
	}
	return c.Streams.TryAcquire(client, sizeBytes, c.Streams.ComputeCeiling(ceiling))
}

// tryAcquireReadAhead returns a stream that holds either more than MinStreamBytes or nothing.
func (c *Controller) tryAcquireReadAhead(client ClientID, transferBytes int64) (stream Stream) {
	if transferBytes <= MinStreamBytes {
		return stream
	}
	stream.counter = &c.streamCount
	shareBytes := min(maxStreamBytes/c.streamCount.Add(1), transferBytes)
	for isReserved := false; !isReserved && shareBytes > MinStreamBytes; shareBytes /= 2 {
		stream.Reservation, isReserved = c.Streams.TryAcquire(client, int(shareBytes), c.Streams.ComputeCeiling(readAheadCeiling))
	}
	return stream
}

// Release ends the stream. It may be repeated.
func (s *Stream) Release() {
	s.Reservation.Release()
	s.narrow.Release()
	if s.counter != nil {
		s.counter.Add(-1)
		s.counter = nil
	}
}
