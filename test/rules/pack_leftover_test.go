//go:build long

package rules

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestP1DestroyedPacksAreRestoredFromTheLeftoversOfTwoServers(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.appendNumbered(1, 2)
		// A crash can leave a segment beside its pack. Each of these two lacks one payload.
		leftovers := map[*machine]map[string]memoryfilesystem.Snapshot{}
		for _, m := range s.machines[:2] {
			leftovers[m] = map[string]memoryfilesystem.Snapshot{}
			for _, path := range m.listFiles(dataDirectory, ".log") {
				leftovers[m][path] = m.disks.Snapshot(path)
			}
		}
		s.archiveEverything()
		s.killAll()
		for index, m := range s.machines {
			for _, path := range m.listFiles(dataDirectory, ".pack") {
				m.disks.Truncate(path, 0)
			}
			for _, path := range m.listFiles(dataDirectory, ".log") {
				m.disks.Delete(path)
			}
			for path, content := range leftovers[m] {
				m.disks.Restore(path, content)
				if offset := bytes.Index(m.disks.Content(path), []byte(formatMarker(index+1))); offset >= 0 {
					m.disks.FlipBit(path, int64(offset))
				}
			}
		}
		s.restartAll()
		for _, m := range s.machines {
			m.verifyReplica()
		}
		for _, m := range s.machines {
			s.waitUntilComplete(m)
			s.expectIntact(m, 2)
		}
	})
}

func TestP1TwoFilesOfAPackOnOneServerAreMergedByBlock(t *testing.T) {
	t.Parallel()
	for _, losesHeaderAndEnd := range []bool{false, true} {
		t.Run(fmt.Sprint("loses_header_and_end=", losesHeaderAndEnd), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				epoch := s.readLatestProjection().Epoch
				receipt := s.appendBlob(newNumberedPayload(1))
				s.archiveEverything()
				s.killAll()
				path := s.b.listLogFiles(epoch, ".pack")[0]
				first, second := slices.Clone(s.b.disks.Content(path)), slices.Clone(s.b.disks.Content(path))
				clear(first[2*pack.BlockBytes:][:pack.BlockBytes])
				clear(second[3*pack.BlockBytes:][:pack.BlockBytes])
				if losesHeaderAndEnd {
					first = first[:5*pack.BlockBytes]
					clear(first[:pack.BlockBytes])
				}
				for _, m := range s.machines {
					for _, file := range slices.Concat(m.listLogFiles(epoch, ".log"), m.listLogFiles(epoch, ".pack")[:1]) {
						m.disks.Delete(file)
					}
				}
				fields := strings.Split(filepath.Base(path), "-")
				secondPath := fmt.Sprintf("%s/%s-%016x-%s", filepath.Dir(path), fields[0], 1, fields[2])
				s.requireNoError(filesystem.WriteFileAtomically(s.b.disks, path, first))
				s.requireNoError(filesystem.WriteFileAtomically(s.b.disks, secondPath, second))
				s.expectRestoredPacks(1)
				s.sendRead(receipt).expectData(newNumberedPayload(1))
			})
		})
	}
}

func TestP1ReadMergesABlockThatIsDamagedInEveryPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		receipt := s.sendWrite(s.newAppend(newNumberedPayload(1))).expectReceipt()
		s.archiveEverything()
		for index, m := range s.machines {
			m.disks.FlipBit(m.listFiles(dataDirectory, ".pack")[0], int64(index+1)*numberedPayloadBytes/4)
		}
		s.sendRead(receipt).expectData(newNumberedPayload(1))
	})
}

