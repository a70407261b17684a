package protocol

import (
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// CompareTarget selects what a CompareRequest examines.
type CompareTarget uint8

const (
	// CompareBlob compares the payload with the whole blob at Offset of the file Name.
	CompareBlob CompareTarget = iota
	// CompareReadability has no payload. It succeeds if that blob can be read.
	CompareReadability
	// CompareInline compares the payload with the inline content of the object Name.
	// Offset is ignored.
	CompareInline
	// CompareOutcome has no payload. It returns the readable blob with Length and Checksum that
	// the append Request has stored under the prefix Name, or else NotFound. Offset is ignored.
	CompareOutcome
	// CompareCorrectedBlob has no payload. It is CompareReadability that first restores the
	// lost blocks, if a copy of each has only one damaged byte.
	CompareCorrectedBlob
	// CompareCorrectedManifest is CompareCorrectedBlob for the manifest of the object Name. Offset and Length are ignored.
	CompareCorrectedManifest
)

// HasPayload reports whether Length bytes follow a request for t.
func (t CompareTarget) HasPayload() bool { return t == CompareBlob || t == CompareInline }

// CompareRequest asks the head whether it stores the payload, which follows the request in
// the frame, and to restore lost blocks from it. Written means that it stores other bytes,
// and DataLost that equality cannot be established. The response is the record's Receipt
// without its Checksum, which would reveal a blob of up to 8 bytes. Its Copies is 0 for
// CompareReadability and CompareInline, which count none.
type CompareRequest struct {
	Epoch  cluster.EpochID
	Target CompareTarget
	// IsDigestVerified states that the payload is part of content whose SHA-256 equals
	// its object's. Only a caller that may administer the cluster can set it.
	IsDigestVerified bool
	// IsReadForbidden makes the head answer a gateway as it would a token that may not read.
	IsReadForbidden bool
	Name            string
	Offset          uint64
	Length          uint64
	// Key is the blob's idempotency key, if it has one.
	Key record.Digest
	// Request and Checksum are encoded only for CompareOutcome.
	Request  record.RequestID
	Checksum checksum.Sum
}

// NamesFile reports whether Name is a file, instead of an object or a prefix.
func (r *CompareRequest) NamesFile() bool {
	return r.Target == CompareBlob || r.Target == CompareReadability || r.Target == CompareCorrectedBlob
}

// Append appends the binary form of r, without the payload, to data.
func (r *CompareRequest) Append(data []byte) []byte {
	data = codec.AppendFlags(append(AppendEpoch(data, r.Epoch), byte(r.Target)), r.IsDigestVerified, r.IsReadForbidden)
	data = append(data, r.Key[:]...)
	data = codec.AppendVarint(codec.AppendVarint(codec.AppendString(data, r.Name), r.Offset), r.Length)
	if r.Target == CompareOutcome {
		data = codec.AppendVarint(append(data, r.Request.Writer[:]...), r.Request.Sequence)
		data = codec.AppendUint64(data, uint64(r.Checksum))
	}
	return data
}

// Decode reads and validates a request, and returns the part of body that is its payload.
func (r *CompareRequest) Decode(body []byte) (payload []byte, err error) {
	decoder := codec.NewDecoder(body)
	r.Epoch = ReadEpoch(decoder)
	r.Target = CompareTarget(decoder.ReadUint8())
	decoder.ReadFlags(&r.IsDigestVerified, &r.IsReadForbidden)
	copy(r.Key[:], decoder.ReadBytes(uint64(len(r.Key))))
	r.Name = decoder.ReadString()
	r.Offset = decoder.ReadVarint()
	r.Length = decoder.ReadVarint()
	if r.Target == CompareOutcome {
		copy(r.Request.Writer[:], decoder.ReadBytes(uint64(len(r.Request.Writer))))
		r.Request.Sequence = decoder.ReadVarint()
		r.Checksum = checksum.Sum(decoder.ReadUint64())
	} else if r.Target.HasPayload() {
		payload = decoder.ReadBytes(r.Length)
	}
	if err := finishDecoding(decoder, "compare request"); err != nil {
		return nil, err
	}
	switch {
	case r.Target > CompareCorrectedManifest:
		return nil, Errorf(InvalidArgument, "compare target %d is unknown", r.Target)
	case !r.NamesFile():
		return payload, ValidateName(r.Name)
	}
	if _, err := ParseFileName(r.Name); err != nil {
		return nil, err
	}
	return payload, ValidateRange(r.Offset, r.Length)
}

// PatchRequest asks a server to hold the bytes that follow the request in the frame at
// Position of a log. The sender has established that they are the original ones.
type PatchRequest struct {
	// Batch is the batch that contains the bytes.
	Batch    LogRange
	Position uint64
}

// Append appends the binary form of r, without the bytes, to data.
func (r *PatchRequest) Append(data []byte) []byte {
	data = codec.AppendVarint(AppendEpoch(data, r.Batch.Log), r.Batch.Range.Start)
	return codec.AppendVarint(codec.AppendVarint(data, r.Batch.Range.End), r.Position)
}

// Decode reads and validates a request, and returns the part of body that is its bytes.
func (r *PatchRequest) Decode(body []byte) (payload []byte, err error) {
	decoder := codec.NewDecoder(body)
	r.Batch = LogRange{ReadEpoch(decoder), rangeset.Range{Start: decoder.ReadVarint(), End: decoder.ReadVarint()}}
	r.Position = decoder.ReadVarint()
	payload = decoder.ReadBytes(uint64(len(decoder.Remaining())))
	if err := finishDecoding(decoder, "patch request"); err != nil {
		return nil, err
	}
	patched := rangeset.Range{Start: r.Position, End: r.Position + uint64(len(payload))}
	if patched.IsEmpty() || !r.Batch.Range.Contains(patched) {
		return nil, Errorf(InvalidArgument, "patched range %v is empty or outside the batch %v", patched, r.Batch.Range)
	}
	return payload, nil
}

// IndexRequest asks the tail for one index blob of an object. It lets a caller that may
// not read data find the object's blobs, in order to compare them.
type IndexRequest struct {
	Epoch cluster.EpochID `json:"epoch"`
	File  string          `json:"file"`
	Range rangeset.Range  `json:"range"`
	// Checksum shows that the caller has the extent that points to the blob.
	Checksum checksum.Sum `json:"checksum"`
}
