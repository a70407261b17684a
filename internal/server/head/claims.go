package head

import (
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const claimTimeout = 10 * time.Second

// claimKey is the target of a write. Exactly one field is set, and prefix accompanies a request or a key.
type claimKey struct {
	file, object, prefix string
	request              record.RequestID
	key                  record.Digest
}

type claim struct {
	key        claimKey
	claimed    rangeset.Range
	isReleased bool
	released   platform.Condition
}

// claimTable holds exclusive locks on ranges of targets. It is safe for concurrent use.
type claimTable struct {
	runtime platform.Runtime
	mutex   sync.Mutex
	claims  map[claimKey][]*claim
}

// acquire waits until no claim overlaps, and returns nil after claimTimeout.
func (t *claimTable) acquire(key claimKey, claimed rangeset.Range) *claim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for start := t.runtime.Now(); ; {
		index := slices.IndexFunc(t.claims[key], func(other *claim) bool { return other.claimed.Overlaps(claimed) })
		if index < 0 {
			break
		}
		other := t.claims[key][index]
		if !other.released.WaitUntil(t.runtime, &t.mutex, claimTimeout-t.runtime.Now().Sub(start), func() bool { return other.isReleased }) {
			return nil
		}
	}
	if t.claims == nil {
		t.claims = map[claimKey][]*claim{}
	}
	acquired := &claim{key: key, claimed: claimed}
	t.claims[key] = append(t.claims[key], acquired)
	return acquired
}

// release does nothing if c is nil.
func (t *claimTable) release(c *claim) {
	if c == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.claims[c.key] = slices.DeleteFunc(t.claims[c.key], func(other *claim) bool { return other == c })
	if len(t.claims[c.key]) == 0 {
		delete(t.claims, c.key)
	}
	c.isReleased = true
	c.released.Broadcast()
}
