# status-7: the capacity warning added peaks of different times, and vanished after a restart

- **Found by:** a model acting as a tester.
- **How it showed:** Two chains that took at most 63 MB/s in turn gave "a peak of 83 MB/s". The warning ended when a chain restarted.
- **Cause:** Each server kept one peak per day, in memory, and `status` added the chains' peaks of one day.
- **Fix:** Servers keep the rate of each aligned 10 s window in the file `rates`. The sum of a day's peaks is now only an upper bound. If it would need more chains, the client fetches that day's windows from one server per chain, and adds those. A server of an earlier release, or one that does not answer in time, still counts with its peak. That one server lacks the windows in which it was no member, and a crash loses up to a minute of rates below the day's peak.
- **Test:** `TestPeakOutlastsARestartOfTheChain` and `TestCapacityWarningAddsOnlySimultaneousRates` in test/admin.
- **Cost:** Up to 277 kB of memory per server. While its chain takes writes, it writes that to 2 disks each minute and at each new peak. Near the limit, `status` fetches 8,640 numbers per chain for up to 8 days.
- **Failed attempts:** Rejected on paper: hourly peaks still add different times; adding only peaks of the same window misses a steady load on all chains; and sending the whole series makes each status far larger.
