package storage

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// CreateMarkFiles is mark.Set.CreateFiles.
func (s *Store) CreateMarkFiles(log cluster.EpochID) { s.marks.CreateFiles(log) }

// WriteMark durably records that Write has stored log below offset. Calls for one log must not overlap, but may overlap Write.
func (s *Store) WriteMark(log cluster.EpochID, offset uint64) error {
	err := s.marks.Write(log, offset, s.writer.FindLatestDisk(log))
	if filesystem.IsNoSpace(err) {
		err = fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	if err != nil {
		return fmt.Errorf("write mark %d of log %v: %w", offset, log, err)
	}
	return nil
}

// FindMark returns the highest persist mark of log on the disks that were read, or 0. It does no I/O.
func (s *Store) FindMark(log cluster.EpochID) uint64 { return s.marks.FindHighest(log) }

// DescribeMarks is mark.Set.Describe.
func (s *Store) DescribeMarks(log cluster.EpochID) (highest uint64, intactDiskIDs []string) {
	return s.marks.Describe(log)
}

// RemoveFinalMarks is mark.Set.RemoveFinal.
func (s *Store) RemoveFinalMarks(isFinal func(cluster.EpochID) bool) { s.marks.RemoveFinal(isFinal) }

// TestLogDiskSpeed is mark.Set.TestDiskSpeed.
func (s *Store) TestLogDiskSpeed() { s.marks.TestDiskSpeed() }

// HasSlowLogDisk is mark.Set.HasSlowDisk.
func (s *Store) HasSlowLogDisk() bool { return s.marks.HasSlowDisk() }
