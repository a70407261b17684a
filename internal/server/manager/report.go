package manager

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// writerTimeout is how long a seal waits for the write in progress.
	writerTimeout  = 1500 * time.Millisecond
	rereadInterval = time.Second
	// recentLogBytes covers the segments that have no index file after a crash.
	recentLogBytes = 512 << 20
)

// Seal seals this server and reports what it holds. It blocks.
func (m *Manager) Seal(request protocol.SealRequest) (protocol.SealResponse, error) {
	view := m.Epochs.View()
	if err := m.checkChain(request.ClusterID, request.Chain); err != nil {
		return protocol.SealResponse{}, err
	}
	if err := cmp.Or(m.checkMapFormat("the proposer", request.MapFormat), checkLogFormats(view, request)); err != nil {
		return protocol.SealResponse{}, err
	}
	if view.History.Length() > request.Epoch.Number || view.History.Contradicts(request.Epoch) {
		return protocol.SealResponse{}, view.NewWrongEpochError("%s cannot be sealed in epoch %v", m.Name, request.Epoch)
	}
	if err := m.Epochs.HaltCause(); err != nil {
		return protocol.SealResponse{}, err
	}
	// A one-member epoch commits nothing and confirms through the registry, so its
	// reads continue until the next epoch is committed.
	if view.Projection.ID() != request.Epoch || view.Projection != nil && view.Projection.IsWritable() {
		m.Epochs.SealThrough(request.Epoch.Number)
	}

	// A disk that is read completely only during the report may hold batches that the report omits.
	initialHealth := m.Store.Health()
	response, hasReadAll := protocol.SealResponse{Name: m.Name, Incarnation: m.Incarnation, MapFormat: cluster.LatestFormat}, initialHealth.HasAllDisks && initialHealth.IsCatalogReady
	for _, log := range request.Logs {
		report, err := m.reportLog(log)
		if err != nil {
			return response, fmt.Errorf("report log %v: %w", log, err)
		}
		// Damaged bytes may complete another server's copy, so this server is not heard without them.
		if report.Fragments, err = m.listFragments(log, report); err != nil {
			m.Logger.Warn("listing damaged log ranges failed", "epoch", log.Number, "error", err)
			hasReadAll = false
			m.startExclusive(&m.isRereading, func() { m.waitForFragments(log, report) })
		}
		response.Logs = append(response.Logs, report)
		// A batch that may become readable again may be the last copy, so this server is not heard yet.
		if unread := m.findUnreadRanges(log, report); len(unread) > 0 {
			hasReadAll = false
			m.startExclusive(&m.isRereading, func() { m.rereadRanges(log, unread) })
		}
	}
	response.Remnants = m.listRemnants(view.History, request.Logs)
	response.WaiverChanges = m.ListWaiverChanges(view.History)
	health := m.Store.Health()
	// A catalog rebuild that started and ended meanwhile may have hidden a range.
	hasReadAll = hasReadAll && health.RemovedExtentCount == initialHealth.RemovedExtentCount
	// Empty DiskIDs mean that they are unknown, so they could not show the loss of the last log disk.
	response.HasAllDisks = health.HasAllDisks && health.IsCatalogReady && hasReadAll && !health.LacksLogDisk
	response.HasSlowLogDisk = m.Store.HasSlowLogDisk()
	response.DiskIDs, response.LogDiskIDs = protocol.ListDiskIDs(health.Disks)
	for _, missing := range m.Repairer.MeasureDeficit(view).Missing {
		if !slices.Contains(request.Logs, view.History.FindID(missing.Epoch)) {
			response.MissingBytes += missing.Ranges.Length()
		}
	}
	// The size of the epochs that this server has not adopted is unknown to it.
	if view.History.Length() < request.Epoch.Number {
		response.MissingBytes++
	}
	return response, nil
}

