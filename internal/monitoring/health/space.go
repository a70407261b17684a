package health

// This file divides the free space of a filesystem among the disks on it.

import (
	"slices"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// filesystemUse describes the disks that keep new data on one filesystem.
type filesystemUse struct {
	// diskCount includes the disks that silent servers may have.
	diskCount uint64
	// maxServerDiskCount is the most disks that one server has.
	maxServerDiskCount uint64
	// hosts has several entries if containers or virtual machines share the filesystem.
	hosts           []string
	hasSilentServer bool
}

// filesystemUses is indexed by protocol.DiskStatus.Filesystem.
type filesystemUses map[string]filesystemUse

// keepsData reports whether data stays on disk, which is one of report's.
func keepsData(report *client.ServerStatus, disk *protocol.DiskStatus) bool {
	return disk.IsArchive == (report.UnarchivedBytes != nil)
}

// countDisksByFilesystem omits spares, and the servers of those chains that have weight 0. A silent server will
// need its share again, and its filesystems are unknown, so it counts on each one that its host may have.
func countDisksByFilesystem(chains []client.ChainStatus, reports map[string]*client.ServerStatus) filesystemUses {
	hostByServer := map[string]string{}
	isIdle := map[string]bool{}
	var silentHosts []string
	for _, chain := range chains {
		for _, server := range chain.MapServers {
			hostByServer[server.Name] = server.Host
			isIdle[server.Name] = chain.Weight == 0
			if reports[server.Name] == nil && chain.Weight > 0 {
				silentHosts = append(silentHosts, server.Host)
			}
		}
	}
	uses := filesystemUses{}
	for name, report := range reports {
		if report.Projection != nil && !isIdle[name] {
			uses.addServer(report, hostByServer[name])
		}
	}
	for filesystem, use := range uses {
		for _, host := range silentHosts {
			if len(use.hosts) > 1 || use.hosts[0] == host {
				use.diskCount += use.maxServerDiskCount
				use.hasSilentServer = true
			}
		}
		uses[filesystem] = use
	}
	return uses
}

func (u filesystemUses) addServer(report *client.ServerStatus, host string) {
	diskCounts := map[string]uint64{}
	for index := range report.Disks {
		if disk := &report.Disks[index]; disk.Filesystem != "" && keepsData(report, disk) {
			diskCounts[disk.Filesystem]++
		}
	}
	for filesystem, diskCount := range diskCounts {
		use := u[filesystem]
		use.diskCount += diskCount
		use.maxServerDiskCount = max(use.maxServerDiskCount, diskCount)
		if !slices.Contains(use.hosts, host) {
			use.hosts = append(use.hosts, host)
		}
		u[filesystem] = use
	}
}

// sumFreeBytes returns the space for more data on a server. Disks on one filesystem have equal shares of it.
func (u filesystemUses) sumFreeBytes(report *client.ServerStatus) (freeBytes uint64, isLowerBound bool) {
	for index := range report.Disks {
		if disk := &report.Disks[index]; keepsData(report, disk) && disk.State != protocol.DiskFull && disk.State != protocol.DiskFailed {
			freeBytes += disk.AvailableBytes / max(u[disk.Filesystem].diskCount, 1)
			isLowerBound = isLowerBound || u[disk.Filesystem].hasSilentServer
		}
	}
	return freeBytes, isLowerBound
}
