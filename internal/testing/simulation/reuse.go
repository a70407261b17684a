package simulation

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// This file covers the segments that overwrite a spare file: their steps, their invariants, and
// a client whose payloads would pass for batches in them.

const imitationPrefix = "imitation"

// The steps of reusing a file, in order. Zeros are written to a spare file that was no segment.
const (
	eventSegmentRetired    event = "reuse: rename to a spare file"
	eventSpareRead         event = "reuse: read a spare file"
	eventSpareWritten      event = "reuse: write a spare file"
	eventSpareSynced       event = "reuse: sync a spare file"
	eventSpareTaken        event = "reuse: rename to a segment"
	eventOverwriteStarted  event = "reuse: write the segment"
	eventOverwriteSynced   event = "reuse: sync the segment"
	eventOverwriteNamed    event = "reuse: sync the segment's directory"
	eventOverwriteTruncate event = "reuse: truncate the segment"
)

var (
	reuseSteps = []event{
		eventSegmentRetired, eventSpareRead, eventSpareWritten, eventSpareSynced, eventSpareTaken,
		eventOverwriteStarted, eventOverwriteSynced, eventOverwriteNamed, eventOverwriteTruncate,
	}
	spareEvents = map[memoryfilesystem.Operation]event{
		memoryfilesystem.OperationRename: eventSegmentRetired, memoryfilesystem.OperationRead: eventSpareRead,
		memoryfilesystem.OperationWrite: eventSpareWritten, memoryfilesystem.OperationSync: eventSpareSynced,
	}
	overwriteEvents = map[memoryfilesystem.Operation]event{
		memoryfilesystem.OperationRename: eventSpareTaken, memoryfilesystem.OperationWrite: eventOverwriteStarted,
		memoryfilesystem.OperationSync: eventOverwriteSynced, memoryfilesystem.OperationTruncate: eventOverwriteTruncate,
	}

	reuseStepFault = fault{name: "fault at a step of reuse", probability: 0.2, areas: areaArchive | areaDevice, inject: (*simulation).failReuse}
	imitationFault = fault{name: "payloads that imitate batches", probability: 0.15, areas: areaArchive, isAllowed: hasArchive, inject: (*simulation).appendImitations}
)

// overwrite describes a segment that was a spare file.
type overwrite struct {
	// writtenBytes covers every write that was attempted, and syncedBytes those whose sync succeeded.
	writtenBytes, syncedBytes uint64
	// hasWriter is set when the writer starts to open the file, which a reader may do first. isOpened is set once it has.
	hasWriter, isOpened bool
}

func isSpare(path string) bool { return filepath.Base(filepath.Dir(path)) == "spare" }

func (s *simulation) classifyReuseStep(m *machine, operation memoryfilesystem.Operation, path string) event {
	switch {
	case isSpare(path):
		return spareEvents[operation]
	case m.overwrites[path] != nil:
		return overwriteEvents[operation]
	case operation == memoryfilesystem.OperationSyncDirectory && m.overwrites[s.findUnnamedSegment(m, path)] != nil:
		return eventOverwriteNamed
	}
	return ""
}

// observeTakenSpare precedes the rename of a spare file. Its old content must have no batch of the new segment.
func (s *simulation) observeTakenSpare(m *machine, sparePath, segmentPath string) {
	s.counters["reuse: spare file checked"]++
	m.overwrites[segmentPath] = &overwrite{}
	visitBatches(segmentPath, m.disks.Content(sparePath), 0, func(stored storedBatch, _ *batch.Batch) {
		s.failf("P1: %s reuses %s, whose old content passes for the batch %v of %s", m.name, sparePath, stored.logRange, segmentPath)
	})
}

// checkFragments verifies that m offers no old content that follows the writes to a segment, unless a fault damaged that file.
func (m *machine) checkFragments(log cluster.EpochID, fragments []protocol.Fragment) error {
	for _, fragment := range fragments {
		for _, directory := range m.directories {
			for _, path := range m.disks.ListFiles(formatLogPath(directory, log)) {
				written := m.overwrites[path]
				if written == nil || len(m.ledger.damagedRanges[path]) > 0 || !strings.HasSuffix(path, fmt.Sprintf("%016x%s", fragment.Segment, segmentSuffix)) {
					continue
				}
				if _, start := parseSegmentPath(path); fragment.Range.End > start+written.writtenBytes {
					return fmt.Errorf("R15: fragment %v has old content of %s, to which %d bytes were written", fragment.Range, path, written.writtenBytes)
				}
			}
		}
	}
	return nil
}

func (s *simulation) failReuse(*machine) {
	s.startBurst(8)
	s.failAtStep(pick(s.Scheduler, reuseSteps...))
}

// imitationState is what a client can learn from its receipts and the servers' status.
type imitationState struct {
	// log and end are those of the latest batch.
	log cluster.EpochID
	end uint64
	// payloadOffset is where the payload started in the latest batch that had only an imitation.
	payloadOffset uint64
}

func (i *imitationState) observeBatch(b *batch.Batch) {
	i.log = b.Log
	i.end = b.Range().End
	if len(b.Entries) == 1 && strings.HasPrefix(b.Entries[0].Name, imitationPrefix) {
		i.payloadOffset = b.Entries[0].Location.Position - b.Offset
	}
}

// appendImitations stores valid batches of the live log's future as payloads, aligned like real ones.
func (s *simulation) appendImitations(*machine) {
	const appendCount, batchCount = 6, 2
	c := pick(s.Scheduler, s.clients...)
	for range appendCount {
		state := s.imitation
		// The file is reused some packs later, at the same distance from a pack's start.
		offset := state.end + batch.Alignment + (1+s.Random.Uint64N(3))*s.profile.packBytes
		payload := make([]byte, batch.Alignment-state.payloadOffset)
		for range batchCount {
			forged, _ := batch.Build(batch.Header{Log: state.log, Offset: offset, Watermark: offset}, nil)
			payload = append(payload, forged.Bytes...)
			offset = forged.Range().End
		}
		_, _ = c.client.Append(context.Background(), imitationPrefix, payload) // Faults may make it fail.
		if !s.holdFor(s.DrawDuration(0, s.profile.operationInterval)) {
			return
		}
	}
}
