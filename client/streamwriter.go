package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/client/streamwriter"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// DefaultStreamWindowBytes applies if StreamConfig.WindowBytes is zero, unless it exceeds a quarter of the cgroup's memory limit.
	DefaultStreamWindowBytes = 256 << 20
	// DefaultSpoolBytes applies if StreamConfig.SpoolBytes is zero.
	DefaultSpoolBytes = 16 << 30

	// formatRetryDelay separates the checks of a cluster whose upgrade is not finished.
	formatRetryDelay = 200 * time.Millisecond
	// spoolOpenTimeout is how long a stream waits for the cluster of its spool before it starts without it.
	spoolOpenTimeout = 2 * time.Second
)

// Acknowledgment says that a frame of a Stream is saved, and every frame before it.
type Acknowledgment struct {
	// Frame counts from 0. With a spool it continues across restarts.
	Frame int64 `json:"frame"`
	// Receipts cover the frame's bytes in order. An empty frame has none.
	Receipts []Receipt `json:"receipts"`
}

// StreamConfig describes a Stream. The zero value is valid.
type StreamConfig struct {
	// WindowBytes bounds the stream's memory. A frame may be larger. Zero means DefaultStreamWindowBytes.
	WindowBytes int
	// SpoolDirectory, unless empty, keeps each frame on a local disk until it is acknowledged. The next
	// stream with that directory sends and acknowledges what is left, which may repeat acknowledgments.
	// At a damaged frame that is not known to be saved, it sends the intact ones and fails with ErrDataLost.
	SpoolDirectory string
	// SpoolBytes bounds the spool's frames without an acknowledgment. Zero means DefaultSpoolBytes.
	SpoolBytes int64
	// OutageTimeout fails the stream if a part has no receipt for that long. Zero means no limit.
	OutageTimeout time.Duration
	// OnAcknowledgment gets the acknowledgments in order, one call at a time. They belong to it. It must
	// not call the stream. An error fails the stream.
	OnAcknowledgment func([]Acknowledgment) error
	// OnWarning is told why the stream waits: once per Config.Timeout of an outage, and if the spool
	// becomes full. It is also told of damaged frames in the spool, with ErrDataLost. It may be called concurrently.
	OnWarning func(error)
}

func (config *StreamConfig) validate() error {
	switch {
	case config.WindowBytes < streamwriter.MinWindowBytes:
		return protocol.Errorf(ErrInvalidArgument, "the window has %d bytes, expected at least %d", config.WindowBytes, streamwriter.MinWindowBytes)
	case config.SpoolBytes < streamwriter.MinSpoolBytes:
		return protocol.Errorf(ErrInvalidArgument, "the spool's limit is %d bytes, expected at least %d", config.SpoolBytes, streamwriter.MinSpoolBytes)
	case config.OutageTimeout < 0:
		return protocol.Errorf(ErrInvalidArgument, "the outage timeout %v is negative", config.OutageTimeout)
	}
	return nil
}

// Stream appends frames of any size to one prefix, and is one writer in the order of Cat. It sends
// them concurrently to any chains, and Cat returns them whole, once and in order.
//
// Only Done and Err may be called concurrently with another method. A method that reports a failure
// of the stream returns after the last acknowledgment. Later frames may still become visible, without a gap.
type Stream struct {
	writer      *streamwriter.Writer
	windowBytes int
}

// OpenStream starts a stream, which lasts until Close, a failure or the end of ctx. Opening needs the cluster,
// unless the spool has had a frame. The stream waits out every outage, and fails only on a refusal such as ErrNoSpace.
func (c *Client) OpenStream(ctx context.Context, prefix string, config StreamConfig) (*Stream, error) {
	if config.WindowBytes == 0 {
		config.WindowBytes = resources.ReadLimits().LimitClientBytes(DefaultStreamWindowBytes)
	}
	config.SpoolBytes = cmp.Or(config.SpoolBytes, DefaultSpoolBytes)
	if err := cmp.Or(protocol.ValidateName(prefix), refuseBlobPrefix(prefix), config.validate()); err != nil {
		return nil, err
	}
	if c.direct != nil {
		return nil, protocol.Errorf(ErrInvalidArgument, "a stream spans chains, and a Direct view has one server")
	}
	sender := &partSender{client: c, config: config, outages: outageReporter{report: config.OnWarning}}
	if err := sender.identifyCluster(ctx); err != nil {
		return nil, err
	}
	writerConfig := streamwriter.Config{
		Runtime: c.runtime, Prefix: prefix, Writer: record.BindWriter(c.drawRandomBlock(), prefix), WindowBytes: config.WindowBytes,
		Send: sender.sendPart, Acknowledge: config.acknowledgeFrames, Warn: config.reportWarning,
		DescribeStop: func(cause error) error {
			return newExpiryError(cause, protocol.Errorf(ErrUnavailable, "the stream was stopped"))
		},
	}
	if path := config.SpoolDirectory; path != "" {
		writerConfig.Spool = &streamwriter.SpoolConfig{Directory: spool.SelectDirectory(ctx, path), Path: path, ClusterID: sender.clusterID, LimitBytes: config.SpoolBytes, FullDiskTimeout: c.timeout}
	}
	writer, err := streamwriter.Open(ctx, writerConfig)
	if err != nil {
		return nil, err
	}
	c.router.recordStream()
	return &Stream{writer, config.WindowBytes}, nil
}

