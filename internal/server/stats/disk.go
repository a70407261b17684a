package stats

import (
	"errors"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage"
)

// DiskActivity is the timing and the outcome of one kind of write. A time is
// zero if that event has not happened.
type DiskActivity struct {
	// RunningSince is the start of the latest write, until it returns.
	RunningSince time.Time
	// The last successful write ran from StartedAt to SucceededAt.
	StartedAt, SucceededAt time.Time
	// A write that lacks space has not failed.
	FailedAt time.Time
}

// DiskTimer records DiskActivity. The zero value is ready and safe for concurrent use.
type DiskTimer struct {
	mutex    sync.Mutex
	activity DiskActivity
}

// Measure calls write and records it.
func (t *DiskTimer) Measure(runtime platform.Runtime, write func() error) error {
	start := runtime.Now()
	t.mutex.Lock()
	t.activity.RunningSince = start
	t.mutex.Unlock()

	err := write()
	end := runtime.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.activity.RunningSince.Equal(start) {
		t.activity.RunningSince = time.Time{}
	}
	switch {
	case err == nil:
		t.activity.StartedAt, t.activity.SucceededAt = start, end
	case !errors.Is(err, storage.ErrNoSpace):
		t.activity.FailedAt = end
	}
	return err
}

// Activity returns a snapshot.
func (t *DiskTimer) Activity() DiskActivity {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.activity
}
