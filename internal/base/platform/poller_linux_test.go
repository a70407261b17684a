package platform

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

// pollerTestTimeout ends a test that has lost an event.
const pollerTestTimeout = time.Minute

// polledPair is a connection whose server has joined a Poller.
type polledPair struct {
	client, server Conn
	socket         *PolledSocket
}

func openPolledPairs(t *testing.T, poller *Poller, network Network, count int) (pairs []polledPair) {
	t.Helper()
	t.Cleanup(poller.Close)
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	for range count {
		var pair polledPair
		var acceptErr, dialErr error
		var group sync.WaitGroup
		group.Go(func() {
			if pair.client, dialErr = network.Dial(listener.(tcpListener).Addr().String(), pollerTestTimeout); dialErr == nil {
				dialErr = pair.client.WriteBuffers([][]byte{{0}})
			}
		})
		if pair.server, acceptErr = listener.Accept(); acceptErr == nil {
			_, acceptErr = pair.server.Read(make([]byte, 1))
		}
		group.Wait()
		if err := errors.Join(acceptErr, dialErr); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = pair.client.Close(), pair.server.Close() })
		if pair.socket = poller.Adopt(pair.server); pair.socket == nil {
			t.Fatal("Adopt returned nil")
		}
		_ = pair.client.SetReadDeadline(time.Now().Add(pollerTestTimeout))
		pairs = append(pairs, pair)
	}
	return pairs
}

// echoOnLoop returns the bytes of p by posted tasks, until a read fails. It leaves the loop after every few reads.
func (p polledPair) echoOnLoop(random *rand.Rand) error {
	storage := make([]byte, 512)
	var writeMutex sync.Mutex
	var unwritten []byte
	echo := func() error {
		count, err := p.server.Read(storage)
		writeMutex.Lock()
		unwritten = append(unwritten, storage[:count]...)
		writeMutex.Unlock()
		if count > 0 {
			p.socket.Loop().Post(func() {
				writeMutex.Lock()
				defer writeMutex.Unlock()
				_ = p.server.WriteBuffers([][]byte{unwritten}) // The socket has room for one message, which the client checks.
				unwritten = nil
			})
		}
		return err
	}
	for {
		p.socket.ServeInline(func() bool {
			for random.IntN(20) > 0 {
				if err := echo(); err != nil {
					return errors.Is(err, os.ErrDeadlineExceeded)
				}
			}
			return false
		})
		if err := echo(); err != nil {
			return err
		}
	}
}

// Each client waits for its echo, so one lost event or posted task stops it.
func TestPollerLosesNoEventWhileItsLoopsChange(t *testing.T) {
	for name, network := range map[string]Network{"tcp": TCP{}, "tls": newTLSNetwork()} {
		t.Run(name, func(t *testing.T) {
			var poller Poller
			var clients, servers sync.WaitGroup
			pairs := openPolledPairs(t, &poller, network, 3*eventsPerRound)
			for index, pair := range pairs {
				servers.Go(func() {
					if err := pair.echoOnLoop(rand.New(rand.NewPCG(1, uint64(index)))); !errors.Is(err, io.EOF) {
						t.Errorf("the server of connection %d ended with %v, expected io.EOF", index, err)
					}
				})
				clients.Go(func() {
					defer func() { _ = pair.client.Close() }()
					if err := exchangeEchoes(pair.client, rand.New(rand.NewPCG(2, uint64(index)))); err != nil {
						t.Errorf("connection %d: %v", index, err)
					}
				})
			}
			done := make(chan struct{})
			go func() { clients.Wait(); close(done) }()
			for random := rand.New(rand.NewPCG(3, 0)); ; {
				poller.mutex.Lock()
				poller.sizingTime = time.Now().Add(time.Hour)
				poller.activateLoops(1 + random.IntN(3))
				poller.mayBlock.Store(random.IntN(2) == 0)
				poller.mutex.Unlock()
				select {
				case <-done:
					servers.Wait()
					return
				case <-time.After(time.Millisecond):
				}
			}
		})
	}
}

func exchangeEchoes(conn Conn, random *rand.Rand) error {
	for index := range 300 {
		expected := bytes.Repeat([]byte{byte(index)}, 1+random.IntN(2000))
		actual := make([]byte, len(expected))
		if err := conn.WriteBuffers([][]byte{expected}); err != nil {
			return err
		}
		if _, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, expected) {
			return fmt.Errorf("echo %d is wrong or missing: %w", index, err)
		}
		if random.IntN(10) == 0 {
			time.Sleep(time.Duration(random.IntN(3 * blockingMilliseconds * int(time.Millisecond))))
		}
	}
	return nil
}

