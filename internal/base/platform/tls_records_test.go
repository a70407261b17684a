package platform

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// memorySocket is a recordSink and a recordSource. If chooseSize is set, it bounds each call, and zero causes a timeout.
type memorySocket struct {
	data                  []byte
	chooseSize            func() int
	readCount, writeCount int
}

func (s *memorySocket) limitSize(sizeBytes int) int {
	if s.chooseSize == nil {
		return sizeBytes
	}
	return min(sizeBytes, s.chooseSize())
}

func (s *memorySocket) readInto(target inputBuffer) (int, error) {
	s.readCount++
	if len(s.data) == 0 {
		return 0, io.EOF
	}
	destination := target.reserveInput()
	count := copy(destination[:s.limitSize(len(destination))], s.data)
	s.data = s.data[count:]
	if count == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return count, nil
}

func (s *memorySocket) TryWrite(buffers [][]byte) (count int, needsFlush bool) {
	count = s.limitSize(len(buffers[0]))
	return count, s.WriteBuffers([][]byte{buffers[0][:count]}) != nil
}

func (s *memorySocket) WriteBuffers(buffers [][]byte) error {
	s.writeCount++
	s.data = append(s.data, buffers[0]...)
	return nil
}

// newRecordPair returns the ends of one direction of a connection.
func newRecordPair(t *testing.T) (*recordWriter, *recordReader, *memorySocket) {
	t.Helper()
	socket := &memorySocket{}
	writeKey, writeErr := newTrafficKey(tls.TLS_AES_128_GCM_SHA256, make([]byte, 32))
	readKey, readErr := newTrafficKey(tls.TLS_AES_128_GCM_SHA256, make([]byte, 32))
	if err := errors.Join(writeErr, readErr); err != nil {
		t.Fatal(err)
	}
	return &recordWriter{sink: socket, key: writeKey}, &recordReader{source: socket, key: readKey, isUpdateRequested: &atomic.Bool{}}, socket
}

// appendRecord sends one record. plaintext starts with its content type.
func appendRecord(writer *recordWriter, plaintext string) {
	record := make([]byte, recordOverheadBytes+len(plaintext)-1)
	copy(record[recordHeaderBytes:], plaintext[1:])
	writer.key.sealRecord(record, plaintext[0])
	_ = writer.sink.WriteBuffers([][]byte{record})
}

type readFunc func([]byte) (int, error)

func (f readFunc) Read(destination []byte) (int, error) { return f(destination) }

func readRecords(reader *recordReader) (string, error) {
	data, err := io.ReadAll(readFunc(reader.read))
	return string(data), err
}

func drawSize(random *rand.Rand) int { return random.IntN(1 << random.IntN(20)) }

func generateBytes(seed uint64, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

func TestRecordsCarryEveryByteInBoundedMemory(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		writer, reader, socket := newRecordPair(t)
		socket.chooseSize = func() int { return drawSize(random) }
		expected := generateBytes(seed, 1<<20)
		for remaining := expected; len(remaining) > 0 || writer.pending != nil; {
			count := min(drawSize(random), len(remaining))
			split := random.IntN(count + 1)
			buffers := [][]byte{remaining[:split], nil, remaining[split:count]}
			writer.isUpdateRequested.Store(count > 0 && random.IntN(8) == 0)
			if random.IntN(2) == 0 {
				count, _ = writer.tryWrite(buffers)
			} else if err := writer.write(buffers); err != nil {
				t.Fatalf("seed=%d: write: %v", seed, err)
			}
			remaining = remaining[count:]
		}
		for len(expected) > 0 {
			actual := make([]byte, drawSize(random))
			count, err := reader.read(actual)
			if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) || !bytes.HasPrefix(expected, actual[:count]) {
				t.Fatalf("seed=%d: read = %d, %v at %d bytes before the end; expected the written bytes", seed, count, err, len(expected))
			}
			if heldBytes := len(reader.plaintext) + len(reader.records); reader.input != nil && (heldBytes == 0 || max(heldBytes, len(reader.input.Bytes)) > smallInputBytes) {
				t.Fatalf("seed=%d: the reader keeps %d bytes in a buffer of %d, expected 1 to %d", seed, heldBytes, len(reader.input.Bytes), smallInputBytes)
			}
			expected = expected[count:]
		}
	}
}

