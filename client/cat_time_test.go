package client

import (
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestCatOfATimeRangeSortsNoOtherBlobs(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	runMock(t, 2, func(m *mockCluster, c *Client) {
		var times []time.Time
		for number := range 30 {
			m.scheduler.Sleep(time.Second)
			times = append(times, m.process.Now())
			m.appendText(c, "camera", strconv.Itoa(number))
		}
		actual := m.catTexts(c, AppendedBetween(times[14], times[16]), func(o *catOptions) { o.memoryBlobs = 4 })
		if expected := []string{"14", "15"}; !slices.Equal(actual, expected) {
			t.Errorf("blobs = %q, expected %q", actual, expected)
		}
	})
}

// Each record is a copy of one of a few blobs, and has a random time.
func TestCatOfATimeRangeSelectsBlobsByTheirEarliestCopy(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		draw := func(limit int) int { return int(m.process.Uint64() % uint64(limit)) }
		for round := range 200 {
			prefix, chain := "camera-"+strconv.Itoa(round), m.chains[0]
			earliest := map[string]int64{}
			for range 20 {
				number := draw(12)
				text := strconv.Itoa(number)
				m.appendText(c, prefix, text)
				entry := &chain.entries[len(chain.entries)-1]
				entry.Request = record.RequestID{Writer: record.Digest{byte(number % 3)}, Sequence: uint64(number)}
				if number%3 == 0 {
					entry.Key, entry.Request.Writer = record.Digest{byte(number), 1}, record.Digest{9, byte(draw(256))}
				}
				entry.UnixNanos = int64(1 + draw(30))
				if previous := earliest[text]; previous == 0 || entry.UnixNanos < previous {
					earliest[text] = entry.UnixNanos
				}
			}
			var actual, expected []string
			for text, unixNanos := range earliest {
				if 10 <= unixNanos && unixNanos < 20 {
					expected = append(expected, text)
				}
			}
			for blob, err := range c.Cat(t.Context(), prefix, AppendedBetween(time.Unix(0, 10), time.Unix(0, 20))) {
				m.requireSuccess(err)
				actual = append(actual, string(blob.Data))
			}
			slices.Sort(actual)
			if slices.Sort(expected); !slices.Equal(actual, expected) {
				t.Fatalf("round=%d: blobs = %q, expected %q", round, actual, expected)
			}
		}
	})
}
