package storage

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/content"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// payloadConcurrency is the number of reads of one ReadPayloads call that are completed at a time.
const payloadConcurrency = 32

// PayloadRead asks for the bytes of Entry's payload that start at Offset and fill Destination.
type PayloadRead = content.PayloadRead

// LocatePayload returns the address by which every server knows the range r of a payload.
// It says nothing about where a server stores those bytes.
func LocatePayload(location *record.Location, r rangeset.Range) protocol.LogRange {
	return protocol.LogRange{Log: location.Log, Range: rangeset.Range{Start: location.Position + r.Start, End: location.Position + r.End}}
}

// ReadPayloads fills the destinations of reads with unverified bytes. It calls onRead once
// for each index of reads, concurrently, and returns after the last call. onRead may block.
// An error for which diskqueue.IsRefusal holds says nothing about the stored bytes.
func (s *Store) ReadPayloads(requester diskqueue.Requester, reads []PayloadRead, onRead func(index int, err error)) {
	if len(reads) == 1 {
		onRead(0, s.readPayload(requester, reads[0]))
		return
	}
	groups := s.startPayloadReads(requester, reads)
	platform.RunParallel(s.runtime, len(reads), payloadConcurrency, func(index int) {
		onRead(index, s.finishPayloadRead(requester, groups[index], index, reads[index]))
	})
}

// payloadGroup is a sequence of reads in one extent, from firstIndex on, that its reader has started.
type payloadGroup struct {
	view       extent.View
	firstIndex int
	reads      []PayloadRead
	finish     func(index int) error
}

// startPayloadReads returns the group of each read, or nil if its extent is absent or unreadable.
func (s *Store) startPayloadReads(requester diskqueue.Requester, reads []PayloadRead) []*payloadGroup {
	groups := make([]*payloadGroup, len(reads))
	var distinct []*payloadGroup
	for start := 0; start < len(reads); {
		first := &reads[start].Entry.Location
		view, err := s.extents.Find(first.Log, first.Batch.Start)
		end := start + 1
		for end < len(reads) && reads[end].Entry.Location.Log == first.Log && view.Overlaps(reads[end].Entry.Location.Batch) {
			end++
		}
		if err == nil && view.IsReadable {
			view.Requester = requester
			group := &payloadGroup{view: view, firstIndex: start, reads: reads[start:end]}
			distinct = append(distinct, group)
			for index := start; index < end; index++ {
				groups[index] = group
			}
		}
		start = end
	}
	// The extents may be on different disks.
	platform.RunParallel(s.runtime, len(distinct), payloadConcurrency, func(index int) {
		group := distinct[index]
		group.finish = s.extents.NewReader(group.view).StartPayloadReads(group.reads)
	})
	return groups
}

// finishPayloadRead repeats the read if its extent was replaced since the group started.
func (s *Store) finishPayloadRead(requester diskqueue.Requester, group *payloadGroup, index int, read PayloadRead) error {
	if group == nil {
		return s.readPayload(requester, read)
	}
	err := group.finish(index - group.firstIndex)
	location := &read.Entry.Location
	if current, _ := s.extents.Find(location.Log, location.Batch.Start); current.Segment != group.view.Segment {
		return s.readPayload(requester, read)
	}
	return wrapPayloadError(read, err)
}

func (s *Store) readPayload(requester diskqueue.Requester, read PayloadRead) error {
	location := &read.Entry.Location
	_, err := s.extents.Read(requester, location.Log, location.Batch.Start, func(view extent.View) error { return s.extents.NewReader(view).ReadPayload(read) })
	return wrapPayloadError(read, err)
}

func wrapPayloadError(read PayloadRead, err error) error {
	if err == nil {
		return nil
	}
	location := &read.Entry.Location
	return fmt.Errorf("read range %v of a payload in batch %v of log %v: %w", read.Range(), location.Batch, location.Log, err)
}
