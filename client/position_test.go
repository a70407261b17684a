package client

import (
	"encoding/json"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// reloadPosition returns position as another process would read it.
func (m *mockCluster) reloadPosition(position *Position) *Position {
	encoded, err := json.Marshal(position)
	m.requireSuccess(err)
	var decoded Position
	m.requireSuccess(json.Unmarshal(encoded, &decoded))
	return &decoded
}

// TestFollowResumesWhileWriterChangesChains restarts a reader after every few blobs, while
// stalls move the writer between chains and leave late copies behind.
func TestFollowResumesWhileWriterChangesChains(t *testing.T) {
	const blobCount = 300
	runMock(t, 3, func(m *mockCluster, c *Client) {
		for _, chain := range m.chains {
			chain.intercept = func(requestType protocol.Type) error {
				if requestType == protocol.TypeWrite && m.scheduler.DrawBool(0.1) {
					m.scheduler.Sleep(m.scheduler.DrawDuration(0, 900*time.Millisecond))
				}
				return nil
			}
		}
		m.process.Go(func() {
			writer := m.newClient()
			for index := range blobCount {
				m.appendText(writer, "camera", strconv.Itoa(index))
				m.scheduler.Sleep(20 * time.Millisecond)
			}
			m.scheduler.Sleep(5 * time.Second)
			m.appendText(m.newClient(), "camera", strconv.Itoa(blobCount))
		})
		position := &Position{}
		for expected := 0; expected <= blobCount; position = m.reloadPosition(position) {
			for blob, err := range c.Cat(t.Context(), "camera", Follow(), ResumeFrom(position), LowMemory()) {
				m.requireSuccess(err)
				if string(blob.Data) != strconv.Itoa(expected) {
					t.Errorf("blob = %q, expected %d", blob.Data, expected)
					return
				}
				position.Add(blob)
				expected++
				if expected%7 == 0 || expected > blobCount {
					break
				}
			}
		}
		if recordCount := len(m.chains[0].entries) + len(m.chains[1].entries) + len(m.chains[2].entries); recordCount <= blobCount+1 {
			t.Errorf("%d records, expected the test to create copies", recordCount)
		}
	})
}

func TestResumedCatDropsEarlierCopyThatAppearsLater(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		first, _ := m.appendText(c, "camera", "original")
		blobs, err := collectValues(c.Cat(t.Context(), "camera"))
		m.requireSuccess(err)
		var position Position
		position.Add(blobs[0])

		other := m.chains[1-first]
		duplicate := m.chains[first].entries[0]
		duplicate.UnixNanos--
		duplicate.Name = record.FileName{Prefix: "camera", Chain: other.projection.Chain, Epoch: other.projection.ID()}.String()
		other.entries = append(other.entries, duplicate)
		m.appendText(c, "camera", "next")
		blobs, err = collectValues(c.Cat(t.Context(), "camera", ResumeFrom(&position)))
		if err != nil || len(blobs) != 1 || string(blobs[0].Data) != "next" {
			t.Errorf("Cat = %+v, %v; expected only the next blob", blobs, err)
		}
	})
}

func TestPositionMergesAdjacentBlobs(t *testing.T) {
	var position Position
	for _, offset := range slices.Backward([]int64{0, 1, 2, 3, 4, 7, 8}) {
		position.Add(Blob{File: "a", Offset: offset, Data: []byte("x")})
	}
	const expected = `{"version":1,"files":{"a":[{"start":0,"end":5},{"start":7,"end":9}]}}`
	if actual, err := json.Marshal(position); err != nil || string(actual) != expected {
		t.Errorf("position = %s, %v; expected %s", actual, err, expected)
	}
	for _, invalid := range []string{`{}`, `[]`, `{"version":2}`, `{"version":1,"files":{"a":[{"start":5,"end":5}]}}`} {
		expectCode(t, json.Unmarshal([]byte(invalid), &position), ErrInvalidArgument)
	}
}
