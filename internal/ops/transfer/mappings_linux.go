package transfer

import (
	"bytes"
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

// sharedMapping is a mapping of the process at processDirectory, /proc/PID, that may write to its file.
type sharedMapping struct {
	processDirectory string
	isWritable       bool
}

// mappingsByFile is indexed by mapping.fileID.
type mappingsByFile map[[2]string][]sharedMapping

// writableMappings holds the files that had a shared mapping at the last scan.
var writableMappings struct {
	sync.Mutex
	fileIDs    mappingsByFile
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
		case slices.ContainsFunc(fileIDs[own.fileID], func(shared sharedMapping) bool { return shared.canWrite(own.fileID) }):
			return WritersPresent
		case isComplete:
			return WritersUnknown
		}
	}
	return WritersHidden
}

func listWritableMappings() (fileIDs mappingsByFile, isComplete bool) {
	writableMappings.Lock()
	defer writableMappings.Unlock()
	start := time.Now()
	if start.Before(writableMappings.expiryTime) {
		return writableMappings.fileIDs, writableMappings.isComplete
	}
	fileIDs = mappingsByFile{}
	paths, _ := filepath.Glob("/proc/[0-9]*/maps") // The pattern is valid.
	// The mount option hidepid omits the processes of other accounts.
	isComplete = slices.Contains(paths, "/proc/1/maps")
	for _, path := range paths {
		if fileIDs.addProcess(filepath.Dir(path)) != nil {
			isComplete = false
		}
	}
	writableMappings.fileIDs, writableMappings.isComplete = fileIDs, isComplete
	writableMappings.expiryTime = time.Now().Add(min(mappingReuseFactor*time.Since(start), closeTimeout/2))
	return fileIDs, isComplete
}

// addProcess adds the shared mappings of the process at processDirectory.
func (m mappingsByFile) addProcess(processDirectory string) error {
	content, err := readProcessFile(processDirectory, "maps")
	if err == nil && len(content) == 0 {
		// A main thread that has exited shows no mappings, but the other threads do.
		threadDirectories, _ := filepath.Glob(processDirectory + "/task/*") // The pattern is valid.
		for _, processDirectory = range threadDirectories {
			if content, err = readProcessFile(processDirectory, "maps"); err != nil || len(content) > 0 {
				break
			}
		}
	}
	for found := range parseMappings(content) {
		shared := sharedMapping{processDirectory, strings.Contains(found.permissions, "w")}
		if strings.HasSuffix(found.permissions, "s") && !slices.Contains(m[found.fileID], shared) {
			m[found.fileID] = append(m[found.fileID], shared)
		}
	}
	return err
}

// readProcessFile returns no error for a process that has ended.
func readProcessFile(processDirectory, name string) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(processDirectory, name))
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return content, nil
	}
	return content, err
}

// canWrite is also true if mprotect can make the mapping of fileID writable. Only smaps shows that,
// and the scan avoids that file, since reading it walks all page tables of the process.
func (m sharedMapping) canWrite(fileID [2]string) bool {
	if m.isWritable {
		return true
	}
	content, err := readProcessFile(m.processDirectory, "smaps")
	var current mapping
	for line := range bytes.Lines(content) {
		if flags, hasFlags := strings.CutPrefix(string(line), "VmFlags:"); !hasFlags {
			for found := range parseMappings(line) {
				current = found
			}
		} else if current.fileID == fileID && strings.HasSuffix(current.permissions, "s") && slices.Contains(strings.Fields(flags), "mw") {
			return true
		}
	}
	return err != nil
}