func TestManyRecordsShareASystemCall(t *testing.T) {
	writer, reader, socket := newRecordPair(t)
	const frameBytes, frameCount = 4200, 30
	if err := writer.write(slices.Repeat([][]byte{make([]byte, frameBytes)}, frameCount)); err != nil {
		t.Fatal(err)
	}
	count, err := reader.read(make([]byte, frameBytes*frameCount))
	if err != nil || count != frameBytes*frameCount || socket.writeCount != 1 || socket.readCount != 1 || reader.key.sequence != 8 {
		t.Errorf("read = %d, %v with write_count=%d read_count=%d record_count=%d; expected all bytes with 1, 1 and 8",
			count, err, socket.writeCount, socket.readCount, reader.key.sequence)
	}
}

// OpenSSL 3.0 has sent two padded lines, a KeyUpdate with a request between them, and close_notify.
func TestReaderDecryptsTheRecordsOfOpenSSL(t *testing.T) {
	for suite, capture := range map[uint16]struct{ secret, records string }{
		tls.TLS_AES_128_GCM_SHA256: {
			"8fe881ba0f9debae5f2a1fde6d85197eff5ceb72a6be08303ce5976b65d2536f",
			"1703030018ee82435fe6d904aa0431ac98d026b9aa4b08df917c719a37170303001886812871965a3bbf43b72d48f67ed8fd3bffa29bae243f9f" +
				"1703030018b3114e11377160f55af4c9b2b7271b6b37d4733b2232b1da170303001899ec8e1eb030b75d0112a1647dfa4002ce4ac924459a6f59",
		},
		tls.TLS_AES_256_GCM_SHA384: {
			"186ca0676684abcd85f8d6ca3c4477f14c32e312053f85e1f6f871d7492515ea5e99b96a85056a4b2ff2353c6db052d2",
			"1703030018dfe1ff87558be8bec8fddb1c73a972d51d40e8bc294bb2d01703030018ad585edc194c765547c75e753b19e40fd5aff9f083966114" +
				"1703030018777fbe4a95de9c08fd7f9fc4533f177cd1d58b9868aa0d9a17030300187c71eb56ac1ca345c94b74bca060ed1691ffd15e5c0aaf1b",
		},
		tls.TLS_CHACHA20_POLY1305_SHA256: {
			"05b1e1d48a8307d19cb05cb834ca343582914d392de7849fbf1eb4e405766e2e",
			"1703030018fb99dd50fe92c6ac4d3f289fc03c70c0bd2624ab2abf6656170303001840cccf543657d9e2bd7bd2f5fbd81e20fb6818426d000f9f" +
				"170303001898fe8bb90cfd9344d000bfbd0b106188f7bfbdd68267b963170303001899186c469f09e3736a4b6bf701674a38bd85730e441a5144",
		},
	} {
		_, reader, socket := newRecordPair(t)
		secret, _ := hex.DecodeString(capture.secret)
		socket.data, _ = hex.DecodeString(capture.records)
		reader.key, _ = newTrafficKey(suite, secret)
		if actual, err := readRecords(reader); err != nil || actual != "acgt\nttga\n" || !reader.isUpdateRequested.Load() {
			t.Errorf("%s: read %q, %v; expected both lines and a request for an update", tls.CipherSuiteName(suite), actual, err)
		}
	}
}

