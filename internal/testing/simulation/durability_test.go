//go:build long

package simulation

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// addMachineWithSegment adds a machine whose server has written and synced data at the start of log.
func (s *simulation) addMachineWithSegment(t *testing.T, log cluster.EpochID, data []byte) *machine {
	t.Helper()
	return s.addMachineWithFile(t, log, "0000000000000000-0000000000000001.log", data)
}

func (s *simulation) addMachineWithFile(t *testing.T, log cluster.EpochID, name string, data []byte) *machine {
	t.Helper()
	const root = "/disk-0"
	m := &machine{disks: memoryfilesystem.New(), directories: []string{root}, ledger: newLedger()}
	s.machines = append(s.machines, m)
	logPath := formatLogPath(root, log)
	for _, directory := range []string{root, filepath.Dir(logPath), logPath} {
		if err := errors.Join(m.disks.MakeDirectory(directory), m.disks.SyncDirectory(filepath.Dir(directory))); err != nil {
			t.Fatal(err)
		}
	}
	m.addFile(t, s, log, name, data)
	return m
}

// addFile writes and syncs a file in the directory of log.
func (m *machine) addFile(t *testing.T, s *simulation, log cluster.EpochID, name string, data []byte) {
	t.Helper()
	logPath := formatLogPath(m.directories[0], log)
	disks := &observedDisks{FileSystem: m.disks, simulation: s, machine: m}
	file, err := disks.Open(logPath+"/"+name, filesystem.Create)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.WriteBuffers([][]byte{data}, 0), file.Sync(), file.Close(), disks.SyncDirectory(logPath)); err != nil {
		t.Fatal(err)
	}
}

func TestCheckCopiesCountsOnlyIntactRecordsOfASalvagedBatch(t *testing.T) {
	payload := []byte("payload")
	sum, blockChecksums := record.ComputeChecksums(payload)
	reservation := batch.Item{Record: record.Record{Kind: record.KindReserve, Name: "prefix/file", Length: uint64(len(payload))}}
	write := batch.Item{Record: reservation.Record, BlockChecksums: blockChecksums, Payload: payload}
	write.Record.Kind, write.Record.Checksum = record.KindWrite, sum
	otherWrite := write
	otherWrite.Record.Name = "prefix/other"
	b, storage := batch.Build(batch.Header{Log: cluster.EpochID{Number: 1}}, []batch.Item{reservation, write, otherWrite})
	defer storage.Release()
	writePosition, otherPosition := b.Entries[1].Location.Position, b.Entries[2].Location.Position

	testCases := []struct {
		name               string
		record             record.Record
		corruptPosition    uint64
		isSynced, expected bool
	}{
		{"reservation beside a corrupt payload", reservation.Record, otherPosition, true, true},
		{"write beside a corrupt payload", write.Record, otherPosition, true, true},
		{"corrupt write beside its reservation", write.Record, writePosition, true, false},
		{"corrupt metadata", reservation.Record, batch.HeaderBytes, true, false},
		{"torn write", reservation.Record, otherPosition, false, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			s := &simulation{Scheduler: scheduler.New(0), records: newRecordIndex()}
			s.registry = &registryStore{projections: map[cluster.EpochID]*cluster.Projection{b.Log: {}}}
			s.addMachineWithSegment(t, b.Log, b.Bytes)
			s.addMachineWithSegment(t, b.Log, b.Bytes)
			corrupt := append([]byte(nil), b.Bytes...)
			corrupt[testCase.corruptPosition] ^= 1
			third := s.addMachineWithSegment(t, b.Log, corrupt)
			if !testCase.isSynced {
				third.ledger = newLedger()
			}
			r := testCase.record
			err := s.checkCopies(dataRequest{epoch: 1}, protocol.Receipt{File: r.Name, Offset: r.Offset, Length: r.Length, Checksum: r.Checksum, Copies: 3})
			if actual := err == nil; actual != testCase.expected {
				t.Errorf("checkCopies = %v, expected success = %t", err, testCase.expected)
			}
			err = s.checkCopies(dataRequest{epoch: 1, comparison: &protocol.CompareRequest{}}, protocol.Receipt{File: r.Name, Length: r.Length, Copies: 3})
			if actual := err == nil; actual != testCase.expected {
				t.Errorf("checkCopies of a comparison = %v, expected success = %t", err, testCase.expected)
			}
		})
	}
}

