package protocol

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// CheckUnused returns why the server that sent s cannot join a chain of m, or nil.
func (s *ServerStatus) CheckUnused(m *cluster.Map) error {
	if err := m.CheckReaderFormat(s.Name, s.MapFormat); err != nil {
		return err
	}
	isFailed := func(disk DiskStatus) bool { return disk.State == DiskFailed || disk.State == DiskMissing }
	switch {
	case s.Projection != nil:
		return fmt.Errorf("server %s holds data of chain %d: erase its disks and give it a new name", s.Name, s.Projection.Chain)
	case slices.ContainsFunc(s.Disks, isFailed):
		return fmt.Errorf("server %s has a failed or missing disk; see `chainstore status --json`", s.Name)
	case s.FindAbsentDiskKind() != "":
		return fmt.Errorf("server %s has no %s disk left: mount and format a new one", s.Name, s.FindAbsentDiskKind())
	case s.LacksSpace():
		return fmt.Errorf("server %s is full, so its chain would refuse appends: free space on its disks", s.Name)
	}
	return nil
}

// SumUsedBytes returns the space in use on the filesystems of the working disks. It bounds what a server's copy
// occupies. So does the length of its logs, which includes padding that packs omit.
func SumUsedBytes(disks []DiskStatus) (usedBytes uint64) {
	for _, disk := range disks {
		if disk.State == DiskHealthy || disk.State == DiskFull {
			usedBytes += disk.TotalBytes - min(disk.TotalBytes, disk.AvailableBytes)
		}
	}
	return usedBytes
}

// CheckSpace fails if the unused server that sent s cannot hold a chain's dataBytes.
func (s *ServerStatus) CheckSpace(dataBytes uint64) error {
	var availableBytes uint64
	for _, disk := range s.Disks {
		availableBytes += disk.AvailableBytes
	}
	if availableBytes < dataBytes {
		return fmt.Errorf("server %s has %d bytes available, but the chain has %d: add disks to it", s.Name, availableBytes, dataBytes)
	}
	return nil
}

// FindAbsentDiskKind returns "log" or "archive" if every configured disk of that kind was declared lost, or else "".
func (s *ServerStatus) FindAbsentDiskKind() string {
	hasDisk := func(isArchive bool) bool {
		return slices.ContainsFunc(s.Disks, func(disk DiskStatus) bool { return disk.IsArchive == isArchive })
	}
	switch {
	case !hasDisk(false):
		return "log"
	case s.UnarchivedBytes != nil && !hasDisk(true):
		return "archive"
	}
	return ""
}

// LacksSpace reports whether the server that sent s is full, or each of its log disks is.
func (s *ServerStatus) LacksSpace() bool {
	hasLogDisk := func(state DiskState) bool {
		return slices.ContainsFunc(s.Disks, func(disk DiskStatus) bool { return !disk.IsArchive && disk.State == state })
	}
	return s.IsFull || hasLogDisk(DiskFull) && !hasLogDisk(DiskHealthy)
}
