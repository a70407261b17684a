package frontend

import (
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// RequestBytes is the charge for any admitted request.
	RequestBytes = 16 << 10
	// ListingBytes is the memory charge for a listing: one page of the longest names.
	ListingBytes = 2 << 20
	// fullWindowCeiling leaves over half of the streams' pool to ordinary transfers.
	fullWindowCeiling = 4.0 / 9
	// relayBytes is the unit in which a large blob passes from net/http to its buffer.
	relayBytes = 64 << 10
)

// MemoryLease is the memory of one request. It is not safe for concurrent use.
type MemoryLease struct {
	Controller *admission.Controller
	Caller     admission.Caller

	request, blob admission.Reservation
	stream        admission.Stream
}

// Admit charges an authorized request to its caller, or returns Overloaded. A read or listing first waits for its turn.
func (x *Exchange) Admit() error {
	tag := x.identifyCaller()
	x.Context = admission.WithTag(x.Context, tag)
	x.Memory.Caller.ID = admission.ClientID(tag)
	if method := x.Request.Method; method == http.MethodGet || method == http.MethodHead {
		x.Memory.Controller.Reads.Admit(x.Memory.Caller, 1, nil) // The Caller has no Cancellation.
	}
	return x.Memory.GrowTo(RequestBytes)
}

// identifyCaller returns the tag of x's token, or else of its connection.
func (x *Exchange) identifyCaller() admission.Tag {
	if x.Principal.TokenID != "" {
		return admission.ComputeTag(x.Principal.TokenID)
	}
	return admission.ComputeTag(x.Request.RemoteAddr)
}

// GrowTo raises the request's memory to sizeBytes, or returns Overloaded. It releases what
// the request holds first, so that requests do not wait for each other's memory.
func (l *MemoryLease) GrowTo(sizeBytes int) (err error) {
	if sizeBytes <= l.request.SizeBytes() {
		return nil
	}
	pool := l.Controller.Gateway.Small
	if sizeBytes > admission.SmallBytes {
		// The memory is held until the caller has read the response.
		pool = l.Controller.Streams
	}
	l.request.Release()
	l.request, err = pool.Acquire(l.Caller, sizeBytes, nil)
	return convertOverloadError(err)
}

// AcquireSubscription is GrowTo for a response that never ends. Those get only a part of the pool.
func (l *MemoryLease) AcquireSubscription(sizeBytes int) (err error) {
	l.request.Release()
	l.request, err = l.Controller.AcquireSubscription(l.Caller.ID, sizeBytes)
	return convertOverloadError(err)
}

// AcquireFixedDownload leases sizeBytes from the part of the pool that downloads may take. It replaces AcquireWindow.
func (l *MemoryLease) AcquireFixedDownload(sizeBytes int) (err error) {
	l.stream, err = l.Controller.AcquireFixedDownload(l.Caller, sizeBytes)
	return convertOverloadError(err)
}

// AcquireWindow leases buffers for a transfer of transferBytes, and returns the bound
// that the transfer must observe. It is called at most once.
func (l *MemoryLease) AcquireWindow(transferBytes int64) (windowBytes int, err error) {
	if transferBytes <= admission.MinStreamBytes {
		return admission.MinStreamBytes, l.GrowTo(int(transferBytes))
	}
	l.stream, err = l.Controller.AcquireStream(l.Caller, transferBytes)
	return l.stream.SizeBytes(), convertOverloadError(err)
}

// acquireDownloadWindow is AcquireWindow for a response of stored bytes. The window may be as small as admission.MinDownloadBytes.
func (l *MemoryLease) acquireDownloadWindow(transferBytes int64) (windowBytes int, err error) {
	if transferBytes <= admission.SmallBytes {
		return l.AcquireWindow(transferBytes)
	}
	l.stream, err = l.Controller.AcquireDownload(l.Caller, transferBytes)
	if int64(l.stream.SizeBytes()) == transferBytes {
		// The transfer fits, so a larger bound only saves requests.
		return max(l.stream.SizeBytes(), admission.MinStreamBytes), nil
	}
	return l.stream.SizeBytes(), convertOverloadError(err)
}

// AcquireFullWindow is AcquireWindow for a transfer that other streams wait for. It gets
// all of sizeBytes, and not only a stream's share, unless memory is short.
func (l *MemoryLease) AcquireFullWindow(sizeBytes int) (windowBytes int, err error) {
	reservation, isReserved := l.Controller.Streams.TryAcquire(l.Caller.ID, sizeBytes, l.Controller.Streams.ComputeCeiling(fullWindowCeiling))
	if !isReserved {
		return l.AcquireWindow(int64(sizeBytes))
	}
	l.stream.Reservation = reservation
	return sizeBytes, nil
}

// reserveExcess implements admission.ReserveExcess, or returns Overloaded.
func (l *MemoryLease) reserveExcess(sizeBytes int) (admission.Reservation, error) {
	reservation, err := l.Controller.Gateway.Large.Acquire(l.Caller, sizeBytes, nil)
	return reservation, convertOverloadError(err)
}

// ReceiveBlob reads body until its end, or until it has limitBytes.
func (x *Exchange) ReceiveBlob(body io.Reader, limitBytes int) (*buffer.Buffer, error) {
	// A read of net/http cannot be resumed after a timeout, but one of a pipe can.
	pipeReader, pipeWriter := net.Pipe()
	source := &relayedBody{Conn: pipeReader}
	relayDone := make(chan struct{})
	go func() {
		defer close(relayDone)
		defer pipeWriter.Close()
		storage := buffer.Get(relayBytes)
		defer storage.Release()
		_, source.err = io.CopyBuffer(pipeWriter, body, storage.Bytes)
	}()
	blob, reservation, err := x.Memory.Controller.Receive(&admission.Body{
		Source: source, Caller: x.Memory.Caller, SizeBytes: limitBytes, IsEndedByEOF: true,
		Pool: x.Memory.Controller.Gateway.Large, StallTimeout: x.stallTimeout,
	})
	x.Memory.blob = reservation
	_ = pipeReader.Close()
	if err != nil || len(blob.Bytes) == limitBytes {
		x.interruptRead()
	}
	<-relayDone
	return blob, classifyBodyError(err)
}

// relayedBody implements admission.Source. It ends with the error of the request body.
type relayedBody struct {
	net.Conn
	// err is set before the pipe's other end is closed.
	err error
}

func (b *relayedBody) SetReadTimeout(timeout time.Duration) {
	_ = b.SetReadDeadline(time.Now().Add(timeout)) // Fails only if the next read does.
}

func (b *relayedBody) Read(destination []byte) (int, error) {
	count, err := b.Conn.Read(destination)
	if errors.Is(err, io.EOF) && b.err != nil {
		return count, b.err
	}
	return count, err
}

func classifyBodyError(err error) error {
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		return refusal
	}
	if _, isOverload := errors.AsType[*admission.OverloadError](err); isOverload || err == nil {
		return convertOverloadError(err)
	}
	return newIncompleteBodyError(err)
}

func convertOverloadError(err error) error {
	if err == nil {
		return nil
	}
	return protocol.Errorf(protocol.Overloaded, "%v; retry, or use another server", err)
}

// Release ends the lease.
func (l *MemoryLease) Release() {
	l.request.Release()
	l.blob.Release()
	l.stream.Release()
}
