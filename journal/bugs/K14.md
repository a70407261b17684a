# K14: a simulated write waited 10 s beside a hung archive disk

- **Found by:** simulation seeds 503333, 9105275 and 9226816, and later `TestSeedsWithLongHangsOfAnArchiveDisk` after an unrelated change of the schedule.
- **How it showed:** "a competing write ... was not committed within 10s", reported as a violation of R18.
- **Cause:** The disk model. A stack dump at the timeout (seed 0 of that test, at b75d622 with one more idle task) shows the holder of the claim in
  `timeddisk`'s `ReadCached`, asleep in the simulated device. The real call has `RWF_NOWAIT` and returns, except for [K24](K24.md).
  At 785233b, seed 9105275 fails while one `ReadCached` blocks for 15 s. The other two pass there, with such blocks of 3 and 10 s, so their cause is only inferred.
- **Fix:** A hung or slow device no longer delays a cached read in the model. Such a read still yields, triggers faults and gets injected errors. No limit or invariant changed.
- **Test:** `TestDeviceFaultDelaysOnlyUncachedReads`, which also checks that an uncached read waits.
- **Cost:** None.
- **Failed attempts:** 200 new seeds of that test did not show it with the old model.
