package admission

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	// chunkBytes is the unit in which a slow body takes memory.
	chunkBytes = 16 << 10
	// A complete slow body outlasts a few refusals, because its client needs long to send it again.
	assemblyAttemptCount = 4
)

// Source is the stream of a body.
type Source interface {
	// Read returns an error that wraps os.ErrDeadlineExceeded after the timeout. Reading may then continue.
	io.Reader
	// SetReadTimeout sets a deadline for all later reads, relative to now.
	SetReadTimeout(timeout time.Duration)
}

// Body is a request body that is being received. It belongs to one task.
type Body struct {
	Source Source
	Caller Caller
	// SizeBytes is the length, or its upper bound if IsEndedByEOF.
	SizeBytes    int
	IsEndedByEOF bool
	// Pool is charged SizeBytes and OverheadBytes for the complete body.
	Pool          *Pool
	OverheadBytes int
	// StallTimeout ends a body that takes longer for 16 KiB.
	StallTimeout time.Duration
	// ObserveWait may be nil.
	ObserveWait WaitObserver
	// ReceivedBytes is the number of bytes that were read from Source, even after an error.
	ReceivedBytes int

	controller *Controller
	// chunks hold the received bytes while the body has no buffer. All but the last are
	// full, and chunkReservation covers them.
	chunks           []*buffer.Buffer
	chunkReservation Reservation
}

// Receive returns the body and its reservation. The caller releases both.
//
// The body is read straight into its buffer while it arrives quickly. Otherwise it gives
// up that buffer, and continues in chunks that it takes as the bytes arrive. From then on
// it waits if memory is exhausted. A large body does not wait for a buffer before it has
// shown that it is fast, so slow ones are never ahead of a fast one in the queue.
func (c *Controller) Receive(b *Body) (*buffer.Buffer, Reservation, error) {
	b.controller = c
	defer b.releaseChunks()
	reservation, isFast := b.Pool.TryAcquire(b.Caller.ID, b.SizeBytes+b.OverheadBytes, math.MaxInt)
	var err error
	if !isFast {
		isFast, err = b.receiveSample()
		if isFast {
			reservation, err = b.acquireBuffer(1)
		}
	}
	if isFast && err == nil {
		var data *buffer.Buffer
		data, err = b.receiveFast(&reservation)
		if data != nil {
			return data, reservation, nil
		}
		reservation.Release()
	}
	if err == nil {
		err = b.receiveSlow()
	}
	if err == nil {
		reservation, err = b.acquireBuffer(assemblyAttemptCount)
	}
	if err != nil {
		return nil, Reservation{}, err
	}
	return b.joinChunks(), reservation, nil
}

func (b *Body) isComplete() bool { return b.ReceivedBytes == b.SizeBytes }

// read reads once. At a permitted end of the stream it lowers SizeBytes.
func (b *Body) read(destination []byte) error {
	count, err := b.Source.Read(destination)
	b.ReceivedBytes += count
	if b.IsEndedByEOF && errors.Is(err, io.EOF) {
		b.SizeBytes = b.ReceivedBytes
	}
	if err == nil || b.isComplete() {
		return nil
	}
	return fmt.Errorf("read the request body after %d bytes: %w", b.ReceivedBytes, err)
}

func (b *Body) acquireBuffer(attemptCount int) (reservation Reservation, err error) {
	for range attemptCount {
		reservation, err = b.Pool.Acquire(b.Caller, b.SizeBytes+b.OverheadBytes, b.ObserveWait)
		if err == nil {
			break
		}
	}
	return reservation, err
}

// receiveSample reads into chunks what a fast body delivers in one PaceInterval. A body
// counts as fast if it is small, or if there is no memory for the sample.
func (b *Body) receiveSample() (isFast bool, err error) {
	sampleBytes := b.SizeBytes / int(maxHoldTime/PaceInterval)
	if b.SizeBytes <= SmallBytes || !b.tryReserveChunks(sampleBytes, prefixCeiling) {
		return true, nil
	}
	b.Source.SetReadTimeout(PaceInterval)
	for err == nil && b.ReceivedBytes < min(sampleBytes, b.SizeBytes) {
		err = b.readIntoChunk()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		b.chunkReservation.ShrinkTo(len(b.chunks) * chunkBytes)
		return false, nil
	}
	return err == nil, err
}

// receiveFast returns the complete body, or nil after it has moved a slow one to chunks.
func (b *Body) receiveFast(reservation *Reservation) (*buffer.Buffer, error) {
	data := b.joinChunks()
	pace := Pace{start: b.controller.runtime.Now(), startBytes: b.ReceivedBytes}
	b.Source.SetReadTimeout(PaceInterval)
	// A source whose own deadline has passed times out at once, so the timeouts are counted too.
	for timeoutCount := 0; !b.isComplete(); {
		err := b.read(data.Bytes[b.ReceivedBytes:])
		if err == nil {
			continue
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			data.Release()
			return nil, err
		}
		timeoutCount++
		isSlow := pace.IsSlow(b.controller.runtime.Now(), b.ReceivedBytes, b.SizeBytes, reservation.IsContended())
		if isSlow || timeoutCount > int(2*maxHoldTime/PaceInterval) {
			defer data.Release()
			return nil, b.splitIntoChunks(data.Bytes[:b.ReceivedBytes])
		}
		b.Source.SetReadTimeout(PaceInterval)
	}
	data.Bytes = data.Bytes[:b.SizeBytes]
	return data, nil
}

func (b *Body) receiveSlow() error {
	b.Source.SetReadTimeout(b.StallTimeout)
	for !b.isComplete() {
		if b.ReceivedBytes == len(b.chunks)*chunkBytes {
			if err := b.reserveNextChunk(); err != nil {
				return err
			}
			b.Source.SetReadTimeout(b.StallTimeout)
		}
		if err := b.readIntoChunk(); err != nil {
			return err
		}
	}
	return nil
}
