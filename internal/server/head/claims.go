package head

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	claimTimeout    = 10 * time.Second
	claimShardCount = 64
)

var claimSeed = maphash.MakeSeed()

// claimKey is the target of a write. Exactly one field is set, and prefix accompanies a request or a key.
type claimKey struct {
	file, object, prefix string
	request              record.RequestID
	key                  record.Digest
}

type claim struct {
	shard      *claimShard
	key        claimKey
	claimed    rangeset.Range
	isReleased bool
	released   platform.Condition
}

// claimTable holds exclusive locks on ranges of targets. It is safe for concurrent use.
type claimTable struct {
	runtime platform.Runtime
	// Every keyed append and every object takes a claim, so the table has many locks.
	shards [claimShardCount]claimShard
}

type claimShard struct {
	mutex  sync.Mutex
	claims map[claimKey][]*claim
	_      cpu.CacheLinePad
}

// acquire waits until no claim overlaps, and returns nil after claimTimeout.
func (t *claimTable) acquire(key claimKey, claimed rangeset.Range) *claim {
	shard := &t.shards[maphash.Comparable(claimSeed, key)%claimShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	for start := t.runtime.Now(); ; {
		index := slices.IndexFunc(shard.claims[key], func(other *claim) bool { return other.claimed.Overlaps(claimed) })
		if index < 0 {
			break
		}
		other := shard.claims[key][index]
		if !other.released.WaitUntil(t.runtime, &shard.mutex, claimTimeout-t.runtime.Now().Sub(start), func() bool { return other.isReleased }) {
			return nil
		}
	}
	if shard.claims == nil {
		shard.claims = map[claimKey][]*claim{}
	}
	acquired := &claim{shard: shard, key: key, claimed: claimed}
	shard.claims[key] = append(shard.claims[key], acquired)
	return acquired
}

// release does nothing if c is nil.
func (t *claimTable) release(c *claim) {
	if c == nil {
		return
	}
	shard := c.shard
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.claims[c.key] = slices.DeleteFunc(shard.claims[c.key], func(other *claim) bool { return other == c })
	if len(shard.claims[c.key]) == 0 {
		delete(shard.claims, c.key)
	}
	c.isReleased = true
	c.released.Broadcast()
}
