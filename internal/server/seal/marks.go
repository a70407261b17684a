package seal

// This file decides which persist marks a final seal must reach. journal/mark-owners.md has the argument.

import (
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// unknownOwner is the key in Seal.Marks of a mark that no member is known to have reported.
	unknownOwner = ""
	// requiredBoundCount is 2 because one member may have an old disk, whose mark is intact and too low.
	requiredBoundCount = 2
)

// reportedMarks is Seal.Marks.
type reportedMarks map[string]cluster.ReportedMark

// loadMarks returns a copy of the marks of seal. A proposer of v0.6 stores only the highest one.
func loadMarks(seal cluster.Seal) reportedMarks {
	marks := reportedMarks{}
	maps.Copy(marks, seal.Marks)
	if seal.Mark > marks.findHighest() {
		marks[unknownOwner] = cluster.ReportedMark{Offset: seal.Mark}
	}
	return marks
}

// addReport records the mark in report.Logs[logIndex], which is the log of epoch. Only a report with isHeard changes more than the offset.
func (m reportedMarks) addReport(epoch *cluster.Projection, report protocol.SealResponse, logIndex int, isHeard bool) {
	log, owner := report.Logs[logIndex], report.Name
	if epoch.FindMember(owner) < 0 {
		owner = unknownOwner
	}
	mark := m[owner]
	if log.Mark > mark.Offset {
		mark.Offset, mark.IsBound = log.Mark, false
	}
	if logDiskIDs := epoch.LogDiskIDs[owner]; isHeard && len(logDiskIDs) > 0 {
		lacksIntactMark := func(diskID string) bool { return !slices.Contains(log.IntactMarkDiskIDs, diskID) }
		mark.IsEmptied = epoch.IsEmptied(owner, report.DiskIDs)
		mark.IsBound = mark.IsBound || !mark.IsEmptied && !slices.ContainsFunc(logDiskIDs, lacksIntactMark)
	}
	if mark.Offset > 0 || mark.IsBound {
		m[owner] = mark
	}
}

func (m reportedMarks) findHighest() (highest uint64) {
	for _, mark := range m {
		highest = max(highest, mark.Offset)
	}
	return highest
}

// findRequiredLength returns the highest mark on which a receipt of epoch may depend. A receipt needs the mark of every
// member, so that excludes the mark of a departed or emptied member if requiredBoundCount others are bounded below it.
func (m reportedMarks) findRequiredLength(epoch *cluster.Projection, chain *cluster.Chain) (length uint64) {
	for owner, mark := range m {
		boundCount := 0
		for _, other := range m {
			if other.IsBound && other.Offset < mark.Offset {
				boundCount++
			}
		}
		isOwnerGone := owner != unknownOwner && (mark.IsEmptied || chain.HasDeparted(owner, epoch))
		if !isOwnerGone || boundCount < requiredBoundCount {
			length = max(length, mark.Offset)
		}
	}
	return length
}

// storeIn records m in seal, which is provisional, because a server that is heard or lost does not report again.
func (m reportedMarks) storeIn(seal *cluster.Seal) {
	if len(m) > 0 {
		seal.Marks = m
	}
	if highest := m.findHighest(); highest > seal.Length {
		seal.Mark = highest
	}
}
