package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

var samplePayload = []byte("ACGT")

func newWriteRequest(modify func(*WriteRequest)) WriteRequest {
	request := WriteRequest{Epoch: sampleFile.Epoch, IsRetry: true, Record: record.Record{
		Kind: record.KindAppend, Name: "lab1", Length: uint64(len(samplePayload)), Checksum: checksum.Compute(samplePayload),
		Request: record.RequestID{Writer: record.Digest{1, 2}, Sequence: 300}, Acknowledged: 299,
	}}
	modify(&request)
	return request
}

func encodeWriteRequest(request WriteRequest) []byte {
	return append(request.Append(nil), samplePayload[:min(request.PayloadBytes(), uint64(len(samplePayload)))]...)
}

var writeRequestCases = []struct {
	name     string
	modify   func(*WriteRequest)
	expected error
}{
	{"append", func(*WriteRequest) {}, nil},
	{"pinned append", func(r *WriteRequest) { r.IsPinned = true }, nil},
	{"keyed append", func(r *WriteRequest) { r.Key = record.Digest{9} }, nil},
	{"keyed append at hop 1", func(r *WriteRequest) { r.Key, r.Hop = record.Digest{9}, 1 }, nil},
	{"forward", func(r *WriteRequest) {
		r.Kind, r.IsForward, r.Key, r.Hop, r.Offset = record.KindRedirect, true, record.Digest{9}, 300, 7
	}, nil},
	{"start time", func(r *WriteRequest) { r.StartMilliseconds = 1 << 41 }, nil},
	{"forward of another kind", func(r *WriteRequest) { r.IsForward, r.Key = true, record.Digest{9} }, InvalidArgument},
	{"forward to an impossible chain", func(r *WriteRequest) {
		r.Kind, r.IsForward, r.Key, r.Offset = record.KindRedirect, true, record.Digest{9}, 1<<32
	}, InvalidArgument},
	{"largest reservation", func(r *WriteRequest) { r.Kind, r.Length = record.KindReserve, MaxReservationBytes }, nil},
	{"write", func(r *WriteRequest) { r.Kind, r.Name, r.Offset = record.KindWrite, sampleFile.String(), 5 }, nil},
	{"object", func(r *WriteRequest) { r.Kind, r.Attributes = record.KindObject, make([]byte, MaxAttributeBytes) }, nil},
	{"redirect", func(r *WriteRequest) {
		r.Kind, r.Name, r.Key = record.KindRedirect, sampleFile.String(), record.Digest{9}
	}, nil},
	{"empty blob", func(r *WriteRequest) { r.Length = 0 }, InvalidArgument},
	{"oversized blob", func(r *WriteRequest) { r.Length = record.MaxBlobBytes + 1 }, TooLarge},
	{"oversized reservation", func(r *WriteRequest) { r.Kind, r.Length = record.KindReserve, MaxReservationBytes+1 }, TooLarge},
	{"short payload", func(r *WriteRequest) { r.Length++ }, InvalidArgument},
	{"kind zero", func(r *WriteRequest) { r.Kind = 0 }, InvalidArgument},
	{"unknown kind", func(r *WriteRequest) { r.Kind = 200 }, InvalidArgument},
	{"invalid prefix", func(r *WriteRequest) { r.Name = "a/../b" }, InvalidArgument},
	{"append with offset", func(r *WriteRequest) { r.Offset = 1 }, InvalidArgument},
	{"append with attributes", func(r *WriteRequest) { r.Attributes = []byte{1} }, InvalidArgument},
	{"oversized attributes", func(r *WriteRequest) { r.Kind, r.Attributes = record.KindObject, make([]byte, MaxAttributeBytes+1) }, InvalidArgument},
	{"acknowledged sequence", func(r *WriteRequest) { r.Acknowledged++ }, InvalidArgument},
	{"keyed reservation", func(r *WriteRequest) { r.Kind, r.Key = record.KindReserve, record.Digest{9} }, InvalidArgument},
	{"redirect without key", func(r *WriteRequest) { r.Kind, r.Name = record.KindRedirect, sampleFile.String() }, InvalidArgument},
	{"write to a prefix", func(r *WriteRequest) { r.Kind = record.KindWrite }, InvalidArgument},
	{"overflowing write", func(r *WriteRequest) {
		r.Kind, r.Name, r.Offset = record.KindWrite, sampleFile.String(), math.MaxUint64
	}, InvalidArgument},
}

func TestDecodeWriteRequest(t *testing.T) {
	for _, testCase := range writeRequestCases {
		t.Run(testCase.name, func(t *testing.T) {
			expected := newWriteRequest(testCase.modify)
			body := encodeWriteRequest(expected)
			var actual WriteRequest
			payload, err := actual.Decode(body)
			if !errors.Is(err, testCase.expected) {
				t.Fatalf("error = %v, expected %v", err, testCase.expected)
			}
			if err != nil {
				return
			}
			if !bytes.Equal(payload, samplePayload[:expected.PayloadBytes()]) {
				t.Errorf("payload = %q, expected %d bytes of %q", payload, expected.PayloadBytes(), samplePayload)
			}
			for length := range body {
				if _, err := new(WriteRequest).Decode(body[:length]); !errors.Is(err, InvalidArgument) {
					t.Errorf("error for the first %d bytes = %v, expected %v", length, err, InvalidArgument)
				}
			}
			clear(body) // The request must not share memory with the body.
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("request = %+v, expected %+v", actual, expected)
			}
		})
	}
}

