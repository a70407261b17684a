package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Read returns length bytes at offset of file. The range may span blobs. If any of
// its bytes is not written, Read fails with ErrUnwritten.
func (c *Client) Read(ctx context.Context, file string, offset, length int64) ([]byte, error) {
	whole, err := parseFileRange(file, offset, length)
	if err != nil {
		return nil, err
	}
	if length <= MaxBlobBytes {
		piece, err := c.readPiece(ctx, whole)
		if err != nil {
			return nil, err
		}
		defer piece.Release()
		return bytes.Clone(piece.Bytes), nil
	}
	// The check keeps a mistaken length from causing a huge allocation.
	if err := c.checkRange(ctx, whole); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	err = runParallel(ctx, c.runtime, int((length-1)/maxPieceBytes+1), maxReadDepth, func(ctx context.Context, index int) error {
		start := uint64(index) * maxPieceBytes
		piece, err := c.readPiece(ctx, whole.slice(start, maxPieceBytes))
		if err == nil {
			copy(data[start:], piece.Bytes)
			piece.Release()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// ReadReceipt returns the bytes of receipt, and verifies them against its checksum.
func (c *Client) ReadReceipt(ctx context.Context, receipt Receipt) ([]byte, error) {
	data, err := c.Read(ctx, receipt.File, receipt.Offset, receipt.Length)
	if err == nil {
		err = verifyBlob(receipt.File, uint64(receipt.Offset), data, receipt.Checksum)
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

// ReadTo writes a range of any length to w, with parallel requests and bounded memory.
// It writes nothing if the range is not wholly written.
func (c *Client) ReadTo(ctx context.Context, w io.Writer, file string, offset, length int64, options ...TransferOption) error {
	whole, err := parseFileRange(file, offset, length)
	if err != nil {
		return err
	}
	stream := c.newReadStream(ctx, whole.length, options, func(piece *buffer.Buffer) error { return writeAll(w, piece.Bytes) })
	defer stream.close()
	if whole.length > stream.selectPieceLength(whole.offset) {
		if err := c.checkRange(ctx, whole); err != nil {
			return err
		}
	}
	if err := stream.submitRange(whole); err != nil {
		return err
	}
	return stream.drain()
}

// CheckRange returns nil if a range is wholly written, and transfers no data.
func (c *Client) CheckRange(ctx context.Context, file string, offset, length int64) error {
	whole, err := parseFileRange(file, offset, length)
	if err != nil {
		return err
	}
	return c.checkRange(ctx, whole)
}

func (c *Client) checkRange(ctx context.Context, r fileRange) error {
	_, err := c.startOperation(ctx).callChain(r.chain, r.newRequest(protocol.ReadCheck))
	return err
}

// readPiece returns a verified range of at most MaxBlobBytes. The caller releases it.
func (c *Client) readPiece(ctx context.Context, r fileRange) (*buffer.Buffer, error) {
	return c.readData(ctx, r.chain, r.newRequest(protocol.ReadData))
}

// readStripe is readPiece from the member that has the stripe with stripeIndex of the file.
// Every client chooses the same one, so that only one page cache holds the bytes.
func (c *Client) readStripe(ctx context.Context, r fileRange, stripeIndex uint64) (*buffer.Buffer, error) {
	request := r.newRequest(protocol.ReadData)
	request.stripeNumber = 1 + uint64(crc32.ChecksumIEEE([]byte(r.file))) + stripeIndex
	return c.readData(ctx, r.chain, request)
}

func (c *Client) readData(ctx context.Context, chain uint32, request *readRequest) (*buffer.Buffer, error) {
	if err := access.AuthorizeCaller(ctx, access.Read); err != nil {
		return nil, err
	}
	_, err := c.startOperation(ctx).callChain(chain, request)
	return request.data, err
}

func verifyBlob(file string, offset uint64, data []byte, expected Checksum) error {
	if actual := checksum.Compute(data); actual != expected {
		return protocol.Errorf(ErrChecksumMismatch, "%d bytes at offset %d of file %q have checksum %v, expected %v", len(data), offset, file, actual, expected)
	}
	return nil
}

// fileRange is a valid range of a file on a chain.
type fileRange struct {
	file           string
	chain          uint32
	offset, length uint64
}

// parseFileRange validates the arguments of a read.
func parseFileRange(file string, offset, length int64) (fileRange, error) {
	if offset < 0 || length < 0 {
		return fileRange{}, protocol.Errorf(ErrInvalidArgument, "range with offset=%d length=%d is negative", offset, length)
	}
	if err := protocol.ValidateRange(uint64(offset), uint64(length)); err != nil {
		return fileRange{}, err
	}
	name, err := protocol.ParseFileName(file)
	if err != nil {
		// No server can have written a file with a malformed name.
		return fileRange{}, protocol.Errorf(ErrUnwritten, "%s", protocol.AsError(err).Message)
	}
	return fileRange{file, name.Chain, uint64(offset), uint64(length)}, nil
}

// slice returns up to length bytes of r, beginning start bytes into it.
func (r fileRange) slice(start, length uint64) fileRange {
	return fileRange{r.file, r.chain, r.offset + start, min(length, r.length-start)}
}

func (r fileRange) newRequest(mode protocol.ReadMode) *readRequest {
	return &readRequest{ReadRequest: protocol.ReadRequest{Mode: mode, Name: r.file, Offset: r.offset, Length: r.length}}
}

// readRequest is a request for a range or a manifest.
type readRequest struct {
	protocol.ReadRequest
	// data is the verified response. It stays nil for protocol.ReadCheck.
	data *buffer.Buffer
	// stripeNumber is that of placement.Read.
	stripeNumber uint64
	// encoding holds the encoded request without an allocation, unless its name is long.
	encoding [128]byte
}

func (r *readRequest) describe() (protocol.Type, *buffer.Buffer, int) {
	if !r.Mode.ReturnsFileData() {
		return protocol.TypeRead, nil, 0
	}
	return protocol.TypeRead, nil, int(r.Length)
}

func (r *readRequest) encode(epoch cluster.EpochID, _ bool) []byte {
	r.Epoch = epoch
	return r.Append(r.encoding[:0])
}

// accept treats a damaged response as a transport failure, so that it is read again.
func (r *readRequest) accept(body *buffer.Buffer) error {
	if r.Mode == protocol.ReadCheck {
		body.Release()
		return nil
	}
	dataBytes := len(body.Bytes) - protocol.ReadChecksumBytes
	if dataBytes < 0 || r.Mode.ReturnsFileData() && uint64(dataBytes) != r.Length {
		body.Release()
		return protocol.Errorf(ErrUnavailable, "response for %q has %d bytes of data, expected %d", r.Name, dataBytes, r.Length)
	}
	expected := Checksum(binary.LittleEndian.Uint64(body.Bytes))
	body.Bytes = body.Bytes[protocol.ReadChecksumBytes:]
	if actual := checksum.Compute(body.Bytes); actual != expected {
		body.Release()
		return protocol.Errorf(ErrUnavailable, "response for %q at offset %d has checksum %v, expected %v", r.Name, r.Offset, actual, expected)
	}
	r.data = body
	return nil
}
