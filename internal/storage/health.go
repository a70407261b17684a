package storage

import (
	"cmp"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"slices"
)

// Health is a summary of the disks and the catalog at one instant.
type Health struct {
	Disks []protocol.DiskStatus
	// PathsWithoutInodes are those of the disks that are full because too few inodes are free.
	PathsWithoutInodes []string
	// LostPaths are those of the disks that were declared lost.
	LostPaths []string
	// IsFull is true if no disk has space for new blobs. While an archive disk works, only those count.
	IsFull bool
	// LacksLogDisk is true once the last usable log disk is declared lost. That does not set IsFull.
	LacksLogDisk bool
	// IngestLimit is nil unless the archive has space. It is then the number of bytes per second that
	// the log disks can take until the archiver frees space.
	IngestLimit *uint64
	// ArchiveJobCount archive disks are taking data from the log disks.
	ArchiveJobCount int
	// ArchivedBytes is the length of log that was packed since Open.
	ArchivedBytes uint64
	// ReusedSegmentCount segments have overwritten a spare file since Open.
	ReusedSegmentCount uint64
	// IsExhausted is true from a write that failed for lack of space, or a measurement that
	// shows that every write would, until some disk has had space for some seconds.
	IsExhausted bool
	// HasForwardSpace is true if Write takes a forward, which it may do despite IsExhausted.
	HasForwardSpace bool
	// HasAllDisks is true if each disk was read completely and works, or was declared lost.
	HasAllDisks    bool
	IsCatalogReady bool
	// HasUninstalledPack is true while a received pack has a range that is not Indexed.
	HasUninstalledPack bool
	// ChecksumErrors counts the damage found since Open.
	ChecksumErrors uint64
	// RemovedExtentCount increases whenever a catalog rebuild shrinks LogState.Indexed, even briefly.
	RemovedExtentCount uint64

	// hasStalledLog is true while an operation hangs on the last usable log disk.
	hasStalledLog bool
	// hasArchive is true if archive disks are configured. archiveHeadroomBytes is the most that one of them takes.
	hasArchive                             bool
	archiveHeadroomBytes, logHeadroomBytes uint64
	// marginBytes of a disk that takes blobs must stay available.
	marginBytes uint64
}

// DeductPendingBytes returns h as it will be once the disks that take blobs have got pendingBytes of log.
func (h Health) DeductPendingBytes(pendingBytes uint64) Health {
	// A pack's index and checksums take some space too.
	pendingBytes += pendingBytes / 32
	h.Disks = slices.Clone(h.Disks)
	var headroomBytes uint64
	for index := range h.Disks {
		if disk := &h.Disks[index]; disk.IsArchive == h.hasArchive {
			deductedBytes := min(pendingBytes, disk.AvailableBytes-min(disk.AvailableBytes, h.marginBytes))
			disk.AvailableBytes, pendingBytes = disk.AvailableBytes-deductedBytes, pendingBytes-deductedBytes
			headroomBytes += disk.AvailableBytes - min(disk.AvailableBytes, h.marginBytes)
		}
	}
	h.IsFull = h.IsFull || headroomBytes == 0 && (!h.hasArchive || protocol.HasWorkingArchiveDisk(h.Disks))
	return h
}

// CanTakeArchived reports whether repair may copy a range that peers have in a pack of packBytes, on a server that lacks missingBytes.
// Log disks replace the archive only if all that fits in half of their free space: a part would complete nothing, and appends need the rest.
func (h *Health) CanTakeArchived(packBytes, missingBytes uint64) bool {
	return !h.hasArchive || packBytes <= h.archiveHeadroomBytes || missingBytes <= h.logHeadroomBytes/2
}

// Health does no I/O.
func (s *Store) Health() Health {
	state := s.extents.Health()
	space := s.archiver.MeasureSpace(state.IsFull)
	health := Health{
		Disks: state.Disks, PathsWithoutInodes: state.PathsWithoutInodes, LostPaths: state.LostPaths, LacksLogDisk: state.LacksLogDisk, IsExhausted: state.IsExhausted,
		HasAllDisks: state.HasAllDisks, IsCatalogReady: state.IsCatalogReady, HasUninstalledPack: state.HasUninstalledPack, RemovedExtentCount: state.RemovedExtentCount,
		IsFull: space.IsFull, IngestLimit: space.IngestLimit, ArchiveJobCount: space.JobCount, ArchivedBytes: s.archiver.ArchivedBytes(),
		HasForwardSpace: s.disks.HasForwardSpace(), ReusedSegmentCount: s.writer.ReusedSegmentCount(), ChecksumErrors: s.checksumErrors.Load(),
		hasStalledLog: state.HasOnlyStalledLogDisks, hasArchive: s.disks.HasArchive(), archiveHeadroomBytes: s.disks.MeasureArchiveHeadroom(),
	}
	health.logHeadroomBytes, _ = s.disks.MeasureLogSpace()
	health.marginBytes = 2 * (cmp.Or(s.config.ReserveBytes, defaultReserveBytes) + s.config.SegmentBytes)
	return health
}

// FindFault returns protocol.Heartbeat.StorageFault for health, a result of Health. It does no I/O.
func (s *Store) FindFault(health *Health, isSpaceLow bool) string {
	switch {
	case health.hasStalledLog:
		return "has a hung log disk"
	case s.archiver.IsLogCrowded():
		return "has log disks that are full of other files"
	case health.hasArchive && !protocol.HasWorkingArchiveDisk(health.Disks) && (isSpaceLow || health.IsFull || health.IsExhausted):
		return "has no working archive disk, and its log disks are full"
	}
	return ""
}

// UnarchivedBytes returns the committed bytes that wait for a pack. It does no I/O, and
// returns nil if the store does not archive.
func (s *Store) UnarchivedBytes() *uint64 { return s.archiver.UnarchivedBytes() }

// Probe writes and syncs a small file on a disk that new segments would use. It
// succeeds on a full disk, as long as that can store a projection.
func (s *Store) Probe() error { return s.disks.Probe() }

// StartProbes starts a test write on each idle disk. Health shows the results.
func (s *Store) StartProbes() { s.disks.StartProbes() }

// DeclareDisksLost stops using the disks with these IDs permanently. Their extents are
// Damaged until they are restored. Unknown IDs are ignored.
func (s *Store) DeclareDisksLost(ids []string) error { return s.disks.DeclareLost(ids) }