// identifyCluster sets s.clusterID. During an outage, that is the one of the spool, if it has one.
func (s *partSender) identifyCluster(ctx context.Context) error {
	if path := s.config.SpoolDirectory; path != "" {
		s.clusterID = spool.FindClusterID(spool.SelectDirectory(ctx, path))
	}
	o := s.client.startOptionalOperation(ctx)
	o.isWrite = true
	if s.clusterID != "" {
		o.deadline = earlierTime(o.deadline, o.startTime.Add(spoolOpenTimeout))
	}
	clusterID, err := o.waitForStreamFormat()
	if s.clusterID != "" && errors.Is(err, ErrUnavailable) {
		s.config.reportWarning(err)
		return nil
	}
	s.clusterID = clusterID
	return err
}

// waitForStreamFormat returns the ID of the cluster once its heads take the parts of a stream.
func (o *operation) waitForStreamFormat() (clusterID string, err error) {
	m, err := o.waitForMap(0)
	for err == nil && m.CheckStreamFormat() != nil {
		refusal := protocol.Errorf(ErrUnavailable, "%v", m.CheckStreamFormat())
		if m, _, err = o.sampleMap(); err != nil || m.CheckStreamFormat() != nil && o.pause(formatRetryDelay) != nil {
			return "", refusal
		}
	}
	if err != nil {
		return "", err
	}
	return m.ClusterID, nil
}

// WindowBytes returns the bound of the stream's memory.
func (s *Stream) WindowBytes() int { return s.windowBytes }

// NextFrame returns the number of the next frame that is written. After OpenStream with a spool, every
// earlier frame is saved or in the spool, so the caller continues with that one.
func (s *Stream) NextFrame() int64 { return int64(s.writer.NextFrame()) }

// WriteFrame adds a frame, which may be empty. It does not retain data. It waits while the window or the
// spool is full. The frame is saved only once it is acknowledged. A frame that exceeds the spool is
// refused with ErrTooLarge. Every other error is the stream's failure.
func (s *Stream) WriteFrame(data []byte) error { return s.writer.WriteFrame(data) }

// CopyFrame is WriteFrame for the next length bytes of r, without another copy. If r fails or ends before, that frame
// never becomes visible. The earlier ones are acknowledged, and the stream fails with the error of r or io.ErrUnexpectedEOF.
func (s *Stream) CopyFrame(r io.Reader, length int64) error {
	if length < 0 {
		return protocol.Errorf(ErrInvalidArgument, "length %d is negative", length)
	}
	return s.writer.CopyFrame(r, length)
}

// Flush returns nil once every frame that was written is acknowledged.
func (s *Stream) Flush() error { return s.writer.Flush() }

// Close is Flush, after which the stream ends. To end it without waiting, cancel its context first.
func (s *Stream) Close() error { return s.writer.Close() }

// Done is closed once the stream has ended and has unlocked its spool.
func (s *Stream) Done() <-chan struct{} { return s.writer.Done() }

// Err returns why the stream has ended. It is nil before, and after a successful Close.
func (s *Stream) Err() error {
	if err := s.writer.Err(); !errors.Is(err, streamwriter.ErrClosed) {
		return err
	}
	return nil
}

func (config *StreamConfig) acknowledgeFrames(frames []streamwriter.Acknowledgment) error {
	if config.OnAcknowledgment == nil {
		return nil
	}
	acknowledgments := make([]Acknowledgment, len(frames))
	receipts := make([]Receipt, 0, len(frames))
	for index, frame := range frames {
		start := len(receipts)
		for _, receipt := range frame.Receipts {
			receipts = append(receipts, newReceipt(receipt))
		}
		acknowledgments[index] = Acknowledgment{int64(frame.Frame), slices.Clip(receipts[start:])}
	}
	return config.OnAcknowledgment(acknowledgments)
}

func newReceipt(r protocol.Receipt) Receipt {
	return Receipt{r.File, int64(r.Offset), int64(r.Length), r.Checksum, r.Copies}
}

func (config *StreamConfig) reportWarning(err error) {
	if config.OnWarning != nil {
		config.OnWarning(err)
	}
}

// partSender stores the parts of one stream. It is safe for concurrent use.
type partSender struct {
	client    *Client
	config    StreamConfig
	clusterID string
	outages   outageReporter
}

// sendPart implements streamwriter.Config.Send. Each operation is that of a plain append.
func (s *partSender) sendPart(ctx context.Context, write record.Record, payload *buffer.Buffer, isResent bool) (protocol.Receipt, error) {
	c := s.client
	r := &writeRequest{WriteRequest: protocol.WriteRequest{Record: write}, payload: payload, wasAmbiguous: isResent}
	limit := s.config.OutageTimeout
	for start := c.runtime.Now(); ; {
		o := c.startOperation(ctx)
		if limit > 0 && start.Add(limit).Before(o.deadline) {
			o.deadline = start.Add(limit)
			o.isDeadlineFixed = true
		}
		isAmbiguous, err := s.routePart(o, r)
		if err == nil {
			return r.receipt, nil
		}
		if limit > 0 && c.runtime.Now().Sub(start) >= limit {
			return protocol.Receipt{}, err
		}
		r.wasAmbiguous = r.wasAmbiguous || isAmbiguous
		if err := s.outages.waitAfter(ctx, c, err); err != nil {
			return protocol.Receipt{}, err
		}
	}
}

// routePart sends nothing to another cluster than that of a stream that was opened during an outage.
func (s *partSender) routePart(o *operation, r *writeRequest) (isAmbiguous bool, err error) {
	o.isWrite = true
	m, err := o.waitForMap(0)
	if err != nil {
		return false, err
	}
	if m.ClusterID != s.clusterID {
		return false, protocol.Errorf(ErrInvalidArgument, "the spool %q belongs to cluster %q, and the servers to %q", s.config.SpoolDirectory, s.clusterID, m.ClusterID)
	}
	return o.routeWrite(r, appendOptions{})
}
