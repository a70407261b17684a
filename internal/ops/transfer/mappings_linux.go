package transfer

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A scan of all processes is reused for mappingReuseFactor times as long as it took.
const mappingReuseFactor = 10

// mapping is a line of /proc/PID/maps.
type mapping struct {
	addresses, permissions string
	// fileID is the device and the inode. On overlayfs they may differ from those of stat.
	fileID [2]string
}

// parseMappings parses the content of /proc/PID/maps.
func parseMappings(content []byte) iter.Seq[mapping] {
	return func(yield func(mapping) bool) {
		for line := range strings.Lines(string(content)) {
			if fields := strings.Fields(line); len(fields) >= 5 && !yield(mapping{fields[0], fields[1], [2]string(fields[3:5])}) {
				return
			}
		}
	}
}

// writableMappings holds the files that had a shared, writable mapping at the last scan.
var writableMappings struct {
	sync.Mutex
	fileIDs    map[[2]string]bool
	expiryTime time.Time
	// isComplete means that the scan could inspect every process of the PID namespace.
	isComplete bool
}

// probeMappings reports whether a process of this PID namespace can write file through a mapping.
func probeMappings(file *os.File) WriterState {
	probe, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return WritersHidden
	}
	defer func() { _ = unix.Munmap(probe) }() // It fails only for an invalid mapping.
	start := fmt.Sprintf("%08x-", uintptr(unsafe.Pointer(&probe[0])))
	content, _ := os.ReadFile("/proc/self/maps") // After an error no mapping matches.
	for own := range parseMappings(content) {
		if !strings.HasPrefix(own.addresses, start) {
			continue
		}
		switch fileIDs, isComplete := listWritableMappings(); {
		case fileIDs[own.fileID]:
			return WritersPresent
		case isComplete:
			return WritersUnknown
		}
	}
	return WritersHidden
}

func listWritableMappings() (fileIDs map[[2]string]bool, isComplete bool) {
	writableMappings.Lock()
	defer writableMappings.Unlock()
	start := time.Now()
	if start.Before(writableMappings.expiryTime) {
		return writableMappings.fileIDs, writableMappings.isComplete
	}
	fileIDs = map[[2]string]bool{}
	paths, _ := filepath.Glob("/proc/[0-9]*/maps") // The pattern is valid.
	// The mount option hidepid omits the processes of other accounts.
	isComplete = slices.Contains(paths, "/proc/1/maps")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if hasEnded := errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH); err != nil && !hasEnded {
			isComplete = false
		}
		for found := range parseMappings(content) {
			if strings.Contains(found.permissions, "w") && strings.HasSuffix(found.permissions, "s") {
				fileIDs[found.fileID] = true
			}
		}
	}
	writableMappings.fileIDs, writableMappings.isComplete = fileIDs, isComplete
	writableMappings.expiryTime = time.Now().Add(min(mappingReuseFactor*time.Since(start), closeTimeout/2))
	return fileIDs, isComplete
}
