package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The conditions of a server.
const (
	ServerServing   = "serving"
	ServerRepairing = "repairing"
	// ServerDown does not answer, and is not drained.
	ServerDown = "down"
	// ServerHalted answers, but a conflict of histories keeps it out of its chain.
	ServerHalted  = "halted"
	ServerDrained = "drained"
	// ServerRetiring answers, and has a replacement.
	ServerRetiring = "retiring"
	// ServerReturning answers, and is not a member yet.
	ServerReturning = "returning"
)

// roleAbsent is the role of a server outside the current epoch.
const roleAbsent = "absent"

// Server is an assessed server of a chain.
type Server struct {
	Name, Host string
	// Role is a member's role, or "absent".
	Role      string
	Condition string
	// MissingBytes and FreeBytes are nil if unknown. FreeBytes is the result of sumFreeBytes.
	MissingBytes, FreeBytes *uint64
	// IsFreeLowerBound is true if FreeBytes leaves a share to a silent server.
	IsFreeLowerBound bool
	// Report is nil if the server did not respond.
	Report *client.ServerStatus

	// hasReplacement is true for a retiring server, even if it is down.
	hasReplacement bool
}

// assessServers returns the members in chain order, and then the absent servers.
func assessServers(status client.ChainStatus, reports map[string]*client.ServerStatus, uses filesystemUses) (servers []Server) {
	addServer := func(name, role string, missingBytes *uint64, isReachable bool) {
		var entry client.MapServer
		if index := slices.IndexFunc(status.MapServers, func(server client.MapServer) bool { return server.Name == name }); index >= 0 {
			entry = status.MapServers[index]
		}
		server := Server{Name: name, Host: cmp.Or(entry.Host, "unknown"), Role: role, MissingBytes: missingBytes, Report: reports[name]}
		server.hasReplacement = cluster.ServerState(entry.State) == cluster.ServerRetiring
		server.Condition = server.selectCondition(cluster.ServerState(entry.State), isReachable || server.Report != nil)
		if server.Report != nil {
			server.FreeBytes = new(uint64)
			*server.FreeBytes, server.IsFreeLowerBound = uses.sumFreeBytes(server.Report)
		}
		servers = append(servers, server)
	}
	for _, member := range status.Members {
		addServer(member.Name, member.Role, member.MissingBytes, member.Reachable)
	}
	for _, name := range status.Absent {
		addServer(name, roleAbsent, nil, false)
	}
	return servers
}

func (s *Server) selectCondition(state cluster.ServerState, isReachable bool) string {
	switch {
	case state == cluster.ServerDrained && s.Role == roleAbsent:
		return ServerDrained
	case !isReachable:
		return ServerDown
	case s.Report != nil && s.Report.HasConflict:
		return ServerHalted
	case state == cluster.ServerRetiring:
		return ServerRetiring
	case s.Role == roleAbsent:
		return ServerReturning
	case s.Role == "repairing" || s.MissingBytes != nil && *s.MissingBytes > 0 || s.isUnchecked():
		return ServerRepairing
	}
	return ServerServing
}

// isUnchecked reports whether a serving member does not know yet what it lacks.
func (s *Server) isUnchecked() bool {
	return s.Report != nil && s.Report.IsServing && s.Report.CopyReport().MissingBytes == nil
}

// sumClassSpace returns the space of a server's archive disks, or of its log disks.
func sumClassSpace(report *client.ServerStatus, isArchive bool) (totalBytes, availableBytes uint64) {
	for _, disk := range report.Disks {
		if disk.IsArchive == isArchive {
			totalBytes += disk.TotalBytes
			availableBytes += disk.AvailableBytes
		}
	}
	return totalBytes, availableBytes
}

func (s *Server) formatLocation() string { return s.Name + " on host " + s.Host }

// IsAnswering reports whether any server of the chain responded.
func (c *Chain) IsAnswering() bool {
	return slices.ContainsFunc(c.Servers, func(server Server) bool {
		return server.Report != nil || server.Condition != ServerDown && server.Role != roleAbsent
	})
}

// FindStoredBytes returns StoredBytes, or nil if that is unknown. A provisional seal hides a part of its log.
func (c *Chain) FindStoredBytes() *uint64 {
	if c.IsStoredUnknown || len(c.ProvisionalSeals) > 0 {
		return nil
	}
	return &c.StoredBytes
}

