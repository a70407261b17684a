package replication

import (
	"errors"
	"math"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// generationSize bounds the open files. A prefix that stays unused for two
// generations gets a new file.
const generationSize = 32 << 10

type openFile struct {
	name       string
	nextOffset uint64
}

// fileTable assigns files and offsets in one epoch. It is not safe for concurrent use.
type fileTable struct {
	lastName          record.FileName
	fileBytes         uint64
	current, previous map[string]*openFile
}

func newFileTable(projection *cluster.Projection, fileBytes uint64) *fileTable {
	return &fileTable{
		lastName:  record.FileName{Chain: projection.Chain, Epoch: projection.ID()},
		fileBytes: fileBytes,
		current:   map[string]*openFile{},
	}
}

// assignOffset replaces the prefix of an append or a reservation with its file and offset.
func (t *fileTable) assignOffset(logRecord *record.Record) error {
	if logRecord.Kind != record.KindAppend && logRecord.Kind != record.KindReserve {
		return nil
	}
	file := t.current[logRecord.Name]
	if file == nil {
		if file = t.previous[logRecord.Name]; file == nil {
			file = &openFile{}
		}
		if len(t.current) >= generationSize {
			t.previous, t.current = t.current, map[string]*openFile{}
		}
		t.current[logRecord.Name] = file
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
