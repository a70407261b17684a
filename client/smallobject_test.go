package client

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestSmallObjectsFollowTheWeights(t *testing.T) {
	const objectCount = 300
	for name, testCase := range map[string]struct {
		weights   []float64
		sizeBytes int
		// expectedCounts are those of the objects whose content each chain stores. Nil expects no blob.
		expectedCounts []int
	}{
		"equal weights":    {[]float64{1, 1, 1}, minMovedBytes + 1, nil},
		"smallest objects": {[]float64{0.001, 1, 2}, minMovedBytes, nil},
		"other weights":    {[]float64{0.001, 1, 2}, minMovedBytes + 1, []int{0, 100, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			runMock(t, 3, func(m *mockCluster, _ *Client) {
				for index, weight := range testCase.weights {
					m.clusterMap.Chains[index].Weight = weight
				}
				c, content := m.newClient(), bytes.Repeat([]byte("x"), testCase.sizeBytes)
				actualCounts, blobCount := make([]int, len(m.chains)), 0
				for index := range objectCount {
					name := fmt.Sprint("lab/note-", index)
					for range 2 {
						_, err := c.PutObject(t.Context(), name, bytes.NewReader(content))
						m.requireSuccess(err)
					}
					if _, err := c.PutObject(t.Context(), name, bytes.NewReader(bytes.ToUpper(content))); !errors.Is(err, ErrWritten) {
						t.Errorf("error of other content = %v, expected ErrWritten", err)
					}
					reader, err := c.OpenObject(t.Context(), name)
					m.requireSuccess(err)
					var actual bytes.Buffer
					if err := reader.WriteRange(t.Context(), &actual, 0, reader.Size); err != nil || !bytes.Equal(actual.Bytes(), content) {
						t.Errorf("%s has %d bytes, %v; expected its content", name, actual.Len(), err)
					}
					if root := reader.manifest.Root; root.Height == 0 {
						actualCounts[m.clusterMap.SlotOwner(cluster.ComputeSlot([]byte(name)))]++
					} else {
						actualCounts[root.Pointers[0].File.Chain]++
						blobCount++
					}
				}
				for chain, expected := range testCase.expectedCounts {
					if difference := actualCounts[chain] - expected; max(difference, -difference) > objectCount/15 {
						t.Errorf("counts = %v, expected about %v", actualCounts, testCase.expectedCounts)
					}
				}
				storedCount := 0
				for _, chain := range m.chains {
					for _, entry := range chain.entries {
						if entry.Kind == record.KindAppend {
							storedCount++
						}
					}
				}
				if storedCount != blobCount || testCase.expectedCounts == nil && blobCount > 0 {
					t.Errorf("%d blobs are stored for %d moved objects", storedCount, blobCount)
				}
			})
		})
	}
}
