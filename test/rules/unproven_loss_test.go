//go:build long

package rules

import (
	"encoding/binary"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR14UnreadableCopyIsNotListedAsLost(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		shared := s.appendSharedBatch()
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationOpen && strings.HasSuffix(path, ".pack") {
				return syscall.EACCES
			}
			return nil
		}
		for _, m := range []*machine{s.a, s.b} {
			m.disks.Delete(m.listLogFiles(shared.epoch, ".pack")[0])
		}
		for _, m := range s.machines {
			m.verifyReplica()
		}
		s.sendJSON(s.a, protocol.TypeLosses, protocol.LossRequest{}).expectReply()
		s.sendJSON(s.c, protocol.TypeLosses, protocol.LossRequest{}).expectError(protocol.Unavailable)
	})
}

func TestR14RangeOfAReceivedPackIsNotLostWhileThatIsInstalled(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		shared := s.appendSharedBatch()
		s.c.kill()
		s.c.disks.Delete(dataDirectory)
		var isReceived, isReadable bool
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			isReceived = isReceived || operation == memoryfilesystem.OperationRename && strings.Contains(path, ".pack")
			if !isReadable && operation == memoryfilesystem.OperationOpen && strings.HasSuffix(path, ".pack") {
				return syscall.EMFILE
			}
			return nil
		}
		s.c.dropFrames(protocol.TypeHoldings)
		s.c.startWithFormat()
		s.waitUntil("c has received the pack", func() bool { return isReceived })
		// Every member of the latest epoch is emptied, so only a waiver makes its seal final.
		emptiedEpoch := s.readLatestProjection().Epoch
		s.changeMap(func(next *cluster.Map) { next.Chains[0].WaivedEpochs = []uint64{emptiedEpoch} })
		for _, m := range []*machine{s.a, s.b} {
			m.kill()
			m.disks.Delete(dataDirectory)
			m.startWithFormat()
		}
		s.waitForMembers(s.machines...)
		s.waitForFinalSeals()
		s.sleep(time.Second)
		s.sendRead(shared.receipts[0]).expectError(protocol.Unavailable)
	})
}

func TestPacksWithADamagedHeaderOrTableAreMerged(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		shared := s.appendSharedBatch()
		s.killAll()
		s.a.corruptPayload(formatMarker(damagedNumber))
		// Without its summary, no server offers its file as a pack.
		path := s.a.listLogFiles(shared.epoch, ".pack")[0]
		s.a.disks.FlipBit(path, int64(len(s.a.disks.Content(path))-1))
		path = s.b.listLogFiles(shared.epoch, ".pack")[0]
		const tableStartOffset = 48
		tableStart := binary.LittleEndian.Uint64(s.b.disks.Content(path)[tableStartOffset:])
		s.b.disks.FlipBit(path, int64(pack.LocateBlocks(rangeset.Range{End: tableStart + 1}).End-1))
		s.c.disks.FlipBit(s.c.listLogFiles(shared.epoch, ".pack")[0], pack.BlockBytes-1)
		for _, m := range s.machines {
			for _, path := range m.disks.ListFiles(dataDirectory) {
				if strings.Contains(path, "/catalog") {
					m.disks.Delete(path)
				}
			}
			m.start()
		}
		s.waitForMembers(s.machines...)
		for _, m := range s.machines {
			m.verifyReplica()
			s.waitUntilComplete(m)
		}
		s.expectReadableExcept(shared)
	})
}

func TestEndOfAPackWithoutAHeaderIsRepaired(t *testing.T) {
	t.Parallel()
	for name, damageEnd := range map[string]func(m *machine, path string, sizeBytes int64){
		"flipped bit": func(m *machine, path string, sizeBytes int64) { m.disks.FlipBit(path, sizeBytes-1) },
		"zeros": func(m *machine, path string, sizeBytes int64) {
			m.disks.Overwrite(path, sizeBytes-pack.BlockBytes, make([]byte, pack.BlockBytes))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				shared := s.appendSharedBatch()
				for _, m := range s.machines {
					m.disks.Overwrite(m.listLogFiles(shared.epoch, ".pack")[0], 0, make([]byte, pack.BlockBytes))
				}
				path := s.a.listLogFiles(shared.epoch, ".pack")[0]
				expected := slices.Clone(s.a.disks.Content(path))
				damageEnd(s.a, path, int64(len(expected)))
				s.a.verifyReplica()
				s.waitUntil("a has the end of its pack again", func() bool { return slices.Equal(s.a.disks.Content(path), expected) })
			})
		})
	}
}
