# seal-1: twelve downloads through the head removed it

- **Found by:** a model acting as a tester, as a regression of the second fix for [audit-5](audit-5.md). With 20 readers, the bug was older.
- **How it showed:** Each server sent 100 Mbit/s. Beside 12 HTTP downloads, appends of 8 MiB took up to 20 s, and the chain removed its healthy head.
- **Cause:** TCP gave the log only the share of one reader, and link tests then identified the head as slow. The pacing of [keys-3](keys-3.md) needed 24 readers and a stalled heartbeat.
- **Fix:** Once a commit has waited 1 s for a server's transfer, that server paces 4 or more readers, down to half of their highest rate.
- **Test:** `TestDelayedCommitPacesFewReaders` and `TestOnlyTheSenderOfADelayedBatchReportsIt`. The simulated network has no pacing, so only the tester's script covered both parts together.
  With 12 readers, it had 3 epoch changes before the fix and none after, and the slowest append fell from 13.9 to 5.0 s.
  Five more runs, with up to 20 readers, 5 writers or the middle server's gateway, had no epoch change.
- **Cost:** Those readers get half of their rate while commits are delayed, even if the receiver's link is the slow one. Readers that start meanwhile share that limit.
- **Limits:** As in keys-3, the limit is at least 1 MB/s. Appends that need over half of the link for long may still cause a removal. That was not reproduced.
- **Failed attempts:** None.
