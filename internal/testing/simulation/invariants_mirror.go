package simulation

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// This file checks the mirror from the store's own objects, which it decrypts with the escrow key. It believes no agent.

var chunkDecoder, _ = zstd.NewReader(nil) // Without options it cannot fail.

// mirrorContent is what an upload held.
type mirrorContent struct {
	key layout.Key
	// batches are the log ranges that a chunk or a pack reproduces.
	batches rangeset.Set
}

// checkUpload verifies an object before the store has it.
func (s *simulation) checkUpload(key string, encrypted []byte) (content mirrorContent) {
	var isValid bool
	rootPrefix := key[:len(mirrorRoot.Prefix())]
	content.key, isValid = layout.ParseKey(strings.TrimPrefix(key, rootPrefix))
	plain, err := decryptObject(encrypted)
	_, exists := s.mirror.store.objects[key]
	switch {
	case err != nil:
	case !isValid:
		err = errors.New("the key is invalid")
	case exists:
		err = errors.New("R21: the key was used before")
	default:
		content.batches, err = s.checkContent(rootPrefix, content.key, plain)
	}
	if err != nil {
		s.failf("upload of %s: %w", key, err)
	}
	s.counters["mirror: uploaded to "+string(content.key.Kind)]++
	return content
}

func decryptObject(encrypted []byte) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(encrypted), loadMirrorKeys().escrow[0])
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func (s *simulation) checkContent(rootPrefix string, key layout.Key, content []byte) (rangeset.Set, error) {
	switch key.Kind {
	case layout.KindChunk, layout.KindPack:
		return s.checkBatches(key, content)
	case layout.KindProjection:
		// A restore gives a first epoch to a chain that has none in the mirror. It names no process.
		if projection, err := cluster.DecodeProjection(content); err == nil && projection.Head().Incarnation == 0 && rootPrefix != mirrorRoot.Prefix() {
			s.counters["restore: chain without a mirrored epoch"]++
			return nil, nil
		}
		if committed := s.registry.projections[key.Log]; committed == nil || !bytes.Equal(committed.Encoded(), content) {
			return nil, errors.New("R20: the registry has not committed this projection")
		}
	case layout.KindMap:
		m, err := cluster.DecodeMap(content)
		if err != nil {
			return nil, err
		}
		for _, handover := range m.Handovers {
			s.counters["mirror: handover of a map checked"]++
			if !s.hasMirroredProjection(handover.Epoch) {
				return nil, fmt.Errorf("R24: the map precedes projection %v of chain %d", handover.Epoch, handover.Chain)
			}
		}
	case layout.KindVerified:
		stored := s.mirror.store.objects[rootPrefix+key.LocatePack().String()]
		if !stored.isIntact || !stored.batches.Contains(key.Range) {
			return nil, errors.New("R22: its pack is not intact")
		}
	case layout.KindCheckpoint:
		return nil, s.checkCheckpoint(content)
	}
	return nil, nil
}

// checkBatches verifies that a chunk or a pack has the committed bytes of its range, and follows its metadata.
func (s *simulation) checkBatches(key layout.Key, content []byte) (held rangeset.Set, err error) {
	if !s.hasMirroredProjection(key.Log) || !s.hasMirroredObject(func(key layout.Key) bool { return key.Kind == layout.KindMap }) {
		return nil, errors.New("R24: it precedes its projection or the map")
	}
	var batches []storedBatch
	path := fmt.Sprintf("%s/%016x-", formatLogPath("", key.Log), key.Range.Start)
	if key.Kind == layout.KindPack {
		for _, b := range decodePack(path, content).batches {
			batches = append(batches, b.storedBatch)
		}
	} else if content, err = chunkDecoder.DecodeAll(content, nil); err == nil {
		visitBatches(path, content, 0, func(stored storedBatch, _ *batch.Batch) { batches = append(batches, stored) })
	}
	for _, b := range batches {
		if s.records.batches[b.getID()] != b.checksum || !s.mayBeMirrored(b.getID()) {
			return nil, fmt.Errorf("R20: batch %v is not a committed one", b.logRange)
		}
		held = held.Add(b.logRange)
	}
	if key.Kind == layout.KindChunk && (!held.Contains(key.Range) || uint64(len(content)) != key.Range.Length()) {
		return nil, errors.Join(fmt.Errorf("R20: its %d bytes have the valid batches %v", len(content), held), err)
	}
	return held, nil
}

// mayBeMirrored reports whether every member has synced a batch, or a seal covers it.
func (s *simulation) mayBeMirrored(id batchID) bool {
	projection := s.registry.projections[id.log]
	seal, _ := s.registry.findSeal(projection.Chain, projection.Epoch)
	return id.logRange.End <= max(seal.Length, s.monitor.watermarks[id.log]) || !slices.ContainsFunc(projection.Members, func(member cluster.Member) bool {
		return len(s.findMachine(member.Name).ledger.copies[id]) == 0
	})
}

func (s *simulation) hasMirroredObject(matches func(layout.Key) bool) bool {
	for _, object := range s.mirror.store.objects {
		if object.isIntact && matches(object.key) {
			return true
		}
	}
	return false
}

func (s *simulation) hasMirroredProjection(id cluster.EpochID) bool {
	return s.hasMirroredObject(func(key layout.Key) bool { return key.Kind == layout.KindProjection && key.Log == id })
}

// mirrorCoverage is what the intact objects hold.
type mirrorCoverage struct {
	logs        map[cluster.EpochID]rangeset.Set
	projections map[cluster.EpochID]bool
}

