package ingest

// A local record of what is stored holds only until the cluster declares a loss. See journal/bugs/sync-after-restore.md.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

// lossRefreshInterval bounds the requests of a watching SyncRuns, each of which goes to several servers.
const lossRefreshInterval = time.Minute

// fetchLossDigest returns a value that changes with each restore, lost range and waiver of the cluster. Without any it is empty.
func fetchLossDigest(ctx context.Context, store *client.Client) (string, error) {
	clusterMap, err := store.ClusterMap(ctx)
	if err != nil {
		return "", err
	}
	var losses []any
	for _, chain := range clusterMap.Chains {
		if chain.Gap != nil || len(chain.LostRanges) > 0 || len(chain.WaivedEpochs) > 0 {
			losses = append(losses, chain.ID, chain.Gap, chain.LostRanges, chain.WaivedEpochs)
		}
	}
	if len(losses) == 0 {
		return "", nil
	}
	encoded, err := json.Marshal(losses)
	digest := sha256.Sum256(encoded)
	return string(digest[:]), err
}

// lossCache shares the result of fetchLossDigest among the runs. It is safe for concurrent use.
type lossCache struct {
	mutex     sync.Mutex
	digest    string
	fetchTime time.Time
}

// fetchDigest may return a digest that is lossRefreshInterval old. A run that is recorded with that is compared once more.
func (c *lossCache) fetchDigest(ctx context.Context, store *client.Client) (string, error) {
	c.mutex.Lock()
	digest, isFresh := c.digest, time.Since(c.fetchTime) < lossRefreshInterval
	c.mutex.Unlock()
	if isFresh {
		return digest, nil
	}
	digest, err := fetchLossDigest(ctx, store)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.digest, c.fetchTime = digest, time.Now()
	}
	return digest, err
}
