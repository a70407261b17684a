package ingest

// A local record of what is stored holds only until the cluster declares a loss, or knows of one. See journal/bugs/sync-after-restore.md.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

// lossRefreshInterval bounds the requests of a watching Sync or SyncRuns, each of which goes to several servers.
const lossRefreshInterval = 20 * time.Second

const (
	// damageRefreshInterval is longer, because that request goes to every chain.
	damageRefreshInterval = 5 * time.Minute
	damageTimeout         = 2 * time.Second
)

// exactDamagePrefix starts a result of fetchDamageDigest that identifies the ranges, and not only their size.
const exactDamagePrefix = "\ndamaged ranges "

var errLossDeclared = errors.New("the cluster was restored or has declared a loss, so each file will be compared again")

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
	// Two restores of a site from one recovery point may differ only in the generation.
	if clusterMap.Mirror != nil {
		losses = append(losses, clusterMap.Mirror.Generation)
	}
	encoded, err := json.Marshal(losses)
	digest := sha256.Sum256(encoded)
	return string(digest[:]), err
}

// fetchDamageDigest returns a value that changes with the bytes that no server of a chain has, before their loss is declared.
// It is empty if the chains that answer know none.
func fetchDamageDigest(ctx context.Context, store *client.Client) (digest string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, damageTimeout)
	defer cancel()
	unreadable := store.ListUnreadableBytes(ctx)
	if len(unreadable) == 0 {
		return "", nil
	}
	for _, chain := range unreadable {
		if chain.Digest == "" {
			return fmt.Sprint(unreadable), nil
		}
	}
	return exactDamagePrefix + fmt.Sprint(unreadable), nil
}

// applyLosses discards what s knows to be stored, if the cluster's losses have changed. No upload may be running.
func (s *syncer) applyLosses(ctx context.Context) error {
	losses, err := fetchLossDigest(ctx, s.Copier.Client)
	if err != nil || losses == s.losses {
		return err
	}
	s.losses, s.bound, s.refusal = losses, newFingerprintSet(), nil
	s.hasClaimed.Store(false)
	s.index.setLosses(losses)
	return nil
}

// stopOnLoss stops f with errLossDeclared once the cluster's losses have changed. It returns when ctx ends.
func (f *follower) stopOnLoss(ctx context.Context) {
	for sleep(ctx, lossRefreshInterval) == nil {
		if losses, err := fetchLossDigest(ctx, f.Copier.Client); err == nil && losses != f.losses {
			f.group.Stop(errLossDeclared)
		}
	}
}

// digestCache shares a digest of the cluster's state among the runs. It is safe for concurrent use.
type digestCache struct {
	mutex     sync.Mutex
	digest    string
	fetchTime time.Time
}

// fetchDigest may return a result of fetch that is maxAge old. A run that is recorded with that is compared once more.
func (c *digestCache) fetchDigest(ctx context.Context, store *client.Client, maxAge time.Duration, fetch func(context.Context, *client.Client) (string, error)) (string, error) {
	c.mutex.Lock()
	digest, isFresh := c.digest, time.Since(c.fetchTime) < maxAge
	c.mutex.Unlock()
	if isFresh {
		return digest, nil
	}
	digest, err := fetch(ctx, store)
	if err == nil && ctx.Err() == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.digest, c.fetchTime = digest, time.Now()
	}
	return digest, err
}
