package client

import (
	"crypto/tls"
	"errors"
	"strings"
	"testing"
)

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

func TestPinnedClientIgnoresEveryOtherCluster(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, _ *Client) {
		foreignMap := m.clusterMap.Next()
		foreignMap.ClusterID = "foreign"
		servers := m.chains[0].servers
		servers[1].ownMap, servers[2].ownMap = foreignMap, foreignMap
		discoverCluster := func() (string, error) {
			c := m.newClient()
			defer c.Close()
			c.topology.pinnedClusterID = m.clusterMap.ClusterID
			return c.ClusterID(t.Context())
		}
		for range 10 {
			if actual, err := discoverCluster(); err != nil || actual != m.clusterMap.ClusterID {
				t.Errorf("ClusterID = %q, %v; expected %q", actual, err, m.clusterMap.ClusterID)
			}
		}
		servers[0].kill()
		if actual, err := discoverCluster(); !errors.Is(err, ErrUnavailable) {
			t.Errorf("ClusterID = %q, %v; expected unavailable", actual, err)
		}
	})
}

func TestDirectViewChecksThePinnedCluster(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		direct := c.Direct(m.clusterMap.Chains[0].Servers[0].Address, 1)
		for clusterID, expected := range map[string]error{m.clusterMap.ClusterID: nil, "foreign": ErrUnavailable} {
			c.topology.pinnedClusterID = clusterID
			if _, err := direct.Append(t.Context(), "prefix", []byte("x")); !errors.Is(err, expected) {
				t.Errorf("cluster_id=%s: error = %v, expected %v", clusterID, err, expected)
			}
		}
	})
}

// New opens no connection.
func TestClusterIDIsRequiredBeyondLoopbackWithoutTLS(t *testing.T) {
	remote := []string{"127.0.0.1:1", "store.invalid:1"}
	for _, testCase := range []struct {
		config     Config
		isAccepted bool
	}{
		{Config{Endpoints: []string{"127.0.0.1:1", "[::1]:1", "localhost:1", ":1"}}, true},
		{Config{Endpoints: remote}, false},
		{Config{Endpoints: remote, ClusterID: "lab"}, true},
		{Config{Endpoints: remote, TLS: &tls.Config{}}, true},
	} {
		c, err := New(testCase.config)
		if err == nil {
			c.Close()
		}
		if (err == nil) != testCase.isAccepted || err != nil && !strings.Contains(err.Error(), "CHAINSTORE_CLUSTER_ID") {
			t.Errorf("New(%+v) = %v, expected success = %t", testCase.config, err, testCase.isAccepted)
		}
	}
}