// destroyPacksOf archives payloads in one pack, stops the servers and empties its copies. It returns
// the content of the log, and a function that gives a server a part of it as an unused segment.
func (s *script) destroyPacksOf(payloads ...string) (content []byte, addSegment func(m *machine, start int, data []byte)) {
	s.addArchiveDisks(4*record.MaxBlobBytes, s.machines...)
	epoch := s.readLatestProjection().Epoch
	for _, payload := range payloads {
		s.appendBlob(payload)
	}
	s.sleep(settleDuration)
	paths := s.a.listLogFiles(epoch, ".log")
	slices.SortFunc(paths, func(a, b string) int { return strings.Compare(filepath.Base(a), filepath.Base(b)) })
	for _, path := range paths {
		content = append(content, s.a.disks.Content(path)...)
	}
	s.archiveEverything()
	s.killAll()
	for _, m := range s.machines {
		packs := m.listLogFiles(epoch, ".pack")
		expectEqual(s, "pack count", len(packs), 1)
		m.disks.Truncate(packs[0], 0)
		for _, leftover := range m.listLogFiles(epoch, ".log") {
			m.disks.Delete(leftover)
		}
	}
	return content, func(m *machine, start int, data []byte) {
		directory := filepath.Dir(m.listLogFiles(epoch, ".pack")[0])
		s.requireNoError(filesystem.WriteFileAtomically(m.disks, fmt.Sprintf("%s/%016x-%016x.log", directory, start, 1), data))
	}
}

func (s *script) expectRestoredPacks(lastNumber int) {
	s.Helper()
	s.restartAll()
	for _, m := range s.machines {
		m.verifyReplica()
	}
	for _, m := range s.machines {
		s.waitUntilComplete(m)
		s.expectIntact(m, lastNumber)
	}
}

func TestP1DestroyedPacksAreRestoredFromLeftoversOfDifferentRanges(t *testing.T) {
	t.Parallel()
	for _, sizeBytes := range []int{numberedPayloadBytes, record.MaxBlobBytes - 100} {
		runScript(t, func(s *script) {
			padding := strings.Repeat(".", sizeBytes)
			content, addSegment := s.destroyPacksOf(formatMarker(1)+padding, formatMarker(2)+padding, formatMarker(3)+padding)
			findBatchStart := func(number int) int {
				return bytes.Index(content, []byte(formatMarker(number))) / batch.Alignment * batch.Alignment
			}
			second, third := findBatchStart(2), findBatchStart(3)
			addSegment(s.a, 0, content[:second])
			addSegment(s.b, second, content[second:third])
			// A server that fetched the last batch would write a file that covers the whole pack.
			for _, m := range s.machines {
				addSegment(m, third, content[third:])
			}
			s.expectRestoredPacks(3)
		})
	}
}

// A server's two copies of the batch, in its pack and in its leftover, do not fit in one frame.
func TestP1DestroyedPacksAreRestoredFromDamagedLeftoversOfTheLargestBlob(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		content, addSegment := s.destroyPacksOf(formatMarker(1) + strings.Repeat(".", record.MaxBlobBytes-len(formatMarker(1))))
		for index, m := range s.machines[:2] {
			damaged := bytes.Clone(content)
			copy(damaged[(index+1)*len(damaged)/3:], "damage")
			addSegment(m, 0, damaged)
		}
		s.expectRestoredPacks(1)
	})
}

func TestFetchFromADestroyedPackReturnsTheBatchOfAShorterLeftover(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		content, addSegment := s.destroyPacksOf(formatMarker(1), formatMarker(2))
		addSegment(s.a, 0, content[:bytes.Index(content, []byte(formatMarker(2)))/batch.Alignment*batch.Alignment])
		history := s.readHistory()
		fetch := protocol.FetchRequest{Mode: protocol.FetchRaw}
		for epoch := uint64(1); epoch < history.Length(); epoch++ {
			if len(s.a.listLogFiles(epoch, ".pack")) > 0 {
				fetch.Log, fetch.Range.End = history.FindID(epoch), history.FindSeal(epoch).Bytes
			}
		}
		s.restartAll()
		s.a.verifyReplica()
		data := s.sendJSON(s.a, protocol.TypeFetch, fetch).expectReply()
		expectEqual(s, "the response has the first blob", bytes.Contains(data, []byte(formatMarker(1))), true)
	})
}
