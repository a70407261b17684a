# storage-10: a lower segment size hid the end of older segments

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After a restart with a lower `--segment-size`, a mergeable block read as `data_lost`.
- **Cause:** The search for copies bounded each file by the current setting.
- **Fix:** A pack's name, a segment's extent or else its file size gives the bound. Trimming searches all later extents.
- **Test:** `TestSegmentOfAnEarlierSizeLimitCountsAsACopy`.
- **Cost:** A search for copies measures each earlier segment of the log that is not one whole extent.
- **Failed attempts:** Trimming first looked for the extent after it had measured the file. It then found a segment that had been opened meanwhile, and truncated a synced batch. Seed 71 of `TestSeedsWithFaultsAtEachStepOfAPack` showed that.
