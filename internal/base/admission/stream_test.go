package admission

import (
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/resources"
)

const endlessTransferBytes = 1 << 40

func newDefaultController() *Controller {
	return newController(platform.System{}, resources.Limits{MemoryBytes: resources.Unlimited}, 1)
}

// acquireUntilRefused starts transfers for clientCount clients in turn, beginning with firstClient, until one is refused.
func acquireUntilRefused(acquire func(Caller, int64) (Stream, error), firstClient, clientCount int) (streams []Stream) {
	for {
		stream, err := acquire(Caller{ID: ClientID(firstClient + len(streams)%clientCount)}, endlessTransferBytes)
		if err != nil {
			return streams
		}
		streams = append(streams, stream)
	}
}

func TestDownloadsLeaveMemoryForUploads(t *testing.T) {
	for _, clientCount := range []int{1, 25, 10000} {
		synctest.Test(t, func(t *testing.T) {
			c := newDefaultController()
			downloads := acquireUntilRefused(c.AcquireDownload, 1, clientCount)
			uploads := acquireUntilRefused(c.AcquireStream, 20000, 10000)
			if len(downloads) < 800 || len(uploads) < 70 {
				t.Errorf("clientCount=%d: %d downloads and then %d uploads were admitted, expected at least 800 and 70", clientCount, len(downloads), len(uploads))
			}
			for _, stream := range append(downloads, uploads...) {
				stream.Release()
			}
			if usedBytes := c.SumStatus().UsedBytes + c.narrowDownloads.Status().UsedBytes; usedBytes != 0 || c.streamCount.Load() != 0 {
				t.Errorf("clientCount=%d: idle pools have usedBytes=%d streamCount=%d, expected 0", clientCount, usedBytes, c.streamCount.Load())
			}
		})
	}
}

func TestLightClientGetsFullDownloadBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newDefaultController()
		var last Stream
		for last.SizeBytes() != MinDownloadBytes {
			last, _ = c.AcquireDownload(Caller{ID: 1}, endlessTransferBytes)
		}
		if stream, err := c.AcquireDownload(Caller{ID: 2}, endlessTransferBytes); err != nil || stream.SizeBytes() != MinStreamBytes {
			t.Errorf("download of another client has %d bytes, %v; expected %d", stream.SizeBytes(), err, MinStreamBytes)
		}
	})
}

func TestUploadsOfManyClientsLeaveMemoryForAnother(t *testing.T) {
	for _, clientCount := range []int{1, 25, 100} {
		synctest.Test(t, func(t *testing.T) {
			c := newDefaultController()
			acquireUntilRefused(c.AcquireStream, 1, clientCount)
			for client := range clientCount {
				acquireUntilRefused(c.AcquireStream, 1+client, 1)
			}
			if _, err := c.AcquireStream(Caller{ID: 20000}, endlessTransferBytes); err != nil {
				t.Errorf("clientCount=%d: upload of another client: %v", clientCount, err)
			}
		})
	}
}

func TestSubscriptionsLeaveMemoryForDownloadsAndUploads(t *testing.T) {
	for _, testCase := range []struct{ sizeBytes, clientCount, expectedCount int }{{16 << 20, 1, 7}, {16 << 20, 1000, 9}, {2 << 20, 1, 63}, {2 << 20, 1000, 72}} {
		synctest.Test(t, func(t *testing.T) {
			c := newDefaultController()
			subscriptions := acquireUntilRefused(func(caller Caller, _ int64) (stream Stream, err error) {
				stream.Reservation, err = c.AcquireSubscription(caller.ID, testCase.sizeBytes)
				return stream, err
			}, 1, testCase.clientCount)
			downloads := acquireUntilRefused(c.AcquireDownload, 10000, 10000)
			uploads := acquireUntilRefused(c.AcquireStream, 20000, 10000)
			if len(subscriptions) != testCase.expectedCount || len(downloads) < 800 || len(uploads) < 36 {
				t.Errorf("%+v: %d subscriptions, %d downloads and %d uploads were admitted, expected at least 800 downloads and 36 uploads",
					testCase, len(subscriptions), len(downloads), len(uploads))
			}
		})
	}
}

func TestFixedDownloadsLeaveMemoryForUploads(t *testing.T) {
	const sizeBytes = 16 << 20
	for _, clientCount := range []int{1, 10000} {
		synctest.Test(t, func(t *testing.T) {
			c := newDefaultController()
			fixed := acquireUntilRefused(func(caller Caller, _ int64) (Stream, error) { return c.AcquireFixedDownload(caller, sizeBytes) }, 1, clientCount)
			downloads := acquireUntilRefused(c.AcquireDownload, 10000, 10000)
			uploads := acquireUntilRefused(c.AcquireStream, 20000, 10000)
			if len(fixed) < 11 || len(downloads) < 90 || len(uploads) < 70 {
				t.Errorf("clientCount=%d: %d fixed downloads, %d others and %d uploads were admitted, expected at least 11, 90 and 70", clientCount, len(fixed), len(downloads), len(uploads))
			}
		})
	}
	smallest := newController(platform.System{}, resources.Limits{MemoryBytes: 256 << 20}, 1)
	if _, err := smallest.AcquireFixedDownload(Caller{ID: 1}, sizeBytes); err != nil {
		t.Errorf("with 256 MiB of memory: %v", err)
	}
}
