package history

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// observation is a file range that witness showed to be written.
type observation struct {
	rangeset.Range
	witness *Operation
	// content is empty if witness did not show the bytes.
	content Span
	// source is the write whose whole payload the range holds, if that is known.
	source *Operation
}

// sizeReport is a file size from FileSize or ListFiles. A file that is not listed has size 0.
type sizeReport struct {
	size      uint64
	operation *Operation
}

// fileEvidence is everything that a history says about one file.
type fileEvidence struct {
	name         string
	observations []observation
	sizes        []sizeReport
	// receipts are the appends, reservations and writes that succeeded in this file.
	receipts []*Operation
	// requests are the reads, writes and chunk listings that named this file.
	requests []*Operation
}

// evidenceCollector sorts the operations on files by file.
type evidenceCollector struct {
	*checker
	files            map[string]*fileEvidence
	writesBySeed     map[uint64][]*Operation
	writesByChecksum map[checksum.Sum][]*Operation
}

// collectEvidence returns the files in name order. It reports data that no write explains.
func (c *checker) collectEvidence() []*fileEvidence {
	e := evidenceCollector{c, map[string]*fileEvidence{}, map[uint64][]*Operation{}, map[checksum.Sum][]*Operation{}}
	for _, o := range c.selectOperations(KindAppend, KindWrite) {
		if o.mayTakeEffect() {
			e.writesBySeed[o.Seed] = append(e.writesBySeed[o.Seed], o)
			e.writesByChecksum[o.Checksum] = append(e.writesByChecksum[o.Checksum], o)
		}
	}
	for _, o := range c.operations {
		e.addOperation(o)
	}
	names := slices.Sorted(maps.Keys(e.files))
	for _, o := range c.selectOperations(KindListFiles) {
		if o.Error == "" {
			listed := c.indexListing(o)
			for _, name := range selectWithPrefix(names, o.Name+"/") {
				// A direct request lists only the chain of its server.
				if file, _ := protocol.ParseFileName(name); o.Server == "" || file.Chain == o.Chain {
					e.files[name].addSize(listed[name].Length, o)
				}
			}
		}
	}
	files := make([]*fileEvidence, len(names))
	for index, name := range names {
		files[index] = e.files[name]
	}
	return files
}

func (e *evidenceCollector) getFile(name string) *fileEvidence {
	if e.files[name] == nil {
		e.files[name] = &fileEvidence{name: name}
	}
	return e.files[name]
}

func (e *evidenceCollector) addOperation(o *Operation) {
	if o.Kind == KindRead || o.Kind == KindWrite || o.Kind == KindListChunks {
		file := e.getFile(o.Name)
		file.requests = append(file.requests, o)
	}
	switch {
	case o.Kind == KindFileSize && (o.Error == "" || isAbsence(o.Error)):
		e.getFile(o.Name).addSize(o.Result.Length, o)
	case o.Error != "":
	case o.Kind == KindAppend || o.Kind == KindWrite || o.Kind == KindReserve:
		file := e.getFile(o.Result.Name)
		file.receipts = append(file.receipts, o)
		if o.Kind != KindReserve {
			file.addBlob(o.Result.Offset, o, o)
		}
	case o.Kind == KindRead:
		e.addRead(o)
	case o.Kind == KindListChunks:
		e.addChunks(o)
	case o.Kind == KindCat:
		for _, blob := range o.Entries {
			e.addChunk(blob.Name, blob, o)
		}
	case o.Kind == KindListFiles:
		for _, entry := range o.Entries {
			e.getFile(entry.Name)
		}
	}
}

func isAbsence(code protocol.Code) bool {
	return code == protocol.Unwritten || code == protocol.NotFound
}

func (f *fileEvidence) addBlob(offset uint64, source, witness *Operation) {
	blobRange := rangeset.Range{Start: offset, End: offset + source.Length}
	f.observations = append(f.observations, observation{blobRange, witness, Span{Length: source.Length, Seed: source.Seed}, source})
}

func (f *fileEvidence) addSize(size uint64, o *Operation) {
	f.sizes = append(f.sizes, sizeReport{size, o})
	if size > 0 {
		f.observations = append(f.observations, observation{Range: rangeset.Range{Start: size - 1, End: size}, witness: o})
	}
}

// findSource returns a candidate that can have stored its payload at offset of
// file before witness ended, or nil.
func (e *evidenceCollector) findSource(candidates []*Operation, file string, offset uint64, witness *Operation) *Operation {
	prefix, _ := record.SplitFileName(file)
	for _, o := range candidates {
		isAtTarget := o.Kind == KindAppend && o.Name == prefix || o.Kind == KindWrite && o.Name == file && o.Offset == offset
		if isAtTarget && !e.precedes(witness, o) {
			return o
		}
	}
	return nil
}

// addRead records the bytes of a read. Writes are atomic, so a part of a payload
// also shows that the rest of it is written.
func (e *evidenceCollector) addRead(o *Operation) {
	file := e.getFile(o.Name)
	offset := o.Offset
	for _, span := range o.Data {
		spanRange := rangeset.Range{Start: offset, End: offset + span.Length}
		file.observations = append(file.observations, observation{Range: spanRange, witness: o, content: span})
		if len(span.Literal) == 0 {
			if source := e.findSource(e.writesBySeed[span.Seed], o.Name, offset-span.Position, o); source != nil && span.Position <= offset {
				file.addBlob(offset-span.Position, source, o)
			} else {
				e.addViolation("P2", fmt.Sprintf("read returned bytes at %v that no write can have stored there", spanRange), o)
			}
		}
		offset = spanRange.End
	}
	if offset != o.Offset+o.Length {
		e.addViolation("P1", fmt.Sprintf("read returned %d bytes, expected %d", offset-o.Offset, o.Length), o)
	}
}

func (e *evidenceCollector) addChunks(o *Operation) {
	var previousEnd uint64
	for _, chunk := range o.Entries {
		if chunk.Offset < previousEnd {
			e.addViolation("P2", fmt.Sprintf("chunk %v starts before the previous one ends", chunk.Range()), o)
		}
		previousEnd = chunk.Range().End
		e.addChunk(o.Name, chunk, o)
	}
}

func (e *evidenceCollector) addChunk(file string, chunk Descriptor, witness *Operation) {
	if source := e.findSource(e.writesByChecksum[chunk.Checksum], file, chunk.Offset, witness); source != nil && source.Length == chunk.Length {
		e.getFile(file).addBlob(chunk.Offset, source, witness)
	} else {
		e.addViolation("P2", fmt.Sprintf("no write can have stored chunk %v of file %s", chunk.Range(), file), witness)
	}
}
