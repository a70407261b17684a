package admin

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// checkLastCopy refuses to abandon subject, which is the server called name or
// one of its disks, if it may hold the only copy of an acknowledged append.
// remaining lists the complete copies without it.
func (s Snapshot) checkLastCopy(plan *Plan, chain *cluster.Chain, name, subject string, remaining []string, acceptsDataLoss bool) error {
	return acceptRisk(plan, subject, s.describeLastCopyRisk(chain, name, remaining), acceptsDataLoss)
}

func (s Snapshot) describeLastCopyRisk(chain *cluster.Chain, name string, remaining []string) string {
	if len(remaining) == 0 {
		return fmt.Sprintf("no other server of chain %d is known to hold all of its data", chain.ID)
	}
	for _, seal := range s.findLatestProjection(chain).Seals {
		if slices.Contains(seal.PendingMembers, name) {
			return fmt.Sprintf("the seal of epoch %d of chain %d is provisional, so appends after log offset %d exist nowhere else if another member's disk was emptied or is old",
				seal.Epoch, chain.ID, seal.Length)
		}
	}
	return ""
}

func acceptRisk(plan *Plan, subject, risk string, acceptsDataLoss bool) error {
	switch {
	case risk == "":
	case acceptsDataLoss:
		plan.addEffect("warning: %s may hold the last copy: %s. Afterwards `chainstore verify` reports what is lost", subject, risk)
	default:
		return refusef("%s may hold the last copy: %s. Bring it back or, if it is destroyed, pass --accept-data-loss", subject, risk)
	}
	return nil
}

// PlanDeclareServersLost abandons servers that are permanently powered off. They
// then count as fenced and heard. A spare just leaves the map.
func PlanDeclareServersLost(s Snapshot, names []string, acceptsDataLoss bool) (*Plan, error) {
	plan := &Plan{Next: s.Map.Next()}
	var lostNames []string
	for _, name := range names {
		if index := findSpare(plan.Next, name); index >= 0 {
			if err := s.checkStopped(plan.Next.Spares[index]); err != nil {
				return nil, err
			}
			plan.Next.Spares = slices.Delete(plan.Next.Spares, index, index+1)
			plan.addEffect("spare %s leaves the cluster map; no chain's copies change", name)
			continue
		}
		_, server, err := findServer(s.Map, name)
		switch {
		case err != nil:
			return nil, err
		case server.State == cluster.ServerLost:
			plan.addEffect("%s is already lost", name)
		default:
			if err := s.checkStopped(*server); err != nil {
				return nil, fmt.Errorf("%w, or use `chainstore admin replace`", err)
			}
			plan.Next.FindChain(name).FindServer(name).State = cluster.ServerLost
			lostNames = append(lostNames, name)
		}
	}
	predictedMap := plan.Next.Next()
	for _, name := range lostNames {
		chain := plan.Next.FindChain(name)
		if len(chain.UsableServers()) == 0 {
			return nil, refusef("chain %d would have no server left", chain.ID)
		}
		remaining := s.listCompleteCopies(chain)
		plan.addEffect("%s never joins again, and chain %d keeps %s; %s", name, chain.ID, formatCopies(remaining), s.predictReplacement(predictedMap, name))
		if err := s.checkLastCopy(plan, chain, name, "server "+name, remaining, acceptsDataLoss); err != nil {
			return nil, err
		}
	}
	return plan.finish(s.Map)
}

// checkStopped refuses a server whose process is known to run.
func (s Snapshot) checkStopped(server cluster.Server) error {
	if err := s.runningErrors[server.Name]; err != nil {
		return refusef("server %s still answers at %s, with an error (%s): correct that, or power it off first", server.Name, server.Address, err.Error())
	}
	if s.Statuses[server.Name] != nil {
		return refusef("server %s still answers at %s: power it off first", server.Name, server.Address)
	}
	return nil
}

// predictReplacement says how the chain of the lost server called name gets its next
// server. If the chain takes a spare by itself, it assigns that spare in m.
func (s Snapshot) predictReplacement(m *cluster.Map, name string) string {
	chain := m.FindChain(name)
	staying := slices.DeleteFunc(chain.UsableServers(), func(server cluster.Server) bool { return server.State == cluster.ServerRetiring })
	spares := slices.DeleteFunc(m.SelectSpares(chain, name), func(spare cluster.Server) bool { return s.checkReplacement(chain, spare) != nil })
	switch {
	case len(staying) >= cluster.ReplicaCount:
		return "it already has a replacement"
	case m.SpareDelaySeconds == 0:
		return fmt.Sprintf("automatic replacement is off, so run `chainstore admin replace %s`", name)
	case len(spares) > 0 && m.ReplaceServer(name, spares[0]) == nil:
		return fmt.Sprintf("spare %s replaces it automatically", spares[0].Name)
	}
	return "no spare is running on a host outside the chain with space for its data: one that starts, or that `chainstore admin add-spare` adds, replaces it automatically"
}