func TestLoopWithMoreEventsThanOneRoundServesThemAll(t *testing.T) {
	var poller Poller
	pairs := openPolledPairs(t, &poller, TCP{}, 4*eventsPerRound)
	var waiting, served sync.WaitGroup
	for _, pair := range pairs {
		waiting.Add(1)
		markWaiting := sync.OnceFunc(waiting.Done)
		served.Go(func() {
			_ = pair.server.SetReadDeadline(time.Now().Add(pollerTestTimeout))
			count := 0
			pair.socket.ServeInline(func() bool {
				count, _ = pair.server.Read(make([]byte, 8))
				markWaiting()
				return count == 0
			})
			if count != 1 {
				t.Errorf("read %d bytes, expected 1", count)
			}
		})
	}
	waiting.Wait()
	// The events accumulate while the loop runs this task.
	pairs[0].socket.Loop().Post(func() {
		for _, pair := range pairs {
			_ = pair.client.WriteBuffers([][]byte{{1}})
		}
	})
	served.Wait()
}

func TestServeInlineReturnsTheSocketToItsTask(t *testing.T) {
	for name, testCase := range map[string]struct {
		timeout time.Duration
		// disturb runs on the loop.
		disturb       func(polledPair)
		expectedBytes int
		expected      error
	}{
		"deadline": {time.Second, func(polledPair) {}, 0, os.ErrDeadlineExceeded},
		"close":    {time.Hour, func(p polledPair) { _ = p.server.Close() }, 0, net.ErrClosed},
		"one event for the last bytes and the end": {pollerTestTimeout / 3, func(p polledPair) {
			_, _ = p.client.WriteBuffers([][]byte{{1, 2, 3}}), p.client.Close()
		}, 3, io.EOF},
	} {
		t.Run(name, func(t *testing.T) {
			pair := openPolledPairs(t, &Poller{}, TCP{}, 1)[0]
			_ = pair.server.SetReadDeadline(time.Now().Add(testCase.timeout))
			disturb := sync.OnceFunc(func() { pair.socket.Loop().Post(func() { testCase.disturb(pair) }) })
			actualBytes := 0
			pair.socket.ServeInline(func() bool {
				defer disturb()
				for {
					count, err := pair.server.Read(make([]byte, 8))
					actualBytes += count
					if err != nil {
						return errors.Is(err, os.ErrDeadlineExceeded)
					}
				}
			})
			if _, err := pair.server.Read(make([]byte, 8)); actualBytes != testCase.expectedBytes || !errors.Is(err, testCase.expected) {
				t.Errorf("read %d bytes and then %v, expected %d and %v", actualBytes, err, testCase.expectedBytes, testCase.expected)
			}
		})
	}
}

func TestDeadlineThatIsSetInlineTakesEffect(t *testing.T) {
	pair := openPolledPairs(t, &Poller{}, TCP{}, 1)[0]
	pair.socket.ServeInline(func() bool { return pair.server.SetReadDeadline(time.Now().Add(time.Millisecond)) == nil })
	if _, err := pair.server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error = %v, expected os.ErrDeadlineExceeded", err)
	}
}

func TestBlockedWriteOfPolledSocketResumesOrTimesOut(t *testing.T) {
	pair := openPolledPairs(t, &Poller{}, TCP{}, 1)[0]
	data := make([]byte, 64<<20)
	var reader sync.WaitGroup
	reader.Go(func() {
		if _, err := io.CopyN(io.Discard, pair.client, int64(len(data))); err != nil {
			t.Errorf("read: %v", err)
		}
	})
	_ = pair.server.SetWriteDeadline(time.Now().Add(pollerTestTimeout))
	if err := pair.server.WriteBuffers([][]byte{data}); err != nil {
		t.Errorf("write to a peer that reads: %v", err)
	}
	reader.Wait()
	_ = pair.server.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	if err := pair.server.WriteBuffers([][]byte{data}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("write to a peer that does not read: error = %v, expected os.ErrDeadlineExceeded", err)
	}
	if socket, _ := FindConnSocket(pair.server); socket.MeasureSendState().BacklogBytes == 0 {
		t.Error("BacklogBytes = 0, expected the unread bytes")
	}
}

func TestLoopCountFollowsTheLoad(t *testing.T) {
	const sampleCount = int(shrinkDelay / sizingInterval)
	for _, testCase := range []struct {
		name                     string
		loads                    []float64
		processorCount, expected int
		expectedMayBlock         bool
	}{
		{"idle", []float64{0}, 16, 1, false},
		{"busy", []float64{3}, 16, 5, true},
		{"short pause", append([]float64{3}, make([]float64, sampleCount-1)...), 16, 5, false},
		{"lower load", append([]float64{3}, slices.Repeat([]float64{1}, sampleCount)...), 16, 2, true},
		{"overload", []float64{20}, 32, maxLoopCount, true},
		{"spare processors", []float64{20}, 8, 6, true},
		{"few processors", []float64{3}, 4, 3, false},
		{"one processor", []float64{1}, 1, 1, false},
	} {
		var sizer loopSizer
		var mayBlock bool
		for _, load := range testCase.loads {
			mayBlock = sizer.recordLoad(load, sizingInterval, testCase.processorCount)
		}
		if sizer.count != testCase.expected || mayBlock != testCase.expectedMayBlock {
			t.Errorf("%s: count=%d mayBlock=%t, expected %d and %t", testCase.name, sizer.count, mayBlock, testCase.expected, testCase.expectedMayBlock)
		}
	}
}
