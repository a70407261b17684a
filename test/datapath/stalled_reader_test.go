package datapath

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// The tail drops the responses that the readers do not take, and reads them again in pieces.
func TestStalledReadersDelayNoOtherAndResume(t *testing.T) {
	const readerCount, skippedBytes = 20, 12345
	// This many responses fill the pool large_responses.
	const pooledResponseCount = 12
	cluster := startCluster(t, 1)
	store := clustertest.OpenClient(t, cluster.ClientConfig())
	content := generateData(1, client.MaxBlobBytes)
	receipt := appendBlob(t, store, "stalled", content)
	projection := getProjection(t, store)
	expected := content[skippedBytes:]
	read := protocol.ReadRequest{Epoch: projection.ID(), Name: receipt.File, Offset: uint64(receipt.Offset) + skippedBytes, Length: uint64(len(expected))}

	tail := transport.NewClient(platform.System{}, platform.TCP{}, projection.Tail().Address, "")
	defer tail.Disconnect()
	hasRaceDetector := clustertest.HasRaceDetector(t, clustertest.BuildExecutable(t))
	var readers []*transport.Conn
	for index := range readerCount {
		// With the detector, the first responses take about the 1 s after which the pool refuses its waiters.
		if hasRaceDetector && index == pooledResponseCount {
			testutil.WaitUntilTrue(t, "the first responses are read", func() bool {
				var status protocol.ServerStatus
				err := tail.CallJSON(t.Context(), protocol.TypeStatus, nil, &status, testutil.WaitTimeout)
				return err == nil && status.Counters.Reads >= pooledResponseCount
			})
		}
		readers = append(readers, transport.NewConn(platform.System{}, sendBytes(t, projection.Tail().Address, encodeFrame(protocol.TypeRead, read.Append(nil)))))
	}
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), testutil.WaitTimeout, func() error {
		var status protocol.ServerStatus
		err := tail.CallJSON(t.Context(), protocol.TypeStatus, nil, &status, testutil.WaitTimeout)
		usedBytes := 0
		for _, pool := range status.Memory {
			usedBytes += pool.UsedBytes
		}
		if err == nil && (status.Counters.Reads < readerCount || usedBytes > readerCount*(128<<10)) {
			err = fmt.Errorf("%d reads use %d bytes, expected %d that use 128 KiB each at most", status.Counters.Reads, usedBytes, readerCount)
		}
		return err
	}))
	// This view never retries, so a refusal fails the test.
	checkRead(t, store.Direct(projection.Tail().Address, projection.Epoch), receipt.File, receipt.Offset, content)

	for index, reader := range readers {
		header, body, err := clustertest.ReadResponse(reader)
		testutil.RequireNoError(t, err)
		if header.Type != protocol.TypeReply || !bytes.Equal(body.Bytes[protocol.ReadChecksumBytes:], expected) {
			t.Errorf("reader %d: response %+v differs from the stored range", index, header)
		}
		body.Release()
	}
}
