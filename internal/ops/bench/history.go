package bench

import (
	"strconv"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Operation converts a to the form that history.Check takes. The checker finds
// overlapping or wrong receipts and late recoveries; the payloads are not its
// own, so a history must not contain reads of these prefixes.
func (a Append) Operation() history.Operation {
	operation := history.Operation{
		Kind:     history.KindAppend,
		Client:   "bench-" + strconv.Itoa(a.Connection),
		Start:    a.Start.UnixNano(),
		End:      a.Start.Add(a.End.Sub(a.Start)).UnixNano(),
		Name:     a.Prefix,
		Length:   uint64(len(a.Data)),
		Checksum: checksum.Compute(a.Data),
		Copies:   a.Receipt.Copies,
		Result:   history.Descriptor{Name: a.Receipt.File, Offset: uint64(a.Receipt.Offset), Length: uint64(a.Receipt.Length), Checksum: a.Receipt.Checksum},
	}
	operation.Seed = uint64(operation.Checksum)
	if a.Err != nil {
		operation.Error = protocol.AsError(a.Err).Code
		operation.Message = a.Err.Error()
	}
	return operation
}