func TestDecodeReadRequest(t *testing.T) {
	newRanges := func(length uint64, ranges ...rangeset.Range) ReadRequest {
		return ReadRequest{Mode: ReadRanges, Name: "f", Length: length, Ranges: ranges}
	}
	for _, testCase := range []struct {
		request  ReadRequest
		expected error
	}{
		{ReadRequest{Epoch: sampleFile.Epoch, Name: "f", Offset: 5, Length: record.MaxBlobBytes}, nil},
		{ReadRequest{Mode: ReadCheck, Name: "f", Length: record.MaxOffset}, nil},
		{ReadRequest{Mode: ReadManifest, Name: "a/b"}, nil},
		{ReadRequest{Name: "f", Length: record.MaxBlobBytes + 1}, TooLarge},
		{ReadRequest{Name: "f"}, InvalidArgument},
		{ReadRequest{Name: "f", Offset: math.MaxUint64, Length: 2}, InvalidArgument},
		{ReadRequest{Mode: ReadManifest, Name: "a/"}, InvalidArgument},
		{ReadRequest{Mode: 200, Name: "f", Length: 1}, InvalidArgument},
		{newRanges(0), InvalidArgument},
		{newRanges(3, rangeset.Range{End: 2}), InvalidArgument},
		{newRanges(2, rangeset.Range{End: 2}, rangeset.Range{}), InvalidArgument},
		{newRanges(record.MaxBlobBytes+1, rangeset.Range{End: record.MaxBlobBytes + 1}), TooLarge},
		{newRanges(MaxReadRanges+1, slices.Repeat([]rangeset.Range{{End: 1}}, MaxReadRanges+1)...), TooLarge},
	} {
		var actual ReadRequest
		if err := actual.Decode(testCase.request.Append(nil)); !errors.Is(err, testCase.expected) || !reflect.DeepEqual(actual, testCase.request) {
			t.Errorf("Decode = %+v, %v; expected %+v, %v", actual, err, testCase.request, testCase.expected)
		}
	}
}

func TestRandomRangesSurviveTheirEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var actual ReadRequest
		expected := ReadRequest{Mode: ReadRanges, Name: "f"}
		for range 1 + random.IntN(MaxReadRanges) {
			start, length := random.Uint64N(1<<random.IntN(40)), 1+random.Uint64N(1<<random.IntN(15))
			expected.Ranges = append(expected.Ranges, rangeset.Range{Start: start, End: start + length})
			expected.Length += length
		}
		encoded := expected.Append(nil)
		if err := actual.Decode(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("Decode = %+v, %v; expected %+v", actual, err, expected)
		}
		if length := random.IntN(len(encoded)); actual.Decode(encoded[:length]) == nil {
			t.Fatalf("the first %d of %d bytes decode", length, len(encoded))
		}
	}
}

func FuzzDecodeWriteRequest(f *testing.F) {
	for _, testCase := range writeRequestCases {
		f.Add(encodeWriteRequest(newWriteRequest(testCase.modify)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var actual, expected WriteRequest
		payload, err := expected.Decode(body)
		if err != nil {
			return
		}
		if _, err := actual.Decode(append(expected.Append(nil), payload...)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("round trip = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

// fuzzRoundTrip checks that every body that decodes has an equivalent encoding.
func fuzzRoundTrip[Message any, Pointer interface {
	*Message
	Append([]byte) []byte
	Decode([]byte) error
}](f *testing.F, seed Pointer) {
	f.Add(seed.Append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		var actual, expected Message
		if Pointer(&expected).Decode(body) != nil {
			return
		}
		if err := Pointer(&actual).Decode(Pointer(&expected).Append(nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("round trip = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

func FuzzDecodeReadRequest(f *testing.F) {
	f.Add((&ReadRequest{Mode: ReadRanges, Name: "f", Length: 3, Ranges: []rangeset.Range{{End: 1}, {Start: 7, End: 9}}}).Append(nil))
	fuzzRoundTrip(f, &ReadRequest{Epoch: sampleFile.Epoch, Name: sampleFile.String(), Offset: 1, Length: 2})
}

func FuzzDecodeReceipt(f *testing.F) {
	fuzzRoundTrip(f, &Receipt{File: sampleFile.String(), Offset: 1, Length: 2, Checksum: 3, Copies: 3})
}

func TestComputeChecksumsCoversEachBlock(t *testing.T) {
	for size, expectedCount := range map[int]int{1: 0, record.BlockBytes: 0, record.BlockBytes + 1: 2, 3 * record.BlockBytes: 3} {
		payload := bytes.Repeat([]byte("ACGTN"), size)[:size]
		var entry record.Entry
		entry.Checksum, entry.Location.BlockChecksums = record.ComputeChecksums(payload)
		if entry.Checksum != checksum.Compute(payload) || len(entry.Location.BlockChecksums) != expectedCount {
			t.Fatalf("size=%d: entry = %+v, expected checksum %v and %d blocks", size, entry, checksum.Compute(payload), expectedCount)
		}
		for index, block := range slices.Collect(slices.Chunk(payload, record.BlockBytes)) {
			if actual, expected := entry.BlockChecksum(uint64(index)), checksum.Compute(block); actual != expected {
				t.Errorf("size=%d block=%d: checksum = %v, expected %v", size, index, actual, expected)
			}
		}
	}
}

func TestComputeKeySeparatesPrefixFromKey(t *testing.T) {
	if actual := record.ComputeKey("ab", "c"); actual == record.ComputeKey("a", "bc") {
		t.Errorf("both digests are %x, expected different ones", actual)
	}
}

func TestAsErrorKeepsCodeOrReportsUnavailable(t *testing.T) {
	for expected, err := range map[string]error{
		"wrong epoch: epoch=3": fmt.Errorf("read: %w", Errorf(WrongEpoch, "epoch=%d", 3)),
		"unavailable: EOF":     io.EOF,
	} {
		if actual := AsError(err).Error(); actual != expected {
			t.Errorf("AsError(%v) = %q, expected %q", err, actual, expected)
		}
	}
}