// PlanDeclareDiskLost abandons a failed or missing disk of the server called
// name. diskName is the disk's ID, its data directory, or the parent of that.
func PlanDeclareDiskLost(s Snapshot, name, diskName string, acceptsDataLoss bool) (*Plan, error) {
	plan := &Plan{Next: s.Map.Next()}
	server := plan.Next.FindServer(name)
	chain, _, err := findServer(s.Map, name)
	switch {
	case server == nil:
		return nil, err
	case chain == nil:
		plan.describePending = func(s Snapshot) string { return s.describePendingDiskLoss(server) }
	default:
		plan.watchedChains = []uint32{chain.ID}
		plan.describePending = func(s Snapshot) string {
			return cmp.Or(s.describePendingServers([]string{name}), s.describePendingDiskLoss(server))
		}
	}
	status := s.Statuses[name]
	if isDiskLost(server, status, diskName) {
		plan.addEffect("disk %s of %s is already lost", diskName, name)
		return plan.finish(s.Map)
	}
	if status == nil {
		return nil, refusef("server %s does not answer, so the state of its disks is unknown", name)
	}
	disk, err := findDisk(status, diskName)
	if err != nil {
		return nil, err
	}
	if disk.ID == "" {
		return nil, refusef("data directory %q of %s was never formatted: format it, or remove it from the server's configuration", disk.Path, name)
	}
	if !isDiskAbsent(disk) {
		return nil, refusef("disk %s (%q) of %s is %s: restart the server without it first", disk.ID, disk.Path, name, disk.State)
	}
	server.LostDisks = append(server.LostDisks, disk.ID)
	if chain == nil {
		if status.Projection != nil {
			return nil, refusef("spare %s holds data of chain %d, so disk %s may hold a last copy", name, status.Projection.Chain, disk.ID)
		}
		plan.addEffect("spare %s abandons disk %s (%q); no chain's copies change", name, disk.ID, disk.Path)
		return plan.finish(s.Map)
	}
	remaining := s.listCompleteCopies(chain)
	consequence := "copies its content to its other disks"
	if !slices.ContainsFunc(status.Disks, func(other protocol.DiskStatus) bool { return !other.IsArchive && !isDiskAbsent(other) }) {
		consequence = "leaves its chain until it gets a new log disk"
	}
	plan.addEffect("%s abandons disk %s (%q) and %s; without it chain %d has %s", name, disk.ID, disk.Path, consequence, chain.ID, formatCopies(remaining))
	if err := s.checkLastCopy(plan, chain, name, fmt.Sprintf("disk %s of %s", disk.ID, name), remaining, acceptsDataLoss); err != nil {
		return nil, err
	}
	return plan.finish(s.Map)
}

// describePendingDiskLoss returns "" once the status of server omits each of its LostDisks.
func (s Snapshot) describePendingDiskLoss(server *cluster.Server) string {
	status := s.Statuses[server.Name]
	if status == nil {
		return server.Name + " does not answer"
	}
	for _, disk := range status.Disks {
		if slices.Contains(server.LostDisks, disk.ID) {
			return fmt.Sprintf("disk %s of %s is still %s", disk.ID, server.Name, disk.State)
		}
	}
	return ""
}

func matchesDiskPath(dataDirectory, diskName string) bool {
	return dataDirectory == path.Clean(diskName) || path.Dir(dataDirectory) == path.Clean(diskName)
}

// isDiskLost reports whether diskName names a lost disk of server, and no other. status may be nil.
func isDiskLost(server *cluster.Server, status *protocol.ServerStatus, diskName string) bool {
	if slices.Contains(server.LostDisks, diskName) || status == nil {
		return slices.Contains(server.LostDisks, diskName)
	}
	isLost := slices.ContainsFunc(status.LostDiskPaths, func(lostPath string) bool { return matchesDiskPath(lostPath, diskName) })
	for _, disk := range status.Disks {
		if matchesDiskPath(disk.Path, diskName) {
			// A server lists a disk until it has saved its loss.
			if !slices.Contains(server.LostDisks, disk.ID) {
				return false
			}
			isLost = true
		}
	}
	return isLost
}

func findDisk(status *protocol.ServerStatus, diskName string) (protocol.DiskStatus, error) {
	var matches []protocol.DiskStatus
	var descriptions []string
	for _, disk := range status.Disks {
		if disk.ID == diskName || matchesDiskPath(disk.Path, diskName) {
			matches = append(matches, disk)
		}
		descriptions = append(descriptions, fmt.Sprintf("%s (%q, %s)", disk.ID, disk.Path, disk.State))
	}
	if len(matches) != 1 {
		return protocol.DiskStatus{}, invalidf("%q matches %d disks of %s, expected one of: %s", diskName, len(matches), status.Name, strings.Join(descriptions, ", "))
	}
	return matches[0], nil
}

