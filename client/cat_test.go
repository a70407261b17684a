package client

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func collectValues[T any](sequence iter.Seq2[T, error]) (values []T, err error) {
	for value, err := range sequence {
		if err != nil {
			return values, err
		}
		values = append(values, value)
	}
	return values, nil
}

// TestCatIsOrderedWhileWriterChangesChains lists each chain at a different time, while
// stalls move a sequential writer between them and leave late copies behind.
func TestCatIsOrderedWhileWriterChangesChains(t *testing.T) {
	const blobCount = 400
	runMock(t, 3, func(m *mockCluster, c *Client) {
		m.delayListingsAndWrites(0.1, 900*time.Millisecond)
		receiptCount := 0
		m.process.Go(func() {
			for writer := m.newClient(); receiptCount < blobCount; receiptCount++ {
				m.appendText(writer, "camera", strconv.Itoa(receiptCount))
				m.scheduler.Sleep(20 * time.Millisecond)
			}
			m.scheduler.Sleep(5 * time.Second)
			m.appendText(m.newClient(), "camera", strconv.Itoa(blobCount))
		})
		checkBlob := func(blob Blob, expected int) {
			if string(blob.Data) != strconv.Itoa(expected) {
				panic(fmt.Sprintf("blob = %q, expected %d", blob.Data, expected))
			}
		}
		m.process.Go(func() {
			for receiptCount < blobCount {
				minimumCount := receiptCount
				blobs, err := collectValues(c.Cat(t.Context(), "camera"))
				if err != nil || len(blobs) < minimumCount {
					t.Errorf("Cat returned %d blobs and %v, expected at least %d", len(blobs), err, minimumCount)
				}
				for index, blob := range blobs {
					checkBlob(blob, index)
				}
			}
		})
		index := 0
		for blob, err := range c.Cat(t.Context(), "camera", Follow()) {
			m.requireSuccess(err)
			checkBlob(blob, index)
			if index == blobCount {
				break
			}
			index++
		}
		if recordCount := len(m.chains[0].entries) + len(m.chains[1].entries) + len(m.chains[2].entries); recordCount <= blobCount+1 {
			t.Errorf("%d records, expected the test to create copies", recordCount)
		}
	})
}

func TestScanSearchesForCopiesOutsideWindow(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		first, _ := m.appendText(c, "camera", "original")
		for range 10 {
			m.appendText(c, "camera", "later")
		}
		// Sequence 2 is hidden for now, like a write whose seal is provisional.
		source, other := m.chains[first], m.chains[1-first]
		late := slices.Clone(source.entries[:2])
		source.entries[1].Kind = record.KindReserve
		scanner, merger := newPrefixScanner(c, "camera"), ordering.NewMerger(2)
		defer merger.Close()
		scanTwice := func() (released []ordering.Record) {
			for range 2 {
				m.requireSuccess(scanner.scan(t.Context(), merger, merger.Add))
				m.requireSuccess(merger.Advance(t.Context(), func(r ordering.Record) error {
					released = append(released, r)
					return nil
				}))
			}
			return released
		}
		scanTwice()

		for _, entry := range late {
			entry.Name = record.FileName{Prefix: "camera", Chain: other.projection.Chain, Epoch: other.projection.ID()}.String()
			other.entries = append(other.entries, entry)
		}
		if released := scanTwice(); len(released) != 1 || released[0].Request.Sequence != 2 {
			t.Errorf("released %+v, expected only sequence 2", released)
		}
	})
}

func TestListingsIncludeChainThatWasAdded(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "lab/0", "frame")
		reader := m.newClient()
		m.appendText(reader, "lab10", "frame")
		m.addChain()
		writer := m.newClient()
		var last Receipt
		for index := 1; index < 2500; index++ {
			receipt, err := writer.Append(t.Context(), fmt.Sprintf("lab/%d", index), []byte("frame"))
			m.requireSuccess(err)
			if file, _ := protocol.ParseFileName(receipt.File); file.Chain == 1 {
				last = receipt
			}
		}
		files, err := collectValues(c.ListFiles(t.Context(), "lab"))
		isSorted := slices.IsSortedFunc(files, func(a, b File) int { return slices.Compare([]byte(a.Name), []byte(b.Name)) })
		if err != nil || len(files) != 2500 || !isSorted {
			t.Errorf("listed %d files, sorted=%t, error=%v; expected 2500 in order", len(files), isSorted, err)
		}
		_, err = reader.ReadReceipt(t.Context(), last)
		m.requireSuccess(err)
		_, err = reader.Read(t.Context(), record.FileName{Prefix: "lab", Chain: 2}.String(), 0, 1)
		expectCode(t, err, ErrInvalidArgument)
	})
}

func TestListingsFailIfChainIsUnreadable(t *testing.T) {
	runMock(t, 3, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		m.chains[m.rankChains()[2]].servers[2].kill()
		files, err := collectValues(c.ListFiles(t.Context(), "camera"))
		expectCode(t, err, ErrUnavailable)
		blobs, err := collectValues(c.Cat(t.Context(), "camera"))
		expectCode(t, err, ErrUnavailable)
		if len(files)+len(blobs) > 0 {
			t.Errorf("files=%v blobs=%v, expected no partial result", files, blobs)
		}
	})
}

func TestHolesCostFewListingsAndAreFoundWhenFilled(t *testing.T) {
	const holeCount, maxListingCount = 500, 20
	runMock(t, 1, func(m *mockCluster, c *Client) {
		reservation, err := c.Reserve(t.Context(), "sparse", 2*holeCount+1)
		m.requireSuccess(err)
		writeByte := func(offset int64) {
			_, err := c.Write(t.Context(), reservation.File, offset, []byte("x"))
			m.requireSuccess(err)
		}
		for index := range int64(holeCount + 1) {
			writeByte(2 * index)
		}
		listingCount := 0
		m.chains[0].intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeList {
				listingCount++
			}
			return nil
		}
		var offsets []int64
		for blob, err := range c.Cat(t.Context(), "sparse", Follow()) {
			m.requireSuccess(err)
			offsets = append(offsets, blob.Offset)
			if len(offsets) == holeCount+1 {
				writeByte(holeCount + 1)
			} else if len(offsets) > holeCount+1 {
				break
			}
		}
		if last := offsets[len(offsets)-1]; last != holeCount+1 || listingCount > maxListingCount {
			t.Errorf("last offset = %d after %d listings, expected %d after at most %d", last, listingCount, holeCount+1, maxListingCount)
		}
	})
}

func TestScanOfAFollowerFindsChunksWhileAnotherChainIsStalled(t *testing.T) {
	const stallDuration = 2 * time.Second
	runMock(t, 2, func(m *mockCluster, c *Client) {
		chain, _ := m.appendText(c, "camera", "frame")
		m.chains[1-chain].intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeList {
				m.scheduler.Sleep(stallDuration)
			}
			return nil
		}
		scanner, merger := newPrefixScanner(c, "camera"), ordering.NewMerger(100)
		defer merger.Close()
		scanner.isolatesChains = true
		start, actual := m.scheduler.Now(), stallDuration
		m.requireSuccess(scanner.scan(t.Context(), merger, func(ordering.Record) error {
			actual = m.scheduler.Now() - start
			return nil
		}))
		if actual > stallDuration/10 {
			t.Errorf("the chunk was found after %v, expected at most %v", actual, stallDuration/10)
		}
	})
}
