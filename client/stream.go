package client

import (
	"context"
	"io"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	defaultBufferBytes = 96 << 20
	// minBufferBytes applies to an upload. A read needs only minPieceBytes.
	minBufferBytes = 1 << 20

	// A long read is split into pieces that grow from minPieceBytes to maxPieceBytes.
	minPieceBytes = 128 << 10
	maxPieceBytes = 4 << 20
	// maxReadDepth bounds the pieces that one long read has in flight. They span over four stripes.
	maxReadDepth = 20
	// A read stays with the tail for its first unspreadBytes, since most end there.
	unspreadBytes = 8 << 20
)

// TransferOption changes one ReadTo, WriteRange or PutObject.
type TransferOption struct{ bufferBytes int }

// BufferBytes bounds the data that a transfer holds in memory. The default is 96 MiB, or a quarter of
// the cgroup's memory limit if that is less. The minimum is 1 MiB for an upload, and 128 KiB for a read.
// A lower bound means smaller requests and fewer in flight.
func BufferBytes(limit int) TransferOption { return TransferOption{limit} }

func selectBufferBytes(options []TransferOption) int {
	if len(options) == 0 {
		return max(resources.ReadLimits().LimitClientBytes(defaultBufferBytes), minBufferBytes)
	}
	return max(options[len(options)-1].bufferBytes, minPieceBytes)
}

// readStream fetches ranges in parallel pieces and delivers their bytes in order. Its
// read-ahead starts small and grows as the destination takes data, because tools such
// as samtools ask for the rest of a file and then read only a little of it.
type readStream struct {
	*pipeline[*buffer.Buffer]
	client *Client
	// pieceBytes is the size of the next piece, and doubles up to pieceLimit if the throughput allows.
	pieceBytes, pieceLimit uint64
	// depthLimit grows with each piece that is delivered.
	depthLimit     int
	submittedBytes uint64
}

// newReadStream returns a stream of totalBytes. deliver must not change a piece.
func (c *Client) newReadStream(ctx context.Context, totalBytes uint64, options []TransferOption, deliver func(piece *buffer.Buffer) error) *readStream {
	return c.newReadStreamOfPieces(ctx, totalBytes, selectBufferBytes(options), maxPieceBytes, deliver)
}

// newReadStreamOfPieces is newReadStream with pieces of at most largestBytes. Smaller pieces allow more in flight.
func (c *Client) newReadStreamOfPieces(ctx context.Context, totalBytes uint64, bufferBytes, largestBytes int, deliver func(piece *buffer.Buffer) error) *readStream {
	pieceLimit := min(max(bufferBytes/4/minPieceBytes, 1)*minPieceBytes, largestBytes)
	maxDepth := min(bufferBytes/pieceLimit, maxReadDepth)
	s := &readStream{client: c, pieceBytes: minPieceBytes, pieceLimit: uint64(pieceLimit), depthLimit: min(minTransferDepth, maxDepth)}
	if totalBytes <= s.pieceLimit {
		s.pieceBytes = s.pieceLimit
	}
	s.pipeline = newPipeline(ctx, c.runtime, s.depthLimit, func(piece *buffer.Buffer) error {
		defer piece.Release()
		if err := c.checkDelivery(ctx); err != nil {
			return err
		}
		s.depthLimit = min(s.depthLimit+1, maxDepth)
		return deliver(piece)
	})
	return s
}

// selectPieceLength returns the most bytes that the next piece can have if it starts at offset.
func (s *readStream) selectPieceLength(offset uint64) uint64 {
	return min(s.pieceBytes, protocol.FindStripeEnd(offset)-offset)
}

func (s *readStream) submitRange(r fileRange) error {
	for start := uint64(0); start < r.length; {
		offset := r.offset + start
		piece := r.slice(start, s.selectPieceLength(offset))
		start += piece.length
		s.submittedBytes += piece.length
		isSpread := s.submittedBytes > unspreadBytes
		pacer := s.client.downloads
		s.pieceBytes = min(2*s.pieceBytes, uint64(pacer.selectPieceBytes(maxReadDepth, minPieceBytes, int(s.pieceLimit))))
		s.depth = pacer.selectDepth(int(s.pieceBytes), s.depthLimit)
		err := s.submit(func(ctx context.Context) (data *buffer.Buffer, err error) {
			err = pacer.measure(int(piece.length), func() error {
				if isSpread {
					data, err = s.client.readStripe(ctx, piece, offset/protocol.StripeBytes)
				} else {
					data, err = s.client.readPiece(ctx, piece)
				}
				return err
			})
			return data, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func writeAll(w io.Writer, data []byte) error {
	count, err := w.Write(data)
	if err == nil && count < len(data) {
		return io.ErrShortWrite
	}
	return err
}
