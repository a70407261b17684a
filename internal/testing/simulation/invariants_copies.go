package simulation

import (
	"encoding/json"
	"fmt"
	"slices"
	"syscall"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The invariants in this file treat every copy of a committed batch as the last one.
// A client notices that a server ignored or deleted its copy only if faults have
// destroyed all the others, which few seeds do.

// sealRequest is a request that has arrived at a server and has no response yet.
type sealRequest struct {
	logs []cluster.EpochID
	// committed holds, for each log, the committed batches that the server had at the arrival.
	committed [][]storedBatch
}

// isCommitted reports whether a watermark on the wire has passed b.
func (s *simulation) isCommitted(b storedBatch) bool {
	return b.logRange.End <= s.monitor.watermarks[b.log]
}

func (s *simulation) observeSealRequest(receiver *machine, body []byte) sealRequest {
	var decoded protocol.SealRequest
	_ = json.Unmarshal(body, &decoded) // Servers send only valid requests.
	request := sealRequest{logs: decoded.Logs}
	for _, log := range request.logs {
		request.committed = append(request.committed, slices.DeleteFunc(scanLog(receiver, log), func(b storedBatch) bool {
			return !s.isCommitted(b) || s.isUnfinishedCopy(receiver, b)
		}))
	}
	return request
}

// isUnfinishedCopy reports whether the process of m wrote b for a repair, and that write may not have
// succeeded yet. The server's index can only refute that: a copy that it lists is finished.
func (s *simulation) isUnfinishedCopy(m *machine, b storedBatch) bool {
	if m.replicatedLogs[b.log] || slices.Contains(m.initialBatches, b) || m.hasIndexedCopy(b.getID(), s.Now()) {
		return false
	}
	return m.server != nil && !m.store.State(b.log).Indexed.Contains(b.logRange)
}

// checkSealReport verifies that a report which can make a seal final omits no
// committed batch that was intact on the sender's disks throughout the call.
func (s *simulation) checkSealReport(sender *machine, request sealRequest, response frame) error {
	var report protocol.SealResponse
	if response.frameType != protocol.TypeReply || json.Unmarshal(response.body, &report) != nil {
		return nil
	}
	for index, log := range report.Logs {
		if err := sender.checkFragments(request.logs[index], log.Fragments); err != nil {
			return err
		}
		if !report.HasAllDisks && !log.IsWitness {
			continue
		}
		s.counters["seal: report checked against the disks"]++
		if err := s.checkReportedMark(sender, request.logs[index], log.Mark); err != nil {
			return err
		}
		for _, b := range request.committed[index] {
			if b.logRange.End > log.Watermark && !log.Held.Contains(b.logRange) && slices.Contains(scanPath(sender.disks, b.path), b) {
				return fmt.Errorf("R12: %+v omits the committed batch %v, which is intact in %s", report, b.logRange, b.path)
			}
		}
	}
	return nil
}

// checkIndexCoverage verifies that a server which claims to have read all its disks has indexed
// each committed batch that it started with and still has. It would report a gap as absence.
func (s *simulation) checkIndexCoverage(m *machine) {
	if m.server == nil {
		return
	}
	if health := m.store.Health(); !health.HasAllDisks || !health.IsCatalogReady {
		return
	}
	s.counters["storage: index coverage checked"]++
	for _, b := range m.initialBatches {
		if s.isCommitted(b) && !m.store.State(b.log).Indexed.Contains(b.logRange) && slices.Contains(scanPath(m.disks, b.path), b) {
			s.failf("R14: %s has not indexed the committed batch %v, which is intact in %s", m.name, b.logRange, b.path)
		}
	}
}

// checkRemoval verifies that m keeps a copy of each committed batch in the segment or pack that its
// server is about to delete, and returns the error that the deletion must fail with, if any.
func (s *simulation) checkRemoval(m *machine, path string) (injected error) {
	log, _ := parseSegmentPath(path)
	stored := scanLog(m, log)
	s.counters["storage: "+classifyFile(path)+" removal checked"]++
	for _, b := range stored {
		isOtherCopy := func(other storedBatch) bool { return other.batchKey == b.batchKey && other.path != path }
		switch {
		case b.path != path || slices.ContainsFunc(stored, isOtherCopy):
		case m.lostDuplicates[b.batchKey]:
			// The server may have verified the other copy just before the fault, and admitLoss counted on this one.
			s.counters["storage: removal raced with damage"]++
			injected = syscall.EIO
		case canReproduceBatch(m, b.getID(), b.path):
			// That copy suffices, but admitLoss cannot count it, and has counted on this one.
			injected = syscall.EIO
		case s.isCommitted(b):
			s.failf("P1, R17: %s deletes %s, which has its only copy of the committed batch %v", m.name, path, b.logRange)
		}
	}
	return injected
}

// canReproduceBatch reports whether a synced pack of m other than excludedPath has id, even if its summary is damaged.
func canReproduceBatch(m *machine, id batchID, excludedPath string) (isFound bool) {
	m.disks.VisitDurable("/", func(path string, data []byte) {
		if !isFound && path != excludedPath && classifyFile(path) == "pack" {
			isFound = slices.ContainsFunc(decodePack(path, data).reproducible, func(other packedBatch) bool { return other.getID() == id })
		}
	})
	return isFound
}

// recordLostDuplicates notes the batches of which a fault destroys one local copy and leaves another.
func recordLostDuplicates(m *machine, stored, remaining []storedBatch) {
	for _, b := range stored {
		if !slices.Contains(remaining, b) && slices.ContainsFunc(remaining, func(other storedBatch) bool { return other.batchKey == b.batchKey }) {
			m.lostDuplicates[b.batchKey] = true
		}
	}
}
