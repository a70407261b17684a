# The backlog of a pause drained unevenly in some seeds

- **Found by:** a model, which ran `TestBacklogOfAPauseDrainsEvenly` with further seeds.
- **How it showed:** After a pause of 4 s at 90% of the capacity, the slowest append took over 8 s in 8 of 200 seeds, and 6.7 s in the median one.
- **Cause:** Two. Clients have equal rates, so their backlogs are random walks. And a window keeps its size until a late receipt, so in the pause and just after it, clients put up to 4 s of writes that cannot move at one head.
- **Fix:** A window's minimum grows with the age of its backlog, and a window that has not advanced for 0.5 s returns to its initial size. [keyed-backlog.md](../keyed-backlog.md#plain-appends) has the options.
- **Test:** `TestOlderBacklogGetsALargerWindow` and `TestWindowOfBetterTimesIsNotFilledDuringAPause`. In 300 seeds of the first test, the median was 5.6 s and the longest 7.3 s.
- **Cost:** A client with an old backlog has up to 12 KiB more in flight at each head.
