# storage-10: a lower segment size hid the end of older segments

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After a restart with a lower `--segment-size`, a mergeable block read as `data_lost`.
- **Cause:** The search for copies bounded each file by the current setting.
- **Fix:** A pack's name, a segment's extent or else its file size gives the bound. Trimming uses the file size too.
- **Test:** `TestSegmentOfAnEarlierSizeLimitCountsAsACopy`.
- **Cost:** A search for copies measures each earlier segment of the log that is not one whole extent.
- **Failed attempts:** None.