func TestReaderReturnsNothingFromAChangedRecordOn(t *testing.T) {
	const recordBytes = recordOverheadBytes + len("ACGT")
	changes := map[string]func([]byte) []byte{
		"dropped":   func(data []byte) []byte { return slices.Delete(data, recordBytes, 2*recordBytes) },
		"repeated":  func(data []byte) []byte { return append(data[:recordBytes:recordBytes], data...) },
		"truncated": func(data []byte) []byte { return data[:2*recordBytes-1] },
	}
	for bitIndex := 8 * recordBytes; bitIndex < 16*recordBytes; bitIndex++ {
		changes[fmt.Sprint("bit ", bitIndex)] = func(data []byte) []byte {
			data[bitIndex/8] ^= 1 << (bitIndex % 8)
			return data
		}
	}
	for name, change := range changes {
		writer, reader, socket := newRecordPair(t)
		for range 3 {
			appendRecord(writer, "\x17ACGT")
		}
		socket.data = change(socket.data)
		actual, err := readRecords(reader)
		if later, laterErr := readRecords(reader); actual+later != "ACGT" || err == nil || laterErr == nil {
			t.Errorf("%s: read %q, %v and then %q, %v; expected the first record and a permanent error", name, actual, err, later, laterErr)
		}
	}
}

func TestReaderHandlesRecordsWithoutApplicationData(t *testing.T) {
	const ticket = "\x16\x04\x00\x00\x02AB"
	for _, testCase := range []struct {
		name     string
		isClient bool
		records  []string
		expected string
	}{
		{"empty records", false, slices.Repeat([]string{"\x17"}, maxIdleRecordCount), "ACGT<nil>"},
		{"too many empty records", false, slices.Repeat([]string{"\x17"}, maxIdleRecordCount+1), "consecutive records"},
		{"tickets for a client", true, []string{ticket + "\x04\x00", "\x16\x00\x01A"}, "ACGT<nil>"},
		{"ticket for a server", false, []string{ticket}, "unexpected handshake message"},
		{"data within a message", true, []string{ticket[:3]}, "unexpected record"},
		{"endless message", true, []string{"\x16\x04\xff\xff\xff", "\x16" + strings.Repeat("A", maxContentBytes)}, "unexpected record"},
		{"message behind an update", true, []string{"\x16" + keyUpdateMessage + ticket[1:]}, "unexpected handshake message"},
		{"invalid update", false, []string{"\x16\x18\x00\x00\x01\x02"}, "unexpected handshake message"},
		{"alert", true, []string{"\x15\x02\x30"}, "remote error: tls: unknown certificate authority"},
		{"only padding", false, []string{"\x00\x00"}, "no content type"},
		{"unknown type", false, []string{"\x14\x01"}, "unexpected record"},
		{"oversized", false, []string{"\x17" + strings.Repeat("A", maxContentBytes+1)}, "is invalid"},
	} {
		writer, reader, _ := newRecordPair(t)
		reader.isClient = testCase.isClient
		for _, plaintext := range append(testCase.records, "\x17ACGT") {
			appendRecord(writer, plaintext)
		}
		if data, err := readRecords(reader); !strings.Contains(fmt.Sprintf("%s%v", data, err), testCase.expected) || err != nil && data != "" {
			t.Errorf("%s: read %.20q, %v; expected %q", testCase.name, data, err, testCase.expected)
		}
	}
}

func TestWriterUpdatesAnExhaustedKey(t *testing.T) {
	writer, reader, _ := newRecordPair(t)
	writer.key.sequence, reader.key.sequence = maxKeyRecordCount-1, maxKeyRecordCount-1
	for range 3 {
		_ = writer.write([][]byte{[]byte("AC")})
	}
	if actual, err := readRecords(reader); err != nil || actual != "ACACAC" || writer.key.sequence != 2 {
		t.Errorf("read %q, %v with sequence=%d; expected all bytes, and 2 records under a new key", actual, err, writer.key.sequence)
	}
}

