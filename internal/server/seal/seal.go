// Package seal computes the seals and the member order of the next epoch from
// the reports of sealed servers. It does no I/O.
package seal

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListOpenSeals returns the seals that the epoch after history must state: the
// provisional ones, and an initial one for the last epoch.
func ListOpenSeals(history *cluster.History) []cluster.Seal {
	base := history.Latest()
	if base == nil {
		return nil
	}
	initial := cluster.Seal{Epoch: base.Epoch}
	if base.IsWritable() { // A one-member epoch has no log.
		initial.PendingMembers = listMemberNames(base)
	}
	return append(history.ProvisionalSeals(), initial)
}

func listMemberNames(epoch *cluster.Projection) (names []string) {
	for _, member := range epoch.Members {
		names = append(names, member.Name)
	}
	return names
}

// IsFenced reports whether base can no longer commit or confirm once the servers
// in sealedNames are sealed, so that an epoch with memberCount members may
// follow it. A process that answers to a member's name is that member or
// its successor.
func IsFenced(base *cluster.Projection, chain *cluster.Chain, sealedNames []string, memberCount int) bool {
	if base == nil || !base.IsWritable() && memberCount >= 2 {
		return memberCount >= 2
	}
	// A restore needs the declaration that the members are powered off.
	return chain.Gap.FindLog(base.Epoch) != nil || slices.ContainsFunc(base.Members, func(member cluster.Member) bool {
		return slices.Contains(sealedNames, member.Name) || chain.IsLost(member.Name)
	})
}

// Resolution is the outcome of sealing.
type Resolution struct {
	Seals []cluster.Seal
	// Extensions must be held by every member of the next epoch before it is
	// committed. They correspond to Seals, and may be empty.
	Extensions []rangeset.Range
	// Corrupt holds the part of each extension that no server can supply. It may have been
	// acknowledged, so it must read as lost and never as unwritten.
	Corrupt []rangeset.Set
}

// FindMergeRanges returns the ranges of a log of which reports have only damaged copies, unless
// a witness holds all that was acknowledged. logIndex is the log's index in ListOpenSeals.
func FindMergeRanges(reports []protocol.SealResponse, logIndex int) rangeset.Set {
	var damaged, held rangeset.Set
	for _, report := range reports {
		log := report.Logs[logIndex]
		if log.IsWitness {
			return nil
		}
		damaged = addFragments(damaged, log.Fragments)
		held = held.Union(log.Held)
	}
	return damaged.Subtract(held)
}

func addFragments(ranges rangeset.Set, fragments []protocol.Fragment) rangeset.Set {
	for _, fragment := range fragments {
		ranges = ranges.Add(fragment.Range)
	}
	return ranges
}

