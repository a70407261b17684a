//go:build long

package rules

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// withCollision returns w with other bytes from offset on, and the same length and checksum.
func (s *script) withCollision(w write, offset int) write {
	w.payload = string(testutil.BuildCollision([]byte(w.payload), offset))
	expectEqual(s, "checksum of the collision", checksum.Compute([]byte(w.payload)), w.Checksum)
	return w
}

// overwritePayload replaces bytes of the stored payload that starts with marker.
func (m *machine) overwritePayload(marker string, offset int, replacement string) {
	path, start := m.findPayload(marker)
	m.disks.Overwrite(path, start+int64(offset), []byte(replacement))
}

// storeKeyed returns a committed keyed append whose payload starts with key and has three blocks.
func (s *script) storeKeyed(key string) (write, protocol.Receipt) {
	w := s.newKeyedAppend(key, key+strings.Repeat("0123456789abcdef", 2*record.BlockBytes/16))
	defer s.sleep(settleDuration)
	return w, s.sendWrite(w).expectReceipt()
}

func (s *script) expectPayloadOnEveryServer(payload string) {
	s.Helper()
	for _, m := range s.machines {
		expectEqual(s, m.name+" holds the payload", m.holdsPayload(payload), true)
	}
}

func TestR4RetryWithCollidingBytesIsRefused(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		payload := strings.Repeat("payload ", 10_000)
		writes := []write{
			s.newAppend(payload), s.newKeyedAppend("key", payload),
			s.newWrite(record.KindWrite, s.reserveRange(100_000).File, 0, payload), s.newWrite(record.KindObject, "name", 0, payload),
		}
		for _, w := range writes {
			s.c.isSyncBlocked = true
			first := s.sendWrite(w).expectPending()
			inFlight := s.sendWrite(s.withCollision(w, len(w.payload)-len(payload)).asRetry()).expectPending()
			s.c.isSyncBlocked = false
			first.expectReceipt()
			inFlight.expectError(protocol.InvalidArgument)
		}
		s.restartAll()
		for _, w := range writes {
			s.sendWrite(s.withCollision(w, len(w.payload)-9).asRetry()).expectError(protocol.InvalidArgument)
			s.sendWrite(w.asRetry()).expectReceipt()
		}
	})
}

func TestR4OnlyTheChainOfABlobAcknowledgesItsKey(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		redirect := s.newKeyedAppend("key", "blob").asRedirect(1)
		s.sendWrite(redirect).expectReceipt()
		s.sendWrite(s.newKeyedAppend("key", "blob")).expectNextChain(1)
	})
}

func TestR4RepeatedKeyRestoresALostBlock(t *testing.T) {
	t.Parallel()
	for name, selectDamage := range map[string]func(serverIndex int) (offset int, replacement string){
		"the same byte": func(int) (int, string) { return record.BlockBytes + 100, "!" },
		// A read can splice copies whose damage has similar sizes, but not these.
		"different sectors": func(index int) (int, string) {
			if index == 0 {
				return record.BlockBytes, strings.Repeat("\x00", 10*4096)
			}
			return record.BlockBytes + 11*4096, strings.Repeat("\x00", 4096)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				w, expected := s.storeKeyed("restored")
				for index, m := range s.machines {
					offset, replacement := selectDamage(index)
					m.overwritePayload(w.payload, offset, replacement)
				}
				s.sendRead(expected).expectError(protocol.DataLost)
				expectEqual(s, "receipt", s.sendWrite(w).expectReceipt(), expected)
				s.expectPayloadOnEveryServer(w.payload)
				s.restartAll()
				s.sendRead(expected).expectData(w.payload)
			})
		})
	}
}

func TestR14ReadMergesCopiesWithDifferentLostSectors(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		w, expected := s.storeKeyed("merged")
		for index, m := range s.machines {
			m.overwritePayload(w.payload, record.BlockBytes+8192*index, strings.Repeat("\x00", 4096))
		}
		s.sendRead(expected).expectData(w.payload)
		expectEqual(s, "receipt", s.sendWrite(w).expectReceipt(), expected)
		for _, m := range s.machines {
			m.verifyReplica()
		}
		s.expectPayloadOnEveryServer(w.payload)
	})
}

func TestR4CollidingBytesDoNotReplaceALostBlock(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const damagedOffset = record.BlockBytes + 100
		w, receipt := s.storeKeyed("attacked")
		for _, m := range s.machines {
			m.overwritePayload(w.payload, damagedOffset, "!")
		}
		s.sendWrite(s.withCollision(w, damagedOffset-4)).expectError(protocol.DataLost)
		s.sendWrite(s.withCollision(w, 20)).expectError(protocol.InvalidArgument)
		s.sendRead(receipt).expectError(protocol.DataLost)
	})
}

func TestR4RepeatedKeyFailsIfEqualityIsUnprovable(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		w, receipt := s.storeKeyed("unprovable")
		for _, m := range s.machines {
			m.overwritePayload(w.payload, 100, "!!")
		}
		s.sendWrite(w).expectError(protocol.DataLost)
		s.sendRead(receipt).expectError(protocol.DataLost)
	})
}

func TestR4BlobsOfOneBatchAreRestoredOneAtATime(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.isSyncBlocked = true
		for range 3 { // The head queues small records while 3 batches are uncommitted.
			s.sendWrite(s.newAppend("filler")).expectPending()
		}
		writes := []write{s.newKeyedAppend("a", "first payload"), s.newKeyedAppend("b", "second payload")}
		calls := []*call{s.sendWrite(writes[0]).expectPending(), s.sendWrite(writes[1]).expectPending()}
		s.c.isSyncBlocked = false
		receipts := []protocol.Receipt{calls[0].expectReceipt(), calls[1].expectReceipt()}
		s.sleep(settleDuration)
		s.restartAll()
		for _, m := range s.machines {
			m.findPayload(writes[0].payload + writes[1].payload)
			m.corruptPayload(writes[0].payload)
			m.corruptPayload(writes[1].payload)
		}
		for index, w := range writes {
			s.sendRead(receipts[index]).expectError(protocol.DataLost)
			for range 2 {
				expectEqual(s, "receipt", s.sendWrite(w).expectReceipt(), receipts[index])
			}
			s.expectPayloadOnEveryServer(w.payload)
			s.sendRead(receipts[index]).expectData(w.payload)
		}
	})
}

func TestR14IndexNamesTheRecordsOfADestroyedBatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("intact")
		receipt := s.appendBlob("destroyed")
		s.appendBlob("also intact")
		for _, m := range s.machines {
			path, offset := m.findPayload("destroyed")
			m.disks.Overwrite(path, offset-offset%batch.Alignment, make([]byte, batch.Alignment))
		}
		s.sendRead(receipt).expectError(protocol.DataLost)
		s.sleep(observationDuration)
		var actual protocol.LossResponse
		s.requireNoError(json.Unmarshal(s.sendJSON(s.findTail(), protocol.TypeLosses, protocol.LossRequest{}).expectReply(), &actual))
		expected := []protocol.LostRecord{{Name: receipt.File, Ranges: rangeset.Set{{Start: receipt.Offset, End: receipt.Offset + receipt.Length}}}}
		expectEqual(s, "lost records", fmt.Sprint(actual.Records), fmt.Sprint(expected))
		expectEqual(s, "unidentified range count", len(actual.Unidentified), 0)
	})
}
