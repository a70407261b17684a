package admission

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	largestBodyBytes = 8 << 20
	bodyStallTimeout = 30 * time.Second
	fastRate         = 1_000_000_000
	megabitRate      = 125_000
)

var content = func() []byte {
	data := make([]byte, largestBodyBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

// pacedSource sends data in segments at bytesPerSecond while it is read. It then ends with
// endErr, or stalls if that is nil.
type pacedSource struct {
	data           []byte
	bytesPerSecond int
	endErr         error

	deadline, nextArrival time.Time
	// firstDestination is the buffer of the first read.
	firstDestination []byte
}

func (s *pacedSource) SetReadTimeout(timeout time.Duration) { s.deadline = time.Now().Add(timeout) }

func (s *pacedSource) Read(destination []byte) (int, error) {
	const segmentBytes = 9000
	if s.firstDestination == nil {
		s.firstDestination = destination
	}
	if len(s.data) == 0 && s.endErr != nil {
		return 0, s.endErr
	}
	if len(s.data) == 0 || s.nextArrival.After(s.deadline) {
		time.Sleep(time.Until(s.deadline))
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(time.Until(s.nextArrival))
	count := copy(destination, s.data[:min(len(s.data), segmentBytes)])
	s.data = s.data[count:]
	s.nextArrival = time.Now().Add(time.Duration(count) * time.Second / time.Duration(s.bytesPerSecond))
	return count, nil
}

func newBody(controller *Controller, client ClientID, source Source, sizeBytes int) *Body {
	return &Body{Source: source, Caller: Caller{ID: client}, SizeBytes: sizeBytes, Pool: controller.Requests.Select(sizeBytes), StallTimeout: bodyStallTimeout}
}

// receiveContent checks that body is the first expectedBytes of content, and returns where it started.
func receiveContent(t *testing.T, controller *Controller, body *Body, expectedBytes int) (start *byte, err error) {
	data, reservation, err := controller.Receive(body)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	defer data.Release()
	if !bytes.Equal(data.Bytes, content[:expectedBytes]) {
		t.Errorf("the body of %d bytes differs from the %d that were sent", len(data.Bytes), expectedBytes)
	}
	return &data.Bytes[0], nil
}

func expectUnused(t *testing.T, controller *Controller) {
	t.Helper()
	if total := controller.SumStatus(); total.UsedBytes != 0 || total.WaitingBytes != 0 {
		t.Errorf("pools are %+v, expected them unused", controller.Status())
	}
}

func TestReceive(t *testing.T) {
	for _, testCase := range []struct {
		name                                 string
		sizeBytes, sentBytes, bytesPerSecond int
		endErr                               error
		isEndedByEOF                         bool
		expected                             error
	}{
		{"fast", largestBodyBytes, largestBodyBytes, fastRate, nil, false, nil},
		{"1 Mbit/s", largestBodyBytes, largestBodyBytes, megabitRate, nil, false, nil},
		{"10 kB/s", 1_000_001, 1_000_001, 10_000, nil, false, nil},
		{"small and slow", 50_000, 50_000, 1000, nil, false, nil},
		{"stalled at the start", largestBodyBytes, 0, fastRate, nil, false, os.ErrDeadlineExceeded},
		{"stalled at the end", largestBodyBytes, largestBodyBytes - 1, fastRate, nil, false, os.ErrDeadlineExceeded},
		{"almost stalled", largestBodyBytes, largestBodyBytes, 100, nil, false, os.ErrDeadlineExceeded},
		{"fast and cut off", largestBodyBytes, 100_000, fastRate, io.EOF, false, io.EOF},
		{"slow and cut off", largestBodyBytes, 100_000, 10_000, io.EOF, false, io.EOF},
		{"fast until EOF", largestBodyBytes, 100_000, fastRate, io.EOF, true, nil},
		{"slow until EOF at a chunk's end", largestBodyBytes, 4 * chunkBytes, 10_000, io.EOF, true, nil},
	} {
		for _, isContended := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				controller := NewController(platform.System{}, 1)
				source := &pacedSource{data: content[:testCase.sentBytes], bytesPerSecond: testCase.bytesPerSecond, endErr: testCase.endErr}
				body := newBody(controller, 1, source, testCase.sizeBytes)
				body.IsEndedByEOF = testCase.isEndedByEOF
				if isContended {
					blocker := mustAcquire(t, body.Pool, 2, body.Pool.Status().LimitBytes)
					time.AfterFunc(100*time.Millisecond, blocker.Release)
				}
				start, err := receiveContent(t, controller, body, testCase.sentBytes)
				if !errors.Is(err, testCase.expected) {
					t.Errorf("%s, contended=%t: error = %v, expected %v", testCase.name, isContended, err, testCase.expected)
				}
				if err == nil && testCase.bytesPerSecond == fastRate && !isContended && start != &source.firstDestination[0] {
					t.Errorf("%s: the body was copied, expected it to be read into its buffer", testCase.name)
				}
				time.Sleep(time.Second)
				expectUnused(t, controller)
			})
		}
	}
}

// The bodies total twice the memory, which is exhausted while all are half received.
func TestSlowBodiesFinishAndDelayNoFastBody(t *testing.T) {
	const limitDivisor, slowCount, sizeBytes = 8, 48, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(platform.System{}, limitDivisor)
		var slowBodies sync.WaitGroup
		for index := range slowCount {
			slowBodies.Go(func() {
				body := newBody(controller, ClientID(index+2), &pacedSource{data: content[:sizeBytes], bytesPerSecond: megabitRate}, sizeBytes)
				if _, err := receiveContent(t, controller, body, sizeBytes); err != nil {
					t.Errorf("slow body %d: %v", index, err)
				}
			})
		}
		time.Sleep(time.Second)
		if actual, expected := controller.SumStatus().UsedBytes, slowCount*(megabitRate+2*chunkBytes); actual > expected {
			t.Errorf("after 1 s the pools use %d bytes, expected at most the %d that were sent", actual, expected)
		}
		wasExhausted := false
		for range 10 {
			start := time.Now()
			body := newBody(controller, 1, &pacedSource{data: content[:sizeBytes], bytesPerSecond: fastRate}, sizeBytes)
			if _, err := receiveContent(t, controller, body, sizeBytes); err != nil || time.Since(start) > 5*time.Millisecond {
				t.Errorf("fast body: error = %v after %v, expected no wait", err, time.Since(start))
			}
			wasExhausted = wasExhausted || controller.completion.Status().WaitingBytes > 0
			time.Sleep(time.Second)
		}
		slowBodies.Wait()
		if !wasExhausted {
			t.Error("no slow body waited, expected them to exhaust the memory")
		}
		expectUnused(t, controller)
	})
}
