package lookup

import (
	"bytes"
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// scanBytes bounds the memory of one scan of a payload.
	scanBytes = 16 * record.BlockBytes
	// maxUnattestedBytes is how many bytes of a lost block may be in no damaged copy. Each
	// one multiplies a caller's chance to find other bytes with the block's checksum by
	// 256; with one it is below 2^-36 (journal/equal-content.md).
	maxUnattestedBytes = 1
)

// ErrOtherBytes reports that a payload differs from the stored one.
var ErrOtherBytes = errors.New("the stored bytes differ")

// lostBlockError is the DataLost of one block, with the damaged copies that remain of it.
type lostBlockError struct {
	cause  error
	copies [][]byte
}

func (e *lostBlockError) Error() string { return e.cause.Error() }
func (e *lostBlockError) Unwrap() error { return e.cause }

// FindBlob returns the record whose range in the file called name is exactly blob, or NotFound.
func (f *Finder) FindBlob(requester diskqueue.Requester, view *epoch.View, name string, blob rangeset.Range) (*record.Entry, error) {
	file, err := ResolveFile(view, f.FindGap(), name)
	if errors.Is(err, protocol.InvalidArgument) {
		// To a client, InvalidArgument means that this server does not know its request.
		err = protocol.Errorf(protocol.NotFound, "%s", protocol.AsError(err).Message)
	}
	if err != nil {
		return nil, err
	}
	query := protocol.Query{Kind: protocol.QueryChunks, Name: name, Range: blob, Limit: 1}
	found, err := f.FindCurrent(view, Search{Query: query, Requester: requester, FromEpoch: file.Epoch.Number, IsSufficient: HasEntry})
	if err != nil {
		return nil, err
	}
	chunks := found.Entries
	if len(chunks) == 0 || chunks[0].Range() != blob {
		return nil, protocol.Errorf(protocol.NotFound, "range %v of file %q is not one blob", blob, name)
	}
	return &chunks[0], nil
}

// Request is the request for which a payload is read. See transport.Request.
type Request interface {
	Caller() admission.Caller
	ReserveMemory(sizeBytes int) (admission.Reservation, error)
}

type payloadVisitor func(part rangeset.Range, stored []byte, lost *lostBlockError) error

// scanForRequest is scanPayload with a reservation for its buffer.
func (f *Finder) scanForRequest(request Request, entry *record.Entry, visit payloadVisitor) error {
	reservation, err := request.ReserveMemory(int(min(entry.PayloadBytes(), scanBytes)))
	if err != nil {
		return err
	}
	defer reservation.Release()
	return f.scanForCaller(request.Caller(), entry, visit)
}

// scanPayload visits consecutive parts of entry's payload: verified bytes, or one block
// that is lost on every server. It stops at the first other failure.
func (f *Finder) scanPayload(entry *record.Entry, visit payloadVisitor) error {
	return f.scanForCaller(admission.Caller{}, entry, visit)
}

// scanForCaller is scanPayload with caller's share of the disks, until caller is canceled.
func (f *Finder) scanForCaller(caller admission.Caller, entry *record.Entry, visit payloadVisitor) error {
	length := entry.PayloadBytes()
	data := buffer.Get(int(min(length, scanBytes)))
	defer data.Release()
	for offset, stepBytes := uint64(0), uint64(scanBytes); offset < length; {
		if caller.IsCanceled() {
			return protocol.Errorf(protocol.Overloaded, "the request was canceled at offset %d of the payload", offset)
		}
		part := rangeset.Range{Start: offset, End: min(offset+stepBytes, length)}
		stored := data.Bytes[:part.Length()]
		err := f.ReadPayload(diskqueue.NewReader(caller, length), entry, offset, stored)
		lost, isLost := errors.AsType[*lostBlockError](err)
		if isLost && part.Length() > record.BlockBytes {
			stepBytes = record.BlockBytes
			continue
		}
		if err == nil || isLost {
			err = visit(part, stored, lost)
		}
		if err != nil {
			return err
		}
		offset = part.End
	}
	return nil
}

// CheckPayload succeeds if every block of entry's payload can be read.
func (f *Finder) CheckPayload(request Request, entry *record.Entry) error {
	return f.scanForRequest(request, entry, func(_ rangeset.Range, _ []byte, lost *lostBlockError) error {
		if lost != nil {
			return lost
		}
		return nil
	})
}

// ComparePayload succeeds if payload is what entry stored, and reports whether a block of
// that is lost. A checksum proves only a difference, since a caller can choose bytes for
// any CRC. A lost block therefore counts as equal only if its damaged copies attest it, or
// if isAuthentic states that a cryptographic digest does. Otherwise the error is DataLost.
func (f *Finder) ComparePayload(request Request, entry *record.Entry, payload []byte, isAuthentic bool) (hasLostBlock bool, err error) {
	if uint64(len(payload)) != entry.PayloadBytes() || len(entry.FindInvalidBlocks(0, payload)) > 0 {
		return false, ErrOtherBytes
	}
	var unproven error
	err = f.scanForRequest(request, entry, func(part rangeset.Range, stored []byte, lost *lostBlockError) error {
		offered := payload[part.Start:part.End]
		switch {
		case lost == nil && !bytes.Equal(stored, offered):
			return ErrOtherBytes
		case lost == nil:
		case isAuthentic || countUnattestedBytes(offered, lost.copies) <= maxUnattestedBytes:
			hasLostBlock = true
		default:
			unproven = protocol.Errorf(protocol.DataLost, "%s, and too little of them remains to prove that the offered bytes are the same", protocol.AsError(lost).Message)
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	return hasLostBlock, unproven
}

// CompletePayload returns entry's payload with prefix at its start and suffix at its end. The bytes between them come from
// a stored copy, damaged or not, that gives each block its checksum after at most one correction. Without such a copy the error is DataLost.
func (f *Finder) CompletePayload(request Request, entry *record.Entry, prefix, suffix []byte) ([]byte, error) {
	payload := make([]byte, entry.PayloadBytes())
	setPart := func(part rangeset.Range, stored []byte) {
		copy(payload[part.Start:], stored)
		copy(payload, prefix)
		copy(payload[max(len(payload)-len(suffix), 0):], suffix)
	}
	return payload, f.scanForRequest(request, entry, func(part rangeset.Range, stored []byte, lost *lostBlockError) error {
		if lost == nil {
			setPart(part, stored)
			return nil
		}
		for _, damaged := range lost.copies {
			setPart(part, damaged)
			if len(entry.FindInvalidBlocks(part.Start, payload[part.Start:part.End])) == 0 {
				return nil
			}
		}
		for _, damaged := range lost.copies {
			setPart(part, damaged)
			expected, start := entry.BlockChecksum(part.Start/record.BlockBytes), int(part.Start)
			if checksum.CorrectOneByte(payload[part.Start:part.End], expected, len(prefix)-start, len(payload)-len(suffix)-start) {
				return nil
			}
		}
		return lost
	})
}

// countUnattestedBytes returns the bytes of block between the longest prefix and the
// longest suffix that it shares with any of copies, which have its length.
func countUnattestedBytes(block []byte, copies [][]byte) int {
	start, end := 0, len(block)
	for _, damaged := range copies {
		prefixEnd, suffixStart := 0, len(block)
		for prefixEnd < len(block) && damaged[prefixEnd] == block[prefixEnd] {
			prefixEnd++
		}
		for suffixStart > 0 && damaged[suffixStart-1] == block[suffixStart-1] {
			suffixStart--
		}
		start, end = max(start, prefixEnd), min(end, suffixStart)
	}
	return max(end-start, 0)
}