// findCorruptRanges returns the batches that were written completely and then damaged on two
// members of epoch, or on the only one that remains. A single such copy beside a member
// without one is evidence that the batch was never committed.
func findCorruptRanges(epoch *cluster.Projection, chain *cluster.Chain, reports []protocol.SealResponse, logIndex int) rangeset.Set {
	var onOneMember, onTwoMembers rangeset.Set
	for _, report := range reports {
		corrupt := report.Logs[logIndex].Corrupt
		if epoch.FindMember(report.Name) >= 0 {
			onTwoMembers = onTwoMembers.Union(onOneMember.Intersect(corrupt))
			onOneMember = onOneMember.Union(corrupt)
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(epoch.Members), func(member cluster.Member) bool { return chain.HasDeparted(member.Name, epoch) })
	if len(remaining) < 2 {
		return onOneMember
	}
	return onTwoMembers
}

// Resolve computes the seals of an epoch with memberCount members that follows
// history. The logs of each report correspond to ListOpenSeals.
func Resolve(history *cluster.History, reports []protocol.SealResponse, chain *cluster.Chain, memberCount int) Resolution {
	var resolution Resolution
	for index, seal := range ListOpenSeals(history) {
		var held, corrupt, ambiguous rangeset.Set
		hasWitness, marks := false, loadMarks(seal)
		if log := chain.Gap.FindLog(seal.Epoch); log != nil {
			// Its members are gone, and its lost end will cover what they had marked.
			seal, marks = cluster.Seal{Epoch: seal.Epoch, Length: max(seal.Length, log.Length)}, reportedMarks{}
		}
		heard := map[string]rangeset.Set{}
		epoch := history.Find(seal.Epoch)
		for _, report := range reports {
			log := report.Logs[index]
			held, hasWitness = held.Union(log.Held), hasWitness || log.IsWitness
			ambiguous = ambiguous.Union(log.Ambiguous)
			seal.Length = max(seal.Length, log.Watermark)
			marks.addReport(epoch, report, index, report.HasAllDisks && memberCount >= 2)
			if report.HasAllDisks {
				heard[report.Name] = addFragments(log.Held, log.Fragments)
			}
		}
		extension := rangeset.Range{Start: seal.Length, End: seal.Length}
		// A lone survivor exposes only what was committed, and counts no server as heard.
		if memberCount >= 2 {
			extension.End = held.ContiguousEnd(seal.Length)
			seal.Length = extension.End
			emptiedMembers := listEmptiedMembers(seal, epoch, chain, reports)
			for _, name := range emptiedMembers {
				delete(heard, name)
			}
			seal.PendingMembers = removeDeparted(seal, epoch, chain, heard)
			seal = removeHeard(seal, heard)
			seal.EmptiedMembers = emptiedMembers
			if hasWitness {
				seal.PendingMembers, seal.BeyondGap, seal.EmptiedMembers = nil, nil, nil
			} else if seal.IsFinal() {
				// No further copy can appear, so the log now extends across the corrupt batches, those that may be
				// payload bytes, and all that every member may have marked as synced: any of them may have a receipt.
				mark := marks.findRequiredLength(epoch, chain)
				corrupt = findCorruptRanges(epoch, chain, reports, index).Union(ambiguous).Add(rangeset.Range{End: mark}).Subtract(held)
				extension.End = held.Union(corrupt).ContiguousEnd(seal.Length)
				seal.Length = extension.End
			}
		}
		// The mirror does not know where the log ends. Even one without a log stands for the epochs that it may lack.
		if chain.IsGapOpen(seal.Epoch) {
			seal = cluster.Seal{Epoch: seal.Epoch, Length: seal.Length, PendingMembers: listMemberNames(epoch)}
		}
		seal.Mark, seal.Marks = 0, nil
		if !seal.IsFinal() {
			marks.storeIn(&seal)
		}
		resolution.Seals = append(resolution.Seals, seal)
		resolution.Extensions = append(resolution.Extensions, extension)
		resolution.Corrupt = append(resolution.Corrupt, corrupt.Intersect(rangeset.Set{}.Add(extension)))
	}
	return resolution
}

// listEmptiedMembers returns the next Seal.EmptiedMembers. It is empty once a member that
// has kept its log disks is heard, or the epoch is waived.
func listEmptiedMembers(seal cluster.Seal, epoch *cluster.Projection, chain *cluster.Chain, reports []protocol.SealResponse) (names []string) {
	if chain.IsLogEndSettled(seal, epoch) {
		return nil
	}
	for _, name := range seal.PendingMembers {
		index := slices.IndexFunc(reports, func(report protocol.SealResponse) bool { return report.Name == name && report.HasAllDisks })
		if index >= 0 && !epoch.IsEmptied(name, reports[index].DiskIDs) {
			return nil
		}
		if index >= 0 || slices.Contains(seal.EmptiedMembers, name) {
			names = append(names, name)
		}
	}
	return names
}

// CollectLogDiskIDs returns the Configuration.LogDiskIDs of an epoch whose members have sent reports.
func CollectLogDiskIDs(reports []protocol.SealResponse) map[string][]string {
	logDiskIDs := map[string][]string{}
	for _, report := range reports {
		if len(report.LogDiskIDs) > 0 {
			logDiskIDs[report.Name] = report.LogDiskIDs
		}
	}
	return logDiskIDs
}

// SelectLogFormat returns the format of the log of an epoch whose members have sent reports, under a map of mapFormat.
// Marks need a map that excludes the releases which would ignore them.
func SelectLogFormat(mapFormat int, reports []protocol.SealResponse) cluster.LogFormat {
	if mapFormat < cluster.MarkFormat || slices.ContainsFunc(reports, func(report protocol.SealResponse) bool { return report.HasSlowLogDisk }) {
		return cluster.UnambiguousLog
	}
	return cluster.MarkedLog
}

// removeDeparted returns the pending members of seal without those that have departed. While no
// member is heard they stay listed, so that a seal never becomes final at a length that nobody knows.
func removeDeparted(seal cluster.Seal, epoch *cluster.Projection, chain *cluster.Chain, heard map[string]rangeset.Set) []string {
	isAnyHeard := slices.ContainsFunc(seal.PendingMembers, func(name string) bool {
		_, isHeard := heard[name]
		return isHeard
	})
	return slices.DeleteFunc(slices.Clone(seal.PendingMembers), func(name string) bool {
		return isAnyHeard && chain.HasDeparted(name, epoch) || chain.IsExcused(name, seal, epoch)
	})
}

// removeHeard returns seal without the members in heard, which maps each to the ranges
// that it stores, intact or damaged. While any other member is pending, one that stores more
// than the seal covers stays listed: only a later report can make those batches visible.
func removeHeard(seal cluster.Seal, heard map[string]rangeset.Set) cluster.Seal {
	next, isComplete := cluster.Seal{Epoch: seal.Epoch, Length: seal.Length}, true
	for _, name := range seal.PendingMembers {
		held, isHeard := heard[name]
		isBeyondGap := len(held) > 0 && held[len(held)-1].End > seal.Length || !isHeard && slices.Contains(seal.BeyondGap, name)
		if !isHeard || isBeyondGap {
			next.PendingMembers = append(next.PendingMembers, name)
		}
		if isBeyondGap {
			next.BeyondGap = append(next.BeyondGap, name)
		}
		isComplete = isComplete && isHeard
	}
	if isComplete {
		next.PendingMembers, next.BeyondGap = nil, nil
	}
	return next
}

// OrderMembers returns the servers of reports, which are in the preferred order,
// as members. A server that lacks more bytes than another goes behind the tail,
// unless its process is already a full member of base. The order affects only
// speed.
func OrderMembers(base *cluster.Projection, chain *cluster.Chain, reports []protocol.SealResponse, resolution Resolution) []cluster.Member {
	missingBytes := make([]uint64, len(reports))
	for index, report := range reports {
		missingBytes[index] = report.MissingBytes
		for logIndex, log := range report.Logs {
			missingBytes[index] += log.Held.Gaps(rangeset.Range{End: resolution.Extensions[logIndex].Start}).Length()
		}
	}
	var full, repairing []cluster.Member
	for index, report := range reports {
		member := cluster.Member{Name: report.Name, Incarnation: report.Incarnation, Address: chain.FindServer(report.Name).Address}
		if missingBytes[index] == slices.Min(missingBytes) || base != nil && slices.Contains(base.Members, member) {
			full = append(full, member)
		} else {
			member.Repairing = true
			repairing = append(repairing, member)
		}
	}
	return append(full, repairing...)
}
