package health

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// findFullMemberWithoutArchive returns the only full member, if it has no working archive disk
// and 2 complete members can take appends without it. Otherwise it returns nil.
func findFullMemberWithoutArchive(servers []Server) *Server {
	var fullMembers []*Server
	completeCount := 0
	for index, server := range servers {
		switch {
		case server.Role == roleAbsent || server.Report == nil:
		case server.Report.IsFull:
			fullMembers = append(fullMembers, &servers[index])
		case server.Condition == ServerServing:
			completeCount++
		}
	}
	if len(fullMembers) != 1 || completeCount < 2 {
		return nil
	}
	if report := fullMembers[0].Report; report.UnarchivedBytes == nil || protocol.HasWorkingArchiveDisk(report.Disks) {
		return nil
	}
	return fullMembers[0]
}

// formatArchiveFailure returns the cause and the remedy if one member's archive disks make the chain full, or else "".
func (c *Chain) formatArchiveFailure() string {
	member := findFullMemberWithoutArchive(c.Servers)
	if member == nil {
		return ""
	}
	action := "run:\nchainstore admin drain " + member.Name
	// A drain does not remove a server that has a replacement.
	if member.hasReplacement {
		action = "stop " + member.formatLocation() + "."
	}
	return fmt.Sprintf("%s has no working archive disk, so its log disks are full\nTo resume appends without that server, %s", member.Name, action)
}
