# mirror-1: intact blobs of a lost range are not mirrored

The wrong answer is fixed, and the missing copy is open. A testing model found it.

- **Trigger:** A block of a segment is damaged on every server before the agent has its batch, as during an outage of the mirror, and `declare-lost range` follows.
  The other blobs of that batch stay readable in the cluster. `mirror wait` and `compare --mirrored` succeeded, but the mirror lacks them.
- **Cause:** Only whole, valid batches enter a chunk (R20), and such a range never enters a pack. The agent excuses the range so that waits return, and reported it as held.
- **Packs:** One with a lost range is uploaded and awaited, and its valid blocks are readable. But one that had lost both its end and a run's index lacked 5 blobs that the cluster read from its catalog.
  A pack without a header is awaited for a minute after the declaration, and then tried daily.
- **Fix of the answer:** Each report has an `Omission`: the excused ranges that are in no valid batch of the mirror. That includes the affected batches of an incomplete pack, and the lost ranges of a skipped one.
  A tail returns it from the same report as its verdict. Once all else is mirrored, the wait fails with `data_lost` and names the first range, unless it has `--allow-incomplete-mirror`. No stored format changed.
- **Cost:** After one such loss, every wait needs the option, which also accepts later losses. That holds even if the range has no intact blob, or an incomplete pack has all of them, since the agent does not examine records.
- **Not chosen:** Failing only for the objects that touch a range needs the log position of each blob and manifest in `compare`, and would not help `mirror wait`.
- **Open:** Storing the blobs needs a further kind of object for damaged batches, which each reader verifies record by record.

The tests are TestCoverageNamesTheLostRangesThatTheMirrorLacks, with the pack cases, and TestMirrorWaitFailsOnlyForALostRangeThatTheMirrorLacks.
The script mirror_omits_intact_blobs_of_lost_range shows what is open.
