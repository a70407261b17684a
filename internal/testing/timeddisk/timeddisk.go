// Package timeddisk adds a device's timing and a page cache to a simulated filesystem.
// It runs only in the simulation's scheduler.
package timeddisk

import (
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

const (
	hangPollInterval = 10 * time.Millisecond
	// syncRequestCount is the number of successive device requests of a journal commit.
	syncRequestCount = 3
)

// Model describes a device that serves requests in arrival order.
type Model struct {
	// SeekTime precedes every request that does not start where the previous one ended.
	SeekTime       time.Duration
	BytesPerSecond float64
	// ChannelCount requests are served at a time.
	ChannelCount int
}

var (
	// HardDisk is a 7,200 rpm disk.
	HardDisk = Model{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200e6, ChannelCount: 1}
	// SSD serves 320,000 small reads a second.
	SSD = Model{SeekTime: 200 * time.Microsecond, BytesPerSecond: 200e6, ChannelCount: 64}
)

// PageCacheReader is a file that can be read without the delays that its filesystem gives a device read.
type PageCacheReader interface {
	ReadPageCache(destination []byte, offset int64) (int, error)
}

// Disk is a FileSystem whose files under one directory are on a timed device.
type Disk struct {
	filesystem.FileSystem
	// Model may be changed at any time, except for its ChannelCount.
	Model
	// IsHung keeps requests from completing.
	IsHung bool
	// IsCacheDisabled makes every read reach the device, as if the data were far larger than memory.
	IsCacheDisabled bool
	// Counters may be reset.
	Counters

	scheduler *scheduler.Scheduler
	directory string
	// idleTimes holds when each channel finishes its requests.
	idleTimes []time.Duration
	depth     int
	// The previous request ended at offset of path.
	path   string
	offset uint64
	cached map[string]rangeset.Set
}

// Counters describe the requests that reached the device.
type Counters struct {
	RequestCount, SeekCount, MaxDepth int
	TransferredBytes                  uint64
}

// New puts the files of fileSystem whose paths start with directory on a device.
// Those files must implement PageCacheReader.
func New(s *scheduler.Scheduler, fileSystem filesystem.FileSystem, directory string, model Model) *Disk {
	return &Disk{
		FileSystem: fileSystem, Model: model, scheduler: s, directory: directory,
		idleTimes: make([]time.Duration, model.ChannelCount), cached: map[string]rangeset.Set{},
	}
}

// DropCache empties the page cache.
func (d *Disk) DropCache() { clear(d.cached) }

func (d *Disk) transfer(path string, r rangeset.Range) { d.submit(path, r)() }

// submit starts one request per range, and returns a function that waits for all.
func (d *Disk) submit(path string, ranges ...rangeset.Range) (wait func()) {
	d.depth += len(ranges)
	d.MaxDepth = max(d.MaxDepth, d.depth)
	now := d.scheduler.Now()
	endTime := now
	for _, r := range ranges {
		serviceTime := time.Duration(float64(r.Length()) / d.BytesPerSecond * float64(time.Second))
		if path != d.path || r.Start != d.offset || r.IsEmpty() {
			serviceTime += d.SeekTime
			d.SeekCount++
		}
		d.path, d.offset = path, r.End
		d.RequestCount++
		d.TransferredBytes += r.Length()
		channel := slices.Index(d.idleTimes, slices.Min(d.idleTimes))
		d.idleTimes[channel] = max(d.idleTimes[channel], now) + serviceTime
		endTime = max(endTime, d.idleTimes[channel])
	}
	return func() {
		defer func() { d.depth -= len(ranges) }()
		d.scheduler.Sleep(endTime - d.scheduler.Now())
		for d.IsHung {
			d.scheduler.Sleep(hangPollInterval)
		}
	}
}

// Open implements filesystem.FileSystem.
func (d *Disk) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	opened, err := d.FileSystem.Open(path, flags)
	if err != nil || !strings.HasPrefix(path, d.directory) {
		return opened, err
	}
	timed := &file{opened, d, path}
	if flags == 0 && !d.IsCacheDisabled {
		return cachedFile{timed}, nil
	}
	return timed, nil
}

type file struct {
	filesystem.File
	disk *Disk
	path string
}

func makeRange(offset int64, length int) rangeset.Range {
	return rangeset.Range{Start: uint64(offset), End: uint64(offset) + uint64(length)}
}

func (f *file) ReadAt(destination []byte, offset int64) (int, error) {
	f.disk.transfer(f.path, makeRange(offset, len(destination)))
	return f.File.ReadAt(destination, offset)
}

func (f *file) WriteBuffers(buffers [][]byte, offset int64) error {
	sizeBytes := 0
	for _, data := range buffers {
		sizeBytes += len(data)
	}
	f.disk.transfer(f.path, makeRange(offset, sizeBytes))
	return f.File.WriteBuffers(buffers, offset)
}

func (f *file) Sync() error {
	for range syncRequestCount {
		f.disk.transfer("", rangeset.Range{})
	}
	return f.File.Sync()
}

// cachedFile implements filesystem.CachedFile. The cache holds no bytes, only their ranges.
type cachedFile struct{ *file }

func (f cachedFile) IsCached(r rangeset.Range) bool { return f.disk.cached[f.path].Contains(r) }

func (f cachedFile) ReadCached(destination []byte, offset int64) bool {
	if !f.IsCached(makeRange(offset, len(destination))) {
		return false
	}
	_, err := f.File.(PageCacheReader).ReadPageCache(destination, offset)
	return err == nil
}

func (f cachedFile) StartLoad(ranges []rangeset.Range) (wait func() error) {
	var missing []rangeset.Range
	for _, r := range ranges {
		missing = append(missing, f.disk.cached[f.path].Gaps(r)...)
	}
	if len(missing) == 0 {
		return func() error { return nil }
	}
	waitForDevice := f.disk.submit(f.path, missing...)
	return func() error {
		waitForDevice()
		for _, r := range missing {
			f.disk.cached[f.path] = f.disk.cached[f.path].Add(r)
		}
		return nil
	}
}

func (f cachedFile) ReadAt(destination []byte, offset int64) (int, error) {
	_ = f.StartLoad([]rangeset.Range{makeRange(offset, len(destination))})() // It never fails.
	return f.File.ReadAt(destination, offset)
}
