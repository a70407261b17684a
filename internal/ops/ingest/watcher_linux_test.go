package ingest

import (
	"os"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// fsnotify holds its mutex while it delivers an error, so a walk that still adds a watch would never end otherwise.
func TestStoppedWatcherDrainsNotificationsUntilItIsClosed(t *testing.T) {
	r, err := newRun(Config{Directory: t.TempDir(), Name: "run"})
	testutil.RequireNoError(t, err)
	w := (&follower{syncer: &syncer{run: r}, ctx: t.Context()}).newTreeWatcher()
	defer w.close()
	w.watchDirectory(".")
	w.stop()
	for _, name := range []string{"a", "b", "c"} {
		testutil.RequireNoError(t, os.Mkdir(r.tree.LocalPath(name), 0o777))
		testutil.WaitUntilTrue(t, "the event of "+name+" is received", func() bool {
			w.watchMutex.Lock()
			defer w.watchMutex.Unlock()
			return w.dirty[name]
		})
	}
}
