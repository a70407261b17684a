package storage_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// pageCache is a filesystem whose files are entirely cached, unless isEmpty. With isCorrupt, a cached read flips a bit of every 100th byte.
type pageCache struct {
	filesystem.FileSystem
	isEmpty, isCorrupt atomic.Bool
}

type pageCacheFile struct {
	filesystem.File
	cache *pageCache
}

func (c *pageCache) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	file, err := c.FileSystem.Open(path, flags)
	if err != nil || flags != 0 {
		return file, err
	}
	return pageCacheFile{file, c}, nil
}

func (f pageCacheFile) IsCached(rangeset.Range) bool { return !f.cache.isEmpty.Load() }

func (f pageCacheFile) ReadCached(destination []byte, offset int64) bool {
	_, err := f.ReadAt(destination, offset)
	for index := 0; index < len(destination) && f.cache.isCorrupt.Load(); index += 100 {
		destination[index] ^= 1
	}
	return err == nil && !f.cache.isEmpty.Load()
}

func (pageCacheFile) StartLoad([]rangeset.Range) (wait func() error) {
	return func() error { return nil }
}

// visitChunkRanges calls visit with each chunk of the log, and with the second half of it.
func (m *archiveMachine) visitChunkRanges(visit func(chunk *record.Entry, offset uint64, expected []byte)) {
	for _, b := range m.log.batches {
		for index := range b.Entries {
			if chunk := &b.Entries[index]; chunk.Kind == record.KindAppend || chunk.Kind == record.KindWrite {
				payload := m.log.data[chunk.Location.Position:][:chunk.Length]
				visit(chunk, chunk.Offset, payload)
				visit(chunk, chunk.Offset+chunk.Length/2, payload[chunk.Length/2:])
			}
		}
	}
}

// readLikeAClient reads each range as a server does after ReadCached has failed.
func (m *archiveMachine) readLikeAClient() {
	requester := diskqueue.Requester{Class: diskqueue.SmallRead}
	visibleLength := func(cluster.EpochID) uint64 { return m.log.visibleLength }
	m.visitChunkRanges(func(chunk *record.Entry, offset uint64, expected []byte) {
		if count, _ := m.ReadArchived(requester, chunk.Name, offset, make([]byte, len(expected)), visibleLength); count == len(expected) {
			return
		}
		query := protocol.Query{Kind: protocol.QueryChunks, Name: chunk.Name, Range: rangeset.Range{Start: offset, End: chunk.Range().End}}
		entries, err := m.Lookup(requester, query, visibleLength)
		m.check(err)
		m.readPayloads(entries)
	})
}

// countCachedReads returns how many of the ranges that are visible in visibleLength ReadCached fills, and how many it does not.
func (m *archiveMachine) countCachedReads(visibleLength uint64) (hitCount, missCount int) {
	m.t.Helper()
	var visibleChunks []record.Entry
	m.visitChunkRanges(func(chunk *record.Entry, offset uint64, expected []byte) {
		if len(expected) > storage.MaxCachedReadBytes {
			return
		}
		actual := make([]byte, len(expected))
		isFilled := m.ReadCached(chunk.Name, offset, actual, func(cluster.EpochID) uint64 { return visibleLength })
		switch {
		case chunk.Location.Batch.End > visibleLength:
			if isFilled && bytes.Equal(actual, expected) && !overlapsAny(chunk, visibleChunks) {
				m.t.Fatalf("ReadCached returned offset %d of %q from batch %v, but only %d bytes are visible", offset, chunk.Name, chunk.Location.Batch, visibleLength)
			}
			return
		case !isFilled:
			missCount++
		case bytes.Equal(actual, expected):
			hitCount++
		default:
			m.t.Fatalf("ReadCached returned other bytes for offset %d of %q", offset, chunk.Name)
		}
		visibleChunks = append(visibleChunks, *chunk)
	})
	return hitCount, missCount
}

