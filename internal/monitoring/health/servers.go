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
	// MissingBytes and FreeBytes are nil if unknown. Of a server with archive disks, only those count as free.
	MissingBytes, FreeBytes *uint64
	// Report is nil if the server did not respond.
	Report *client.ServerStatus
}

// assessServers returns the members in chain order, and then the absent servers.
func assessServers(status client.ChainStatus, reports map[string]*client.ServerStatus) (servers []Server) {
	addServer := func(name, role string, missingBytes *uint64, isReachable bool) {
		var entry client.MapServer
		if index := slices.IndexFunc(status.MapServers, func(server client.MapServer) bool { return server.Name == name }); index >= 0 {
			entry = status.MapServers[index]
		}
		server := Server{Name: name, Host: cmp.Or(entry.Host, "unknown"), Role: role, MissingBytes: missingBytes, Report: reports[name]}
		server.Condition = server.selectCondition(cluster.ServerState(entry.State), isReachable || server.Report != nil)
		if server.Report != nil {
			_, availableBytes := sumClassSpace(server.Report, server.Report.UnarchivedBytes != nil)
			server.FreeBytes = &availableBytes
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
	for _, server := range c.Servers {
		// A chain that cannot write needs its drained servers too.
		if server.Condition == ServerDown || server.Condition == ServerDrained && server.Report == nil && !c.Writable && !c.Full {
			stopped = append(stopped, server.formatLocation())
		}
		switch server.Condition {
		case ServerDrained:
			drained = append(drained, server.Name)
		case ServerReturning:
			others = append(others, fmt.Sprintf("%s answers, and rejoins by itself. If it stays out for over a minute, read its log on host %s.", server.Name, server.Host))
		}
	}
	return slices.Concat(
		describeIf(len(stopped) > 0, "Start %s. If that is already done, check the network and the log.", strings.Join(stopped, " and ")),
		others,
		describeIf(len(drained) > 0, "When the maintenance has ended, run:\nchainstore admin undrain %s", strings.Join(drained, " ")),
	)
}

// listUnusableDisks returns the paths of the failed and the missing disks.
func (s *Server) listUnusableDisks() (paths []string) {
	if s.Report == nil {
		return nil
	}
	for _, disk := range s.Report.Disks {
		if disk.State == protocol.DiskFailed || disk.State == protocol.DiskMissing {
			paths = append(paths, disk.Path)
		}
	}
	return paths
}

// listDiskAdvice returns the safe action for each server that lacks a disk.
func (c *Chain) listDiskAdvice() (advice []string) {
	for _, server := range c.Servers {
		if paths := server.listUnusableDisks(); len(paths) > 0 {
			advice = append(advice, fmt.Sprintf("Check that %s is mounted on host %s, and restart %s. If the disk is broken, replace it as the runbook says.", joinNames(paths), server.Host, server.Name))
		}
	}
	return advice
}

// formatSealAdvice returns the action that makes seal final without a loss.
func (c *Chain) formatSealAdvice(seal client.ProvisionalSeal) string {
	var stopped, actions []string
	for _, server := range c.Servers {
		switch paths := server.listUnusableDisks(); {
		case !slices.Contains(seal.PendingMembers, server.Name):
		case server.Report == nil:
			stopped = append(stopped, server.formatLocation())
		case len(paths) > 0:
			actions = append(actions, fmt.Sprintf("Mount %s on host %s, and restart %s.", joinNames(paths), server.Host, server.Name))
		}
	}
	if len(stopped)+len(actions) == 0 {
		stopped = seal.PendingMembers
	}
	actions = append(describeIf(len(stopped) > 0, "Start %s, with all disks.", strings.Join(stopped, " and ")), actions...)
	return strings.Join(actions, " ") + " That is enough, and loses nothing."
}
