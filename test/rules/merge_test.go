//go:build long

package rules

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	sectorBytes = 512
	markerBytes = 32
)

// unrecordedBlob is a blob of three blocks with a receipt, whose commit record no member has.
type unrecordedBlob struct {
	payload string
	receipt protocol.Receipt
	// positions locates the payload on each machine.
	positions map[*machine]filePosition
}

type filePosition struct {
	path   string
	offset int64
}

// removeCommitRecords truncates the log of m after the batch of lastPayload. A head of an earlier
// release leaves that state if it crashes just after the receipt.
func (m *machine) removeCommitRecords(lastPayload string) {
	path, offset := m.findPayload(lastPayload)
	m.disks.Truncate(path, (offset+int64(len(lastPayload))+batch.Alignment-1)/batch.Alignment*batch.Alignment)
}

// crashAfterReceipts acknowledges one batch per payload, kills every server and removes the commit records.
func (s *script) crashAfterReceipts(payloads ...[]byte) (blobs []unrecordedBlob) {
	s.Helper()
	s.appendBlob("first")
	s.c.isSyncBlocked = true
	var calls []*call
	for _, payload := range payloads {
		calls = append(calls, s.sendWrite(s.newAppend(string(payload))).expectPending())
	}
	s.c.isSyncBlocked = false
	for index, pending := range calls {
		blobs = append(blobs, unrecordedBlob{string(payloads[index]), pending.expectReceipt(), map[*machine]filePosition{}})
	}
	s.killAll()
	for _, m := range s.machines {
		m.removeCommitRecords(blobs[len(blobs)-1].payload)
	}
	for _, blob := range blobs {
		for _, m := range s.machines {
			path, offset := m.findPayload(blob.payload[:markerBytes])
			blob.positions[m] = filePosition{path, offset}
		}
	}
	return blobs
}

func (s *script) crashAfterReceipt() unrecordedBlob {
	s.Helper()
	return s.crashAfterReceipts(testutil.GenerateBytes(0, 3*record.BlockBytes))[0]
}

// flipBit damages the byte at payloadOffset on m.
func (b unrecordedBlob) flipBit(m *machine, payloadOffset int) {
	m.disks.FlipBit(b.positions[m].path, b.positions[m].offset+int64(payloadOffset))
}

// flipTwoBits damages the bytes at payloadOffset on m and after it, which no seal can correct.
func (b unrecordedBlob) flipTwoBits(m *machine, payloadOffset int) {
	b.flipBit(m, payloadOffset)
	b.flipBit(m, payloadOffset+1)
}

// findBatchStart returns the offset of the batch relative to the payload, which is negative.
func (b unrecordedBlob) findBatchStart(m *machine) int {
	return -int(b.positions[m].offset % batch.Alignment)
}

// replaceSector overwrites the sector that contains payloadOffset on m.
func (b unrecordedBlob) replaceSector(m *machine, payloadOffset int, sector []byte) {
	position := b.positions[m]
	m.disks.Overwrite(position.path, (position.offset+int64(payloadOffset))/sectorBytes*sectorBytes, sector)
}

func (b unrecordedBlob) locateBlock(index uint64) protocol.Receipt {
	return protocol.Receipt{File: b.receipt.File, Offset: b.receipt.Offset + index*record.BlockBytes, Length: record.BlockBytes}
}

func (s *script) startMembers(members ...*machine) {
	s.Helper()
	for _, m := range members {
		m.start()
	}
	s.waitForMembers(members...)
}

func (s *script) expectRepaired(blobs ...unrecordedBlob) {
	s.Helper()
	s.expectPendingMembers(1)
	for _, blob := range blobs {
		expectEqual(s, "the read matches", string(s.sendRead(blob.receipt).expectReply()[protocol.ReadChecksumBytes:]) == blob.payload, true)
		for _, m := range s.machines {
			expectEqual(s, m.name+" has an intact copy", m.holdsPayload(blob.payload), true)
		}
	}
}

func TestR11DamagedCopiesAreMergedBeforeTheSeal(t *testing.T) {
	t.Parallel()
	for name, damageCopy := range map[string]func(blob unrecordedBlob, m *machine, index int){
		"different blocks":            func(b unrecordedBlob, m *machine, index int) { b.flipTwoBits(m, index*record.BlockBytes+100) },
		"different bits of one block": func(b unrecordedBlob, m *machine, index int) { b.flipTwoBits(m, 100+2*index) },
		"different bits of the header": func(b unrecordedBlob, m *machine, index int) {
			b.flipTwoBits(m, b.findBatchStart(m)+30*index)
		},
		"header, metadata and payload": func(b unrecordedBlob, m *machine, index int) {
			b.flipTwoBits(m, []int{b.findBatchStart(m), -2, 100}[index])
		},
		"different lost sectors": func(b unrecordedBlob, m *machine, index int) {
			b.replaceSector(m, index*record.BlockBytes, make([]byte, sectorBytes))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				blob := s.crashAfterReceipt()
				for index, m := range s.machines {
					damageCopy(blob, m, index)
				}
				s.startMembers(s.machines...)
				s.expectRepaired(blob)
			})
		})
	}
}

