//go:build long

package rules

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// No peer has the last batch of the segment, so no repair yields the index that the catalog's rows refer to.
func TestIndexIsRegainedAfterTheLossOfAnUncommittedEnd(t *testing.T) {
	t.Parallel()
	// The uncommitted batch starts at offset of the segment at path.
	segmentFaults := map[string]func(s *script, path string, offset int64){
		"deleted":   func(s *script, path string, _ int64) { s.a.disks.Delete(path) },
		"truncated": func(s *script, path string, offset int64) { s.a.disks.Truncate(path, offset) },
		"last header": func(s *script, path string, offset int64) {
			s.a.disks.Overwrite(path, offset, make([]byte, batch.Alignment))
		},
		"first and last header": func(s *script, path string, offset int64) {
			s.a.disks.Overwrite(path, 0, make([]byte, batch.Alignment))
			s.a.disks.Overwrite(path, offset, make([]byte, batch.Alignment))
		},
		"unreadable": func(s *script, path string, _ int64) {
			s.a.injectDiskError = func(operation memoryfilesystem.Operation, candidate string) error {
				if operation == memoryfilesystem.OperationRead && candidate == path {
					return syscall.EIO
				}
				return nil
			}
		},
	}
	for name, damageSegment := range segmentFaults {
		for _, isIndexDeleted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/is_index_deleted=%t", name, isIndexDeleted), func(t *testing.T) {
				runScript(t, func(s *script) {
					receipt := s.appendBlob("first blob")
					s.endLogWithUncommittedBatch()
					s.a.kill()
					path, offset := s.a.findPayload("uncommitted")
					offset = int64(bytes.LastIndex(s.a.disks.Content(path)[:offset], []byte("CSLB")))
					for _, indexPath := range s.a.listLogFiles(1, ".idx") {
						s.a.disks.Overwrite(indexPath, 0, make([]byte, batch.Alignment))
						if isIndexDeleted {
							s.a.disks.Delete(indexPath)
						}
					}
					damageSegment(s, path, offset)
					s.a.start()
					s.waitForMembers(s.machines...)
					s.a.verifyReplica()
					s.sleep(10 * time.Second)
					s.waitUntilComplete(s.a)
					s.expectNoFurtherRepair()
					s.suspendEpochChanges()
					s.a.dropFrames(protocol.TypeLookup)
					s.a.dropFrames(protocol.TypeFetch)
					s.sendReadTo(s.a, s.readLatestProjection().ID(), receipt).expectData("first blob")
				})
			})
		}
	}
}
