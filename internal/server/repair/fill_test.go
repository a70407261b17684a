package repair

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// leftoverSource is a memorySource that also has a file which its catalog does not name.
type leftoverSource struct {
	*memorySource
	leftover []byte
}

func (s *leftoverSource) StartLogFetch(request protocol.FetchRequest) PendingFetch {
	if request.Mode == protocol.FetchCopies {
		return finishedFetch{data: s.leftover[request.Range.Start:request.Range.End]}
	}
	return s.memorySource.StartLogFetch(request)
}

// A peer with a destroyed pack answers with zeros, and adds only intact batches of its other files.
func TestRestoreMergesADamagedLeftoverOfAPeerThatAnswers(t *testing.T) {
	// A merge would restore a payload of zeros without any copy.
	item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: "file", Length: 200 << 10}, Payload: bytes.Repeat([]byte{1}, 200<<10)}
	item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
	built, _ := batch.Build(batch.Header{Log: testLog}, []batch.Item{item})
	peer := &source{data: built.Bytes}
	runTarget(t, peer, func(m *target) {
		m.repairLog()
		paths := m.disks.ListFiles("/data")
		path := paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".log") })]
		// A merge would correct a single bit.
		for index := range 8 {
			m.disks.FlipBit(path, int64(len(peer.data)/4+index))
		}
		damaged := &leftoverSource{&memorySource{data: make([]byte, len(peer.data))}, bytes.Clone(peer.data)}
		copy(damaged.leftover[len(peer.data)*3/4:], "damage")
		whole := protocol.LogRange{Log: testLog, Range: built.Range()}
		testutil.RequireNoError(t, m.fillTarget(whole, fillMode{class: diskqueue.Repair, sources: []Source{damaged}}))
		actual, err := m.Reader.ReadRaw(diskqueue.Repair, testLog, whole.Range)
		if err != nil || !bytes.Equal(actual.Bytes, peer.data) {
			t.Errorf("ReadRaw returned other bytes, or the error %v; expected the batch", err)
		}
	})
}