func (s *simulation) measureCoverage() mirrorCoverage {
	coverage := mirrorCoverage{map[cluster.EpochID]rangeset.Set{}, map[cluster.EpochID]bool{}}
	for _, object := range s.mirror.store.objects {
		if object.isIntact && object.key.Kind == layout.KindProjection {
			coverage.projections[object.key.Log] = true
		} else if object.isIntact {
			coverage.logs[object.key.Log] = coverage.logs[object.key.Log].Union(object.batches)
		}
	}
	return coverage
}

// checkPrefixes verifies that the mirror has the projections through last, and findLength bytes of each of their logs.
func (s *simulation) checkPrefixes(last cluster.EpochID, findLength func(log cluster.EpochID) uint64) error {
	coverage := s.measureCoverage()
	for id := last; id.Number > 0; id = s.registry.projections[id].Parent {
		// Only a restore is followed by the declaration of a lost range.
		lost := s.registry.clusterMap.Chains[s.registry.projections[id].Chain].ListLostRanges(id.Number)
		if length := findLength(id); !coverage.projections[id] || !coverage.logs[id].Union(lost).Contains(rangeset.Range{End: length}) {
			return fmt.Errorf("the intact objects lack the projection or a part of the first %d bytes of log %v; they hold %v", length, id, coverage.logs[id])
		}
	}
	return nil
}

func (s *simulation) checkCheckpoint(content []byte) error {
	var checkpoint layout.Checkpoint
	if err := json.Unmarshal(content, &checkpoint); err != nil {
		return err
	}
	for _, position := range checkpoint.SecondRound {
		isProvisional := false
		err := s.checkPrefixes(position.Epoch, func(log cluster.EpochID) uint64 {
			if log == position.Epoch {
				// The seal of a later epoch may be provisional, but is never final below a watermark.
				return position.Bytes
			}
			seal, _ := s.registry.findSealAt(s.registry.projections[position.Epoch], log)
			isProvisional = isProvisional || !seal.IsFinal()
			return seal.Length
		})
		if err != nil || isProvisional {
			return errors.Join(fmt.Errorf("the checkpoint has the position %+v, with is_provisional=%t", position, isProvisional), err)
		}
	}
	return nil
}

// checkDeletion follows the deletion of object, which must not reduce the coverage.
func (s *simulation) checkDeletion(object mirrorObject) {
	s.counters["mirror: deleted from "+string(object.key.Kind)]++
	switch object.key.Kind {
	case layout.KindChunk:
		if remaining := s.measureCoverage().logs[object.key.Log]; object.isIntact && !remaining.Contains(object.key.Range) {
			s.failf("R23: after the deletion of %v, the intact objects hold only %v", object.key, remaining)
		}
	case layout.KindCheckpoint:
		if !s.hasMirroredObject(func(key layout.Key) bool { return key.Kind == layout.KindCheckpoint && key.Number > object.key.Number }) {
			s.failf("R23: no intact checkpoint supersedes %v", object.key)
		}
	default:
		s.failf("R23: %v was deleted", object.key)
	}
}

// observeAgentWrite verifies each report as its agent sends it.
func (s *simulation) observeAgentWrite(conn *network.Conn, data []byte) {
	for f := range s.mirror.writes.decodeFrames(conn, data) {
		s.mirror.requestCount++
		var report protocol.MirrorReport
		if f.frameType != protocol.TypeMirrorReport || json.Unmarshal(f.body, &report) != nil {
			continue
		}
		if report.IsClusterBehind {
			s.failf("an agent reports a rollback that did not occur: %s", report.Problem)
		}
		if report.Coverage == nil || s.mirror.hasInjectedDamage {
			continue
		}
		s.counters["mirror: report checked"]++
		if err := s.checkPrefixes(report.Coverage.Epoch, func(log cluster.EpochID) uint64 {
			if index := slices.IndexFunc(report.Coverage.Logs, func(listed protocol.MirroredLog) bool { return listed.Epoch == log.Number }); index >= 0 {
				return report.Coverage.Logs[index].PrefixBytes
			}
			seal, _ := s.registry.findSealAt(s.registry.projections[report.Coverage.Epoch], log)
			if !seal.IsFinal() || seal.Epoch == 0 {
				s.failf("an agent reports log %v as complete, but it has no final seal", log)
			}
			return seal.Length
		}); err != nil {
			s.failf("R22: an agent reports %+v, but %w", *report.Coverage, err)
		}
	}
}

// checkAcknowledgedWrites verifies that the intact objects have the record of each acknowledged write among operations.
func (s *simulation) checkAcknowledgedWrites(operations []history.Operation) error {
	coverage := s.measureCoverage()
	mirrored := map[history.Descriptor]bool{}
	for receipt, batches := range s.records.byReceipt {
		if slices.ContainsFunc(batches, func(id batchID) bool {
			return coverage.projections[id.log] && coverage.logs[id.log].Contains(id.logRange)
		}) {
			mirrored[history.Descriptor{Name: receipt.name, Offset: receipt.offset}] = true
		}
	}
	for _, o := range operations {
		isWrite := o.Kind == history.KindAppend || o.Kind == history.KindWrite || o.Kind == history.KindPutObject
		if isWrite && o.Error == "" && !mirrored[history.Descriptor{Name: o.Result.Name, Offset: o.Result.Offset}] {
			return fmt.Errorf("a wait for the mirror has returned, but no intact object has the earlier write %v", &o)
		}
	}
	return nil
}