func TestCheckCopiesCountsAnUnsyncedRecordOnlyIfItSurvivedAPowerLoss(t *testing.T) {
	payload := []byte("payload")
	sum, blockChecksums := record.ComputeChecksums(payload)
	intact := batch.Item{Record: record.Record{Kind: record.KindWrite, Name: "prefix/intact", Length: uint64(len(payload)), Checksum: sum}, BlockChecksums: blockChecksums, Payload: payload}
	torn := intact
	torn.Record.Name = "prefix/torn"
	b, storage := batch.Build(batch.Header{Log: cluster.EpochID{Number: 1}}, []batch.Item{intact, torn})
	defer storage.Release()
	stored := slices.Clone(b.Bytes)
	stored[b.Entries[1].Location.Position] ^= 1
	for name, testCase := range map[string]struct {
		record        record.Record
		survivedBytes int
		expected      bool
	}{
		"intact record":                {intact.Record, len(stored), true},
		"torn record":                  {torn.Record, len(stored), false},
		"written after the power loss": {intact.Record, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := &simulation{Scheduler: scheduler.New(0), records: newRecordIndex()}
			s.registry = &registryStore{projections: map[cluster.EpochID]*cluster.Projection{b.Log: {}}}
			s.addMachineWithSegment(t, b.Log, b.Bytes)
			second := s.addMachineWithSegment(t, b.Log, stored)
			second.ledger = newLedger()
			second.ledger.survivedLengths[second.disks.ListFiles("/")[0]] = uint64(testCase.survivedBytes)
			r := testCase.record
			err := s.checkCopies(dataRequest{epoch: 1}, protocol.Receipt{File: r.Name, Length: r.Length, Checksum: r.Checksum, Copies: 2})
			if actual := err == nil; actual != testCase.expected {
				t.Errorf("checkCopies = %v, expected success = %t", err, testCase.expected)
			}
		})
	}
}

func TestCheckCopiesCountsARecordWithoutMetadataOnlyWithItsIndex(t *testing.T) {
	payload := []byte("payload")
	sum, blockChecksums := record.ComputeChecksums(payload)
	r := record.Record{Kind: record.KindWrite, Name: "prefix/file", Length: uint64(len(payload)), Checksum: sum}
	b, storage := batch.Build(batch.Header{Log: cluster.EpochID{Number: 1}}, []batch.Item{{Record: r, BlockChecksums: blockChecksums, Payload: payload}})
	defer storage.Release()
	builder := index.NewBuilder(b.Log, 0)
	emptyIndex := builder.Encode()
	builder.Add(b)
	intactIndex, corruptIndex := builder.Encode(), builder.Encode()
	corruptIndex[0] ^= 1
	for name, testCase := range map[string]struct {
		index                     []byte
		isPayloadIntact, expected bool
	}{
		"intact index":    {intactIndex, true, true},
		"corrupt payload": {intactIndex, false, false},
		"corrupt index":   {corruptIndex, true, false},
		"other index":     {emptyIndex, true, false},
		"no index":        {nil, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := &simulation{Scheduler: scheduler.New(0), records: newRecordIndex()}
			s.registry = &registryStore{projections: map[cluster.EpochID]*cluster.Projection{b.Log: {}}}
			s.addMachineWithSegment(t, b.Log, b.Bytes)
			corrupt := slices.Clone(b.Bytes)
			corrupt[batch.HeaderBytes] ^= 1
			if !testCase.isPayloadIntact {
				corrupt[b.Entries[0].Location.Position] ^= 1
			}
			s.addMachineWithSegment(t, b.Log, corrupt).addFile(t, s, b.Log, "extent.idx", testCase.index)
			err := s.checkCopies(dataRequest{epoch: 1}, protocol.Receipt{File: r.Name, Length: r.Length, Checksum: r.Checksum, Copies: 2})
			if actual := err == nil; actual != testCase.expected {
				t.Errorf("checkCopies = %v, expected success = %t", err, testCase.expected)
			}
		})
	}
}

