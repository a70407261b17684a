// Package history records what clients send to a cluster and get back, and
// checks the record against the promises of docs/guarantees.md.
//
// A Workload issues random operations through a Recorder. A Writer stores them
// as JSON lines, and Read loads them again. Check takes the operations of any
// number of processes, in any order, together with the faults that were
// injected meanwhile.
package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Kind is the type of an Operation.
type Kind string

// The kinds of operations. The comments say what Operation.Name holds.
const (
	KindAppend      Kind = "append"       // prefix
	KindReserve     Kind = "reserve"      // prefix
	KindWrite       Kind = "write"        // file
	KindRead        Kind = "read"         // file
	KindFileSize    Kind = "file_size"    // file
	KindListChunks  Kind = "list_chunks"  // file
	KindListFiles   Kind = "list_files"   // prefix
	KindCat         Kind = "cat"          // prefix
	KindPutObject   Kind = "put_object"   // object name
	KindGetObject   Kind = "get_object"   // object name
	KindStatObject  Kind = "stat_object"  // object name
	KindListObjects Kind = "list_objects" // start of the object names
	// KindEpoch states that Epoch of Chain was committed at or before End.
	KindEpoch Kind = "epoch"
	// KindFault states that the fault described by Name lasted from Start to End.
	KindFault Kind = "fault"
)

// Descriptor describes a receipt, a chunk, a listed file or an object.
type Descriptor struct {
	// Name is the file or the object.
	Name     string       `json:"name,omitempty"`
	Offset   uint64       `json:"offset,omitempty"`
	Length   uint64       `json:"length,omitempty"`
	Checksum checksum.Sum `json:"checksum,omitempty"`
}

// Range returns the file range that e covers.
func (d Descriptor) Range() rangeset.Range {
	return rangeset.Range{Start: d.Offset, End: d.Offset + d.Length}
}

// Operation is one client call with its result, or one fact about the cluster.
type Operation struct {
	Kind   Kind   `json:"kind"`
	Client string `json:"client,omitempty"`
	// Start and End are Unix times in nanoseconds.
	Start int64 `json:"start"`
	End   int64 `json:"end"`

	Name   string `json:"name,omitempty"`
	Offset uint64 `json:"offset,omitempty"`
	Length uint64 `json:"length,omitempty"`
	// Seed generates the payload of Length bytes, whose checksum is Checksum.
	Seed     uint64       `json:"seed,omitempty"`
	Checksum checksum.Sum `json:"checksum,omitempty"`
	IsPinned bool         `json:"is_pinned,omitempty"`
	Key      string       `json:"key,omitempty"`
	// Server is the address that received the only attempt, which named Epoch of Chain.
	// It is empty if the client routed and retried the request.
	Server string `json:"server,omitempty"`
	Chain  uint32 `json:"chain,omitempty"`
	Epoch  uint64 `json:"epoch,omitempty"`

	// Error is empty if the operation succeeded.
	Error   protocol.Code `json:"error,omitempty"`
	Message string        `json:"message,omitempty"`
	// HasUnidentifiedLoss is that of the error, or of a listing of files or chunks.
	HasUnidentifiedLoss bool `json:"has_unidentified_loss,omitempty"`
	// WaivedRanges holds, by file, the lost records that such a listing may omit, although an earlier listing had them.
	// Only a caller of Check who knows what was lost sets it.
	WaivedRanges map[string]rangeset.Set `json:"-"`
	// Result is the receipt, the object, or the file with its size as Length.
	Result Descriptor `json:"result,omitzero"`
	Copies int        `json:"copies,omitempty"`
	// Data holds the bytes of a read.
	Data []Span `json:"data,omitempty"`
	// Entries holds a complete listing, or the blobs of Cat.
	Entries []Descriptor `json:"entries,omitempty"`
}

// Range returns the requested file range.
func (o *Operation) Range() rangeset.Range {
	return rangeset.Range{Start: o.Offset, End: o.Offset + o.Length}
}

// String returns the JSON form of o, with long lists shortened.
func (o *Operation) String() string {
	const maxListLength = 8
	short := *o
	short.Data, short.Entries = o.Data[:min(len(o.Data), maxListLength)], o.Entries[:min(len(o.Entries), maxListLength)]
	encoded, _ := json.Marshal(short) // An Operation always encodes.
	return string(encoded)
}

// mayTakeEffect reports whether the bytes of a write may ever be visible. A keyed append
// can be stored on a second chain after an unproven miss, before the key's owner refuses it.
func (o *Operation) mayTakeEffect() bool {
	return o.Error == "" || o.Error == protocol.Unavailable || o.Error == protocol.WrongEpoch || o.Key != ""
}

// Writer stores operations as JSON lines. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	output *bufio.Writer
}

// NewWriter returns a Writer that buffers its output until Flush.
func NewWriter(output io.Writer) *Writer { return &Writer{output: bufio.NewWriter(output)} }

// Write appends operation. Flush reports any error.
func (w *Writer) Write(operation Operation) {
	encoded, _ := json.Marshal(operation) // An Operation always encodes.
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, _ = w.output.Write(append(encoded, '\n'))
}

// Flush writes the buffered operations and returns the first error of any write.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Flush()
}

// Read decodes the output of a Writer.
func Read(input io.Reader) ([]Operation, error) {
	const maxLineBytes = 1 << 30
	var operations []Operation
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		var operation Operation
		err := json.Unmarshal(line, &operation)
		if err == nil {
			err = operation.validate()
		}
		if err != nil {
			return nil, fmt.Errorf("history line %d: %w", lineNumber, err)
		}
		operations = append(operations, operation)
	}
	return operations, scanner.Err()
}

func (o *Operation) validate() error {
	switch o.Kind {
	case KindAppend, KindReserve, KindWrite, KindRead, KindFileSize, KindListChunks, KindListFiles, KindCat,
		KindPutObject, KindGetObject, KindStatObject, KindListObjects, KindEpoch, KindFault:
	default:
		return fmt.Errorf("kind %q is unknown", o.Kind)
	}
	if o.End < o.Start {
		return fmt.Errorf("end %d is before start %d", o.End, o.Start)
	}
	for _, span := range o.Data {
		if len(span.Literal) > 0 && uint64(len(span.Literal)) != span.Length {
			return fmt.Errorf("span of length %d has %d literal bytes", span.Length, len(span.Literal))
		}
	}
	return nil
}
