# instrument-16: `sync --watch` deadlocked at the end of a watch

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** During an outage, with directories being renamed and deleted, it stopped for ever.
- **Cause:** The watcher stopped draining fsnotify, which delivers an error while it holds the mutex that a running walk needs.
- **Fix:** It drains until the notifier is closed.
- **Test:** `TestStoppedWatcherDrainsNotificationsUntilItIsClosed`.
- **Cost:** None.
- **Failed attempts:** None.
