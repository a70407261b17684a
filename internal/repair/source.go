package repair

import (
	"github.com/rivenmoor/chainstore/internal/batch"
	"github.com/rivenmoor/chainstore/internal/buffer"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/rangeset"
	"github.com/rivenmoor/chainstore/internal/transport"
)

// Held returns the ranges of a log that this server holds.
func (r *Repairer) Held(log cluster.EpochID) rangeset.Set {
	state := r.node.Store.State(log)
	return state.Indexed.Subtract(state.Damaged)
}

// ServeFetch answers a peer's request for log bytes. It blocks.
func (r *Repairer) ServeFetch(request *transport.Request, fetch protocol.FetchRequest) {
	fetch.Range.End = fetch.Range.Start + min(fetch.Range.Length(), batch.MaxBytes)
	err := request.ReserveResponse(int(fetch.Range.Length()))
	var data *buffer.Buffer
	switch {
	case err != nil:
	case fetch.Range.IsEmpty():
		err = protocol.Errorf(protocol.InvalidArgument, "range %v is empty", fetch.Range)
	case fetch.Mode == protocol.FetchBlocks:
		data, err = r.readBlocks(fetch.LogRange)
	case fetch.Mode == protocol.FetchCopies:
		data, err = r.readCopies(fetch.LogRange)
	case fetch.Range.Start%batch.Alignment != 0 || fetch.Range.End%batch.Alignment != 0:
		err = protocol.Errorf(protocol.InvalidArgument, "range %v is not aligned to %d", fetch.Range, batch.Alignment)
	case fetch.Mode == protocol.FetchBatches:
		data, err = r.readBatches(fetch)
	default:
		data, err = r.node.Store.ReadRaw(fetch.Log, fetch.Range)
	}
	if err != nil {
		request.Fail(err)
		return
	}
	request.Reply(nil, data)
}

func (r *Repairer) readBlocks(blocks protocol.LogRange) (*buffer.Buffer, error) {
	data := buffer.Get(int(blocks.Range.Length()))
	if err := r.node.Store.ReadAt(blocks.Log, blocks.Range.Start, data.Bytes); err != nil {
		data.Release()
		return nil, err
	}
	return data, nil
}

func (r *Repairer) readCopies(block protocol.LogRange) (*buffer.Buffer, error) {
	copies, err := r.node.Store.ReadCopies(block.Log, block.Range)
	if err != nil {
		return nil, err
	}
	return buffer.Copy(copies), nil
}

// readBatches returns verified whole batches, and records damage at the first one.
func (r *Repairer) readBatches(fetch protocol.FetchRequest) (*buffer.Buffer, error) {
	store, start := r.node.Store, fetch.Range.Start
	readPrefix := func(length uint64) (*buffer.Buffer, error) {
		return store.ReadRaw(fetch.Log, rangeset.Range{Start: start, End: start + min(length, fetch.Range.Length())})
	}
	data, err := readPrefix(batch.Alignment)
	if err != nil {
		return nil, err
	}
	firstLength, err := batch.PeekLength(data.Bytes, fetch.Log, start)
	data.Release()
	if err == nil {
		if data, err = readPrefix(max(uint64(firstLength), fetch.TargetBytes/batch.Alignment*batch.Alignment)); err != nil {
			return nil, err
		}
		var batches []*batch.Batch
		if batches, err = decodeBatches(data.Bytes, fetch.Log, start); len(batches) > 0 {
			data.Bytes = data.Bytes[:batches[len(batches)-1].Range().End-start]
			return data, nil
		}
		data.Release()
	}
	_, _ = store.Verify(fetch.Log, rangeset.Range{Start: start, End: start + batch.Alignment}) // Its effect is the damage mark.
	return nil, err
}

// decodeBatches returns the valid batches at the start of data, and the error of
// the first one that is damaged or incomplete.
func decodeBatches(data []byte, log cluster.EpochID, offset uint64) (batches []*batch.Batch, err error) {
	for len(batches) == 0 || len(data) > 0 {
		decoded, err := batch.Decode(data, log, offset)
		if err != nil {
			return batches, err
		}
		batches, data, offset = append(batches, decoded), data[len(decoded.Bytes):], decoded.Range().End
	}
	return batches, nil
}
