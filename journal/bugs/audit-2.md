# audit-2: 2 s of packet loss stalled downloads for 2 minutes

- **Found by:** a model acting as a tester.
- **How it showed:** 40 HTTP readers on an idle link were paced to about 150 B/s each, and most timed out.
- **Cause:** The fix of keys-3 took its limit from the rate during the loss, without a floor. The end of pacing moved with the growing rate.
- **Fix:** The limit is at least 1 MB/s in total. Pacing ends at 4 times the highest rate before the last stall, so a rate under 250 kB/s starts none.
- **Test:** `TestPacingEnds` in internal/wire/transport. In the tester's script, the readers had half of their rate after 6 s in 9 of 10 losses and after 18 s in one, and no download failed. The script of keys-3 passed its one run.
- **Cost:** Pacing no longer protects the heartbeats on a link under 8 Mbit/s.
- **Second fix:** Equal shares held a fast reader to the rate of the slow ones. While some receive window is closed, the readers that use their share now divide the unused part of the limit.
- **Its test:** `TestFastReadersGetWhatSlowReadersLeaveOfTheLimit`. With real processes, a reader of 10 MB/s beside 40 of 0.2 MB/s got 0.24 to 0.36 MB/s after each of five losses, and now 2.0 to 11.5 MB/s.
  The total is still limited, and the fast readers give up the difference.
- **Failed attempts:** Counting a reader as slow for 2 s after its window was closed. Large receive buffers kept a third of the slow readers' windows open for longer.
