package client

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// TestCatOrdersSequentialWriters uses a new writer for each blob, as the append command
// does. Stalled heads log abandoned copies late, and each chain is listed at a different time.
func TestCatOrdersSequentialWriters(t *testing.T) {
	const blobCount = 300
	runMock(t, 3, func(m *mockCluster, c *Client) {
		m.delayListingsAndWrites(0.2, 2*time.Second)
		m.process.Go(func() {
			for index := range blobCount {
				writer := m.newClient()
				m.appendText(writer, "camera", strconv.Itoa(index))
				m.scheduler.Sleep(20 * time.Millisecond)
			}
		})
		for _, options := range [][]CatOption{{Follow()}, nil} {
			index := 0
			for blob, err := range c.Cat(t.Context(), "camera", options...) {
				m.requireSuccess(err)
				if string(blob.Data) != strconv.Itoa(index) {
					t.Errorf("follow=%t: blob = %q, expected %d", options != nil, blob.Data, index)
					return
				}
				index++
				if index == blobCount {
					break
				}
			}
			if index != blobCount {
				t.Errorf("follow=%t: %d blobs, expected %d", options != nil, index, blobCount)
			}
		}
		if recordCount := len(m.chains[0].entries) + len(m.chains[1].entries) + len(m.chains[2].entries); recordCount <= blobCount {
			t.Errorf("%d records, expected the test to create copies", recordCount)
		}
	})
}

// TestCatHasNoGapWhileSequentialWritersAppend lists each chain at a different time, while keys
// spread the blobs of one-blob writers over the chains. Each Cat resumes from the previous one.
func TestCatHasNoGapWhileSequentialWritersAppend(t *testing.T) {
	const blobCount = 200
	runMock(t, 3, func(m *mockCluster, c *Client) {
		for _, chain := range m.chains {
			chain.intercept = func(requestType protocol.Type) error {
				if requestType == protocol.TypeList {
					m.scheduler.Sleep(m.scheduler.DrawDuration(0, 300*time.Millisecond))
				}
				return nil
			}
		}
		receiptCount := 0
		m.process.Go(func() {
			for ; receiptCount < blobCount; receiptCount++ {
				m.appendText(m.newClient(), "camera", strconv.Itoa(receiptCount), WithIdempotencyKey(strconv.Itoa(receiptCount)))
				m.scheduler.Sleep(50 * time.Millisecond)
			}
		})
		var position Position
		for index := 0; index < blobCount; {
			minimumCount := receiptCount
			for blob, err := range c.Cat(t.Context(), "camera", ResumeFrom(&position)) {
				m.requireSuccess(err)
				if string(blob.Data) != strconv.Itoa(index) {
					t.Errorf("blob = %q, expected %d", blob.Data, index)
					return
				}
				position.Add(blob)
				index++
			}
			if index < minimumCount {
				t.Errorf("%d blobs, expected the %d that had a receipt before the call", index, minimumCount)
				return
			}
		}
	})
}

// catTexts returns the data of the blobs of the prefix "camera".
func (m *mockCluster) catTexts(c *Client, options ...CatOption) (texts []string) {
	for blob, err := range c.Cat(m.t.Context(), "camera", options...) {
		m.requireSuccess(err)
		texts = append(texts, string(blob.Data))
	}
	return texts
}

// TestCatReturnsAnAcknowledgedBlobWhileOlderOnesAppear adds a blob of a new writer, with an earlier time, before each listing.
func TestCatReturnsAnAcknowledgedBlobWhileOlderOnesAppear(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "acknowledged")
		chain := m.chains[0]
		chain.intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeList {
				m.appendText(m.newClient(), "camera", "slow clock")
				chain.entries[len(chain.entries)-1].UnixNanos -= int64(time.Hour)
			}
			return nil
		}
		if actual := m.catTexts(c); !slices.Contains(actual, "acknowledged") {
			t.Errorf("blobs = %q, expected the one that had its receipt before the call", actual)
		}
	})
}

func TestCatKeepsTimesAfterAClockError(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		since := m.process.Now()
		expected := []string{"0", "1", "2"}
		for _, text := range expected {
			m.appendText(c, "camera", text)
		}
		entries := m.chains[0].entries
		entries[2].UnixNanos -= int64(time.Hour)
		blobs, err := collectValues(c.Cat(t.Context(), "camera"))
		m.requireSuccess(err)
		for index, blob := range blobs {
			if string(blob.Data) != expected[index] || blob.Time.UnixNano() != entries[index].UnixNanos {
				t.Errorf("blob = %q with time %d, expected %q with %d", blob.Data, blob.Time.UnixNano(), expected[index], entries[index].UnixNanos)
			}
		}
		if actual := m.catTexts(c, AppendedBetween(since, m.process.Now())); !slices.Equal(actual, expected[:2]) {
			t.Errorf("blobs in the time range = %q, expected %q", actual, expected[:2])
		}
	})
}

func TestCatComparesTheBytesOfAKeyThatWasStoredTwice(t *testing.T) {
	first := []byte("the first content of the key")
	other := testutil.BuildCollision(first, 0)
	runMock(t, 1, func(m *mockCluster, c *Client) {
		var position Position
		for index, content := range [][]byte{first, other, first, other} {
			m.appendText(m.newClient(), "camera", string(content), WithIdempotencyKey(strconv.Itoa(index)))
			entries := m.chains[0].entries
			entries[index].Key = entries[0].Key

			blobs, err := collectValues(c.Cat(t.Context(), "camera", ResumeFrom(&position)))
			m.requireSuccess(err)
			if isNew := index < 2; isNew != (len(blobs) == 1) || len(blobs) > 1 {
				t.Errorf("after record %d, resumed blobs = %+v, expected is_new=%t", index, blobs, isNew)
			}
			for _, blob := range blobs {
				position.Add(blob)
			}
		}
		if actual, expected := m.catTexts(c), []string{string(first), string(other)}; !slices.Equal(actual, expected) {
			t.Errorf("blobs = %q, expected %q", actual, expected)
		}
	})
}

// delayListingsAndWrites delays every listing, and each write with writeProbability, by up to maxDelay.
func (m *mockCluster) delayListingsAndWrites(writeProbability float64, maxDelay time.Duration) {
	for _, chain := range m.chains {
		chain.intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeList || requestType == protocol.TypeWrite && m.scheduler.DrawBool(writeProbability) {
				m.scheduler.Sleep(m.scheduler.DrawDuration(0, maxDelay))
			}
			return nil
		}
	}
}
