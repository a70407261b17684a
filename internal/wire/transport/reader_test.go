package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/semaphore"
)

// chunkedStream returns its data in reads of at most chooseSize bytes, and counts them.
type chunkedStream struct {
	data       []byte
	chooseSize func() int
	readCount  int
}

func (s *chunkedStream) Read(destination []byte) (int, error) {
	s.readCount++
	count := copy(destination[:min(len(destination), s.chooseSize())], s.data)
	s.data = s.data[count:]
	if len(s.data) == 0 {
		return count, io.EOF
	}
	return count, nil
}

func TestStreamReaderReturnsTheStreamAndItsBurstBuffer(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
		reader := newStreamReader(&chunkedStream{data: expected, chooseSize: func() int { return 1 + random.IntN(1<<random.IntN(18)) }})
		reader.burstBuffers = semaphore.NewWeighted(1)
		for len(expected) > 0 {
			actual := make([]byte, min(random.IntN(2*readBufferBytes), len(expected)))
			var err error
			switch random.IntN(3) {
			case 0:
				_, err = io.ReadFull(&reader, actual)
				if !bytes.HasPrefix(expected, actual) {
					t.Fatalf("seed=%d: Read returned other bytes, %d before the end", seed, len(expected))
				}
				expected = expected[len(actual):]
			case 1:
				actual, err = reader.peek(min(len(actual), readBufferBytes))
				if !bytes.HasPrefix(expected, actual) {
					t.Fatalf("seed=%d: peek returned other bytes, %d before the end", seed, len(expected))
				}
			default:
				err = reader.discard(len(actual))
				expected = expected[len(actual):]
			}
			if err != nil {
				t.Fatalf("seed=%d: error %v, %d bytes before the end", seed, err, len(expected))
			}
		}
		if _, err := reader.peek(1); !errors.Is(err, io.EOF) || !reader.burstBuffers.TryAcquire(1) {
			t.Fatalf("seed=%d: error = %v at the end, expected EOF and no borrowed buffer", seed, err)
		}
	}
}

func TestPipelinedFramesShareReadsWhileABurstBufferIsFree(t *testing.T) {
	const frameBytes, frameCount = 4200, 1000
	for freeCount, expected := range []struct{ minReadCount, maxReadCount int }{{frameCount * 3 / 4, frameCount + 1}, {1, frameCount / 10}} {
		stream := &chunkedStream{data: make([]byte, frameBytes*frameCount), chooseSize: func() int { return MaxBodyBytes }}
		reader := newStreamReader(stream)
		reader.burstBuffers = semaphore.NewWeighted(int64(freeCount))
		for range frameCount {
			if _, err := reader.peek(frameBytes); err != nil || reader.discard(frameBytes) != nil {
				t.Fatalf("free_count=%d: peek: %v", freeCount, err)
			}
		}
		if stream.readCount < expected.minReadCount || stream.readCount > expected.maxReadCount {
			t.Errorf("free_count=%d: read_count = %d, expected %+v", freeCount, stream.readCount, expected)
		}
	}
}
