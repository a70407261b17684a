package index

import (
	"bytes"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/format/usage"
)

// runsPerLock bounds how long Builder.VisitWrites delays Add, to about 20 µs.
const runsPerLock = 256

// hasBatchesIn reports whether r may have a record in logRange, which consists of whole batches.
func (r *Run) hasBatchesIn(logRange rangeset.Range) bool {
	return r.LastBatchEnd > logRange.Start && r.FirstBatchEnd <= logRange.End
}

// IsWithin reports whether every record of r is in logRange, which consists of whole batches.
func (r *Run) IsWithin(logRange rangeset.Range) bool {
	return r.FirstBatchEnd > logRange.Start && r.LastBatchEnd <= logRange.End
}

// SumWrites sums the payloads of the records in data, the encoded run, whose batches are in logRange.
func (r *Run) SumWrites(data []byte, logRange rangeset.Range) (usage.Write, error) {
	decoder := codec.NewDecoder(data)
	first := readRunHeader(decoder)
	write := usage.Write{Name: first.Name, IsObject: first.Kind == record.KindObject}
	for first.Kind.HasPayload() && len(decoder.Remaining()) > 0 && decoder.Err() == nil {
		length := decoder.ReadVarint()
		body := codec.NewDecoder(decoder.ReadBytes(decoder.ReadVarint()))
		batchStart := r.ExtentStart + body.ReadVarint()*batch.Alignment
		if logRange.Start <= batchStart && batchStart < logRange.End {
			body.ReadVarint() // The batch's length.
			body.ReadVarint() // The payload's offset.
			write.Bytes += length
			write.LastUnixNanos = max(write.LastUnixNanos, int64(body.ReadUint64()))
		}
	}
	return write, decoder.Err()
}

// VisitWrites calls visit for each run with payloads in logRange. It holds no lock during a call.
func (b *Builder) VisitWrites(logRange rangeset.Range, visit func(usage.Write)) {
	b.IndexQueued()
	var runs []Run
	for next, isLast := 0, false; !isLast; next += runsPerLock {
		runs = runs[:0]
		b.mutex.RLock()
		isLast = next+runsPerLock >= len(b.runs)
		for _, run := range b.runs[next:min(next+runsPerLock, len(b.runs))] {
			if run.hasBatchesIn(logRange) {
				// Add only appends to the data, so the copy stays valid.
				runs = append(runs, run.Run)
			}
		}
		b.mutex.RUnlock()
		for position := range runs {
			// The builder has encoded the run, so it decodes.
			if write, _ := runs[position].SumWrites(runs[position].data, logRange); write.Bytes > 0 {
				visit(write)
			}
		}
	}
}

// VisitPayloadRuns calls visit for each run that may have payloads in logRange, until it fails.
// write describes the whole run, but has no time.
func (s *Summary) VisitPayloadRuns(logRange rangeset.Range, visit func(run *Run, write usage.Write) error) error {
	var run Run
	for key, value := range s.Rows() {
		if len(key) == 0 || table(key[0]) != tableChunks && table(key[0]) != tableObjects {
			continue
		}
		var err error
		if run, err = decodeDescriptor(value); err != nil {
			return fmt.Errorf("%w: a row has no valid run descriptor", ErrCorrupt)
		}
		if !run.hasBatchesIn(logRange) {
			continue
		}
		name, _, _ := bytes.Cut(key[1:], []byte{0})
		if err := visit(&run, usage.Write{Name: string(name), IsObject: table(key[0]) == tableObjects, Bytes: run.Range.Length()}); err != nil {
			return err
		}
	}
	return nil
}
