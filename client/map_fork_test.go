package client

import "testing"

func TestReadsWaitWhileAHigherMapVersionLacksAChain(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "lab/first", "frame")
		forked := m.clusterMap.Next().Next()
		c.topology.observeMap(forked)
		m.chains[0].isFull = true
		m.addChain()
		receipt, err := m.newClient().Append(t.Context(), "lab/second", []byte("frame"))
		m.requireSuccess(err)
		_, err = c.ReadReceipt(t.Context(), receipt)
		expectCode(t, err, ErrUnavailable)
		_, err = collectValues(c.ListFiles(t.Context(), "lab"))
		expectCode(t, err, ErrUnavailable)

		merged := forked.Next()
		merged.MergeChains(m.clusterMap)
		m.clusterMap = merged
		if files, err := collectValues(c.ListFiles(t.Context(), "lab")); err != nil || len(files) != 2 {
			t.Errorf("files = %v, %v; expected one of each chain", files, err)
		}
	})
}