// listAdvice returns the safe actions that bring back the chain's servers, the most useful first.
func (c *Chain) listAdvice() []string {
	var stopped, drained, others []string
	hasRunningMember := slices.ContainsFunc(c.Members, func(member client.MemberStatus) bool { return member.Reachable })
	for _, server := range c.Servers {
		isReplaced := server.Condition == ServerDown && server.hasReplacement
		// A chain that cannot write needs its drained and replaced servers too.
		if server.Condition == ServerDown && !isReplaced || (isReplaced || server.Condition == ServerDrained && server.Report == nil) && !c.Writable && !c.Full {
			stopped = append(stopped, server.formatLocation())
		} else if isReplaced {
			others = append(others, server.Name+" has a replacement, and is removed once that has a complete copy.")
		}
		switch {
		case server.Condition == ServerDrained:
			drained = append(drained, server.Name)
		case server.Condition == ServerReturning && len(c.Members) > 0 && !hasRunningMember:
			others = append(others, fmt.Sprintf("%s answers, but needs a member of epoch %d to rejoin.", server.Name, c.Epoch))
		case server.Condition == ServerReturning && server.hasOnlyUnusableLogDisks():
			others = append(others, server.Name+" answers, but needs a working log disk to rejoin.")
		case server.Condition == ServerReturning && server.Report != nil && server.Report.StorageFault != "":
			others = append(others, fmt.Sprintf("%s %s. It rejoins once that is corrected on host %s.", server.Name, server.Report.StorageFault, server.Host))
		case server.Condition == ServerReturning:
			others = append(others, fmt.Sprintf("%s answers, and rejoins by itself. If it stays out for over a minute, read its log on host %s.", server.Name, server.Host))
		}
	}
	return slices.Concat(
		describeIf(len(stopped) > 0, "Start %s. If that is already done, check the network and the log.", strings.Join(stopped, " and ")),
		others,
		describeIf(len(drained) > 0, "When the maintenance has ended, run:\nchainstore admin undrain %s", strings.Join(drained, " ")),
		describeIf(len(c.MapServers) > 0 && len(c.MapServers) < cluster.ReplicaCount, "Unless a running spare is on a host that this chain does not use, add one:\nchainstore admin add-spare HOST"),
	)
}

// listUnusableDisks returns the paths of the failed and the missing disks. Those without an identity are in unformatted.
func (s *Server) listUnusableDisks() (paths, unformatted []string) {
	if s.Report == nil {
		return nil, nil
	}
	for _, disk := range s.Report.Disks {
		if disk.State != protocol.DiskFailed && disk.State != protocol.DiskMissing {
			continue
		}
		paths = append(paths, disk.Path)
		if disk.ID == "" {
			unformatted = append(unformatted, disk.Path)
		}
	}
	return paths, unformatted
}

// hasOnlyUnusableLogDisks reports whether the server's disks keep it from rejoining. Its report omits lost disks.
func (s *Server) hasOnlyUnusableLogDisks() bool {
	return s.Report != nil && !protocol.HasWorkingLogDisk(s.Report.Disks)
}

func (c *Chain) hasUnformattedDisk() bool {
	return slices.ContainsFunc(c.Servers, func(server Server) bool {
		_, unformatted := server.listUnusableDisks()
		return len(unformatted) > 0
	})
}

// formatUnformattedAdvice returns the action for disks without an identity, or else nothing.
func (s *Server) formatUnformattedAdvice(unformatted []string) string {
	return strings.Join(describeIf(len(unformatted) > 0, " If %s is a new disk, run `chainstore server --config FILE --format-only` while %s is stopped.", joinNames(unformatted), s.Name), "")
}

// listDiskAdvice returns the safe action for each server that lacks a disk.
func (c *Chain) listDiskAdvice() (advice []string) {
	for _, server := range c.Servers {
		if paths, unformatted := server.listUnusableDisks(); len(paths) > 0 {
			advice = append(advice, fmt.Sprintf("Check that %s is mounted on host %s, and restart %s. If the disk is broken, replace it as the runbook says.", joinNames(paths), server.Host, server.Name)+server.formatUnformattedAdvice(unformatted))
		}
	}
	return advice
}

// formatSealAdvice returns the action that makes seal final without a loss.
func (c *Chain) formatSealAdvice(seal client.ProvisionalSeal) string {
	var stopped, actions, exceptions []string
	for _, server := range c.Servers {
		switch paths, unformatted := server.listUnusableDisks(); {
		case !slices.Contains(seal.PendingMembers, server.Name):
		case server.Report == nil:
			stopped = append(stopped, server.formatLocation())
		case len(paths) > 0:
			actions = append(actions, fmt.Sprintf("Mount %s on host %s, and restart %s.", joinNames(paths), server.Host, server.Name)+server.formatUnformattedAdvice(unformatted))
			for _, disk := range server.Report.Disks {
				// The state does not tell an unmounted disk from an unreadable one.
				exceptions = append(exceptions, describeIf(disk.State == protocol.DiskFailed,
					" But if %s is already mounted, it has I/O errors, which the log of %s names. Fix their cause, and the server reads it again by itself.", disk.Path, server.Name)...)
			}
		}
	}
	if len(stopped)+len(actions) == 0 {
		stopped = seal.PendingMembers
	}
	actions = append(describeIf(len(stopped) > 0, "Start %s, with all disks.", strings.Join(stopped, " and ")), actions...)
	return strings.Join(actions, " ") + " That is enough, and loses nothing." + strings.Join(exceptions, "")
}
