package tail

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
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
		epochs, handled := &manualEpochs{waiters: make(chan func(error), 3)}, make(chan struct{})
		tail.Epochs = epochs
		client := servertest.Connect(t, func(request *transport.Request) {
			tail.confirmView(pendingRead{dataRead: dataRead{ReadRequest: &protocol.ReadRequest{Name: f.file, Length: 1}, request: request}}, f.view)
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
	servertest.RunCase(t, "interleaved reads", func(t *testing.T) {
		base, tail := newFixture(t, "b")
		f := partlyCachedFixture{base, make(chan struct{})}
		tail.Finder = f
		client := servertest.Connect(t, func(request *transport.Request) {
			read := &protocol.ReadRequest{Name: f.file, Offset: uint64(request.Body.Bytes[0]), Length: 1}
			tail.Read(request, read, true)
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

// busyRuntime has one processor, and ends a round only when the test sends on roundEnds.
type busyRuntime struct {
	platform.System
	roundEnds chan struct{}
}

func (r busyRuntime) WaitForPoll() (processorCount int) {
	<-r.roundEnds
	return 1
}

func TestSlowConfirmationReleasesItsReadsInRounds(t *testing.T) {
	const roundCount = 5
	for name, mode := range map[string]protocol.ReadMode{"cached reads": protocol.ReadData, "other requests": protocol.ReadCheck} {
		servertest.RunCase(t, name, func(t *testing.T) {
			base, tail := newFixture(t, "b")
			epochs, runtime := &manualEpochs{Epochs: base, waiters: make(chan func(error), 1)}, busyRuntime{roundEnds: make(chan struct{})}
			f := partlyCachedFixture{base, make(chan struct{})}
			close(f.diskReady)
			tail.Epochs, tail.Finder, tail.Pacer = epochs, f, admission.NewReadPacer(runtime)
			client := servertest.Connect(t, func(request *transport.Request) {
				tail.Read(request, &protocol.ReadRequest{Mode: mode, Name: f.file, Length: 1}, true)
			})
			var answerCount atomic.Int64
			for range roundCount * admission.ReadsPerProcessor {
				go func() {
					if _, err := client.Call(context.Background(), protocol.TypeRead, nil, nil, time.Hour); err == nil {
						answerCount.Add(1)
					}
				}()
			}
			time.Sleep(time.Second)
			(<-epochs.waiters)(nil)
			for round := 0; ; round++ {
				time.Sleep(time.Second)
				if actual, expected := answerCount.Load(), int64(round*admission.ReadsPerProcessor); actual != expected {
					t.Fatalf("%d answers after %d rounds, expected %d", actual, round, expected)
				}
				if round == roundCount {
					return
				}
				runtime.roundEnds <- struct{}{}
			}
		})
	}
}
