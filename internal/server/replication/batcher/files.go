package batcher

import (
	"errors"
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// These bound the file table. The least recently used prefix beyond them gets a new file.
	maxOpenFiles      = 64 << 10
	maxFileTableBytes = 64 << 20
	// minFileTableBytes applies to a server with little memory. It holds 9,000 prefixes of 100 bytes.
	minFileTableBytes = 4 << 20
	// openFileBytes is the memory of an entry, without the two copies of its prefix.
	openFileBytes = 200
)

func estimateOpenFileBytes(prefix string) int { return openFileBytes + 2*len(prefix) }

type openFile struct {
	name       string
	nextOffset uint64
}

// fileTable assigns files and offsets in one epoch. It is not safe for concurrent use.
type fileTable struct {
	lastName  record.FileName
	fileBytes uint64
	byPrefix  *simplelru.LRU[string, *openFile]
	// availableBytes is the memory that byPrefix may still take.
	availableBytes int
}

func newFileTable(projection *cluster.Projection, fileBytes uint64) *fileTable {
	t := &fileTable{
		lastName:       record.FileName{Chain: projection.Chain, Epoch: projection.ID()},
		fileBytes:      fileBytes,
		availableBytes: resources.ReadLimits().ScaleServerBytes(maxFileTableBytes, minFileTableBytes),
	}
	t.byPrefix, _ = simplelru.NewLRU(maxOpenFiles, func(prefix string, _ *openFile) { t.availableBytes += estimateOpenFileBytes(prefix) }) // The size is valid.
	return t
}

// assignOffset replaces the prefix of an append or a reservation with its file and offset.
func (t *fileTable) assignOffset(logRecord *record.Record) error {
	if logRecord.Kind != record.KindAppend && logRecord.Kind != record.KindReserve {
		return nil
	}
	file, exists := t.byPrefix.Get(logRecord.Name)
	if !exists {
		file = &openFile{}
		t.byPrefix.Add(logRecord.Name, file)
		for t.availableBytes -= estimateOpenFileBytes(logRecord.Name); t.availableBytes < 0; {
			t.byPrefix.RemoveOldest()
		}
	}
	if file.name == "" || file.nextOffset+logRecord.Length > t.fileBytes {
		if t.lastName.Counter == math.MaxUint32 {
			return errors.New("the epoch has used every file counter")
		}
		t.lastName.Prefix, t.lastName.Counter = logRecord.Name, t.lastName.Counter+1
		*file = openFile{name: t.lastName.String()}
	}
	logRecord.Name, logRecord.Offset = file.name, file.nextOffset
	file.nextOffset += logRecord.Length
	return nil
}
