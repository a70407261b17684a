package transfer

import (
	"fmt"
	"iter"
	"os"
	"path/filepath"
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

// listMappings returns nothing for a process that has ended or that belongs to another user.
func listMappings(path string) iter.Seq[mapping] {
	return func(yield func(mapping) bool) {
		content, _ := os.ReadFile(path)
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
}

// isMappedForWriting reports whether a process that this one may inspect can write file through a mapping.
func isMappedForWriting(file *os.File) bool {
	probe, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return false // No process can map such a file.
	}
	defer func() { _ = unix.Munmap(probe) }() // It fails only for an invalid mapping.
	start := fmt.Sprintf("%08x-", uintptr(unsafe.Pointer(&probe[0])))
	for own := range listMappings("/proc/self/maps") {
		if strings.HasPrefix(own.addresses, start) {
			return listWritableMappings()[own.fileID]
		}
	}
	return false
}

func listWritableMappings() map[[2]string]bool {
	writableMappings.Lock()
	defer writableMappings.Unlock()
	start := time.Now()
	if start.Before(writableMappings.expiryTime) {
		return writableMappings.fileIDs
	}
	fileIDs := map[[2]string]bool{}
	paths, _ := filepath.Glob("/proc/[0-9]*/maps") // The pattern is valid.
	for _, path := range paths {
		for found := range listMappings(path) {
			if strings.Contains(found.permissions, "w") && strings.HasSuffix(found.permissions, "s") {
				fileIDs[found.fileID] = true
			}
		}
	}
	writableMappings.fileIDs = fileIDs
	writableMappings.expiryTime = time.Now().Add(min(mappingReuseFactor*time.Since(start), closeTimeout/2))
	return fileIDs
}
