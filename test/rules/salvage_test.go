//go:build long

package rules

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// The blobs from 1 on share one batch, and damagedNumber is in its middle.
	sharedBlobCount = 6
	damagedNumber   = 3
	sharedBlobBytes = 10_000
)

// sharedBatch is a sealed log with one batch of several files' blobs, between two other batches.
type sharedBatch struct {
	epoch    uint64
	payloads []string
	receipts []protocol.Receipt
}

func (s *script) appendSharedBatch() (shared sharedBatch) {
	shared.epoch = s.readLatestProjection().Epoch
	var calls []*call
	sendBlob := func() {
		number := len(calls)
		shared.payloads = append(shared.payloads, formatMarker(number)+strings.Repeat(".", sharedBlobBytes))
		w := s.newAppend(shared.payloads[number])
		w.Name = fmt.Sprint("prefix-", number)
		calls = append(calls, s.sendWrite(w))
	}
	for range sharedBlobCount + 1 {
		sendBlob()
	}
	s.sleep(settleDuration)
	sendBlob()
	for _, c := range calls {
		shared.receipts = append(shared.receipts, c.expectReceipt())
	}
	s.archiveEverything()
	s.sleep(time.Second)
	s.restartAll()
	// The power loss has brought back the segments that packs replaced.
	for _, m := range s.machines {
		if len(m.listLogFiles(shared.epoch, ".pack")) > 0 {
			for _, path := range slices.Concat(m.listLogFiles(shared.epoch, ".log"), m.listLogFiles(shared.epoch, ".idx")) {
				m.disks.Delete(path)
			}
		}
	}
	return shared
}

// findBatchHeader returns the start of the batch that has the blob number in a segment.
func (m *machine) findBatchHeader(number int) (path string, offset int64) {
	path, offset = m.findPayload(formatMarker(number))
	return path, int64(bytes.LastIndex(m.disks.Content(path)[:offset], []byte("CSLB")))
}

// declareCommonLosses does what the operator's command does.
func (s *script) declareCommonLosses(epoch uint64, waivesProof bool) {
	s.Helper()
	common := rangeset.Set{{End: s.readHistory().FindSeal(epoch).Bytes}}
	for _, m := range s.machines {
		m.verifyReplica()
		missing := m.getStatus().Missing
		expectEqual(s, "logs that "+m.name+" lacks", len(missing), 1)
		common = common.Intersect(missing[0].Ranges)
	}
	s.changeMap(func(next *cluster.Map) {
		for _, r := range common {
			next.Chains[0].LostRanges = append(next.Chains[0].LostRanges, cluster.LostRange{Epoch: epoch, Range: r})
		}
	})
	for _, m := range s.machines {
		s.waitUntilComplete(m)
	}
	if waivesProof {
		s.waiveLosses()
	}
}

// replaceServer destroys old as soon as it has left the map.
func (s *script) replaceServer(old *machine) {
	s.Helper()
	replacement := s.addMachine(old.name + "2")
	replacement.kill()
	replacement.configureStore = old.configureStore
	replacement.startWithFormat()
	s.changeMap(func(next *cluster.Map) {
		s.requireNoError(next.ReplaceServer(old.name, describeServers(replacement)[0]))
	})
	s.waitUntil(old.name+" has left the map", func() bool { return s.readMap().FindChain(old.name) == nil })
	old.kill()
	s.machines = slices.DeleteFunc(s.machines, func(m *machine) bool { return m == old })
	s.waitForMembers(s.machines...)
}

// replaceDisk gives m an empty disk in place of the one that has the blob number.
func (s *script) replaceDisk(m *machine, number int) {
	s.Helper()
	m.kill()
	m.unmountDisk(formatMarker(number))
	m.startWithFormat()
	s.waitUntilComplete(m)
}

func (s *script) sumRepairedBytes() (sizeBytes uint64) {
	for _, m := range s.machines {
		sizeBytes += m.getStatus().Counters.RepairedBytes
	}
	return sizeBytes
}

func (s *script) expectNoFurtherRepair() {
	s.Helper()
	s.sleep(5 * time.Second)
	expected := s.sumRepairedBytes()
	s.sleep(5 * time.Second)
	expectEqual(s, "repaired_bytes", s.sumRepairedBytes(), expected)
}

func (s *script) expectReadableExcept(shared sharedBatch, lostNumbers ...int) {
	s.Helper()
	for number, receipt := range shared.receipts {
		if !slices.Contains(lostNumbers, number) {
			s.sendRead(receipt).expectData(shared.payloads[number])
		}
	}
}

func destroyPayloadSector(m *machine) {
	path, offset := m.findPayload(formatMarker(damagedNumber))
	m.disks.Overwrite(path, offset+sharedBlobBytes/2, make([]byte, batch.SectorBytes))
}

