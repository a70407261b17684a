package storage_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// model generates valid logs, and answers queries by examining every record.
type model struct {
	random *rand.Rand
	logs   []*modelLog
	// freeSlots are reserved ranges without a visible write.
	freeSlots []record.Record
	sequence  uint64
}

type modelLog struct {
	id            cluster.EpochID
	batches       []*batch.Batch
	data          []byte
	visibleLength uint64
	acknowledged  rangeset.Set
}

func (l *modelLog) length() uint64 { return uint64(len(l.data)) }

func newModel(seed uint64) *model { return &model{random: rand.New(rand.NewPCG(seed, 0))} }

func (m *model) drawName() string {
	names := [...]string{"a", "a/b", "a/b/c", "a/c", "a.b", "b", "b/a"}
	return names[m.random.IntN(len(names))]
}

// addLog generates a log whose last invisibleCount batches are beyond its seal. Later
// logs write the same ranges and names again.
func (m *model) addLog(batchCount, invisibleCount int) *modelLog {
	log := &modelLog{id: cluster.EpochID{Number: uint64(len(m.logs) + 1), Checksum: m.random.Uint64()}}
	m.logs = append(m.logs, log)
	fileLengths := map[string]uint64{}
	for number := range batchCount {
		isVisible := number < batchCount-invisibleCount
		items := make([]batch.Item, 1+m.random.IntN(12))
		for position := range items {
			items[position] = m.drawItem(log, fileLengths, isVisible)
		}
		b, _ := batch.Build(batch.Header{Log: log.id, Offset: log.length(), Watermark: log.visibleLength, UnixNanos: m.random.Int64()}, items)
		log.batches, log.data = append(log.batches, b), append(log.data, b.Bytes...)
		if isVisible {
			log.visibleLength = log.length()
		}
	}
	return log
}

func (m *model) drawItem(log *modelLog, fileLengths map[string]uint64, isVisible bool) batch.Item {
	const slotBytes = 100
	m.sequence++
	logRecord := record.Record{Kind: record.KindAppend, Name: fmt.Sprintf("%s/%d", m.drawName(), log.id.Number), Length: 1 + m.random.Uint64N(900)}
	switch choice := m.random.IntN(100); {
	case choice < 1:
		logRecord.Length += record.BlockBytes
	case choice < 8:
		logRecord.Kind, logRecord.Length = record.KindReserve, 4*slotBytes
	case choice < 20 && len(m.freeSlots) > 0:
		position := m.random.IntN(len(m.freeSlots))
		logRecord = m.freeSlots[position]
		if isVisible {
			m.freeSlots = slices.Delete(m.freeSlots, position, position+1)
		}
		logRecord.Length = 1 + m.random.Uint64N(slotBytes)
	case choice < 28:
		logRecord.Kind, logRecord.Name, logRecord.Attributes = record.KindObject, fmt.Sprint(m.drawName(), m.random.IntN(4)), []byte("attributes")
	case choice < 31:
		logRecord.Kind, logRecord.Key = record.KindRedirect, record.Digest{1, byte(m.random.IntN(20))}
	case choice < 40:
		logRecord.Key = record.Digest{1, byte(m.random.IntN(20))}
	}
	if logRecord.Kind == record.KindAppend || logRecord.Kind == record.KindReserve {
		logRecord.Offset = fileLengths[logRecord.Name]
		fileLengths[logRecord.Name] += logRecord.Length
	}
	for offset := logRecord.Offset; isVisible && logRecord.Kind == record.KindReserve && offset < logRecord.Range().End; offset += slotBytes {
		m.freeSlots = append(m.freeSlots, record.Record{Kind: record.KindWrite, Name: logRecord.Name, Offset: offset})
	}
	// Writer 0 acknowledges nothing, so all of its requests must be found.
	logRecord.Request = record.RequestID{Writer: record.Digest{byte(m.random.IntN(3))}, Sequence: m.sequence}
	if logRecord.Request.Writer[0] != 0 {
		logRecord.Acknowledged = m.sequence - 1
	}
	item := batch.Item{Record: logRecord, Payload: make([]byte, logRecord.PayloadBytes())}
	for position := range item.Payload {
		item.Payload[position] = byte(m.random.Uint32())
	}
	item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
	return item
}

func (m *model) visibleLength(log cluster.EpochID) uint64 { return m.logs[log.Number-1].visibleLength }

