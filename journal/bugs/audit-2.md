# audit-2: 2 s of packet loss stalled downloads for 2 minutes

- **Found by:** a model acting as a tester.
- **How it showed:** 40 HTTP readers on an idle link were paced to about 150 B/s each, and most timed out.
- **Cause:** The fix of keys-3 took its limit from the rate during the loss, without a floor. The end of pacing moved with the growing rate.
- **Fix:** The limit is at least 1 MB/s in total. Pacing ends at 4 times the highest rate before the last stall, so a rate under 250 kB/s starts none.
- **Test:** `TestPacingEnds` in internal/wire/transport. In the tester's script, the readers had half of their rate after 6 s in 9 of 10 losses and after 18 s in one, and no download failed. The script of keys-3 passed its one run.
- **Cost:** Pacing no longer protects the heartbeats on a link under 8 Mbit/s.
- **Failed attempts:** None.
- **Remainder:** While pacing lasts, a fast reader gets no more than a slow one. Each has an equal share of the limit. No script shows this.