// destroyPackEnd returns a function that zeroes the last blockCount blocks of the shared batch's pack.
func destroyPackEnd(blockCount int) func(*machine) {
	return func(m *machine) {
		path, _ := m.findPayload(formatMarker(damagedNumber))
		zeros := make([]byte, blockCount*pack.BlockBytes)
		m.disks.Overwrite(path, int64(len(m.disks.Content(path))-len(zeros)), zeros)
	}
}

func TestBlockThatIsLostEverywhereCostsNothingElse(t *testing.T) {
	t.Parallel()
	destroyHeader := func(m *machine) {
		path, offset := m.findBatchHeader(damagedNumber)
		m.disks.Overwrite(path, offset, make([]byte, batch.HeaderBytes))
	}
	destroyRunIndex := func(m *machine) {
		path, offset := m.findPayload(formatMarker(damagedNumber))
		m.disks.Overwrite(path, offset-32, make([]byte, 32))
	}
	destroyFirstBlock := func(m *machine) {
		path, _ := m.findPayload(formatMarker(damagedNumber))
		m.disks.Overwrite(path, 0, make([]byte, pack.BlockBytes))
	}
	testCases := []struct {
		name        string
		hasPacks    bool
		destroy     func(*machine)
		lostNumbers []int
		// readError is that of a read of a lost blob.
		readError protocol.Code
	}{
		{"payload in a segment", false, destroyPayloadSector, []int{damagedNumber}, protocol.DataLost},
		{"header in a segment", false, destroyHeader, nil, ""},
		{"payload in a pack", true, destroyPayloadSector, []int{damagedNumber}, protocol.DataLost},
		{"index in a pack", true, destroyRunIndex, []int{damagedNumber}, protocol.DataLost},
		{"first block of a pack", true, destroyFirstBlock, []int{0}, protocol.DataLost},
		{"last blocks of a pack", true, destroyPackEnd(2), []int{sharedBlobCount + 1}, protocol.DataLost},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runScript(t, func(s *script) {
				if testCase.hasPacks {
					s.addArchiveDisks(testPackBytes, s.machines...)
				}
				shared := s.appendSharedBatch()
				for _, m := range s.machines {
					testCase.destroy(m)
				}
				s.declareCommonLosses(shared.epoch, true)
				for _, m := range s.machines {
					s.replaceDisk(m, 1)
				}
				s.expectReadableExcept(shared, testCase.lostNumbers...)
				for _, m := range slices.Clone(s.machines) {
					s.replaceServer(m)
					s.expectReadableExcept(shared, testCase.lostNumbers...)
				}
				for _, number := range testCase.lostNumbers {
					s.sendRead(shared.receipts[number]).expectError(testCase.readError)
				}
				s.expectNoFurtherRepair()
			})
		})
	}
}

func TestDeclaredRangeIsMissingUntilItsIntactBlocksAreCopied(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			destroyPayloadSector(m)
		}
		s.declareCommonLosses(shared.epoch, true)
		// Only a has the batch, as after two replacements by an earlier release.
		s.killAll()
		for _, m := range []*machine{s.b, s.c} {
			for _, path := range m.disks.ListFiles(dataDirectory) {
				if isLogPath(path) || strings.Contains(path, "/catalog") {
					m.disks.Delete(path)
				}
			}
			m.start()
		}
		s.waitForMembers(s.b, s.c)
		s.expectIncomplete(s.b, 3*time.Second)
		s.sendRead(shared.receipts[damagedNumber+1]).expectError(protocol.Unavailable)

		s.a.start()
		s.waitUntilComplete(s.b)
		s.waitUntilComplete(s.c)
		s.a.kill()
		s.waitForMembers(s.b, s.c)
		s.expectReadableExcept(shared, damagedNumber)

		// A peer that has salvaged the range stands for the one that is down.
		s.c.kill()
		s.c.start()
		s.waitUntil("c is complete", s.c.isComplete)
	})
}

func TestCopyThatTurnsUpAfterADeclarationIsUsed(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.appendSharedBatch()
		backup := s.a.disks.Snapshot(dataDirectory)
		for _, m := range s.machines {
			destroyPayloadSector(m)
		}
		s.declareCommonLosses(shared.epoch, false)
		s.a.kill()
		s.a.disks.Restore(dataDirectory, backup)
		s.a.start()
		s.waitUntil("b and c have the blob", func() bool {
			return s.b.holdsPayload(shared.payloads[damagedNumber]) && s.c.holdsPayload(shared.payloads[damagedNumber])
		})
	})
}

func TestBlocksOfALostBatchAreMergedFromAllCopies(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.appendSharedBatch()
		for index, m := range s.machines {
			destroyPayloadSector(m)
			path, offset := m.findPayload(formatMarker(damagedNumber + 1 + index))
			m.disks.Overwrite(path, offset+100, make([]byte, batch.SectorBytes))
		}
		s.declareCommonLosses(shared.epoch, false)
		for _, m := range s.machines {
			for number, payload := range shared.payloads {
				expectEqual(s, fmt.Sprintf("%s has blob %d", m.name, number), m.holdsPayload(payload), number != damagedNumber)
			}
		}
	})
}