func (m *Manager) reportLog(log cluster.EpochID) (protocol.LogReport, error) {
	store, replica := m.Store, m.Epochs.FindReplica(log)
	if replica != nil && !replica.WaitForWriter(writerTimeout) {
		return protocol.LogReport{}, fmt.Errorf("a write has not returned for %v", writerTimeout)
	}
	state := store.State(log)
	report := protocol.LogReport{Watermark: state.RecordedWatermark}
	report.Mark, report.IntactMarkDiskIDs = store.DescribeMarks(log)
	if replica != nil {
		report.Watermark = max(report.Watermark, replica.Watermark())
	}
	// The seal rests on the bytes above the watermark, so they are read back from the disk.
	var err error
	if report.Held, err = store.VerifyFrom(log, report.Watermark); err != nil {
		return report, err
	}
	if replica != nil {
		progress := replica.Progress()
		report.IsWitness = report.Held.Contains(rangeset.Range{Start: progress.Watermark, End: progress.Durable})
	}
	return report, nil
}

func (m *Manager) listFragments(log cluster.EpochID, report protocol.LogReport) ([]protocol.Fragment, error) {
	if report.IsWitness {
		return nil, nil
	}
	store := m.Store
	fragments, err := store.ListFragments(log, rangeset.Range{Start: report.Watermark, End: math.MaxUint64}, report.Held)
	// Recovery cannot index a committed batch with damaged metadata, so repair does not see that copy.
	// It has no effect on the sealed length, so a failure to read it is ignored.
	recent := rangeset.Range{Start: report.Watermark - min(report.Watermark, recentLogBytes), End: report.Watermark}
	if indexed := store.State(log).Indexed; !indexed.Contains(recent) {
		unindexed, _ := store.ListFragments(log, recent, indexed)
		fragments = append(unindexed, fragments...)
	}
	return fragments, err
}

// waitForFragments returns once listFragments succeeds, or the seal of log is final.
func (m *Manager) waitForFragments(log cluster.EpochID, report protocol.LogReport) {
	for {
		m.Runtime.Sleep(rereadInterval)
		if m.Epochs.View().History.IsFinal(log) || m.Runtime.IsStopped() {
			return
		}
		if _, err := m.listFragments(log, report); err == nil {
			return
		}
	}
}

// findUnreadRanges returns the indexed ranges above report's watermark that it
// omits, although their damage is not proven.
func (m *Manager) findUnreadRanges(log cluster.EpochID, report protocol.LogReport) rangeset.Set {
	omitted := m.Store.State(log).Indexed.Subtract(report.Held.Add(rangeset.Range{End: report.Watermark}))
	return slices.DeleteFunc(slices.Clone(omitted), func(r rangeset.Range) bool { return m.Store.IsDamageProven(log, r) })
}

// rereadRanges returns once each range is held or proven to be damaged, or the seal
// of log is final. Background repair ignores these ranges while they are not visible.
func (m *Manager) rereadRanges(log cluster.EpochID, ranges rangeset.Set) {
	isUnread := func(r rangeset.Range) bool { return !m.Store.IsDamageProven(log, r) }
	for {
		for _, r := range ranges.Intersect(m.Store.State(log).Damaged) {
			_ = m.Repairer.Fill(protocol.LogRange{Log: log, Range: r}) // It logs its failures.
		}
		isFinal := m.Epochs.View().History.IsFinal(log)
		if isFinal || m.Runtime.IsStopped() || !slices.ContainsFunc(ranges.Intersect(m.Store.State(log).Damaged), isUnread) {
			return
		}
		m.Runtime.Sleep(rereadInterval)
	}
}

// Freeze seals this server in every epoch that it knows, for a rebuild of the registry. It blocks.
func (m *Manager) Freeze(request protocol.FreezeRequest) (protocol.FreezeResponse, error) {
	view := m.Epochs.View()
	if request.ClusterID != m.ClusterID {
		return protocol.FreezeResponse{}, protocol.Errorf(protocol.InvalidArgument, "%s is in cluster %q, not %q", m.Name, m.ClusterID, request.ClusterID)
	}
	m.Epochs.SealThrough(view.History.Length())
	if request.Replacement != nil {
		if err := m.Epochs.ReplaceBranch(request.Replacement); err != nil {
			return protocol.FreezeResponse{}, err
		}
	}
	if request.RestoredEpochCount > 0 {
		m.Epochs.ClearConflict(request.RestoredEpochCount)
	}
	return protocol.FreezeResponse{Name: m.Name, Epoch: m.Epochs.View().Projection.ID(), HasAllDisks: m.Store.Health().HasAllDisks}, nil
}