func TestCheckCopiesCountsAReservationWithoutMetadataOnlyWithItsIndex(t *testing.T) {
	r := record.Record{Kind: record.KindReserve, Name: "prefix/file", Length: 100}
	b, storage := batch.Build(batch.Header{Log: cluster.EpochID{Number: 1}}, []batch.Item{{Record: r}})
	defer storage.Release()
	builder := index.NewBuilder(b.Log, 0)
	emptyIndex := builder.Encode()
	builder.Add(b)
	intactIndex, corruptIndex := builder.Encode(), builder.Encode()
	corruptIndex[0] ^= 1
	for name, data := range map[string][]byte{"intact index": intactIndex, "corrupt index": corruptIndex, "other index": emptyIndex, "no index": nil} {
		t.Run(name, func(t *testing.T) {
			s := &simulation{Scheduler: scheduler.New(0), records: newRecordIndex()}
			s.registry = &registryStore{projections: map[cluster.EpochID]*cluster.Projection{b.Log: {}}}
			s.addMachineWithSegment(t, b.Log, b.Bytes)
			s.addMachineWithSegment(t, b.Log, make([]byte, len(b.Bytes))).addFile(t, s, b.Log, "extent.idx", data)
			err := s.checkCopies(dataRequest{epoch: 1}, protocol.Receipt{File: r.Name, Length: r.Length, Copies: 2})
			if actual, expected := err == nil, name == "intact index"; actual != expected {
				t.Errorf("checkCopies = %v, expected success = %t", err, expected)
			}
		})
	}
}

// The bug is seed-9.
func TestCheckCopiesCountsAPackOnlyIfItReproducesTheBatch(t *testing.T) {
	payload := make([]byte, 100)
	sum, blockChecksums := record.ComputeChecksums(payload)
	items := make([]batch.Item, 500) // The summary of these files exceeds one block.
	for index := range items {
		r := record.Record{Kind: record.KindWrite, Name: fmt.Sprintf("prefix/%03d", index), Length: uint64(len(payload)), Checksum: sum}
		items[index] = batch.Item{Record: r, BlockChecksums: blockChecksums, Payload: payload}
	}
	b, storage := batch.Build(batch.Header{Log: cluster.EpochID{Number: 1}}, items)
	defer storage.Release()
	builder := pack.NewBuilder(b.Log, 0)
	if err := builder.Add(b); err != nil {
		t.Fatal(err)
	}
	var intact []byte
	if err := builder.Finish().Encode(pack.Streams{
		ChunkBytes: pack.BlockBytes,
		ReadLog: func(reads []pack.LogRead) error {
			for _, read := range reads {
				copy(read.Destination, b.Bytes[read.Offset:])
			}
			return nil
		},
		WriteChunk: func(chunk *buffer.Buffer, _ uint64) error {
			defer chunk.Release()
			intact = append(intact, chunk.Bytes...)
			return nil
		},
	}); err != nil {
		t.Fatal(err)
	}
	for name, testCase := range map[string]struct {
		corruptPosition int
		expected        bool
	}{
		"summary": {len(intact) - 1, true},
		"header":  {packHeaderBytes, false},
		"run":     {pack.BlockBytes, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := &simulation{Scheduler: scheduler.New(0), records: newRecordIndex()}
			s.registry = &registryStore{projections: map[cluster.EpochID]*cluster.Projection{b.Log: {}}}
			s.addMachineWithSegment(t, b.Log, b.Bytes)
			s.addMachineWithSegment(t, b.Log, b.Bytes)
			corrupt := slices.Clone(intact)
			corrupt[testCase.corruptPosition] ^= 1
			s.addMachineWithFile(t, b.Log, fmt.Sprintf("0000000000000000-0000000000000001-%016x.pack", b.Range().End), corrupt)
			r := items[0].Record
			err := s.checkCopies(dataRequest{epoch: 1}, protocol.Receipt{File: r.Name, Length: r.Length, Checksum: r.Checksum, Copies: 3})
			if actual := err == nil; actual != testCase.expected {
				t.Errorf("checkCopies = %v, expected success = %t", err, testCase.expected)
			}
		})
	}
}