func TestPackWithALostBlockIsCopiedOnceWithoutADeclaration(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			destroyPayloadSector(m)
		}
		for _, m := range s.machines {
			m.kill()
			m.unmountDisk(formatMarker(0))
			fetches := m.recordFetches()
			m.startWithFormat()
			s.waitForMembers(s.machines...)
			s.sleep(5 * time.Second)
			path, _ := m.findPayload(formatMarker(0))
			if !strings.HasSuffix(path, ".pack") || fetches.packBytes > 3*uint64(len(m.disks.Content(path)))+32*pack.BlockBytes {
				s.Fatalf("%s fetched %d bytes and has the first blob in %q, expected one transfer of a pack", m.name, fetches.packBytes, path)
			}
			expectEqual(s, m.name+" is complete", m.isComplete(), false)
		}
		s.expectReadableExcept(shared, damagedNumber)
	})
}

func TestWaiverRestoresListingsAfterAFileIsLostEverywhere(t *testing.T) {
	t.Parallel()
	for _, suffixes := range [][]string{{".pack"}, {".log", ".idx"}} {
		t.Run(suffixes[0], func(t *testing.T) {
			runScript(t, func(s *script) {
				if suffixes[0] == ".pack" {
					s.addArchiveDisks(testPackBytes, s.machines...)
				}
				shared := s.appendSharedBatch()
				for _, m := range s.machines {
					for _, suffix := range suffixes {
						for _, path := range m.listLogFiles(shared.epoch, suffix) {
							m.disks.Delete(path)
						}
					}
				}
				s.restartAll()
				s.declareCommonLosses(shared.epoch, true)
				s.sleep(5 * time.Second)
				s.sendRead(shared.receipts[0]).expectError(protocol.DataLost)
				s.sendListing().expectReply()
			})
		})
	}
}

// endLogWithUncommittedBatch leaves a with a batch beyond the final length of the log of epoch 1.
func (s *script) endLogWithUncommittedBatch() {
	s.a.dropFrames(protocol.TypeBatch)
	s.sendWrite(s.newAppend("uncommitted")).expectPending()
	s.a.kill()
	s.a.filterFrame = nil
	s.waitForMembers(s.b, s.c)
	s.a.start()
	s.waitUntilComplete(s.a)
	s.waitForFinalSeals()
	s.sleep(time.Second)
}

func TestSegmentWithAnUncommittedEndIsRestoredWithAnIndex(t *testing.T) {
	t.Parallel()
	for _, isDeclaredLost := range []bool{true, false} {
		t.Run(fmt.Sprint("is_declared_lost=", isDeclaredLost), func(t *testing.T) {
			runScript(t, func(s *script) {
				receipt := s.appendBlob("committed blob")
				s.endLogWithUncommittedBatch()
				s.a.kill()
				s.a.unmountDisk("committed blob")
				s.a.startProcess(isDeclaredLost)
				s.waitUntilComplete(s.a)
				s.expectNoFurtherRepair()
				s.suspendEpochChanges()
				s.a.dropFrames(protocol.TypeLookup)
				s.a.dropFrames(protocol.TypeFetch)
				s.sendReadTo(s.a, s.readLatestProjection().ID(), receipt).expectData("committed blob")
			})
		})
	}
}

func TestR2SalvagedReservationOutlastsTheOtherCopies(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.isSyncBlocked = true
		for range 3 { // The head queues small records while 3 batches are uncommitted.
			s.sendWrite(s.newAppend("filler")).expectPending()
		}
		reservation := s.newWrite(record.KindReserve, "prefix", 0, "")
		reservation.Length = 100
		appending, reserving := s.sendWrite(s.newAppend(formatMarker(0))).expectPending(), s.sendWrite(reservation).expectPending()
		s.c.isSyncBlocked = false
		lost, reserved := appending.expectReceipt(), reserving.expectReceipt()
		s.sleep(settleDuration)
		s.restartAll()
		for _, m := range s.machines {
			m.corruptPayload(formatMarker(0))
		}
		s.declareCommonLosses(1, false)
		deleteLog := func(machines ...*machine) {
			s.killAll()
			for _, m := range machines {
				for _, path := range slices.Concat(m.listLogFiles(1, ".log"), m.listLogFiles(1, ".idx")) {
					m.disks.Delete(path)
				}
				m.deleteCatalog()
			}
			s.startMembers(s.machines...)
			for _, m := range machines {
				s.waitUntilComplete(m)
			}
		}
		deleteLog(s.c)
		expectEqual(s, "copies", s.sendWrite(reservation.asRetry()).expectReceipt().Copies, 3)

		deleteLog(s.a, s.b)
		s.sendRead(lost).expectError(protocol.DataLost)
		expectEqual(s, "receipt of the reservation", s.sendWrite(reservation.asRetry()).expectReceipt(), reserved)
		s.sendRead(s.sendWrite(s.newWrite(record.KindWrite, reserved.File, reserved.Offset, "blob")).expectReceipt()).expectData("blob")
	})
}
