// Package segment names, opens, scans and reads segments: append-only files of consecutive
// batches of one log. It keeps no state apart from FileCache, whose mutex precedes only that of a disk.PinSet.
package segment

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

const (
	// LogsDirectory has one directory per log, below the root of a disk.
	LogsDirectory     = "logs"
	logNameFormat     = "%010d-%016x"
	segmentNameFormat = "%016x-%016x.log"
	indexNameFormat   = "%016x-%016x-%016x-%016x.idx"
	packNameFormat    = "%016x-%016x-%016x.pack"
	// A pack has an index file only if its own summary cannot be used.
	packIndexNameFormat = packNameFormat + "-%016x-%016x.idx"
	// generationShift divides a segment ID into a generation and random bits.
	generationShift = 40
)

// Segment identifies a file. A replacement has a higher ID than the file it replaces.
type Segment struct {
	Disk *disk.Disk
	Log  cluster.EpochID
	// Start is the log offset of the file's first byte.
	Start, ID uint64
	// PackEnd is the log offset at which a pack ends, or 0 for a file of batches.
	PackEnd uint64
}

// New draws the ID of a new file. generation is 0, or above that of the file that it replaces.
func New(runtime platform.Runtime, d *disk.Disk, log cluster.EpochID, start, generation uint64) Segment {
	return Segment{Disk: d, Log: log, Start: start, ID: drawID(runtime, generation)}
}

func drawID(runtime platform.Runtime, generation uint64) uint64 {
	return generation<<generationShift | runtime.Uint64()>>(64-generationShift)
}

// NewPack is New for the pack id.
func NewPack(runtime platform.Runtime, d *disk.Disk, id pack.ID, generation uint64) Segment {
	g := New(runtime, d, id.Log, id.Start, generation)
	g.PackEnd = id.End
	return g
}

// Generation is the number of replacements that led to g.
func (g Segment) Generation() uint64 { return g.ID >> generationShift }

func formatLogName(log cluster.EpochID) string {
	return fmt.Sprintf(logNameFormat, log.Number, log.Checksum)
}

// ParseLogName decodes a name in LogsDirectory.
func ParseLogName(name string) (log cluster.EpochID, isValid bool) {
	// An invalid part yields a number that is formatted differently.
	number, checksum, _ := strings.Cut(name, "-")
	log.Number, _ = strconv.ParseUint(number, 10, 64)
	log.Checksum, _ = strconv.ParseUint(checksum, 16, 64)
	return log, name == formatLogName(log)
}

// ParseFileName decodes the name of a segment or pack, or of an index, whose range is not empty.
func ParseFileName(d *disk.Disk, log cluster.EpochID, name string) (g Segment, indexed rangeset.Range, isValid bool) {
	g = Segment{Disk: d, Log: log}
	if _, err := fmt.Sscanf(name, segmentNameFormat, &g.Start, &g.ID); err == nil {
		return g, indexed, name == filepath.Base(g.Path())
	}
	if _, err := fmt.Sscanf(name, packNameFormat, &g.Start, &g.ID, &g.PackEnd); err == nil {
		if g.PackEnd <= g.Start || (g.Start|g.PackEnd)%batch.Alignment != 0 {
			return g, indexed, false
		}
		if name == filepath.Base(g.Path()) {
			return g, indexed, true
		}
		_, err = fmt.Sscanf(name, packIndexNameFormat, &g.Start, &g.ID, &g.PackEnd, &indexed.Start, &indexed.End)
		return g, indexed, err == nil && !indexed.IsEmpty() && name == filepath.Base(g.IndexPath(indexed))
	}
	g.PackEnd = 0
	_, err := fmt.Sscanf(name, indexNameFormat, &g.Start, &g.ID, &indexed.Start, &indexed.End)
	return g, indexed, err == nil && !indexed.IsEmpty() && name == filepath.Base(g.IndexPath(indexed))
}

// Directory holds the files of g.Log on g.Disk.
func (g Segment) Directory() string {
	return filepath.Join(g.Disk.Path, LogsDirectory, formatLogName(g.Log))
}

// Path is that of the file of batches, or of the pack.
func (g Segment) Path() string {
	if g.IsPack() {
		return filepath.Join(g.Directory(), fmt.Sprintf(packNameFormat, g.Start, g.ID, g.PackEnd))
	}
	return filepath.Join(g.Directory(), fmt.Sprintf(segmentNameFormat, g.Start, g.ID))
}