// The peer has the key, and sends arbitrary plaintexts followed by arbitrary bytes.
func FuzzRecordReader(f *testing.F) {
	f.Add("\x17ACGT|\x16\x04\x00|\x16\x00\x00|\x16"+keyUpdateMessage, []byte{23, 3, 3, 0, 17}, true)
	f.Fuzz(func(t *testing.T, plaintexts string, trailer []byte, isClient bool) {
		writer, reader, socket := newRecordPair(t)
		reader.isClient = isClient
		expected := ""
		for plaintext := range strings.SplitSeq(plaintexts, "|") {
			if plaintext == "" || plaintext[0] == 0 {
				continue
			}
			appendRecord(writer, plaintext)
			if plaintext[0] == contentApplicationData {
				expected += plaintext[1:]
			}
		}
		socket.data = append(socket.data, trailer...)
		if actual, _ := readRecords(reader); !strings.HasPrefix(expected, actual) {
			t.Errorf("read %q, expected a prefix of %q", actual, expected)
		}
	})
}

// exchangeBytes writes expected to conn in random pieces with key updates, while it reads the echo.
func exchangeBytes(conn Conn, expected []byte) error {
	writeErr := make(chan error, 1)
	go func() {
		random := rand.New(rand.NewPCG(1, 2))
		var err error
		for remaining := expected; len(remaining) > 0 && err == nil; {
			count := min(1+drawSize(random), len(remaining))
			conn.(*tlsConn).writer.isUpdateRequested.Store(random.IntN(4) == 0)
			err = conn.WriteBuffers([][]byte{remaining[:count]})
			remaining = remaining[count:]
		}
		writeErr <- err
	}()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, expected) {
		return errors.Join(errors.New("the echo differs"), err)
	}
	return <-writeErr
}

func TestConnectionExchangesBytesWithCryptoTLS(t *testing.T) {
	network, expected := newTLSNetwork(), generateBytes(1, 4<<20)
	t.Run("as the server", func(t *testing.T) {
		result := make(chan error, 1)
		peer, err := tls.Dial("tcp", listen(t, network, "127.0.0.1", func(conn Conn) { result <- exchangeBytes(conn, expected) }), network.Client())
		if err != nil {
			t.Fatal(err)
		}
		defer peer.Close()
		_, _ = io.Copy(peer, peer)
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	t.Run("as the client", func(t *testing.T) {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", network.Server())
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go func() {
			if peer, err := listener.Accept(); err == nil {
				_, _ = io.Copy(peer, peer)
				_ = peer.Close()
			}
		}()
		conn, err := network.Dial(listener.Addr().String(), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if err := exchangeBytes(conn, expected); err != nil {
			t.Error(err)
		}
	})
}

// corkedConn sends all writes after the ClientHello together, at uncork.
type corkedConn struct {
	net.Conn
	writes [][]byte
}

func (c *corkedConn) Write(data []byte) (int, error) {
	if c.writes = append(c.writes, bytes.Clone(data)); len(c.writes) == 1 {
		return c.Conn.Write(data)
	}
	return len(data), nil
}

func (c *corkedConn) uncork() error {
	_, err := c.Conn.Write(bytes.Join(c.writes[1:], nil))
	return err
}

func TestRecordThatArrivesWithTheHandshakeIsRead(t *testing.T) {
	network, received := newTLSNetwork(), make(chan []byte, 1)
	socket, err := net.Dial("tcp", listen(t, network, "127.0.0.1", func(conn Conn) {
		data, _ := io.ReadAll(conn)
		received <- data
	}))
	if err != nil {
		t.Fatal(err)
	}
	corked, config := &corkedConn{Conn: socket}, network.Client()
	config.ServerName = "127.0.0.1"
	_, err = tls.Client(corked, config).Write([]byte("ACGT"))
	if err = errors.Join(err, corked.uncork(), socket.Close()); err != nil {
		t.Fatal(err)
	}
	if actual := <-received; string(actual) != "ACGT" {
		t.Errorf("received %q, expected ACGT", actual)
	}
}