func overlapsAny(chunk *record.Entry, others []record.Entry) bool {
	for index := range others {
		if others[index].Name == chunk.Name && others[index].Range().Overlaps(chunk.Range()) {
			return true
		}
	}
	return false
}

func TestReadCachedReturnsOnlyVisibleVerifiedBytes(t *testing.T) {
	for name, writeLog := range map[string]func(m *archiveMachine){
		"open segment": func(m *archiveMachine) {
			m.config.SegmentBytes = 2 * m.log.length()
			m.start()
			m.writeLog(m.log)
			synctest.Wait() // Reads that precede the indexing of their batch fill no cache.
		},
		"closed segments": (*archiveMachine).writeUnarchived,
		"packs":           (*archiveMachine).writeArchived,
		"packs that replaced cached segments": func(m *archiveMachine) {
			m.writeUnarchived()
			m.readLikeAClient()
			m.sealLog()
			waitForBackgroundTasks()
			m.countCachedReads(m.log.visibleLength)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveMachine(t, 1, func(m *archiveMachine) {
				var isWaived atomic.Bool
				cache := &pageCache{FileSystem: m.config.FileSystem}
				m.config.FileSystem, m.config.CacheBytes = cache, 4<<20
				m.config.Chain.ListWaived = func(uint64) rangeset.Set {
					if isWaived.Load() {
						return rangeset.Set{{End: m.log.length()}}
					}
					return nil
				}
				writeLog(m)
				m.readLikeAClient()
				// A run may lose its slot to an invisible one that overlaps it.
				if hitCount, missCount := m.countCachedReads(m.log.visibleLength); missCount > hitCount/50 {
					t.Errorf("%d hits and %d misses, expected at most 2%% misses", hitCount, missCount)
				}
				for _, b := range m.log.batches[:20] {
					m.countCachedReads(b.Range().End)
				}
				for cause, flag := range map[string]*atomic.Bool{"an empty page cache": &cache.isEmpty, "damage": &cache.isCorrupt, "a waiver": &isWaived} {
					flag.Store(true)
					if hitCount, _ := m.countCachedReads(m.log.visibleLength); hitCount > 0 {
						t.Errorf("%d hits with %s, expected none", hitCount, cause)
					}
					flag.Store(false)
				}
			})
		})
	}
}

func TestReadCachedJoinsChunksUpToTheVisibleLength(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.config.FileSystem = &pageCache{FileSystem: m.config.FileSystem}
		m.start()
		log := newEmptyLog(1)
		var fileBytes uint64
		for _, payload := range []string{"first", "second"} {
			item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: "prefix/file", Offset: fileBytes, Length: uint64(len(payload))}, Payload: []byte(payload)}
			item.Record.Checksum, _ = record.ComputeChecksums(item.Payload)
			b, _ := batch.Build(batch.Header{Log: log.id, Offset: log.length()}, []batch.Item{item})
			log.batches, log.data, fileBytes = append(log.batches, b), append(log.data, b.Bytes...), item.Record.Range().End
		}
		first, second := log.batches[0], log.batches[1]
		m.writeLog(log)
		entries, err := m.Lookup(diskqueue.Requester{}, protocol.Query{Kind: protocol.QueryChunks, Name: "prefix/file", Range: rangeset.Range{End: 1}}, func(cluster.EpochID) uint64 { return log.length() })
		m.check(err)
		m.readPayloads(entries)
		for visibleLength, expected := range map[uint64]string{first.Range().End: "", second.Range().End: "rstsec"} {
			actual := make([]byte, 6)
			if !m.ReadCached(first.Entries[0].Name, 2, actual, func(cluster.EpochID) uint64 { return visibleLength }) {
				actual = nil
			}
			if string(actual) != expected {
				t.Errorf("ReadCached with %d visible bytes = %q, expected %q", visibleLength, actual, expected)
			}
		}
	})
}