// IndexPath is that of the index file of the extent r.
func (g Segment) IndexPath(r rangeset.Range) string {
	if g.IsPack() {
		return filepath.Join(g.Directory(), fmt.Sprintf(packIndexNameFormat, g.Start, g.ID, g.PackEnd, r.Start, r.End))
	}
	return filepath.Join(g.Directory(), fmt.Sprintf(indexNameFormat, g.Start, g.ID, r.Start, r.End))
}

// open returns a file whose offset 0 is the log offset g.Start.
func (g Segment) open(class diskqueue.Class, flags filesystem.Flags) (filesystem.File, error) {
	file, err := g.openRaw(class, flags)
	if err != nil || !g.IsPack() {
		return file, err
	}
	return &packFile{file, logReader{pack: pack.Reader{ID: g.PackID(), File: file}}}, nil
}

func (g Segment) openRaw(class diskqueue.Class, flags filesystem.Flags) (filesystem.File, error) {
	unpin := g.Disk.Pins.Add(g.ID)
	file, err := disk.ConfirmAbsence(g.Disk, func() (filesystem.File, error) {
		return disk.RetryTransient(func() (filesystem.File, error) { return g.Disk.Bind(class).Open(g.Path(), flags) })
	})
	if err != nil {
		unpin()
		return nil, err
	}
	return pinnedFile{file, unpin}, nil
}

// pinnedFile is not overwritten by another segment until it is closed.
type pinnedFile struct {
	filesystem.File
	unpin func()
}

func (f pinnedFile) Close() error {
	defer f.unpin()
	return f.File.Close()
}

// Create creates the file Path()+suffix, for direct writes, and its directory.
func (g Segment) Create(suffix string) (filesystem.File, error) {
	return g.create(suffix, filesystem.Direct)
}

// CreateWithFlags is Create for the file Path(). Without filesystem.Direct its content stays in the page cache.
func (g Segment) CreateWithFlags(flags filesystem.Flags) (filesystem.File, error) {
	return g.create("", flags)
}

func (g Segment) create(suffix string, flags filesystem.Flags) (file filesystem.File, err error) {
	err = g.createInDirectory(func() (err error) {
		file, err = g.Disk.FileSystem.Open(g.Path()+suffix, filesystem.Create|flags)
		return err
	})
	return file, err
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

// ReadStamp returns the stamp of the file.
func (g Segment) ReadStamp() (filesystem.Stamp, error) {
	return disk.ConfirmAbsence(g.Disk, func() (filesystem.Stamp, error) {
		return disk.RetryTransient(func() (filesystem.Stamp, error) { return filesystem.ReadStamp(g.Disk.FileSystem, g.Path()) })
	})
}

// FindEnd returns the log offset at which a file ends, or its start if it is absent.
func (g Segment) FindEnd() (uint64, error) {
	stamp, err := g.ReadStamp()
	if disk.IsAbsent(err) {
		return g.Start, nil
	}
	return g.ComputeEnd(stamp), err
}

// ComputeEnd returns the log offset at which the file ends while it has stamp.
func (g Segment) ComputeEnd(stamp filesystem.Stamp) uint64 {
	return cmp.Or(g.PackEnd, g.Start+uint64(stamp.SizeBytes))
}

// MeasureStoredEnd returns the log offset at which a file ends, and its stamp. That offset is the start of a pack that is shorter than its header states.
func (g Segment) MeasureStoredEnd(class diskqueue.Class) (end uint64, stamp filesystem.Stamp, err error) {
	file, err := g.openRaw(class, filesystem.Direct)
	if err != nil {
		return 0, stamp, err
	}
	defer file.Close()
	stamp, err = disk.RetryTransient(file.Stamp)
	if err != nil || !g.IsPack() {
		return g.Start + uint64(stamp.SizeBytes), stamp, err
	}
	header, err := pack.Reader{ID: g.PackID(), File: retryingReader{file}}.ReadHeader()
	if err != nil || uint64(stamp.SizeBytes) < header.FileBytes() {
		return g.Start, stamp, err
	}
	return g.PackEnd, stamp, nil
}