func TestR11SeveralDamagedBatchesAreMerged(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const length = 3 * record.BlockBytes
		blobs := s.crashAfterReceipts(testutil.GenerateBytes(1, length), testutil.GenerateBytes(2, length), testutil.GenerateBytes(3, length))
		for index, m := range s.machines {
			blobs[0].flipTwoBits(m, index*record.BlockBytes)
			blobs[2].flipTwoBits(m, index*record.BlockBytes)
		}
		s.startMembers(s.machines...)
		s.expectRepaired(blobs...)
	})
}

func TestR15DamagedHeadersOfAFinallySealedLogAreMerged(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("sealed")
		s.killAll()
		s.startMembers(s.machines...)
		s.expectPendingMembers(1)
		s.killAll()
		for index, m := range s.machines {
			path, offset := m.findPayload("sealed")
			m.disks.FlipBit(path, offset/batch.Alignment*batch.Alignment+int64(30*index))
			// The crash came before the log was indexed.
			for _, other := range m.disks.ListFiles("/") {
				if strings.HasSuffix(other, ".idx") || strings.Contains(other, "/catalog-") {
					m.disks.Delete(other)
				}
			}
		}
		s.startMembers(s.machines...)
		s.sendRead(receipt).expectData("sealed")
	})
}

func TestR15DamagedHeadersOfARecordedBatchAreMerged(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("recorded")
		s.killAll()
		for index, m := range s.machines {
			path, offset := m.findPayload("recorded")
			m.disks.FlipBit(path, offset-offset%batch.Alignment+int64(30*index))
		}
		s.startMembers(s.machines...)
		s.sendRead(receipt).expectData("recorded")
		s.waitUntil("every member holds the batch", func() bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return *m.getStatus().MissingBytes > 0 })
		})
	})
}

// leaveOneBlockEach leaves each block of blob intact on a single machine.
func (s *script) leaveOneBlockEach(blob unrecordedBlob) {
	for index, m := range s.machines {
		blob.flipTwoBits(m, (index+1)%3*record.BlockBytes)
		blob.flipTwoBits(m, (index+2)%3*record.BlockBytes)
	}
}

func TestR12MemberWithADamagedCopyReportsAgain(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, firstAbsent *machine) {
		blob := s.crashAfterReceipt()
		s.leaveOneBlockEach(blob)
		for round := range 2 {
			absentIndex := (slices.Index(s.machines, firstAbsent) + round) % len(s.machines)
			s.startMembers(slices.Delete(slices.Clone(s.machines), absentIndex, absentIndex+1)...)
			s.sendRead(blob.receipt).expectError(protocol.Unavailable)
			expectEqual(s, "the first seal is final", s.readHistory().FindSeal(1).IsFinal, false)
			s.killAll()
		}
		s.startMembers(s.machines...)
		s.expectRepaired(blob)
	})
}

func TestR12MemberWhoseDamagedCopyIsNotFetchedIsNotHeard(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		blob := s.crashAfterReceipt()
		s.leaveOneBlockEach(blob)
		for _, m := range s.machines {
			m.dropFrames(protocol.TypeFetch)
		}
		s.startMembers(s.machines...)
		expectEqual(s, "the first seal is final", s.readHistory().FindSeal(1).IsFinal, false)
		for _, m := range s.machines {
			m.filterFrame = nil
		}
		s.waitForFinalSeals()
		s.waitForMembers(s.machines...)
		s.expectRepaired(blob)
	})
}

func TestR12MemberThatCannotReadItsDamagedCopyIsNotHeard(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		blob := s.crashAfterReceipt()
		s.leaveOneBlockEach(blob)
		s.c.start()
		s.sleep(settleDuration)
		s.c.injectDiskError = failSegmentReads
		s.a.start()
		s.b.start()
		epoch := s.waitForMembers(s.machines...).Epoch
		s.sleep(observationDuration)
		s.sendRead(blob.receipt).expectError(protocol.Unavailable)
		isProvisional := slices.ContainsFunc(s.readLatestProjection().Seals, func(seal cluster.Seal) bool { return seal.Epoch == 1 && !seal.IsFinal() })
		expectEqual(s, "the seal is provisional while the read errors last", isProvisional, true)
		if actual := s.readLatestProjection().Epoch; actual > epoch+1 {
			s.Fatalf("epoch = %d while the read errors last, expected at most %d", actual, epoch+1)
		}
		s.c.injectDiskError = nil
		s.waitForFinalSeals()
		s.expectRepaired(blob)
	})
}

