# A restored spool acknowledged frames after a damaged, unsent one

- **Found by:** a model acting as a tester. No release had this bug.
- **How it showed:** A copy had frames up to 5, and later marks that counted 15 as stored. It took new frames during an outage. After damage to frame 7, the next run acknowledged the later ones and exited with 0.
- **Cause:** The first start lowered that count only in memory, so at the second it covered the new frames.
- **Fix:** The start syncs the lowered count before it takes a frame. The first undeleted frame is limited likewise.
- **Test:** `TestStoredCountOfTheOriginalCoversNoNewFrameOfACopy`. The tester's script exits with 0.
- **Cost:** None.
