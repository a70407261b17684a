package platform

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"
)

type readFunc func([]byte) (int, error)

func (f readFunc) Read(destination []byte) (int, error) { return f(destination) }

func (f readFunc) readInto(target inputBuffer) (int, error) { return f(target.reserveInput()) }

func appendRecord(stream []byte, bodyBytes int) []byte {
	stream = binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(bodyBytes))
	return append(stream, bytes.Repeat([]byte{byte(bodyBytes)}, bodyBytes)...)
}

// readRecords reads stream through a recordReader. The reads of both get random sizes.
func readRecords(stream []byte, seed uint64) ([]byte, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	source := bytes.NewReader(stream)
	shorten := func(destination []byte) []byte {
		return destination[:min(len(destination), 1+random.IntN(1<<random.IntN(19)))]
	}
	shortSource := readFunc(func(destination []byte) (int, error) { return source.Read(shorten(destination)) })
	var reader recordReader
	return io.ReadAll(readFunc(func(destination []byte) (int, error) {
		defer reader.shrinkInput()
		reader.plaintextBytes = len(destination)
		return reader.read(shortSource, shorten(destination))
	}))
}

func TestRecordReaderChangesNoByte(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var expected []byte
		for range 50 {
			expected = appendRecord(expected, random.IntN(1<<random.IntN(16)))
		}
		if actual, err := readRecords(expected, seed); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("seed=%d: read %d bytes with error %v, expected the stream's %d", seed, len(actual), err, len(expected))
		}
	}
}

func FuzzRecordReader(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, 0), 9), uint64(0))
	f.Fuzz(func(t *testing.T, expected []byte, seed uint64) {
		if actual, err := readRecords(expected, seed); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read %q, %v; expected %q", actual, err, expected)
		}
	})
}

func TestLargeRecordsShareASystemCallAndEachEndsARead(t *testing.T) {
	const recordCount, recordBytes = 9, recordHeaderBytes + maxRecordBytes
	var stream []byte
	for range recordCount {
		stream = appendRecord(stream, maxRecordBytes)
	}
	source, readCount := bytes.NewReader(stream), 0
	counted := readFunc(func(destination []byte) (int, error) {
		readCount++
		return source.Read(destination)
	})
	reader := recordReader{plaintextBytes: recordCount * maxRecordBytes}
	for start := 0; start < len(stream); {
		count, err := reader.read(counted, make([]byte, len(stream)))
		if err != nil || start/recordBytes != (start+count-1)/recordBytes {
			t.Fatalf("read %d bytes at %d with error %v, expected bytes of one record", count, start, err)
		}
		start += count
	}
	if readCount != 1 {
		t.Errorf("read_count = %d, expected 1", readCount)
	}
}

// Reads of random sizes alternate with waits, and some have an expired deadline.
func TestReadsReturnEveryByteInBoundedMemory(t *testing.T) {
	network, expected := newTLSNetwork(), make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	drawSize := func(random *rand.Rand) int { return 1 + random.IntN(1<<random.IntN(20)) }
	dialed, err := network.Dial(listen(t, network, "127.0.0.1", func(conn Conn) {
		random := rand.New(rand.NewPCG(1, 0))
		for remaining := expected; len(remaining) > 0; {
			count := min(drawSize(random), len(remaining))
			_ = conn.WriteBuffers([][]byte{remaining[:count]})
			remaining = remaining[count:]
		}
	}), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	conn, random := dialed.(*tlsConn), rand.New(rand.NewPCG(2, 0))
	reader, actual := &conn.records.reader, make([]byte, 1<<20)
	for remaining := expected; len(remaining) > 0; {
		_ = conn.SetReadDeadline([]time.Time{{}, {}, time.Unix(1, 0)}[random.IntN(3)])
		count := 0
		if random.IntN(3) == 0 {
			err = conn.WaitForInput()
		} else {
			count, err = conn.Read(actual[:drawSize(random)])
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) || !bytes.HasPrefix(remaining, actual[:count]) {
			t.Fatalf("read = %d, %v at %d bytes before the end; expected the written bytes", count, err, len(remaining))
		}
		if reader.input != nil && (len(reader.unread) == 0 || len(reader.input.Bytes) > smallInputBytes) {
			t.Fatalf("the reader keeps %d bytes in a buffer of %d, expected 1 to %d", len(reader.unread), len(reader.input.Bytes), smallInputBytes)
		}
		remaining = remaining[count:]
	}
	_ = conn.SetReadDeadline(time.Time{})
	if err := conn.WaitForInput(); !errors.Is(err, io.EOF) || reader.input != nil {
		t.Errorf("WaitForInput = %v at the end, expected EOF and no buffer", err)
	}
}
