package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/client/capacity"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// lowSpaceFraction is the disk usage at which a server is reported.
	lowSpaceFraction = capacity.LowSpaceFraction
	// lowLogSpaceFraction applies to log disks that an archiver should keep emptying.
	lowLogSpaceFraction = 0.75
)

// The labels of a chain's state, which docs/cli.md defines.
const (
	StateHealthy     = "healthy"
	StateRepairing   = "repairing"
	StateDegraded    = "degraded"
	StateFull        = "full"
	StateReadOnly    = "read-only"
	StateUnavailable = "unavailable"
)

// States lists the labels from best to worst.
var States = []string{StateHealthy, StateRepairing, StateDegraded, StateFull, StateReadOnly, StateUnavailable}

// Chain is an assessed chain.
type Chain struct {
	client.ChainStatus
	// State has one of States as its label.
	State Condition
	// Problems has the most severe first.
	Problems []Problem
	// Servers holds the members in chain order, and then the absent servers.
	Servers []Server
	// FreeBytes is the least of the servers that limit appends: see addDiskUsage. It is nil if no such server responded.
	FreeBytes *uint64
	// IsFreeLowerBound is that of the server with FreeBytes.
	IsFreeLowerBound bool
	// UsedFraction is the disk usage of the fullest server. Of one with archive disks, only those count.
	UsedFraction float64
	// UnarchivedBytes is the most that a member has yet to archive. It is nil if none reports archive disks.
	UnarchivedBytes *uint64

	// fullest is the server with UsedFraction.
	fullest *Server
	// fillingLogDisks describes the servers with archive disks whose log disks have little space.
	fillingLogDisks []string
}

// chainConditions are in descending severity. The first one that occurs and has a state
// sets the chain's. A failed or missing disk is an alarm. describe returns one text per occurrence.
var chainConditions = []struct {
	Condition
	state    string
	describe func(*Chain) []string
}{
	{Condition{StateUnavailable, SeverityCritical}, StateUnavailable, describeUnavailable},
	{Condition{StateReadOnly, SeverityCritical}, StateReadOnly, describeReadOnly},
	{Condition{StateFull, SeverityCritical}, StateFull, describeFull},
	{Condition{"alarm", SeverityCritical}, StateDegraded, describeAlarms},
	{Condition{"provisional seal", SeverityCritical}, StateDegraded, describeSeals},
	{Condition{StateDegraded, SeverityWarning}, StateDegraded, describeMissingMembers},
	{Condition{"absent", SeverityWarning}, "", describeOtherAbsences},
	{Condition{"low space", SeverityWarning}, "", describeLowSpace},
	{Condition{"log disk filling", SeverityWarning}, "", func(c *Chain) []string { return c.fillingLogDisks }},
	{Condition{"handover", SeverityWarning}, "", describeHandoverObstacle},
	{Condition{StateRepairing, SeverityNotice}, StateRepairing, describeRepair},
	{Condition{StateFull, SeverityNotice}, StateFull, describeFullWithoutSlots},
}

var absenceLabels = []string{StateUnavailable, StateReadOnly, StateDegraded, "absent"}

// AssessChains classifies each chain of status.
func AssessChains(status client.Status) (chains []Chain) {
	reports := IndexReports(status)
	uses := countDisksByFilesystem(status.Chains, reports)
	isRegistryUnusable := preventsEpochChanges(status.Registry)
	for _, chain := range status.Chains {
		assessed := assessChain(chain, reports, uses)
		isolated := assessed.listServersWithoutRegistry()
		// FindClusterProblems states a cause that concerns every chain.
		if len(isolated) > 0 && !isRegistryUnusable {
			assessed.Problems = append(assessed.Problems, Problem{Condition{"registry", SeverityWarning},
				joinNames(isolated) + " cannot use the registry, which an epoch change needs\nCheck the network between them, and the servers' logs."})
			slices.SortStableFunc(assessed.Problems, func(a, b Problem) int { return cmp.Compare(b.Severity, a.Severity) })
		}
		// Such a chain may not survive the next crash.
		if label := assessed.State.Label; (isRegistryUnusable || len(isolated) > 1) && (label == StateHealthy || label == StateRepairing) {
			assessed.State = Condition{StateDegraded, SeverityNotice}
		}
		chains = append(chains, assessed)
	}
	return chains
}

// AssessChain classifies status without regard to the other chains. reports is the result of IndexReports.
func AssessChain(status client.ChainStatus, reports map[string]*client.ServerStatus) Chain {
	return assessChain(status, reports, countDisksByFilesystem(nil, reports))
}

