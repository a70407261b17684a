package etcdregistry

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
)

// ErrNotInitialized reports that the registry holds no cluster map.
var ErrNotInitialized = errors.New("registry holds no cluster map")

// Initialize stores clusterMap, which must be version 1, unless the registry
// already has a map. It reports whether it stored the map. It is only for a new
// cluster: the registry of a cluster that holds data must be rebuilt.
func (c *Client) Initialize(clusterMap *cluster.Map, timeout time.Duration) (bool, error) {
	if err := clusterMap.Validate(); err != nil {
		return false, fmt.Errorf("initialize registry: %w", err)
	}
	if clusterMap.Version != 1 || clusterMap.ClusterID != c.clusterID {
		return false, fmt.Errorf("initialize registry: map is version %d of cluster %q, expected version 1 of cluster %q",
			clusterMap.Version, clusterMap.ClusterID, c.clusterID)
	}
	return c.Append(registry.MapStream, registry.Entry{Number: 1, Value: clusterMap.Encode()}, timeout)
}

// ReadClusterMap returns the latest map, or ErrNotInitialized. The timeout
// applies to each of its two reads.
func (c *Client) ReadClusterMap(timeout time.Duration) (*cluster.Map, error) {
	version, err := c.LatestNumber(registry.MapStream, timeout)
	if err != nil {
		return nil, err
	}
	entries, err := c.Read(registry.MapStream, version, 1, timeout)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, ErrNotInitialized
	}
	return cluster.DecodeMap(entries[0].Value)
}
