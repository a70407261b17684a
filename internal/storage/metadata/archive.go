package metadata

import (
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// A slow or hung archive disk must not delay an epoch change. Its copies, which outlive a
// lost log disk, are therefore written in the background, and read only at start-up.

const backlogTimeout = 5 * time.Second

// listPromptDisks returns the usable disks, without the archive disks whose files are known.
func (f *Files) listPromptDisks() []*disk.Disk {
	unread := f.disks.ListUnread()
	return slices.DeleteFunc(f.disks.ListUsable(), func(d *disk.Disk) bool { return d.IsArchive && !slices.Contains(unread, d) })
}

// archiveBacklog runs writes in the background, one at a time and in order.
type archiveBacklog struct {
	mutex   sync.Mutex
	emptied platform.Condition
	// writes starts with the one that is running.
	writes []func()
}

func (b *archiveBacklog) add(tasks *task.Group, write func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.writes = append(b.writes, write)
	if len(b.writes) > 1 {
		return
	}
	tasks.Start(func() {
		for next := write; next != nil; next = b.finishWrite() {
			next()
		}
	})
}

// finishWrite returns the next write, or nil.
func (b *archiveBacklog) finishWrite() func() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.writes = b.writes[1:]
	if len(b.writes) == 0 {
		b.emptied.Broadcast()
		return nil
	}
	return b.writes[0]
}

func (b *archiveBacklog) waitUntilEmpty(runtime platform.Runtime) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.emptied.WaitUntil(runtime, &b.mutex, backlogTimeout, func() bool { return len(b.writes) == 0 })
}