func assessChain(status client.ChainStatus, reports map[string]*client.ServerStatus, uses filesystemUses) Chain {
	chain := Chain{ChainStatus: status, State: Condition{StateHealthy, SeverityHealthy}, Servers: assessServers(status, reports, uses)}
	for _, member := range status.Members {
		if member.UnarchivedBytes != nil && (chain.UnarchivedBytes == nil || *member.UnarchivedBytes > *chain.UnarchivedBytes) {
			chain.UnarchivedBytes = member.UnarchivedBytes
		}
	}
	for index := range chain.Servers {
		chain.addDiskUsage(&chain.Servers[index])
	}
	advice := chain.listAdvice()
	for _, condition := range chainConditions {
		for _, text := range condition.describe(&chain) {
			// The advice about absent servers follows the most severe problem that they cause.
			if slices.Contains(absenceLabels, condition.Label) {
				text = appendAdvice(text, advice...)
				advice = nil
			}
			chain.Problems = append(chain.Problems, Problem{condition.Condition, text})
			if chain.State.Label == StateHealthy && condition.state != "" {
				chain.State = Condition{condition.state, condition.Severity}
			}
		}
	}
	return chain
}

func (c *Chain) listServersWithoutRegistry() (names []string) {
	for _, server := range c.Servers {
		if server.Report != nil && server.Report.LacksRegistry {
			names = append(names, server.Name)
		}
	}
	return names
}

func (c *Chain) addDiskUsage(server *Server) {
	report := server.Report
	if report == nil {
		return
	}
	hasArchive := report.UnarchivedBytes != nil
	if usage := ComputeUsedFraction(sumClassSpace(report, hasArchive)); usage >= c.UsedFraction {
		c.UsedFraction, c.fullest = usage, server
	}
	// An absent server without a usable log disk cannot rejoin, so it does not limit appends.
	// One without a usable archive disk has no measure of its space, so it counts only as a member of a full chain.
	isMember := server.Role != roleAbsent
	isMeasured := !hasArchive || protocol.HasWorkingArchiveDisk(report.Disks)
	limitsAppends := isMember && c.Full || isMeasured && (isMember || !server.hasOnlyUnusableLogDisks())
	if limitsAppends && (c.FreeBytes == nil || *server.FreeBytes < *c.FreeBytes) {
		c.FreeBytes, c.IsFreeLowerBound = server.FreeBytes, server.IsFreeLowerBound
	}
	if logUsage := ComputeUsedFraction(sumClassSpace(report, false)); hasArchive && logUsage >= lowLogSpaceFraction {
		c.fillingLogDisks = append(c.fillingLogDisks, fmt.Sprintf("the log disks of %s are %.0f%% full, with %s not archived\nLook for failed, slow or full archive disks on host %s.",
			report.Name, 100*logUsage, humanize.Bytes(*report.UnarchivedBytes), server.Host))
	}
}

func appendAdvice(text string, lines ...string) string {
	return strings.Join(append([]string{text}, lines...), "\n")
}

// describeIf returns one formatted text if hasOccurred, and otherwise none.
func describeIf(hasOccurred bool, format string, arguments ...any) []string {
	if !hasOccurred {
		return nil
	}
	return []string{fmt.Sprintf(format, arguments...)}
}

func describeUnavailable(c *Chain) []string {
	const handoverConsequence = "; new objects and keyed appends in the slots that it handed over need one server"
	if !c.IsAnswering() {
		return []string{"no server answers, so its data cannot be read now" + strings.Join(describeIf(c.IsEarlierOwner, handoverConsequence), "")}
	}
	if c.Epoch == 0 {
		return []string{"no epoch is known"}
	}
	if c.IsEarlierOwner && !slices.ContainsFunc(c.Members, func(member client.MemberStatus) bool { return member.Reachable }) {
		return []string{fmt.Sprintf("no member of epoch %d answers", c.Epoch) + handoverConsequence}
	}
	hasSilentMember := slices.ContainsFunc(c.Members, func(member client.MemberStatus) bool { return !member.Reachable })
	return describeIf(!c.Writable && (hasSilentMember || !c.Full && len(c.Members) > 1), "not every member serves epoch %d", c.Epoch)
}

func describeReadOnly(c *Chain) []string {
	return describeIf(len(c.Members) == 1 && c.Servers[0].Condition != ServerDown, "one member remains, and appends need 2")
}

func describeFull(c *Chain) []string {
	outlook := cmp.Or(c.formatArchiveFailure(), c.HandoverObstacle, "they pass to a chain with space; if there is none, add disks or chains")
	return describeIf(c.Full && c.SlotCount > 0, "no space for blobs, and it owns %s: %s", formatSlots(c), outlook)
}

// describeFullWithoutSlots needs no operator. The chains that own the slots report when space runs out everywhere.
func describeFullWithoutSlots(c *Chain) []string {
	outlook := cmp.Or(c.formatArchiveFailure(), "if they have space, other chains take its share of new data")
	return describeIf(c.Full && c.SlotCount == 0, "no space for blobs; %s", outlook)
}

func describeHandoverObstacle(c *Chain) []string {
	return describeIf(!c.Full && c.HandoverObstacle != "", "it cannot hand over its %s: %s", formatSlots(c), c.HandoverObstacle)
}

func formatSlots(c *Chain) string {
	return fmt.Sprintf("%.3g%% of the object names and idempotency keys", 100*float64(c.SlotCount)/cluster.SlotCount)
}

