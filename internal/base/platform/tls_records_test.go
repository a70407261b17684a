package platform

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"
)

type readFunc func([]byte) (int, error)

func (f readFunc) Read(destination []byte) (int, error) { return f(destination) }

func appendRecord(stream []byte, bodyBytes int) []byte {
	stream = binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(bodyBytes))
	return append(stream, bytes.Repeat([]byte{byte(bodyBytes)}, bodyBytes)...)
}

// readRecords reads stream through a recordReader, whose reads of it get random sizes.
func readRecords(stream []byte, seed uint64) ([]byte, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	source := bytes.NewReader(stream)
	shorten := func(destination []byte) []byte {
		return destination[:min(len(destination), 1+random.IntN(1<<random.IntN(16)))]
	}
	var reader recordReader
	return io.ReadAll(readFunc(func(destination []byte) (int, error) { return reader.read(source, shorten(destination)) }))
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

func TestLargeRecordsTakeOneReadEachAndEndIt(t *testing.T) {
	const recordCount, recordBytes = 10, recordHeaderBytes + maxRecordBytes
	var stream []byte
	for range recordCount {
		stream = appendRecord(stream, maxRecordBytes)
	}
	source, readCount := bytes.NewReader(stream), 0
	counted := readFunc(func(destination []byte) (int, error) {
		readCount++
		return source.Read(destination)
	})
	var reader recordReader
	for start := 0; start < len(stream); {
		count, err := reader.read(counted, make([]byte, len(stream)))
		if err != nil || start/recordBytes != (start+count-1)/recordBytes {
			t.Fatalf("read %d bytes at %d with error %v, expected bytes of one record", count, start, err)
		}
		start += count
	}
	if readCount != recordCount+1 {
		t.Errorf("read_count = %d, expected %d", readCount, recordCount+1)
	}
}
