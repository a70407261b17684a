//go:build long

package rules

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// runPerFileKind runs steps with a shared batch in a segment, and with one in a pack.
func runPerFileKind(t *testing.T, steps func(s *mirrorScript, shared sharedBatch)) {
	for _, kind := range []string{"segment", "pack"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				if kind == "pack" {
					s.addArchiveDisks(testPackBytes, s.machines...)
				}
				steps(s, s.appendSharedBatch())
			})
		})
	}
}

func (s *mirrorScript) destroyEverywhere(destroy func(*machine)) {
	for _, m := range s.machines {
		destroy(m)
	}
}

func (s *mirrorScript) expectMessage(failure protocol.Error, fragment string) {
	s.Helper()
	if !strings.Contains(failure.Message, fragment) {
		s.Fatalf("message = %q, expected one with %q", failure.Message, fragment)
	}
}

func TestR26MirrorRepairsABlockThatEveryServerLost(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.mirrorEverything()
		s.destroyEverywhere(destroyPayloadSector)
		s.expectMessage(s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.Unavailable), "the mirror may have")
		s.expectMessage(s.sendLossRequest().expectError(protocol.Unavailable), "the mirror may have")

		s.startAgent()
		for _, m := range s.machines {
			m.verifyReplica()
			s.waitUntilComplete(m)
		}
		s.stopAgent()
		s.expectReadableExcept(shared)
		for _, m := range s.machines {
			expectEqual(s.script, "damaged_bytes of "+m.name, m.verifyReplica().DamagedBytes, 0)
		}
	})
}

func TestR26FirstReadOfALostBlockComesFromTheMirror(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.startAgent()
		s.waitForMirror()
		s.destroyEverywhere(destroyPayloadSector)
		s.expectReadableExcept(shared)
		// Nothing but that read has shown the damage.
		s.sleep(5 * time.Second)
		s.waitUntilComplete(s.findTail())
		expectEqual(s.script, "damaged_bytes of the tail", s.findTail().verifyReplica().DamagedBytes, 0)
	})
}

func TestR26LostIndexAndLostLogNeedTheMirrorsReport(t *testing.T) {
	t.Parallel()
	testCases := map[string]func(s *mirrorScript, epoch uint64){
		"index": func(s *mirrorScript, _ uint64) {
			s.destroyEverywhere(func(m *machine) { m.destroyIndexOf(1) })
			s.restartAll()
			for _, m := range s.machines {
				m.verifyReplica()
			}
		},
		"log": func(s *mirrorScript, epoch uint64) { s.loseLogEverywhere(epoch) },
	}
	for name, destroy := range testCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runMirrorScript(t, func(s *mirrorScript) {
				shared := s.archiveObjects()
				s.mirrorEverything()
				destroy(s, shared.epoch)
				s.expectMessage(s.sendObjectRead("object-1").expectError(protocol.Unavailable), "does not report")

				// The mirror holds it, but supplies nothing yet.
				s.store.Intercept = func(operation, key string) error {
					if operation == "get" && strings.Contains(key, "/packs/") {
						return protocol.Errorf(protocol.Unavailable, "the store is busy")
					}
					return nil
				}
				s.startAgent()
				s.expectMessage(s.sendObjectRead("object-1").expectError(protocol.Unavailable), "not been copied from the mirror")
				s.expectMessage(s.sendLossRequest().expectError(protocol.Unavailable), "not been copied from the mirror")
				s.store.Intercept = nil
				s.waitUntilComplete(s.a)
				s.sendObjectRead("object-1").expectData(formatManifest(1))
			})
		})
	}
}

func TestR25RetriedAppendDoesNotWaitForAHungMirror(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		shared := s.appendSharedBatch()
		s.startAgent()
		s.waitForMirror()
		s.store.Intercept = func(string, string) error {
			s.sleep(time.Hour)
			return nil
		}
		s.loseLogEverywhere(shared.epoch)
		s.sleep(2 * time.Second)
		startTime := s.scheduler.Now()
		s.sendWrite(s.newAppend("retried blob").asRetry()).expectReceipt()
		if duration := s.scheduler.Now() - startTime; duration > time.Second {
			s.Fatalf("the append took %v, expected no wait for the mirror's report on the lost log", duration)
		}
	})
}

func TestR26EmptiedStoreProvesNoLoss(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		shared := s.appendSharedBatch()
		s.startAgent()
		s.waitForMirror()
		s.destroyEverywhere(destroyPayloadSector)
		clear(s.store.Objects)
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.Unavailable)
	})
}

func TestR26DamagedObjectDoesNotPreventADeclaration(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.startAgent()
		s.waitForMirror()
		for _, kind := range []string{"chunks", "packs"} {
			for _, key := range s.store.ListKeys(fmt.Sprintf("/%s/0000/%08x-", kind, shared.epoch)) {
				s.store.Objects[key][len(s.store.Objects[key])/2] ^= 1
			}
		}
		s.destroyEverywhere(destroyPayloadSector)
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.DataLost)
		s.sleep(observationDuration)
		s.sendLossRequest().expectReply()
	})
}

func TestIntactBlobsOfALostRangeReachTheMirrorAndARestore(t *testing.T) {
	t.Parallel()
	runPerFileKind(t, func(s *mirrorScript, shared sharedBatch) {
		s.destroyEverywhere(destroyPayloadSector)
		s.startAgent()
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.DataLost)
		s.declareCommonLosses(shared.epoch, false)
		expectEqual(s.script, "omission", s.waitForMirror(), protocol.MirrorOmission{})
		for number, receipt := range shared.receipts {
			actual, err := s.readFromMirror(receipt)
			if (err == nil) != (number != damagedNumber) || err == nil && actual != shared.payloads[number] {
				s.Fatalf("blob %d has %d bytes in the mirror, with the error %v; expected each but blob %d", number, len(actual), err, damagedNumber)
			}
		}
		s.stopAgent()
		s.restoreChain()
		s.startAgent()
		s.waitUntilComplete(s.findTail())
		s.sleep(5 * time.Second)
		s.expectReadableExcept(shared, damagedNumber)
		s.sendRead(shared.receipts[damagedNumber]).expectError(protocol.DataLost)
	})
}