func TestR11BatchThatIsCorruptEverywhereIsLostAndNotUnwritten(t *testing.T) {
	t.Parallel()
	const length = 3 * record.BlockBytes
	sparse := slices.Concat(testutil.GenerateBytes(1, 2*record.BlockBytes), make([]byte, record.BlockBytes))
	for name, testCase := range map[string]struct {
		payload []byte
		offsets []int
	}{
		"two bits":                    {testutil.GenerateBytes(1, length), []int{record.BlockBytes, record.BlockBytes + 1000}},
		"two bits, then one in zeros": {sparse, []int{record.BlockBytes, record.BlockBytes + 1000, 2*record.BlockBytes + 1000}},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				blobs := s.crashAfterReceipts(testCase.payload, testutil.GenerateBytes(2, length))
				for _, m := range s.machines {
					for _, offset := range testCase.offsets {
						blobs[0].flipBit(m, offset)
					}
				}
				s.startMembers(s.machines...)
				for range 2 {
					s.sendRead(blobs[0].locateBlock(1)).expectError(protocol.DataLost)
					s.sendRead(blobs[0].locateBlock(0)).expectData(blobs[0].payload[:record.BlockBytes])
					s.expectRepaired(blobs[1])
					s.appendBlob("later")
					s.restartAll()
				}
			})
		})
	}
}

func TestR11MetadataThatIsCorruptEverywhereIsLostAndNotUnwritten(t *testing.T) {
	t.Parallel()
	for name, batchOffset := range map[string]int{"magic": 0, "length": 60, "record": batch.HeaderBytes + 4} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				blob := s.crashAfterReceipt()
				for _, m := range s.machines {
					blob.flipTwoBits(m, blob.findBatchStart(m)+batchOffset)
				}
				s.startMembers(s.machines...)
				s.sendRead(blob.receipt).expectError(protocol.DataLost)
				s.appendBlob("later")
			})
		})
	}
}

func TestR11BitThatIsFlippedEverywhereIsCorrected(t *testing.T) {
	t.Parallel()
	for name, batchOffsets := range map[string][]int{
		"magic": {0}, "checksum": {10}, "metadata length": {64}, "record": {batch.HeaderBytes + 4}, "block": {record.BlockBytes},
		"header and two blocks": {60, 5000, 2*record.BlockBytes + 5000},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				blob := s.crashAfterReceipt()
				for _, m := range s.machines {
					for _, offset := range batchOffsets {
						blob.flipBit(m, blob.findBatchStart(m)+offset)
					}
				}
				s.startMembers(s.machines...)
				s.expectRepaired(blob)
			})
		})
	}
}

// Sectors of zeros resemble a torn write, which would end the log before the batch.
func TestR11BitThatIsFlippedEverywhereInZerosIsCorrected(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		sparse := slices.Concat(testutil.GenerateBytes(1, markerBytes), make([]byte, 3*record.BlockBytes-markerBytes))
		sparse[record.BlockBytes+1] = 0xff
		blob := s.crashAfterReceipts(sparse)[0]
		for _, m := range s.machines {
			blob.flipBit(m, record.BlockBytes)
		}
		s.startMembers(s.machines...)
		s.expectRepaired(blob)
	})
}

// The corrected copy extends the seal, as an intact copy on one member does.
func TestR11FlippedBitBesideTruncatedCopiesIsCorrected(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, holder *machine) {
		blob := s.crashAfterReceipt()
		for _, m := range s.machines {
			if m == holder {
				blob.flipBit(m, 100)
			} else {
				m.disks.Truncate(blob.positions[m].path, blob.positions[m].offset)
			}
		}
		s.startMembers(s.machines...)
		s.expectPendingMembers(1)
		s.expectRepaired(blob)
		for _, m := range s.machines {
			expectEqual(s, "missing bytes of "+m.name, *m.getStatus().MissingBytes, 0)
		}
		s.appendBlob("later")
	})
}

