package protocol

import (
	"math"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// AppendEpoch appends id in 16 bytes.
func AppendEpoch(data []byte, id cluster.EpochID) []byte {
	return codec.AppendUint64(codec.AppendUint64(data, id.Number), id.Checksum)
}

// ReadEpoch reads a field written by AppendEpoch.
func ReadEpoch(decoder *codec.Decoder) cluster.EpochID {
	return cluster.EpochID{Number: decoder.ReadUint64(), Checksum: decoder.ReadUint64()}
}

func finishDecoding(decoder *codec.Decoder, messageName string) error {
	if err := decoder.Finish(); err != nil {
		return Errorf(InvalidArgument, "malformed %s: %v", messageName, err)
	}
	return nil
}

// WriteRequest asks the head to log one record. Its payload follows it in the frame.
type WriteRequest struct {
	// Epoch with a zero Checksum is compared by number only, for diagnosis. The
	// same holds in ReadRequest and ListRequest.
	Epoch cluster.EpochID
	// IsRetry must be set if an earlier attempt with this request ID may be stored on this chain.
	IsRetry bool
	// IsPinned makes a retry without a key fail unless the head can prove that no earlier attempt
	// is stored. It shares its bit with hop 1, which needs a key.
	IsPinned bool
	// Hop counts the forwards that a keyed append has followed. At hop 0 the chain must
	// own the key's slot.
	Hop uint64
	// IsForward marks a KindRedirect that sends the key's appends at Hop to another chain,
	// unless this chain already has the key's blob or a forward for Hop.
	IsForward bool
	// IsRepeatOnly makes the head refuse the write as a rate quota does, unless it is stored already. Only a head that has set Error.QuotaName accepts it.
	IsRepeatOnly bool
	// StartMilliseconds, unless zero, is the Unix time at which the client's call began. A head serves each client's oldest
	// write first. v0.5 refuses it.
	StartMilliseconds uint64
	record.Record
}

// Append appends the binary form of r, without the payload, to data.
func (r *WriteRequest) Append(data []byte) []byte {
	data = codec.AppendFlags(AppendEpoch(data, r.Epoch), r.IsRetry, r.Hop == 1 || r.IsPinned && r.Key == record.Digest{}, r.Hop > 1, r.IsForward, r.StartMilliseconds != 0, r.IsRepeatOnly)
	if r.Hop > 1 {
		data = codec.AppendVarint(data, r.Hop)
	}
	if r.StartMilliseconds != 0 {
		data = codec.AppendVarint(data, r.StartMilliseconds)
	}
	return appendRecord(data, &r.Record)
}

// Decode reads and validates a request, and returns the part of body that is its payload.
func (r *WriteRequest) Decode(body []byte) (payload []byte, err error) {
	decoder := codec.NewDecoder(body)
	r.Epoch = ReadEpoch(decoder)
	var isFirstHopOrPinned, hasHop, hasStart bool
	decoder.ReadFlags(&r.IsRetry, &isFirstHopOrPinned, &hasHop, &r.IsForward, &hasStart, &r.IsRepeatOnly)
	r.Hop, r.StartMilliseconds = 0, 0
	if hasHop {
		r.Hop = decoder.ReadVarint()
	}
	if hasStart {
		r.StartMilliseconds = decoder.ReadVarint()
	}
	readRecord(decoder, &r.Record)
	hasKey := r.Key != record.Digest{}
	r.IsPinned = isFirstHopOrPinned && !hasKey
	if isFirstHopOrPinned && hasKey && !hasHop {
		r.Hop = 1
	}
	if decoder.Err() == nil {
		if err := r.Validate(); err != nil {
			return nil, err
		}
	}
	payload = decoder.ReadBytes(r.PayloadBytes())
	return payload, finishDecoding(decoder, "write request")
}

// Validate checks the name and the limits.
func (r *WriteRequest) Validate() error {
	limit := uint64(record.MaxBlobBytes)
	hasKey := r.Key != record.Digest{}
	if r.Kind == record.KindReserve {
		limit = MaxReservationBytes
	}
	switch {
	case r.Length == 0:
		return Errorf(InvalidArgument, "length is 0, expected 1 to %d bytes", limit)
	case r.Length > limit:
		return Errorf(TooLarge, "length is %d bytes, the limit is %d", r.Length, limit)
	case len(r.Attributes) > MaxAttributeBytes || len(r.Attributes) > 0 && r.Kind != record.KindObject && r.Kind != record.KindAppend:
		return Errorf(InvalidArgument, "record of kind %d has %d attribute bytes", r.Kind, len(r.Attributes))
	case r.Request.Sequence <= r.Acknowledged:
		return Errorf(InvalidArgument, "sequence %d is not above the acknowledged sequence %d", r.Request.Sequence, r.Acknowledged)
	case hasKey && r.Kind != record.KindAppend && r.Kind != record.KindRedirect, !hasKey && r.Kind == record.KindRedirect:
		return Errorf(InvalidArgument, "record of kind %d has has_key=%t", r.Kind, hasKey)
	case r.IsForward:
		if r.Kind != record.KindRedirect || r.Offset > math.MaxUint32 {
			return Errorf(InvalidArgument, "a forward cannot have kind=%d chain=%d", r.Kind, r.Offset)
		}
	case r.NamesFile():
		if _, err := ParseFileName(r.Name); err != nil {
			return err
		}
		return ValidateRange(r.Offset, r.Length)
	case r.Offset != 0:
		return Errorf(InvalidArgument, "record of kind %d has offset %d, expected 0", r.Kind, r.Offset)
	case r.IsStreamPart():
		if _, err := record.DecodePart(&r.Record); err != nil {
			return asInvalidArgument(err)
		}
	}
	return ValidateName(r.Name)
}

// NamesFile reports whether Name is a file, not a prefix or an object.
func (r *WriteRequest) NamesFile() bool {
	return r.Kind == record.KindWrite || r.Kind == record.KindRedirect && !r.IsForward
}

// Receipt proves that a record is durable on Copies servers.
type Receipt struct {
	// File is the object name for KindObject.
	File     string
	Offset   uint64
	Length   uint64
	Checksum checksum.Sum
	Copies   int
}

// Append appends the binary form of r to data.
func (r *Receipt) Append(data []byte) []byte {
	data = codec.AppendVarint(codec.AppendVarint(codec.AppendString(data, r.File), r.Offset), r.Length)
	return append(codec.AppendUint64(data, uint64(r.Checksum)), byte(r.Copies))
}

// Decode reads the binary form into r.
func (r *Receipt) Decode(body []byte) error {
	decoder := codec.NewDecoder(body)
	*r = Receipt{decoder.ReadString(), decoder.ReadVarint(), decoder.ReadVarint(), checksum.Sum(decoder.ReadUint64()), int(decoder.ReadUint8())}
	return finishDecoding(decoder, "receipt")
}

// ReadMode selects what a ReadRequest returns.
type ReadMode uint8

const (
	// ReadData returns a range of the file Name, of at most MaxBlobBytes.
	ReadData ReadMode = iota
	// ReadCheck returns no data. It succeeds if a range of any length is wholly written.
	ReadCheck
	// ReadManifest returns the manifest of the object Name, or NotFound. Offset and
	// Length are ignored.
	ReadManifest
	// ReadRanges returns the concatenation of Ranges of the file Name. Length is their sum, of at
	// most MaxBlobBytes, and Offset is zero. v0.5 refuses it.
	ReadRanges
)

// MaxReadRanges bounds ReadRequest.Ranges.
const MaxReadRanges = 256

// ReturnsFileData reports whether a response has ReadRequest.Length bytes of a file.
func (m ReadMode) ReturnsFileData() bool { return m == ReadData || m == ReadRanges }

// ReadChecksumBytes is the size of the checksum that precedes the data of a read
// response and covers exactly that data.
const ReadChecksumBytes = 8

// ReadRequest asks the tail for bytes.
type ReadRequest struct {
	Epoch  cluster.EpochID
	Mode   ReadMode
	Name   string
	Offset uint64
	Length uint64
	// NeedsHolder makes a manifest end in the ID of the chain that stores it. Only a server
	// of a cluster with handovers knows it.
	NeedsHolder bool
	// Ranges is empty unless Mode is ReadRanges.
	Ranges []rangeset.Range
}

const (
	// HolderBytes is the size of the ID that ReadRequest.NeedsHolder asks for.
	HolderBytes = 4
	// holderFlag is ReadRequest.NeedsHolder in the byte of the mode.
	holderFlag = 0x80
)

// Append appends the binary form of r to data.
func (r *ReadRequest) Append(data []byte) []byte {
	mode := byte(r.Mode)
	if r.NeedsHolder {
		mode |= holderFlag
	}
	data = codec.AppendString(append(AppendEpoch(data, r.Epoch), mode), r.Name)
	data = codec.AppendVarint(codec.AppendVarint(data, r.Offset), r.Length)
	for _, part := range r.Ranges {
		data = codec.AppendVarint(codec.AppendVarint(data, part.Start), part.Length())
	}
	return data
}

// Decode reads and validates a request. The caller parses the file name.
func (r *ReadRequest) Decode(body []byte) error {
	decoder := codec.NewDecoder(body)
	*r = ReadRequest{ReadEpoch(decoder), ReadMode(decoder.ReadUint8()), decoder.ReadString(), decoder.ReadVarint(), decoder.ReadVarint(), false, nil}
	for r.Mode == ReadRanges && len(decoder.Remaining()) > 0 && decoder.Err() == nil && len(r.Ranges) <= MaxReadRanges {
		start := decoder.ReadVarint()
		r.Ranges = append(r.Ranges, rangeset.Range{Start: start, End: start + decoder.ReadVarint()})
	}
	if r.Mode == ReadManifest|holderFlag {
		r.Mode, r.NeedsHolder = ReadManifest, true
	}
	switch err := finishDecoding(decoder, "read request"); {
	case len(r.Ranges) > MaxReadRanges:
		return Errorf(TooLarge, "read request has more than the limit of %d ranges", MaxReadRanges)
	case err != nil:
		return err
	case r.Mode > ReadRanges:
		return Errorf(InvalidArgument, "read mode %d is unknown", r.Mode)
	case r.Mode == ReadManifest:
		return ValidateName(r.Name)
	case r.Mode.ReturnsFileData() && r.Length > record.MaxBlobBytes:
		return Errorf(TooLarge, "read length is %d bytes, the limit per request is %d", r.Length, record.MaxBlobBytes)
	case r.Mode == ReadRanges:
		return r.validateRanges()
	}
	return ValidateRange(r.Offset, r.Length)
}

func (r *ReadRequest) validateRanges() error {
	var totalBytes uint64
	for _, part := range r.Ranges {
		if err := ValidateRange(part.Start, part.End-part.Start); err != nil {
			return err
		}
		totalBytes += min(part.Length(), r.Length+1) // The sum must not wrap.
	}
	if r.Offset != 0 || r.Length == 0 || totalBytes != r.Length {
		return Errorf(InvalidArgument, "read request has offset=%d length=%d, expected 0 and the sum of its %d ranges", r.Offset, r.Length, len(r.Ranges))
	}
	return nil
}
