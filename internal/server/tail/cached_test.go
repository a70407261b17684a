package tail

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// partlyCachedFixture has offset 0 in RAM. A read of another offset waits until diskReady is closed.
type partlyCachedFixture struct {
	*fixture
	diskReady chan struct{}
}

func (f partlyCachedFixture) ReadCached(_ *epoch.View, _ string, offset uint64, destination []byte) bool {
	copy(destination, fileContent)
	return offset == 0
}

func (f partlyCachedFixture) FindCurrent(view *epoch.View, search lookup.Search) (lookup.Result, error) {
	<-f.diskReady
	return f.fixture.FindCurrent(view, search)
}

func TestCachedReadsDoNotWaitForUncachedOnes(t *testing.T) {
	servertest.RunCase(t, "interleaved", func(t *testing.T) {
		base, tail := newFixture(t, "b")
		f := partlyCachedFixture{base, make(chan struct{})}
		tail.Finder = f
		client := servertest.Connect(t, func(request *transport.Request) {
			tail.Read(request, &protocol.ReadRequest{Name: f.file, Offset: uint64(request.Body.Bytes[0]), Length: 1}, true)
		})
		var readersByOffset [2]sync.WaitGroup
		for index := range 400 {
			offset := index % 2
			readersByOffset[offset].Go(func() {
				body, err := client.Call(context.Background(), protocol.TypeRead, []byte{byte(offset)}, nil, time.Minute)
				if err != nil || !bytes.HasSuffix(body.Bytes, []byte{fileContent[offset]}) {
					t.Errorf("read of offset %d: error %v, or other bytes", offset, err)
				}
			})
		}
		readersByOffset[0].Wait()
		close(f.diskReady)
		readersByOffset[1].Wait()
	})
}
