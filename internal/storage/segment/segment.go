// Package segment names, opens, scans and reads segments: append-only files of consecutive
// batches of one log. It keeps no state apart from FileCache, whose mutex is a leaf.
package segment

import (
	"fmt"
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

const (
	// LogsDirectory has one directory per log, below the root of a disk.
	LogsDirectory     = "logs"
	logNameFormat     = "%010d-%016x"
	segmentNameFormat = "%016x-%016x.log"
	indexNameFormat   = "%016x-%016x-%016x-%016x.idx"
	// generationShift divides a segment ID into a generation and random bits.
	generationShift = 40
)

// Segment identifies a file. A replacement has a higher ID than the file it replaces.
type Segment struct {
	Disk *disk.Disk
	Log  cluster.EpochID
	// Start is the log offset of the file's first byte.
	Start, ID uint64
}

// New draws the ID of a new file. generation is 0, or above that of the file that it replaces.
func New(runtime platform.Runtime, d *disk.Disk, log cluster.EpochID, start, generation uint64) Segment {
	return Segment{d, log, start, generation<<generationShift | runtime.Uint64()>>(64-generationShift)}
}

// Generation is the number of replacements that led to g.
func (g Segment) Generation() uint64 { return g.ID >> generationShift }

func formatLogName(log cluster.EpochID) string {
	return fmt.Sprintf(logNameFormat, log.Number, log.Checksum)
}

// ParseLogName decodes a name in LogsDirectory.
func ParseLogName(name string) (log cluster.EpochID, isValid bool) {
	_, err := fmt.Sscanf(name, "%d-%x", &log.Number, &log.Checksum)
	return log, err == nil && name == formatLogName(log)
}

// ParseFileName decodes the name of a segment, or of an index, whose range is not empty.
func ParseFileName(d *disk.Disk, log cluster.EpochID, name string) (g Segment, indexed rangeset.Range, isValid bool) {
	g = Segment{Disk: d, Log: log}
	if _, err := fmt.Sscanf(name, segmentNameFormat, &g.Start, &g.ID); err == nil {
		return g, indexed, name == filepath.Base(g.Path())
	}
	_, err := fmt.Sscanf(name, indexNameFormat, &g.Start, &g.ID, &indexed.Start, &indexed.End)
	return g, indexed, err == nil && !indexed.IsEmpty() && name == filepath.Base(g.IndexPath(indexed))
}

// Directory holds the files of g.Log on g.Disk.
func (g Segment) Directory() string {
	return filepath.Join(g.Disk.Path, LogsDirectory, formatLogName(g.Log))
}

// Path is that of the file of batches.
func (g Segment) Path() string {
	return filepath.Join(g.Directory(), fmt.Sprintf(segmentNameFormat, g.Start, g.ID))
}

// IndexPath is that of the index file of the extent r.
func (g Segment) IndexPath(r rangeset.Range) string {
	return filepath.Join(g.Directory(), fmt.Sprintf(indexNameFormat, g.Start, g.ID, r.Start, r.End))
}

func (g Segment) open(class diskqueue.Class, flags filesystem.Flags) (filesystem.File, error) {
	return disk.ConfirmAbsence(g.Disk, func() (filesystem.File, error) {
		return disk.RetryTransient(func() (filesystem.File, error) { return g.Disk.Bind(class).Open(g.Path(), flags) })
	})
}

// Create creates the file Path()+suffix and its directory.
func (g Segment) Create(suffix string) (filesystem.File, error) {
	if err := g.Disk.MakeDirectory(LogsDirectory, formatLogName(g.Log)); err != nil {
		return nil, err
	}
	return g.Disk.FileSystem.Open(g.Path()+suffix, filesystem.Create|filesystem.Direct)
}

// MeasureForRecovery returns the log offset at which a file ends. A file that will be
// adopted needs a sync, because after SIGKILL its last write may not be durable. If
// that sync fails, neither the size nor a read shows what a power loss would leave.
func (g Segment) MeasureForRecovery(needsSync bool) (end uint64, err error) {
	var size int64
	file, err := g.open(diskqueue.Live, 0)
	if err == nil {
		defer file.Close()
		if needsSync {
			err = file.Sync()
		}
	}
	if err == nil {
		size, err = disk.RetryTransient(file.Size)
	}
	g.Disk.CheckRecoveryError(err)
	return g.Start + uint64(size), err
}

// FindEnd returns the log offset at which a file ends, or its start if it is absent.
func (g Segment) FindEnd() (uint64, error) {
	sizeBytes, err := disk.ConfirmAbsence(g.Disk, func() (int64, error) {
		return disk.RetryTransient(func() (int64, error) { return MeasureFile(g.Disk, g.Path()) })
	})
	if disk.IsAbsent(err) {
		return g.Start, nil
	}
	return g.Start + uint64(sizeBytes), err
}

// MeasureFile returns the size of the file at path on d.
func MeasureFile(d *disk.Disk, path string) (sizeBytes int64, err error) {
	file, err := d.FileSystem.Open(path, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}
