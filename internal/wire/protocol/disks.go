package protocol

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
