package handover

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A chain gives its slots away below lowSpaceFraction of free space, but only to chains with
	// ampleSpaceFraction, since each owner of a slot adds a lookup permanently. A full chain takes any with space.
	lowSpaceFraction   = 0.02
	ampleSpaceFraction = 0.05
	// A recipient has at least 1/maxSpaceRatio of the free bytes of the emptiest one.
	maxSpaceRatio = 4
	// Ranges are cut only at multiples of granuleSlots, which bounds their number and so the map's size.
	granuleSlots = 512
)

// space is the capacity that decides whether a server takes blobs.
type space struct {
	availableBytes, totalBytes uint64
}

// measureSpace counts the working archive disks, or else the working log disks.
func measureSpace(disks []protocol.DiskStatus) space {
	var log, archive space
	for _, disk := range disks {
		class := &log
		if disk.IsArchive {
			class = &archive
		}
		if disk.State == protocol.DiskHealthy || disk.State == protocol.DiskFull {
			class.availableBytes += disk.AvailableBytes
			class.totalBytes += disk.TotalBytes
		}
	}
	if archive.totalBytes > 0 {
		return archive
	}
	return log
}

func (s space) isBelow(fraction float64) bool {
	return float64(s.availableBytes) < fraction*float64(s.totalBytes)
}

// IsSpaceLow reports whether the chain of a server with disks should give its slots away before it is full.
func IsSpaceLow(disks []protocol.DiskStatus) bool {
	return measureSpace(disks).isBelow(lowSpaceFraction)
}

// candidate is a chain that can take names and keys now.
type candidate struct {
	chain uint32
	// availableBytes and isAmple describe its fullest member.
	availableBytes uint64
	isAmple        bool
}

// assessChain returns a candidate if every member of the chain's latest epoch serves it and has space.
// statuses are those of its servers that answered.
func assessChain(statuses []*protocol.ServerStatus) (assessed candidate, isCandidate bool) {
	var latest *cluster.Projection
	for _, status := range statuses {
		if status.Projection.ID().Number > latest.ID().Number {
			latest = status.Projection
		}
	}
	if latest == nil || !latest.IsWritable() || slices.ContainsFunc(latest.Seals, func(seal cluster.Seal) bool { return !seal.IsFinal() }) {
		return candidate{}, false
	}
	assessed = candidate{chain: latest.Chain, availableBytes: ^uint64(0), isAmple: true}
	readyCount := 0
	for _, status := range statuses {
		if status.Projection.ID() == latest.ID() && status.IsServing && !status.IsFull {
			readyCount++
			memberSpace := measureSpace(status.Disks)
			assessed.availableBytes = min(assessed.availableBytes, memberSpace.availableBytes)
			assessed.isAmple = assessed.isAmple && !memberSpace.isBelow(ampleSpaceFraction)
		}
	}
	return assessed, readyCount == len(latest.Members)
}

// selectRecipients keeps the order of candidates. isUrgent admits chains that are short of space themselves.
func selectRecipients(candidates []candidate, isUrgent bool) (recipients []uint32) {
	if !isUrgent || slices.ContainsFunc(candidates, func(c candidate) bool { return c.isAmple }) {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool { return !c.isAmple })
	}
	var mostBytes uint64
	for _, c := range candidates {
		mostBytes = max(mostBytes, c.availableBytes)
	}
	for _, c := range candidates {
		if c.availableBytes >= mostBytes/maxSpaceRatio {
			recipients = append(recipients, c.chain)
		}
	}
	return recipients
}

// divideSlots gives each recipient that is not closed one run of owned, in proportion to that weight.
func divideSlots(m *cluster.Map, owned rangeset.Set, recipients []uint32) (grants []cluster.Grant) {
	recipients = slices.DeleteFunc(slices.Clone(recipients), func(chain uint32) bool { return m.Chains[chain].IsClosed() })
	if len(recipients) == 0 {
		return nil
	}
	var totalWeight float64
	for _, chain := range recipients {
		totalWeight += m.Chains[chain].Weight
	}
	slotsPerWeight := float64(owned.Length()) / totalWeight
	var assignedCount uint64
	quota := m.Chains[recipients[0]].Weight * slotsPerWeight
	for _, slots := range owned {
		for start := slots.Start; start < slots.End; {
			end := min((start/granuleSlots+1)*granuleSlots, slots.End)
			for len(recipients) > 1 && float64(assignedCount+(end-start)/2) > quota {
				recipients = recipients[1:]
				quota += m.Chains[recipients[0]].Weight * slotsPerWeight
			}
			if last := len(grants) - 1; last >= 0 && grants[last].To == recipients[0] && uint64(grants[last].End) == start {
				grants[last].End = uint32(end)
			} else {
				grants = append(grants, cluster.Grant{SlotRange: cluster.SlotRange{Start: uint32(start), End: uint32(end)}, To: recipients[0]})
			}
			assignedCount += end - start
			start = end
		}
	}
	return grants
}
