package tail

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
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

// serialLoop runs one task at a time.
type serialLoop struct{ mutex sync.Mutex }

func (l *serialLoop) Post(task func()) {
	go func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		task()
	}()
}

// manualEpochs lets a test start and end each confirmation.
type manualEpochs struct {
	Epochs
	startedCount atomic.Uint64
	waiters      chan func(error)
}

func (e *manualEpochs) CountConfirmations() uint64                        { return e.startedCount.Load() }
func (e *manualEpochs) StartConfirmation(_ *epoch.View, done func(error)) { e.waiters <- done }

func TestReadJoinsNoConfirmationThatHasStarted(t *testing.T) {
	servertest.RunCase(t, "the second confirmation fails", func(t *testing.T) {
		f, tail := newFixture(t, "b")
		epochs, loop, handled := &manualEpochs{waiters: make(chan func(error), 3)}, &serialLoop{}, make(chan struct{})
		tail.Epochs = epochs
		client := servertest.Connect(t, func(request *transport.Request) {
			tail.batchRead(loop, f.view, dataRead{ReadRequest: &protocol.ReadRequest{Name: f.file, Length: 1}, request: request})
			handled <- struct{}{}
		})
		startRead := func() *transport.Call {
			defer func() { <-handled }()
			return client.Start(protocol.TypeRead, nil, nil, tail.Runtime.NewSignal())
		}
		calls := []*transport.Call{startRead(), startRead()}
		epochs.startedCount.Add(1)
		calls = append(calls, startRead())
		if actual := len(epochs.waiters); actual != 2 {
			t.Errorf("%d confirmations were requested, expected 2", actual)
		}
		close(epochs.waiters)
		var result error
		for done := range epochs.waiters {
			done(result)
			result = protocol.Errorf(protocol.WrongEpoch, "")
		}
		for index, expected := range []error{nil, nil, protocol.WrongEpoch} {
			calls[index].Wait(context.Background(), time.Minute)
			_, err := calls[index].Finish()
			servertest.ExpectError(t, err, expected)
		}
	})
}

func TestCachedReadsDoNotWaitForUncachedOnes(t *testing.T) {
	checkInterleavedReads(t, "event loop", &serialLoop{})
	checkInterleavedReads(t, "tasks", nil)
}

func checkInterleavedReads(t *testing.T, name string, loop eventLoop) {
	servertest.RunCase(t, name, func(t *testing.T) {
		base, tail := newFixture(t, "b")
		f := partlyCachedFixture{base, make(chan struct{})}
		tail.Finder = f
		client := servertest.Connect(t, func(request *transport.Request) {
			read := &protocol.ReadRequest{Name: f.file, Offset: uint64(request.Body.Bytes[0]), Length: 1}
			if loop == nil {
				tail.Read(request, read, true)
			} else {
				tail.batchRead(loop, f.view, dataRead{ReadRequest: read, request: request})
			}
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
