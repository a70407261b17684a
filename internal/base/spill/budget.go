package spill

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// The free space is measured after each checkBytes of growth, and at checkInterval, since others fill the disk too.
const (
	checkBytes    = 1 << 20
	checkInterval = 250 * time.Millisecond
)

// ErrOverBudget is the failure of a collection whose file was deleted to stay within the Budget.
var ErrOverBudget = errors.New("the temporary files of this process have exceeded their share of the free space")

// Space describes a filesystem. Package filesystem, which has such a type, exists only on Linux.
type Space struct {
	AvailableBytes uint64
	IsInMemory     bool
}

// Budget bounds the temporary files of a process that shares their disk with more important data. It deletes the
// largest ones until the rest take at most half of the free space above KeptBytes. It is safe for concurrent use.
type Budget struct {
	KeptBytes uint64
	// MemoryBytes is a further limit on a filesystem in memory.
	MemoryBytes uint64
	// MeasureSpace measures the filesystem of os.TempDir.
	MeasureSpace func() (Space, error)

	// mutex guards the fields below.
	mutex          sync.Mutex
	fileSizes      map[*os.File]uint64
	uncheckedBytes uint64
}

// processBudget is nil while the files have no limit.
var processBudget atomic.Pointer[Budget]

// Enforce applies b to the files that the process writes from now on, until stop is called.
func (b *Budget) Enforce() (stop func()) {
	b.fileSizes = map[*os.File]uint64{}
	processBudget.Store(b)
	stopped := make(chan struct{})
	go func() {
		for ticks := time.Tick(checkInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
				b.mutex.Lock()
				b.deleteExcess()
				b.mutex.Unlock()
			}
		}
	}()
	return func() {
		processBudget.Store(nil)
		close(stopped)
	}
}

// recordWrite follows a write that ended at the offset end. b may be nil.
func (b *Budget) recordWrite(file *os.File, end uint64) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if previous := b.fileSizes[file]; end > previous {
		b.fileSizes[file] = end
		b.uncheckedBytes += end - previous
	}
	if b.uncheckedBytes >= checkBytes {
		b.deleteExcess()
	}
}

// removeFile follows the closing of file by its collection. b may be nil.
func (b *Budget) removeFile(file *os.File) {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.fileSizes, file)
	}
}

// deleteExcess needs the mutex. It closes a file, which frees its space, and makes its collection's next access fail.
func (b *Budget) deleteExcess() {
	b.uncheckedBytes = 0
	if len(b.fileSizes) == 0 {
		return
	}
	space, _ := b.MeasureSpace() // After a failure, no space counts as free.
	var usedBytes uint64
	for _, sizeBytes := range b.fileSizes {
		usedBytes += sizeBytes
	}
	freeBytes := space.AvailableBytes + usedBytes
	limitBytes := (freeBytes - min(freeBytes, b.KeptBytes)) / 2
	if space.IsInMemory {
		limitBytes = min(limitBytes, b.MemoryBytes)
	}
	for usedBytes > limitBytes {
		var largest *os.File
		for file, sizeBytes := range b.fileSizes {
			if sizeBytes > b.fileSizes[largest] {
				largest = file
			}
		}
		usedBytes -= b.fileSizes[largest]
		delete(b.fileSizes, largest)
		_ = largest.Close() // Its content is given up.
	}
}
