package repair

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Held returns the ranges of a log that this server holds.
func (r *Repairer) Held(log cluster.EpochID) rangeset.Set {
	state := r.Inventory.State(log)
	return state.Indexed.Subtract(state.Damaged)
}

// ServeFetch answers a peer's request for log bytes. It blocks.
func (r *Repairer) ServeFetch(request *transport.Request, fetch protocol.FetchRequest) {
	if fetch.Mode != protocol.FetchAdopt {
		fetch.Range.End = fetch.Range.Start + min(fetch.Range.Length(), batch.MaxBytes)
	}
	err := request.ReserveResponse(int(min(fetch.Range.Length(), batch.MaxBytes)))
	var data *buffer.Buffer
	if err == nil {
		data, err = r.answerFetch(diskqueue.NewReader(request.Caller(), fetch.Range.Length()), fetch)
	}
	if err != nil {
		request.Fail(err)
		return
	}
	request.Reply(nil, data)
}

// answerFetch schedules as reader the reads that a peer makes for its clients.
func (r *Repairer) answerFetch(reader diskqueue.Requester, fetch protocol.FetchRequest) (data *buffer.Buffer, err error) {
	switch {
	case fetch.Range.IsEmpty():
		err = protocol.Errorf(protocol.InvalidArgument, "range %v is empty", fetch.Range)
	case fetch.AvoidsPacks && len(r.Inventory.ListPacks(fetch.Log, rangeset.Set{fetch.Range}).Packs) > 0:
		err = protocol.Errorf(protocol.Unavailable, "range %v of log %v is in a pack", fetch.Range, fetch.Log)
	case fetch.Mode == protocol.FetchBlocks:
		data, err = r.readBlocks(reader, fetch.LogRange)
	case fetch.Mode == protocol.FetchCopies:
		data, err = r.readCopies(reader, fetch.LogRange)
	case fetch.Mode == protocol.FetchFragment:
		data, err = r.Reader.ReadFragment(fetch.Log, protocol.Fragment{Segment: fetch.Segment, Range: fetch.Range})
	case checkAligned(fetch.Range) != nil:
		err = checkAligned(fetch.Range)
	case fetch.Mode == protocol.FetchCheck:
		_, err = r.Reader.Verify(diskqueue.Repair, fetch.Log, fetch.Range)
	case fetch.Mode == protocol.FetchAdopt:
		err = r.Restorer.AdoptCorrupt(fetch.Log, fetch.Range)
	case fetch.IsUrgent:
		data, err = r.readBatches(diskqueue.Live, fetch.LogRange)
	default:
		data, err = r.readBatches(diskqueue.Repair, fetch.LogRange)
	}
	return data, err
}

func checkAligned(r rangeset.Range) error {
	if r.IsEmpty() || (r.Start|r.End)%batch.Alignment != 0 {
		return protocol.Errorf(protocol.InvalidArgument, "range %v is empty or not aligned to %d", r, batch.Alignment)
	}
	return nil
}

func (r *Repairer) readBatches(class diskqueue.Class, batches protocol.LogRange) (*buffer.Buffer, error) {
	data, err := r.Reader.ReadRaw(class, batches.Log, batches.Range)
	if err == nil {
		r.Reader.SubstituteUnusedBatches(class, batches.Log, batches.Range.Start, data.Bytes)
	}
	return data, err
}

func (r *Repairer) readBlocks(reader diskqueue.Requester, blocks protocol.LogRange) (*buffer.Buffer, error) {
	data := buffer.Get(int(blocks.Range.Length()))
	if err := r.Reader.ReadAt(reader, blocks.Log, blocks.Range.Start, data.Bytes); err != nil {
		data.Release()
		return nil, err
	}
	return data, nil
}

func (r *Repairer) readCopies(reader diskqueue.Requester, block protocol.LogRange) (*buffer.Buffer, error) {
	copies, err := r.Reader.ReadCopies(reader, block.Log, block.Range)
	if err != nil {
		return nil, err
	}
	if len(copies) > transport.MaxBodyBytes {
		return nil, protocol.Errorf(protocol.TooLarge, "the copies of range %v have %d bytes, the limit is %d", block.Range, len(copies), transport.MaxBodyBytes)
	}
	return buffer.Copy(copies), nil
}
