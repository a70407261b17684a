package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/history"
)

// This file goes beyond P1: it destroys every copy of one block of a recovered chain. An operator declares the
// loss and later replaces every disk and every server. Each other block must stay readable throughout.

const (
	// destroyedBytes of a payload are unlikely to occur in another one.
	destroyedBytes = 24
	// maxOutageDuration bounds the restarts that interrupt a replacement.
	maxOutageDuration = 3 * time.Second
)

// storedBlock is one checksummed block of an acknowledged append.
type storedBlock struct {
	file   string
	offset uint64
	data   []byte
	// blobChecksum is that of the whole append.
	blobChecksum checksum.Sum
}

func (s *simulation) checkLossOfABlock(auditor *clientHost) error {
	blocks, err := s.readAcknowledgedBlocks(auditor)
	if err != nil {
		return err
	}
	var members []*machine
	for _, server := range s.registry.clusterMap.Chains[0].UsableServers() {
		members = append(members, s.findMachine(server.Name))
	}
	pattern := s.destroyBlock(members, blocks)
	if pattern == nil {
		return nil
	}
	blocks = slices.DeleteFunc(blocks, func(b storedBlock) bool { return bytes.Contains(b.data, pattern) })
	if err := s.declareLosses(auditor, members); err != nil {
		return err
	}
	finishStep := func(description string) error {
		s.injection.end = s.Now() + maxOutageDuration
		if s.DrawBool(0.3) {
			s.Sleep(s.DrawDuration(0, time.Second))
			s.runFault(&fault{name: "restart after a loss", inject: newOutage(0, nil)}, s.pickMachine())
		}
		if err := s.waitUntil(convergenceTimeout, s.checkConvergence); err != nil {
			return fmt.Errorf("after %s: %w", description, err)
		}
		return nil
	}
	if err := finishStep("the declaration"); err != nil {
		return err
	}
	for _, m := range members {
		for _, directory := range m.directories {
			s.stopServer(m, s.DrawBool(0.5))
			s.emptyDirectories(m, []string{directory})
			if m.needsFormat {
				s.counters["loss: disk replaced after a declaration"]++
			}
			s.startServer(m)
			if err := finishStep(fmt.Sprintf("the replacement of %s of %s", directory, m.name)); err != nil {
				return err
			}
		}
	}
	for _, m := range members {
		if err := readBlocks(auditor, blocks); err != nil {
			return err
		}
		s.replaceServer(m, false)
		if err := finishStep("the replacement of " + m.name); err != nil {
			return err
		}
		if s.findChain(m) == nil {
			s.counters["loss: server replaced after a declaration"]++
			m.isDestroyed = true
			s.stopServer(m, true)
		}
	}
	return readBlocks(auditor, blocks)
}

func (s *simulation) readAcknowledgedBlocks(c *clientHost) (blocks []storedBlock, err error) {
	for _, o := range s.operations {
		if o.Kind != history.KindAppend || o.Error != "" {
			continue
		}
		data, err := c.client.Read(context.Background(), o.Result.Name, int64(o.Result.Offset), int64(o.Result.Length))
		if err != nil {
			return nil, fmt.Errorf("read %v: %w", &o, err)
		}
		offset := o.Result.Offset
		for block := range slices.Chunk(data, record.BlockBytes) {
			blocks = append(blocks, storedBlock{o.Result.Name, offset, block, o.Checksum})
			offset += uint64(len(block))
		}
	}
	return blocks, nil
}

func readBlocks(c *clientHost, blocks []storedBlock) error {
	for _, b := range blocks {
		data, err := c.client.Read(context.Background(), b.file, int64(b.offset), int64(len(b.data)))
		if err != nil || !bytes.Equal(data, b.data) {
			return errors.Join(fmt.Errorf("C22: the undamaged block at offset %d of %q is wrong or unreadable after the loss of another", b.offset, b.file), err)
		}
	}
	return nil
}

// destroyBlock zeroes some bytes of one of blocks in every file of members. It returns what they were, or nil if it found none.
func (s *simulation) destroyBlock(members []*machine, blocks []storedBlock) (pattern []byte) {
	for _, index := range s.Random.Perm(len(blocks)) {
		data := blocks[index].data
		if len(data) < destroyedBytes {
			continue
		}
		pattern = data[s.Random.IntN(len(data)-destroyedBytes+1):][:destroyedBytes]
		// In a pack the checksum of a block may interrupt it.
		if slices.ContainsFunc(members, func(m *machine) bool { return len(m.findPattern(pattern)) == 0 }) {
			continue
		}
		for _, m := range members {
			s.destroyPattern(m, pattern)
		}
		// A retried append may have several records.
		for key, batches := range s.records.byReceipt {
			if key.checksum == blocks[index].blobChecksum {
				s.monitor.destroyedBatches = append(s.monitor.destroyedBatches, batches...)
			}
		}
		return pattern
	}
	return nil
}

// findPattern returns the segments and packs that contain pattern.
func (m *machine) findPattern(pattern []byte) []string {
	return slices.DeleteFunc(m.disks.ListFiles("/"), func(path string) bool {
		return !holdsBatches(path) || !bytes.Contains(m.disks.Content(path), pattern)
	})
}

func (s *simulation) destroyPattern(m *machine, pattern []byte) {
	stored := scanBatches(m.disks)
	for _, path := range m.findPattern(pattern) {
		for offset := bytes.Index(m.disks.Content(path), pattern); offset >= 0; offset = bytes.Index(m.disks.Content(path), pattern) {
			m.disks.Overwrite(path, int64(offset), make([]byte, len(pattern)))
			damaged := rangeset.Range{Start: uint64(offset), End: uint64(offset + len(pattern))}
			m.ledger.damagedRanges[path] = m.ledger.damagedRanges[path].Add(damaged)
			if classifyFile(path) == "pack" {
				m.ledger.addPackDamage(path, damaged)
			}
		}
		s.recordLoss(m, "block destroyed in every "+classifyFile(path), path)
	}
	remaining := scanBatches(m.disks)
	recordLostDuplicates(m, stored, remaining)
	for _, b := range stored {
		if !slices.Contains(remaining, b) {
			m.forgetInitialBatch(b)
			m.ledger.addDamagedPackCopy(b, s.Now())
		}
	}
}

// declareLosses runs verify, and declares the ranges lost that all members then lack.
func (s *simulation) declareLosses(auditor *clientHost, members []*machine) error {
	if _, err := auditor.client.Verify(context.Background(), nil); err != nil {
		return err
	}
	lostRanges := slices.Clone(s.registry.clusterMap.Chains[0].LostRanges)
	waivesProof := s.DrawBool(0.5)
	for _, log := range members[0].server.Status().Missing {
		for _, m := range members[1:] {
			var missing rangeset.Set
			for _, other := range m.server.Status().Missing {
				if other.Epoch == log.Epoch {
					missing = other.Ranges
				}
			}
			log.Ranges = log.Ranges.Intersect(missing)
		}
		for _, r := range log.Ranges {
			s.counters["loss: range declared lost"]++
			lostRanges = append(lostRanges, cluster.LostRange{Epoch: log.Epoch, Range: r, WaiveProof: waivesProof})
		}
	}
	s.changeMap(
		func(next *cluster.Map) { next.Chains[0].LostRanges = lostRanges },
		func(current *cluster.Map) bool { return len(current.Chains[0].LostRanges) == len(lostRanges) })
	return nil
}
