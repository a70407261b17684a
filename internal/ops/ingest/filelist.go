package ingest

// This file holds the sorted files of a run, beyond maxMemoryFiles in temporary files. See journal/bugs/clients-sync-many-files-exceeds-memory-limit.md.

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// memoryBytesPerFile lets the collections of a run take about an eighth of the cgroup's limit.
	memoryBytesPerFile = 4096
	pageFileCount      = 64
)

// maxMemoryFiles bounds each collection of a run's files. Without a memory limit no run reaches it. A temporary
// file has no name, and the garbage collector closes it with its collection. Tests change it.
var maxMemoryFiles = max(resources.ReadLimits().MemoryBytes/memoryBytesPerFile, pageFileCount)

var listedFileFormat = spill.Format[listedFile]{
	SizeBytes: 128 + record.MaxNameBytes,
	Append:    appendListedFile,
	Decode:    func(data []byte) listedFile { return readListedFile(codec.NewDecoder(data)) },
}

func appendListedFile(data []byte, file *listedFile) []byte {
	data = append(codec.AppendString(data, file.Path), file.SHA256[:]...)
	version := file.version
	for _, field := range []uint64{uint64(version.SizeBytes), uint64(version.ModificationUnixNanos), uint64(version.ChangeUnixNanos), version.Inode} {
		data = codec.AppendUint64(data, field)
	}
	return data
}

func readListedFile(decoder *codec.Decoder) (file listedFile) {
	file.Path = decoder.ReadString()
	copy(file.SHA256[:], decoder.ReadBytes(uint64(len(file.SHA256))))
	file.version.SizeBytes = int64(decoder.ReadUint64())
	file.version.ModificationUnixNanos = int64(decoder.ReadUint64())
	file.version.ChangeUnixNanos = int64(decoder.ReadUint64())
	file.version.Inode = decoder.ReadUint64()
	return file
}

func comparePaths(a, b listedFile) int { return cmp.Compare(a.Path, b.Path) }

// fileList is immutable, and safe for concurrent use. After a failed read it lacks files for good, which checkReads reports.
type fileList struct {
	count int
	pages []filePage

	mutex   sync.Mutex
	spilled spill.Queue
}

// filePage has either files, or the location of their encoding in fileList.spilled.
type filePage struct {
	firstPath string
	files     []listedFile
	offset    int64
	sizeBytes int
}

// fill takes the entries of sorter.
func (l *fileList) fill(sorter *spill.Sorter[listedFile]) error {
	var offset int64
	for sorter.Sort(); sorter.Peek() != nil; {
		page := filePage{firstPath: sorter.Peek().Path, files: make([]listedFile, 0, pageFileCount), offset: offset}
		for len(page.files) < pageFileCount && sorter.Peek() != nil {
			page.files = append(page.files, sorter.Pop())
		}
		l.count += len(page.files)
		if l.count > maxMemoryFiles {
			var data []byte
			for index := range page.files {
				data = appendListedFile(data, &page.files[index])
			}
			l.spilled.Write(data)
			page.files, page.sizeBytes = nil, len(data)
			offset += int64(len(data))
		}
		l.pages = append(l.pages, page)
	}
	return cmp.Or(sorter.Err(), l.checkReads())
}

func (l *fileList) checkReads() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.spilled.Err()
}

func (l *fileList) readPage(page filePage) (files []listedFile) {
	if page.files != nil {
		return page.files
	}
	data := make([]byte, page.sizeBytes)
	l.mutex.Lock()
	l.spilled.Peek(data, page.offset)
	l.mutex.Unlock()
	if l.checkReads() != nil {
		return nil
	}
	files = make([]listedFile, 0, pageFileCount)
	for decoder := codec.NewDecoder(data); len(decoder.Remaining()) > 0 && decoder.Err() == nil; {
		files = append(files, readListedFile(decoder))
	}
	return files
}

// listFiles returns the files in the order of their paths.
func (l *fileList) listFiles() iter.Seq[listedFile] {
	return func(yield func(listedFile) bool) {
		for _, page := range l.pages {
			for _, file := range l.readPage(page) {
				if !yield(file) {
					return
				}
			}
		}
	}
}

func (l *fileList) findFile(path string) (file listedFile, isListed bool) {
	index, isFirst := slices.BinarySearchFunc(l.pages, path, func(page filePage, path string) int { return cmp.Compare(page.firstPath, path) })
	if !isFirst {
		index--
	}
	if index < 0 {
		return file, false
	}
	files := l.readPage(l.pages[index])
	if index, isListed = slices.BinarySearchFunc(files, path, func(file listedFile, path string) int { return cmp.Compare(file.Path, path) }); isListed {
		file = files[index]
	}
	return file, isListed
}