func describeAlarms(c *Chain) []string {
	texts := slices.Clone(c.Alarms)
	if last := len(texts) - 1; last >= 0 {
		texts[last] = appendAdvice(texts[last], c.listDiskAdvice()...)
	}
	return texts
}

func describeSeals(c *Chain) (texts []string) {
	// Without an answer the seals may be out of date, and the commands would give up the whole chain.
	if !c.IsAnswering() {
		return nil
	}
	for _, seal := range c.ProvisionalSeals {
		text := fmt.Sprintf("the seal of epoch %d is provisional, so listings and new objects may fail; ", seal.Epoch)
		switch {
		case seal.HasWitness:
			text += "it becomes final once any second server joins, and nothing is lost"
			text = appendAdvice(text, "If no other server of the chain can start, bring in a spare with `chainstore admin replace`.")
		case seal.IsLost:
			text += fmt.Sprintf("its members %s or their log disks were declared lost, and with them every append after log offset %d", joinNames(seal.PendingMembers), seal.Length)
			if seal.MayBeMirrored {
				text = appendAdvice(text, "The mirror may have those appends. First restore them:", fmt.Sprintf("chainstore mirror restore --chain %d --store STORE --key-file KEY --powered-off", c.ID))
			}
			text = appendAdvice(text, "Find out from the clients' records what is lost. This lets it read as absent, and its names take other bytes:")
			text = appendAdvice(text, seal.Commands...)
		case len(seal.Commands) == 0 && c.hasUnformattedDisk():
			text = appendAdvice(text+"it waits for "+joinNames(seal.PendingMembers), c.formatSealAdvice(seal))
		case len(seal.Commands) == 0:
			text += "every server is heard or declared lost, so a later epoch makes it final"
		default:
			text += "it waits for " + joinNames(seal.PendingMembers)
			text = appendAdvice(text, c.formatSealAdvice(seal), "Only if that hardware is destroyed, give up its data:")
			text = appendAdvice(text, seal.Commands...)
		}
		texts = append(texts, text)
	}
	return texts
}

func (c *Chain) isWritingTwoCopies() bool {
	return c.Writable && len(c.Members) > 1 && len(c.Members) < cluster.ReplicaCount
}

func describeMissingMembers(c *Chain) []string {
	return describeIf(c.isWritingTwoCopies(), "new appends get %d of %d copies; %s", len(c.Members), cluster.ReplicaCount, formatAbsences(c))
}

func describeOtherAbsences(c *Chain) []string {
	absences := formatAbsences(c)
	return describeIf(!c.isWritingTwoCopies() && c.IsAnswering() && absences != "", "%s", absences)
}

func formatAbsences(c *Chain) string {
	serverCount := len(c.Servers)
	var absences []string
	for _, server := range c.Servers[len(c.Members):] {
		absences = append(absences, server.Name+" ("+server.Condition+")")
	}
	return strings.Join(slices.Concat(
		describeIf(len(c.Absent) > 0, "not in the current epoch: %s", joinNames(absences)),
		describeIf(serverCount < cluster.ReplicaCount, "%d of %d servers remain until a spare replaces each lost one", serverCount, cluster.ReplicaCount),
	), "; ")
}

func describeLowSpace(c *Chain) []string {
	if c.Full || c.UsedFraction < lowSpaceFraction {
		return nil
	}
	return []string{fmt.Sprintf("the disks of %s are %.0f%% full, with %s free\nAdd disks to %s, or add chains.",
		c.fullest.Name, 100*c.UsedFraction, humanize.Bytes(*c.fullest.FreeBytes), c.fullest.formatLocation())}
}

const stalledRepairAdvice = "\nIf that lasts, start every server of the chain. Then list what no server has:\nchainstore verify"

// lacksArchiveSpace reports whether the server archives, and has no healthy disk for that.
func (s *Server) lacksArchiveSpace() bool {
	isHealthyArchive := func(disk protocol.DiskStatus) bool { return disk.IsArchive && disk.State == protocol.DiskHealthy }
	return s.Report != nil && s.Report.UnarchivedBytes != nil && !slices.ContainsFunc(s.Report.Disks, isHealthyArchive)
}

func describeRepair(c *Chain) (texts []string) {
	isStalled := false
	for _, member := range c.Servers {
		text := member.Name + " is repairing"
		if member.MissingBytes != nil && *member.MissingBytes > 0 {
			text += fmt.Sprintf(", %s of %s missing", humanize.Bytes(*member.MissingBytes), humanize.Bytes(c.StoredBytes))
			switch {
			case c.RepairSeconds != nil:
				text += ", about " + FormatSeconds(*c.RepairSeconds) + " left"
			case member.lacksArchiveSpace():
				text += ", and waits for an archive disk with free space on host " + member.Host
			default:
				text += ", no progress now, so the time left is unknown"
				isStalled = true
			}
		} else if member.Condition != ServerRepairing {
			continue
		} else if member.isUnchecked() {
			text = member.Name + " has not proven yet that its copy is complete"
		}
		texts = append(texts, text)
	}
	if isStalled {
		texts[len(texts)-1] += stalledRepairAdvice
	}
	return texts
}
