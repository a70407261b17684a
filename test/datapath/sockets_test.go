package datapath

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func encodeHeader(frameType protocol.Type, bodyBytes uint32) []byte {
	const callID = 1
	return codec.AppendUint64(codec.AppendUint32([]byte{'C', 'S', 1, byte(frameType)}, bodyBytes), callID)
}

func encodeFrame(frameType protocol.Type, body []byte) []byte {
	return append(encodeHeader(frameType, uint32(len(body))), body...)
}

// sendBytes writes data to a new connection, which stays open until the test ends.
func sendBytes(t *testing.T, address string, data []byte) platform.Conn {
	t.Helper()
	stream, err := platform.TCP{}.Dial(address, testutil.WaitTimeout)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { stream.Close() })
	testutil.RequireNoError(t, stream.SetReadDeadline(time.Now().Add(testutil.WaitTimeout)))
	testutil.RequireNoError(t, stream.WriteBuffers(net.Buffers{data}))
	return stream
}

// callServer sends one frame and returns the error in the response.
func callServer(t *testing.T, address string, frame []byte) error {
	t.Helper()
	conn := transport.NewConn(platform.System{}, sendBytes(t, address, frame))
	header, body, err := clustertest.ReadResponse(conn)
	testutil.RequireNoError(t, err)
	return transport.DecodeResponse(header, body)
}

func TestBadInputOnSockets(t *testing.T) {
	cluster := startCluster(t, 1)
	store := clustertest.OpenClient(t, cluster.ClientConfig())
	data := []byte("ACGT")
	receipt := appendBlob(t, store, "sockets", data)
	projection := getProjection(t, store)
	head, tail := projection.Head().Address, projection.Tail().Address

	checkUndisturbed := func(t *testing.T, store *client.Client, sizeBytes int) {
		t.Helper()
		expected := generateData(1, sizeBytes)
		receipt := appendBlob(t, store, "sockets", expected)
		checkRead(t, clustertest.OpenClient(t, cluster.ClientConfig()), receipt.File, receipt.Offset, expected)
		if actual := getProjection(t, store); actual.Epoch != projection.Epoch {
			t.Errorf("epoch = %d (%s), expected %d", actual.Epoch, actual.Reason, projection.Epoch)
		}
	}

	t.Run("invalid requests get an error", func(t *testing.T) {
		encodeWrite := func(name string, length uint64, sum client.Checksum, payload []byte) []byte {
			request := protocol.WriteRequest{Epoch: projection.ID(), Record: record.Record{
				Kind: record.KindAppend, Name: name, Length: length, Checksum: sum, Request: record.RequestID{Writer: record.Digest{1}, Sequence: 1}}}
			return encodeFrame(protocol.TypeWrite, append(request.Append(nil), payload...))
		}
		encodeRead := func(file string, offset, length uint64) []byte {
			request := protocol.ReadRequest{Epoch: projection.ID(), Name: file, Offset: offset, Length: length}
			return encodeFrame(protocol.TypeRead, request.Append(nil))
		}
		for _, testCase := range []struct {
			name, address string
			frame         []byte
			expected      error
		}{
			{"other protocol", head, []byte("GET / HTTP/1.1\r\n"), client.ErrInvalidArgument},
			{"frame of 4 GiB", head, encodeHeader(protocol.TypeWrite, math.MaxUint32), client.ErrTooLarge},
			{"empty blob", head, encodeWrite("p", 0, 0, nil), client.ErrInvalidArgument},
			{"oversized blob", head, encodeWrite("p", client.MaxBlobBytes+1, 0, make([]byte, client.MaxBlobBytes+1)), client.ErrTooLarge},
			{"length beyond the frame", head, encodeWrite("p", 5, receipt.Checksum, data), client.ErrInvalidArgument},
			{"invalid prefix", head, encodeWrite("../p", 4, receipt.Checksum, data), client.ErrInvalidArgument},
			{"wrong checksum", head, encodeWrite("p", 4, receipt.Checksum+1, data), client.ErrChecksumMismatch},
			{"overflowing range", tail, encodeRead(receipt.File, math.MaxUint64, 2), client.ErrInvalidArgument},
			{"read of 1 TiB", tail, encodeRead(receipt.File, 0, 1<<40), client.ErrTooLarge},
			{"invalid file name", tail, encodeRead("p", 0, 1), client.ErrInvalidArgument},
			{"valid read", tail, encodeRead(receipt.File, uint64(receipt.Offset), 4), nil},
		} {
			checkError(t, testCase.name, callServer(t, testCase.address, testCase.frame), testCase.expected)
		}
		for file, err := range store.ListFiles(t.Context(), "p") {
			t.Errorf("listing after refused appends has %+v, %v; expected nothing", file, err)
		}
		checkUndisturbed(t, store, 4096)
	})

	t.Run("malformed bodies of every type get an error", func(t *testing.T) {
		for frameType := range 256 {
			frameType := protocol.Type(frameType)
			if frameType == protocol.TypeStatus || frameType == protocol.TypeRegistryStatus {
				continue // These ignore their body.
			}
			for _, body := range [][]byte{nil, []byte("{"), bytes.Repeat([]byte{0xff}, 100)} {
				err := callServer(t, tail, encodeFrame(frameType, body))
				if _, isRefusal := errors.AsType[*client.Error](err); !isRefusal {
					t.Errorf("type=%d body=%q: error = %v, expected a refusal", frameType, body, err)
				}
			}
		}
		checkUndisturbed(t, store, 4096)
	})

	t.Run("stalled clients disturb no other", func(t *testing.T) {
		// Together they announce 1.6 GB to each server.
		var stalled []platform.Conn
		for range 200 {
			for _, address := range []string{head, tail} {
				stalled = append(stalled,
					sendBytes(t, address, append(encodeHeader(protocol.TypeWrite, client.MaxBlobBytes), data...)),
					sendBytes(t, address, append(encodeHeader(protocol.TypeWrite, 4096), data...)),
					sendBytes(t, address, []byte("CS")))
			}
		}
		// This view never retries, so a single refusal of a small append fails the test.
		for range 50 {
			checkUndisturbed(t, store.Direct(head, projection.Epoch), 4096)
		}
		checkUndisturbed(t, store, client.MaxBlobBytes)
		for index, stream := range stalled {
			if _, err := io.Copy(io.Discard, stream); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("stalled connection %d is open after %v, expected the server to close it", index, testutil.WaitTimeout)
			}
		}
	})
}
