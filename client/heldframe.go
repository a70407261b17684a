package client

// This file holds the fetched parts of a split frame until the rest has arrived.

import (
	"cmp"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/spill"
)

// heldFrame has consecutive parts of one frame. The data of the first spilledCount is in file, and sizeBytes of the others in buffers.
type heldFrame struct {
	fetchedBatch
	sizeBytes, spilledCount int
	file                    spill.Queue
}

// holdRecords takes over buffers, which have the data of records. A frame that exceeds the memory for it moves to a temporary file.
func (o *catOutput) holdRecords(records []fetchedRecord, buffers []*buffer.Buffer) error {
	held := &o.held
	held.records, held.buffers = append(held.records, records...), append(held.buffers, buffers...)
	for index := range records {
		held.sizeBytes += len(records[index].data)
	}
	if held.sizeBytes <= o.settings.heldMemoryBytes {
		return nil
	}
	for ; held.spilledCount < len(held.records); held.spilledCount++ {
		r := &held.records[held.spilledCount]
		held.file.Write(r.data)
		r.data = nil
	}
	o.releaseBuffers(held.buffers)
	held.buffers, held.sizeBytes = nil, 0
	return held.file.Err()
}

func (o *catOutput) emitHeldRecords() error {
	held := &o.held
	for index, r := range held.records {
		var loaded []*buffer.Buffer
		if index < held.spilledCount && r.loss == nil {
			loaded = append(loaded, buffer.Get(int(r.Length)))
			r.data = loaded[0].Bytes[:r.Length:r.Length]
			held.file.Read(r.data)
			if err := cmp.Or(held.file.Err(), verifyBlob(r.File, r.Offset, r.data, r.Checksum)); err != nil {
				return err
			}
		}
		if err := o.emitRecord(&r); err != nil {
			return err
		}
		o.releaseBuffers(loaded)
	}
	o.releaseBuffers(held.buffers)
	held.file.Close()
	o.held = heldFrame{}
	return nil
}
