package batcher

import (
	"errors"
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// maxOpenFiles bounds the file table. The least recently used prefix beyond it gets a new file.
const maxOpenFiles = 64 << 10

type openFile struct {
	name       string
	nextOffset uint64
}

// fileTable assigns files and offsets in one epoch. It is not safe for concurrent use.
type fileTable struct {
	lastName  record.FileName
	fileBytes uint64
	byPrefix  *simplelru.LRU[string, *openFile]
}

func newFileTable(projection *cluster.Projection, fileBytes uint64) *fileTable {
	byPrefix, _ := simplelru.NewLRU[string, *openFile](maxOpenFiles, nil) // The size is valid.
	return &fileTable{
		lastName:  record.FileName{Chain: projection.Chain, Epoch: projection.ID()},
		fileBytes: fileBytes,
		byPrefix:  byPrefix,
	}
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
