package server

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxReportedLogs bounds ServerStatus.Missing.
const maxReportedLogs = 16

// statusConfirmationTimeout keeps a server that cannot confirm its epoch from counting as down.
const statusConfirmationTimeout = time.Second

// confirmStatus is Status after an attempt to confirm the epoch. It blocks.
func (s *Server) confirmStatus() protocol.ServerStatus {
	view := s.epochs.View()
	var isConfirmed atomic.Bool
	if view.IsServing() {
		finished := s.config.Runtime.NewSignal()
		s.epochs.StartConfirmation(view, func(err error) {
			isConfirmed.Store(err == nil)
			finished.Notify()
		})
		finished.Wait(s.tasks.Context(), statusConfirmationTimeout)
	}
	status := s.Status()
	status.IsEpochConfirmed = isConfirmed.Load() && status.Projection.ID() == view.Projection.ID()
	return status
}

// Status returns this server's view of itself. It does not block.
func (s *Server) Status() protocol.ServerStatus {
	view := s.epochs.View()
	snapshot, health, deficit := s.topology.Snapshot(), s.store.Health(), s.repairer.MeasureDeficit(view)
	status := protocol.ServerStatus{
		Name: s.config.Name, ClusterID: s.config.ClusterID, Incarnation: s.incarnation, MapVersion: snapshot.MapVersion(), MapFormat: cluster.LatestFormat,
		Projection: view.Projection, IsServing: view.IsServing(), IsFull: health.IsFull, UnarchivedBytes: s.store.UnarchivedBytes(),
		StoredBytes: deficit.VisibleBytes, Missing: deficit.Missing[:min(len(deficit.Missing), maxReportedLogs)],
		RepairBytesPerSecond: s.repairer.BytesPerSecond(), Disks: health.Disks, LostDiskPaths: health.LostPaths, ConnectionCount: s.transport.ConnectionCount(),
		Memory: s.Admission().Status(), PeakRates: s.manager.Peaks.ListPeaks(), CountsFailedDisks: true,
		Counters: protocol.Counters{
			Overloads: s.transport.OverloadCount(), Wedges: s.epochs.WedgeCount(), ChecksumErrors: health.ChecksumErrors, ArchivedBytes: health.ArchivedBytes,
			ReusedSegments: health.ReusedSegmentCount,
			RepairedBytes:  s.repairer.RepairedBytes(), ScrubbedBytes: s.repairer.ScrubbedBytes(),
			RegistryRequests: s.registry.RequestCount(),
		},
	}
	status.IsFull = s.manager.DeductMissingBytes(health, snapshot.Chain, deficit.ReportMissingBytes()).IsFull
	status.Counters.Appends, status.Counters.AppendedBytes, status.AppendLatency = s.appends.Snapshot()
	status.Counters.Reads, status.Counters.ReadBytes, status.ReadLatency = s.reads.Snapshot()
	for index, disk := range status.Disks {
		status.Disks[index].ScrubAgeSeconds = s.repairer.FindScrubAge(disk.ID)
	}
	status.HasSilentMember = slices.ContainsFunc(snapshot.Peers, func(peer *topology.Peer) bool { return peer.IsSilent() && view.Projection.FindMember(peer.Name) >= 0 })
	status.StorageFault = s.store.FindFault(&health, handover.IsSpaceLow(health.Disks))
	status.LacksRegistry = s.topology.LacksRegistry()
	status.LostEpochs = s.listLostEpochs(view.History)
	status.UnidentifiedLosses = s.waivers.ListLosses(view.History, snapshot.Chain)
	status.Alarms = s.waivers.ListAlarms(status.UnidentifiedLosses)
	for _, seal := range view.History.ProvisionalSeals() {
		if s.epochs.FindReplica(view.History.FindID(seal.Epoch)) != nil {
			status.WitnessedEpochs = append(status.WitnessedEpochs, seal.Epoch)
		}
	}
	if status.Mirror = s.measureMirror(); status.Mirror != nil && status.Mirror.IsClusterBehind {
		status.Alarms = append(status.Alarms, "the cluster is behind its mirror")
	}
	status.Quotas = s.quotas.ListStatuses()
	status.HandoverObstacle = s.handovers.DescribeObstacle()
	if view.Projection != nil && snapshot.Chain != nil {
		status.MissingBytes = deficit.ReportMissingBytes()
	}
	if cause := s.epochs.HaltCause(); cause != nil {
		alarm := "halted: " + cause.Error()
		status.HasConflict = epoch.IsConflict(cause)
		if status.HasConflict {
			alarm += "; empty the registry and run `chainstore admin rebuild-registry`"
		}
		status.Alarms = append(status.Alarms, alarm)
	}
	status.Alarms = append(status.Alarms, s.manager.ListRefusedPeers()...)
	for _, name := range s.manager.ListFailedLinks() {
		status.Alarms = append(status.Alarms, fmt.Sprintf("the link to %s carries heartbeats, but no new connection or large message; check firewalls and the MTU", name))
	}
	if health.LacksLogDisk {
		status.Alarms = append(status.Alarms, "no usable log disk remains; check and remount any failed or missing one, and restart the server. "+
			"Only if each is broken or declared lost, stop the server, mount a new disk, and run `chainstore server --config FILE --format-only`")
	}
	for _, disk := range health.Disks {
		if disk.State == protocol.DiskFailed || disk.State == protocol.DiskMissing {
			status.Alarms = append(status.Alarms, fmt.Sprintf("disk %s at %s is %s", disk.ID, disk.Path, disk.State))
		}
	}
	for _, path := range health.PathsWithoutInodes {
		status.Alarms = append(status.Alarms, fmt.Sprintf("the disk at %s counts as full because its filesystem has too few free inodes; see `df -i`", path))
	}
	return status
}
