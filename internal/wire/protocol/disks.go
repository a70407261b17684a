package protocol

import "slices"

// ListDiskIDs returns the IDs of those of disks that were ever formatted, and of the log disks among them.
func ListDiskIDs(disks []DiskStatus) (diskIDs, logDiskIDs []string) {
	for _, disk := range disks {
		if disk.ID == "" {
			continue
		}
		diskIDs = append(diskIDs, disk.ID)
		if !disk.IsArchive {
			logDiskIDs = append(logDiskIDs, disk.ID)
		}
	}
	return diskIDs, logDiskIDs
}

// HasWorkingLogDisk reports whether a log disk among disks is neither failed nor missing.
func HasWorkingLogDisk(disks []DiskStatus) bool { return hasWorkingDisk(disks, false) }

// HasWorkingArchiveDisk is HasWorkingLogDisk for the archive disks.
func HasWorkingArchiveDisk(disks []DiskStatus) bool { return hasWorkingDisk(disks, true) }

func hasWorkingDisk(disks []DiskStatus, isArchive bool) bool {
	return slices.ContainsFunc(disks, func(disk DiskStatus) bool {
		return disk.IsArchive == isArchive && (disk.State == DiskHealthy || disk.State == DiskFull)
	})
}