// PlanDeclareRangesLost abandons the log ranges that every server of a chain
// reports missing or damaged, so that repair finishes. With waivesProof, it also waives
// the end of each epoch whose members were all lost. Session.WaiveLosses then does that for the ranges.
func PlanDeclareRangesLost(s Snapshot, chainID uint32, waivesProof bool) (*Plan, error) {
	if int(chainID) >= len(s.Map.Chains) {
		return nil, invalidf("chain is %d, expected 0 to %d", chainID, len(s.Map.Chains)-1)
	}
	plan := &Plan{Next: s.Map.Next(), watchedChains: []uint32{chainID}}
	chain := &plan.Next.Chains[chainID]
	commonLogs, err := s.intersectMissingRanges(chain)
	if err != nil {
		return nil, err
	}
	for _, log := range commonLogs {
		for _, lost := range chain.LostRanges {
			if lost.Epoch == log.Epoch {
				log.Ranges = log.Ranges.Subtract(rangeset.Set{lost.Range})
			}
		}
		for _, missing := range log.Ranges {
			chain.LostRanges = append(chain.LostRanges, cluster.LostRange{Epoch: log.Epoch, Range: missing})
		}
	}
	lostEpochs := s.listLostEpochs(chain)
	if waivesProof {
		plan.Next.MinimumFormat = max(plan.Next.MinimumFormat, cluster.WaiverFormat)
		chain.WaivedEpochs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(chain.WaivedEpochs, lostEpochs))))
	} else {
		for _, epoch := range lostEpochs {
			plan.addEffect("the end of the log of epoch %d of chain %d was lost with its members; %s", epoch, chainID, describeConsequence(false))
		}
	}
	for _, epoch := range chain.WaivedEpochs {
		plan.addEffect("the end of the log of epoch %d of chain %d was lost with its members; %s", epoch, chainID, describeConsequence(true))
	}
	if len(chain.LostRanges) == 0 && len(plan.Effects) == 0 {
		return nil, refusef("chain %d has no range that all of its servers lack, so repair can still finish", chainID)
	}
	for _, lost := range chain.LostRanges {
		plan.addEffect("range %s of the log of epoch %d of chain %d has 0 copies (%d bytes); repair skips it", lost.Range, lost.Epoch, chainID, lost.Range.Length())
	}
	if len(chain.LostRanges) > 0 {
		plan.addEffect("a lost name or key that any index has stays taken; for any others, %s", describeConsequence(waivesProof))
	}
	return plan.finish(s.Map)
}

// ConfirmRangesLost refuses plan, a result of PlanDeclareRangesLost for previous, if a server has
// repaired a part of its new ranges since previous was taken.
func (s *Session) ConfirmRangesLost(ctx context.Context, previous Snapshot, plan *Plan, chainID uint32) error {
	if plan.Next == nil {
		return nil
	}
	chain := &previous.Map.Chains[chainID]
	added := plan.Next.Chains[chainID].LostRanges[len(chain.LostRanges):]
	if len(added) == 0 {
		return nil
	}
	current, err := s.takeSnapshot(ctx, previous.Map, plan.listWatchedServers)
	if err != nil {
		return err
	}
	return current.checkRangesMissing(chain, added)
}

func (s Snapshot) checkRangesMissing(chain *cluster.Chain, ranges []cluster.LostRange) error {
	commonLogs, err := s.intersectMissingRanges(chain)
	if err != nil {
		return err
	}
	for _, lost := range ranges {
		if !slices.ContainsFunc(commonLogs, func(log protocol.LogRanges) bool { return log.Epoch == lost.Epoch && log.Ranges.Contains(lost.Range) }) {
			return refusef("a server has just repaired a part of range %s of the log of epoch %d of chain %d: repeat the command", lost.Range, lost.Epoch, chain.ID)
		}
	}
	return nil
}

func describeConsequence(isWaived bool) string {
	if isWaived {
		return "the names and keys count as absent and can be written again, and the bytes read as lost"
	}
	return "a request that depends on the absence of a record stays unavailable"
}

// listLostEpochs returns the LostEpochs that the servers in the latest epoch of chain report.
func (s Snapshot) listLostEpochs(chain *cluster.Chain) (epochs []uint64) {
	latest := s.findLatestProjection(chain)
	for _, server := range chain.UsableServers() {
		if status := s.Statuses[server.Name]; status != nil && status.Projection.ID() == latest.ID() {
			epochs = append(epochs, status.LostEpochs...)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

func (s Snapshot) intersectMissingRanges(chain *cluster.Chain) ([]protocol.LogRanges, error) {
	var common []protocol.LogRanges
	for index, server := range chain.UsableServers() {
		if err := s.checkHeard(server); err != nil {
			return nil, err
		}
		missing := s.Statuses[server.Name].Missing
		if index == 0 {
			common = slices.Clone(missing)
		}
		for logIndex, log := range common {
			var ranges rangeset.Set
			if match := slices.IndexFunc(missing, func(other protocol.LogRanges) bool { return other.Epoch == log.Epoch }); match >= 0 {
				ranges = missing[match].Ranges
			}
			common[logIndex].Ranges = log.Ranges.Intersect(ranges)
		}
	}
	return common, nil
}
