package client

import "testing"

func TestEndpointOfAnotherClusterIsNotAdopted(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, _ *Client) {
		foreignMap := m.clusterMap.Next()
		foreignMap.ClusterID = "foreign"
		m.chains[0].servers[2].ownMap = foreignMap
		discoverCluster := func() (string, error) {
			c := m.newClient()
			defer c.Close()
			c.topology.isUnencrypted = true
			return c.ClusterID(t.Context())
		}
		for range 10 {
			if actual, err := discoverCluster(); err != nil || actual != m.clusterMap.ClusterID {
				t.Errorf("ClusterID = %q, %v; expected %q", actual, err, m.clusterMap.ClusterID)
			}
		}
		m.chains[0].servers[1].kill()
		if actual, err := discoverCluster(); err == nil {
			t.Errorf("ClusterID = %q, expected an error for one endpoint of each cluster", actual)
		}
		m.chains[0].servers[2].kill()
		if _, err := discoverCluster(); err != nil {
			t.Errorf("error = %v, expected one endpoint to be enough", err)
		}
	})
}