func TestR11UnacknowledgedBatchOnTheOnlyMemberLeftIsNotLost(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		batchOffset int
		isTorn      bool
	}{
		"flipped bit in the payload":              {5000, false},
		"flipped bit in a record":                 {batch.HeaderBytes + 4, false},
		"flipped bit in a record of a torn write": {batch.HeaderBytes + 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.c.kill()
				s.waitForMembers(s.a, s.b)
				payload := string(testutil.GenerateBytes(0, 3*record.BlockBytes))
				next := locateNext(s.appendBlob("first"), payload)
				s.b.isSyncBlocked = true
				s.sendWrite(s.newAppend(payload)).expectPending()
				s.a.kill()
				s.b.kill()
				path, offset := s.a.findPayload(payload)
				blob := unrecordedBlob{payload, next, map[*machine]filePosition{s.a: {path, offset}}}
				blob.flipBit(s.a, blob.findBatchStart(s.a)+testCase.batchOffset)
				if testCase.isTorn {
					blob.replaceSector(s.a, 5000, make([]byte, sectorBytes))
				}
				s.startMembers(s.a, s.c)
				s.sendRead(next).expectError(protocol.Unavailable)
				s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("b").State = cluster.ServerLost })
				s.waitForFinalSeals()
				switch {
				case !testCase.isTorn:
					s.sendRead(next).expectData(payload)
				case s.hasMarks:
					// The mark of a shows that this is damage to the only synced copy.
					s.sendRead(next).expectError(protocol.DataLost)
				default:
					s.sendRead(next).expectError(protocol.Unwritten)
				}
			})
		})
	}
}

// copyTears leave the copies of a batch of 3 blocks as a power loss before its sync can.
var copyTears = map[string]func(blob unrecordedBlob, m *machine, index int){
	"zeros": func(b unrecordedBlob, m *machine, _ int) { b.replaceSector(m, 5000, make([]byte, sectorBytes)) },
	"stale bytes": func(b unrecordedBlob, m *machine, index int) {
		b.replaceSector(m, 5000, testutil.GenerateBytes(byte(10+index), sectorBytes))
	},
	"header": func(b unrecordedBlob, m *machine, index int) {
		b.replaceSector(m, 0, bytes.Repeat([]byte{byte(index)}, sectorBytes))
	},
	"short file": func(b unrecordedBlob, m *machine, index int) {
		m.disks.Truncate(b.positions[m].path, b.positions[m].offset+int64(5000*index))
	},
	"one corrupt copy beside files without its payload": func(b unrecordedBlob, m *machine, index int) {
		if index == 0 {
			b.flipTwoBits(m, 100)
		} else {
			m.disks.Truncate(b.positions[m].path, b.positions[m].offset)
		}
	},
	"one corrupt copy beside short files": func(b unrecordedBlob, m *machine, index int) {
		b.flipTwoBits(m, 100)
		if index == 0 {
			b.flipBit(m, 2*record.BlockBytes)
		} else {
			m.disks.Truncate(b.positions[m].path, b.positions[m].offset+2*record.BlockBytes)
		}
	},
}

// expectEndOfLogBefore starts every member, and checks that the seal is final and omits blob.
func (s *script) expectEndOfLogBefore(blob unrecordedBlob) {
	s.Helper()
	s.startMembers(s.machines...)
	s.expectPendingMembers(1)
	s.sendRead(blob.receipt).expectError(protocol.Unwritten)
	for _, m := range s.machines {
		expectEqual(s, "missing bytes of "+m.name, *m.getStatus().MissingBytes, 0)
	}
	s.appendBlob("later")
}

func TestR11WriteThatIsTornEverywhereEndsTheLog(t *testing.T) {
	t.Parallel()
	for name, tearCopy := range copyTears {
		t.Run(name, func(t *testing.T) {
			runScriptWithoutMarks(t, func(s *script) {
				// The disks are given the state that a power loss before the receipt leaves.
				blob := s.crashAfterReceipt()
				for index, m := range s.machines {
					tearCopy(blob, m, index)
				}
				s.expectEndOfLogBefore(blob)
			})
		})
	}
}

// Recovery leaves a damaged last batch out of the index. No seal merges it while another server still lists it.
func TestR14RestoreMergesTheCopiesThatPeersHaveNotIndexed(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		payload := string(testutil.GenerateBytes(0, 3*record.BlockBytes))
		blob := unrecordedBlob{payload, s.sendWrite(s.newAppend(payload)).expectReceipt(), map[*machine]filePosition{}}
		s.b.kill()
		s.c.kill()
		s.b.removeCommitRecords(payload)
		s.c.removeCommitRecords(payload)
		for index, m := range s.machines {
			path, offset := m.findPayload(payload[:markerBytes])
			blob.positions[m] = filePosition{path, offset}
			blob.flipTwoBits(m, index*record.BlockBytes+100)
			m.dropFrames(protocol.TypeReportDamage) // Salvage would otherwise index the copies.
		}
		s.b.start()
		s.c.start()
		s.sleep(observationDuration)
		s.expectRepaired(blob)
	})
}
