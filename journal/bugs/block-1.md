# block-1: `cat --position-file` repeated blobs after a full disk

- **Found by:** a model acting as a tester.
- **How it showed:** The output and the position file shared a filesystem that filled. The next run wrote blobs twice.
- **Cause:** The position could not be saved, but the output kept the blobs after the saved one.
- **Fix:** If the save fails, `cat` truncates an output file to the saved position.
- **Test:** `TestOutputEndsWithTheSavedPositionIfSavingFails`.
- **Cost:** The next run writes those blobs again.
- **Failed attempts:** None.
