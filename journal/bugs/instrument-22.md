# instrument-22: a slow clock of a file server made a growing file look finished

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** `sync`, `put` and `compare` accepted a file that was written twice a second.
- **Cause:** The settle time and the quiet period subtracted the server's change time from the local clock.
- **Fix:** The settle time counts on the local monotonic clock from the first probe. So does the quiet period, unless the filesystem is known to be local. `ListAhead` lists 16,384 files early, so that their quiet periods overlap.
- **Test:** `TestQuietPeriodIgnoresTheChangeTimeOfAnotherClock`, `TestLocalFiles/settle_follows_a_close`.
- **Cost:** On a network filesystem, and on macOS, `put` and `compare` always wait 2 s. For `sync`, see instrument-6.
- **Failed attempts:** None.