// compare checks that store holds what it acknowledged, and answers queries exactly.
func (m *model) compare(store *storage.Store) error {
	var visible []record.Entry
	for _, log := range m.logs {
		state := store.State(log.id)
		if missing := log.acknowledged.Subtract(state.Indexed); len(missing) > 0 || len(state.Damaged) > 0 {
			return fmt.Errorf("log %v lacks acknowledged ranges %v and has damaged ranges %v", log.id, missing, state.Damaged)
		}
		for _, r := range state.Indexed {
			actual, err := store.ReadRaw(diskqueue.Repair, log.id, r)
			if err != nil || !bytes.Equal(actual.Bytes, log.data[r.Start:r.End]) {
				return fmt.Errorf("ReadRaw of log %v range %v returned other bytes, error %w", log.id, r, err)
			}
		}
		for _, b := range log.batches {
			if !state.Indexed.Contains(b.Range()) {
				continue
			}
			actual := make([]byte, 100)
			if err := store.ReadAt(diskqueue.Requester{Class: diskqueue.SmallRead}, log.id, b.Offset+7, actual); err != nil || !bytes.Equal(actual, b.Bytes[7:107]) || state.RecordedWatermark < b.Watermark {
				return fmt.Errorf("batch %v of log %v: read error %w, recorded watermark %d", b.Range(), log.id, err, state.RecordedWatermark)
			}
			if b.Range().End <= log.visibleLength {
				visible = append(visible, b.Entries...)
			}
		}
	}
	for range 60 {
		query := m.drawQuery()
		actual, err := store.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, query, m.visibleLength)
		if expected := answerQuery(query, visible); err != nil || describeEntries(actual) != describeEntries(expected) {
			return fmt.Errorf("query %+v: error %w, entries\n%s\nexpected\n%s", query, err, describeEntries(actual), describeEntries(expected))
		}
	}
	return nil
}

func describeEntries(entries []record.Entry) string {
	encoded, _ := json.Marshal(append([]record.Entry{}, entries...))
	return string(encoded)
}

func (m *model) drawQuery() protocol.Query {
	log := m.logs[m.random.IntN(len(m.logs))]
	entries := log.batches[m.random.IntN(len(log.batches))].Entries
	sample := entries[m.random.IntN(len(entries))]
	query := protocol.Query{Name: sample.Name, Limit: 1 + m.random.IntN(20)}
	switch choice := m.random.IntN(10); {
	case choice < 5:
		query.Kind, query.Range.Start = protocol.QueryChunks, sample.Offset+m.random.Uint64N(sample.Length+1)
		query.Range.End = query.Range.Start + 1<<m.random.IntN(16)
		if choice == 0 {
			query.Kind = protocol.QueryReservations
		}
	case choice < 6:
		query.Kind = protocol.QueryObject
	case choice < 7:
		query.Kind, query.Key, query.Request, query.Limit = protocol.QueryRequest, sample.Key, record.RequestID{Sequence: sample.Request.Sequence}, 100
		query.Name = ""
	default:
		query.Kind, query.Name = protocol.QueryFiles, sample.Name[:m.random.IntN(3)]
		if choice < 9 {
			query.Kind, query.Delimited = protocol.QueryObjects, choice == 8
		}
		query.After = sample.Name[:m.random.IntN(len(sample.Name)+1)]
	}
	return query
}

func answerQuery(query protocol.Query, visible []record.Entry) (result []record.Entry) {
	byName := map[string]record.Entry{}
	for _, entry := range visible {
		isChunk := entry.Kind == record.KindAppend || entry.Kind == record.KindWrite
		isListed := strings.HasPrefix(entry.Name, query.Name) && entry.Name > query.After
		switch {
		case query.Kind == protocol.QueryChunks && isChunk, query.Kind == protocol.QueryReservations && entry.Kind == record.KindReserve:
			if entry.Name == query.Name && entry.Range().Overlaps(query.Range) {
				result = append(result, entry)
				slices.SortFunc(result, func(a, b record.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
			}
		case query.Kind == protocol.QueryRequest:
			if hasKey := query.Key != (record.Digest{}); hasKey && entry.Key == query.Key || !hasKey && entry.Request == query.Request {
				result = append(result, entry)
			}
		case query.Kind == protocol.QueryFiles && isChunk && isListed:
			byName[entry.Name] = record.Entry{Record: record.Record{Name: entry.Name, Length: max(byName[entry.Name].Length, entry.Range().End)}}
		case entry.Kind == record.KindObject && (query.Kind == protocol.QueryObjects && isListed || query.Kind == protocol.QueryObject && entry.Name == query.Name):
			if directory, _, isNested := strings.Cut(entry.Name[len(query.Name):], "/"); query.Delimited && isNested {
				entry = record.Entry{Record: record.Record{Name: query.Name + directory + "/"}}
			}
			if _, exists := byName[entry.Name]; !exists && entry.Name > query.After {
				byName[entry.Name] = entry
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		result = append(result, byName[name])
	}
	return result[:min(len(result), query.Limit)]
}

// writeRandomBatches writes a few consecutive batches, usually the next ones of a log.
func (m *model) writeRandomBatches(store *storage.Store) error {
	log := m.logs[m.random.IntN(len(m.logs))]
	first := slices.IndexFunc(log.batches, func(b *batch.Batch) bool { return !log.acknowledged.Contains(b.Range()) })
	if first < 0 || m.random.IntN(4) == 0 {
		first = m.random.IntN(len(log.batches))
	}
	batches := log.batches[first:min(len(log.batches), first+1+m.random.IntN(4))]
	if err := store.Write(batches); err != nil {
		return err
	}
	log.acknowledged = log.acknowledged.Add(rangeset.Range{Start: batches[0].Offset, End: batches[len(batches)-1].Range().End})
	return nil
}