// No pack contains the range, so the intact blocks are only in its salvaged object.
func TestIntactBlocksOfALostBatchReachTheMirrorAndARestore(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		epoch := s.readLatestProjection().Epoch
		var blocks []string
		for number := range 3 {
			marker := formatMarker(damagedNumber - 1 + number)
			blocks = append(blocks, marker+strings.Repeat(".", record.BlockBytes-len(marker)))
		}
		receipt := s.appendBlob(strings.Join(blocks, ""))
		locateBlock := func(number int) protocol.Receipt {
			return protocol.Receipt{File: receipt.File, Offset: receipt.Offset + uint64(number)*record.BlockBytes, Length: record.BlockBytes}
		}
		s.appendBlob("next blob")
		s.sleep(time.Second)
		s.restartAll()
		s.destroyEverywhere(destroyPayloadSector)
		s.startAgent()
		s.sendRead(locateBlock(1)).expectError(protocol.DataLost)
		s.declareCommonLosses(epoch, false)
		s.waitForMirror()
		for number, expected := range blocks {
			if actual, err := s.readFromMirror(locateBlock(number)); (err == nil) != (number != 1) || err == nil && actual != expected {
				s.Fatalf("block %d has %d bytes in the mirror, with the error %v; expected each but block 1", number, len(actual), err)
			}
		}
		s.stopAgent()
		s.restoreChain()
		s.startAgent()
		s.waitUntilComplete(s.findTail())
		s.sleep(5 * time.Second)
		s.sendRead(locateBlock(0)).expectData(blocks[0])
		s.sendRead(locateBlock(1)).expectError(protocol.DataLost)
		s.sendRead(locateBlock(2)).expectData(blocks[2])
	})
}

func TestWaitAndVerifyFailWhileTheMirrorMayLackReadableBlobs(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		shared := s.appendSharedBatch()
		s.destroyEverywhere(destroyPackEnd(lastRunBlockCount))
		s.startAgent()
		s.declareCommonLosses(shared.epoch, false)
		if err := s.newClient().WaitUntilMirrored(context.Background()); !errors.Is(err, client.ErrMirrorIncomplete) {
			s.Fatalf("error of the wait = %v, expected one for the range whose index is lost", err)
		}
		s.stopAgent()
		if results, err := agent.Verify(context.Background(), s.newAgentConfig(s.control), agent.Verification{Timeout: time.Minute}); !errors.Is(err, protocol.DataLost) || results[0].OmittedBytes == 0 {
			s.Fatalf("results = %+v, %v; expected omitted bytes and data_lost", results, err)
		}
	})
}

func TestWaitFailsIfARangeIsDeclaredLostMeanwhile(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		shared := s.appendSharedBatch()
		s.destroyEverywhere(destroyPayloadSector)
		s.startAgent()
		store, waitErr := s.newClient(), errors.New("the wait has not ended")
		s.control.Go(func() { waitErr = store.WaitUntilMirrored(context.Background()) })
		s.declareCommonLosses(shared.epoch, false)
		s.waitUntil("the wait fails with data_lost", func() bool { return errors.Is(waitErr, protocol.DataLost) })
		s.requireNoError(store.WaitUntilMirrored(context.Background()))
	})
}

func TestWaitFailsIfAGapIsWaivedMeanwhile(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.mirrorEverything()
		s.appendBlob("lost blob")
		s.restoreChain()
		s.startAgent()
		s.waitForCopies()
		store, waitErr := s.newClient(), errors.New("the wait has not ended")
		s.control.Go(func() { waitErr = store.WaitUntilMirrored(context.Background()) })
		s.sleep(time.Second)
		s.waiveGap()
		s.waitUntil("the wait fails with data_lost", func() bool { return errors.Is(waitErr, protocol.DataLost) })
		s.requireNoError(store.WaitUntilMirrored(context.Background()))
	})
}

func TestOneMemberDownloadsEachPack(t *testing.T) {
	t.Parallel()
	runMirrorScript(t, func(s *mirrorScript) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.appendNumbered(1, 40)
		s.archiveEverything()
		s.mirrorEverything()
		s.restoreChain()
		var downloadedBytes, storedBytes int
		s.store.Intercept = func(string, string) error {
			s.sleep(20 * time.Millisecond)
			return nil
		}
		for _, m := range s.machines {
			m.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
				var tasks []protocol.MirrorTask
				if frameType == protocol.TypeReply && json.Unmarshal(body, &tasks) == nil {
					for _, task := range tasks {
						if task.PackFetch != nil {
							downloadedBytes += int(task.PackFetch.Blocks.Length())
						}
					}
				}
				return true
			}
		}
		s.startAgent()
		for _, m := range s.machines {
			s.waitUntilComplete(m)
		}
		for _, key := range s.store.ListKeys("/packs/") {
			storedBytes += len(s.store.Objects[key])
		}
		if downloadedBytes < storedBytes/2 || downloadedBytes > storedBytes*3/2 {
			s.Fatalf("the servers have requested %d bytes of packs, expected about the %d of the mirror", downloadedBytes, storedBytes)
		}
	})
}
